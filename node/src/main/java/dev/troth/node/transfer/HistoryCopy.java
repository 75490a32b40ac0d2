package dev.troth.node.transfer;

import dev.troth.core.digest.RowSum;
import dev.troth.core.digest.StateParts;
import dev.troth.core.digest.StoredSum;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the deferred rows and the packs of an installed checkpoint, and verifies them. Confined to one executor. */
final class HistoryCopy {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCopy.class);

    private final ReadThroughStore store;
    private final RemoteSnapshot remote;
    private final StoredSum certified;
    private final ProjectionSum agreed;
    private final ProjectionSum projections;
    private final RowDownload download;
    private final RowSum sum = RowSum.createHistorySum();
    private long copiedBytes;

    HistoryCopy(
            Executor executor,
            SourceSet sources,
            RemoteSnapshot remote,
            ReadThroughStore store,
            StoredSum certified,
            ProjectionSum agreed) {
        this.store = store;
        this.remote = remote;
        this.certified = certified;
        this.agreed = agreed;
        projections = agreed.copyImmediatePart();
        download = new RowDownload(
                executor,
                sources,
                TransferRanges.DEFERRED,
                /* needsPacks= */ true,
                this::storePage,
                this::verifyHistory);
    }

    /** Call it periodically until the store is complete. */
    void continueCopy() {
        remote.requireSource();
        download.selectSource();
    }

    private void storePage(List<EncodedRow> page) {
        List<EncodedRow> rows = page.stream()
                .filter(row -> !Packs.isPacked(row.key()) || !store.hasLocalEntry(row.key()))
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
        if (!certified.sum().hasHistorySum(sum) || !projections.toBytes().equals(agreed.toBytes())) {
            throw remote.haltReplica("the rows from replica=" + download.getSourceId()
                    + " do not have the certified digest or the agreed projection sum");
        }
        store.markComplete();
        store.deleteMarkers();
        LOGGER.info("Copied and verified the state's history: height={} bytes={}", certified.height(), copiedBytes);
    }
}
