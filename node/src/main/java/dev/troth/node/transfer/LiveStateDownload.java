package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import dev.troth.core.digest.RowSum;
import dev.troth.core.digest.StateParts;
import dev.troth.core.digest.StoredSum;
import dev.troth.core.store.EncodedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads a checkpoint's live state into memory, and verifies it. Confined to one executor. */
final class LiveStateDownload {
    private static final Logger LOGGER = LoggerFactory.getLogger(LiveStateDownload.class);

    private final Executor executor;
    private final SourceSet sources;
    private final StoredSum certified;
    private final ByteString projectionDigest;
    private final List<EncodedRow> rows = new ArrayList<>();
    private RowSum sum;
    private ProjectionSum projections;
    private ByteString projectionLanes = ByteString.EMPTY;
    private RowDownload download;
    private boolean isVerified;

    LiveStateDownload(Executor executor, SourceSet sources, StoredSum certified, ByteString projectionDigest) {
        this.executor = executor;
        this.sources = sources;
        this.certified = certified;
        this.projectionDigest = projectionDigest;
        restartDownload();
    }

    /** Call it periodically. Returns false if no responsive source has the missing rows. */
    boolean continueDownload() {
        return download.selectSource();
    }

    /** Returns the rows once they are verified, and null before. */
    @Nullable
    List<EncodedRow> pollRows() {
        return isVerified ? rows : null;
    }

    /** Requires that {@link #pollRows} has returned the rows. */
    ProjectionSum getProjectionSum() {
        return new ProjectionSum(projectionLanes);
    }

    String getSourceId() {
        return download.getSourceId();
    }

    void cancel() {
        download.cancel();
    }

    private void restartDownload() {
        rows.clear();
        sum = RowSum.createLiveSum();
        projections = new ProjectionSum();
        projectionLanes = ByteString.EMPTY;
        download = new RowDownload(
                executor, sources, TransferRanges.IMMEDIATE, /* needsPacks= */ false, this::addPage, this::verifyRows);
    }

    private void addPage(List<EncodedRow> page) {
        for (EncodedRow row : page) {
            if (StateParts.isLive(row.key())) {
                sum.addRow(row);
            } else if (ProjectionSum.isSumRow(row)) {
                projectionLanes = ProjectionSum.decodeLanes(row.value(), certified.height());
            } else {
                projections.addRow(row);
            }
        }
        rows.addAll(page);
    }

    private void verifyRows() {
        isVerified = certified.sum().hasLiveSum(sum)
                && ProjectionSum.computeDigest(projectionLanes).equals(projectionDigest)
                && projections
                        .toBytes()
                        .equals(getProjectionSum().copyImmediatePart().toBytes());
        if (isVerified) {
            rows.add(certified.toRow());
        } else {
            LOGGER.warn(
                    "Discarded live state that does not have the certified digest or the agreed projection sum: replica={} height={}",
                    download.getSourceId(),
                    certified.height());
            sources.removeSource(download.getSourceId());
            restartDownload();
        }
    }
}
