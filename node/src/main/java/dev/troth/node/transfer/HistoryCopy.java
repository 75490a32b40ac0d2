package dev.troth.node.transfer;

import dev.troth.core.digest.RowSum;
import dev.troth.core.digest.StateParts;
import dev.troth.core.digest.StoredSum;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the deferred rows and the packs of an installed checkpoint, and verifies them. After a wrong copy it starts again,
 * without the source if there was only one. Confined to one executor.
 */
final class HistoryCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCopy.class);

    private final Executor executor;
    private final SourceSet sources;
    private final ReadThroughStore store;
    private final RemoteSnapshot remote;
    private final StoredSum certified;
    private final ProjectionSum agreed;
    private final Set<String> usedSourceIds = new TreeSet<>();
    private ProjectionSum projections;
    private RowDownload download;
    private RowSum sum;
    private long copiedBytes;

    HistoryCopy(
            Executor executor,
            SourceSet sources,
            RemoteSnapshot remote,
            ReadThroughStore store,
            StoredSum certified,
            ProjectionSum agreed) {
        this.executor = executor;
        this.sources = sources;
        this.store = store;
        this.remote = remote;
        this.certified = certified;
        this.agreed = agreed;
        restartDownload();
    }

    /** Call it periodically until the store is complete. */
    void continueCopy() {
        remote.requireSource();
        download.selectSource();
    }

    private void restartDownload() {
        usedSourceIds.clear();
        sum = RowSum.createHistorySum();
        projections = agreed.copyImmediatePart();
        copiedBytes = 0;
        download = new RowDownload(
                executor,
                sources,
                TransferRanges.DEFERRED,
                /* needsPacks= */ true,
                this::storePage,
                this::verifyHistory);
    }

    private void storePage(List<EncodedRow> page) {
        usedSourceIds.add(download.getSourceId());
        List<EncodedRow> rows = page.stream()
                .filter(row -> !Packs.isPacked(row.key()) || !store.hasCopiedPack(row.key()))
                .toList();
        for (EncodedRow row : rows) {
            if (Packs.isPacked(row.key()) || StateParts.isHistoryRow(row.key())) {
                sum.addRow(row);
            } else {
                projections.addRow(row);
            }
            copiedBytes += row.key().length + Objects.requireNonNull(row.value()).length;
        }
        store.writeCopies(rows);
    }

    private void verifyHistory() {
        if (certified.sum().hasHistorySum(sum) && projections.toBytes().equals(agreed.toBytes())) {
            store.completeCopy();
            LOGGER.info("Copied and verified the state's history: height={} bytes={}", certified.height(), copiedBytes);
            return;
        }
        String problem = "the rows from replicas=" + usedSourceIds
                + " do not have the certified digest or the agreed projection sum";
        LOGGER.warn("Discarded a copy of the history at height={}: {}", certified.height(), problem);
        if (usedSourceIds.size() == 1) {
            sources.rejectSource(download.getSourceId(), problem);
        }
        store.discardCopies();
        restartDownload();
    }
}
