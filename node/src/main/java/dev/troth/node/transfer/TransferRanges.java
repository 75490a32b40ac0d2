package dev.troth.node.transfer;

import dev.troth.core.digest.StateParts;
import dev.troth.core.store.KeyRange;
import dev.troth.proto.StateQueryOrBuilder;
import java.util.List;

/** Which rows a replica downloads before it executes blocks, and which are <em>deferred</em> until afterwards. */
final class TransferRanges {
    /** This prefix and the next belong to {@link ReadThroughStore}, {@link UndoLog} and the effect feed's {@code WindowIndex}, and are never transferred. */
    static final byte FIRST_LOCAL_PREFIX = 0x7E;

    static final byte PROJECTION_SUM_PREFIX = 0x7D;

    private static final byte FIRST_PROJECTION_PREFIX = 0x50;

    /** Only release 0.3.0 reads these rows. */
    private static final byte TOKEN_PREFIX = 0x60;

    static final List<KeyRange> IMMEDIATE = KeyRange.listRanges(key ->
            StateParts.isLive(key) || key[0] == PROJECTION_SUM_PREFIX || (isProjection(key) && !isDeferred(key)));

    /** Packs are deferred too. */
    static final List<KeyRange> DEFERRED = KeyRange.listRanges(TransferRanges::isDeferred);

    private TransferRanges() {}

    static boolean isDeferred(byte[] key) {
        // The effect feed's chunks and index, and the round feed.
        return StateParts.isHistoryRow(key) || key[0] == 0x62 || key[0] == 0x63 || key[0] == 0x65;
    }

    /** Returns whether the {@link ProjectionSum} covers {@code key}. */
    static boolean isProjection(byte[] key) {
        return key[0] >= FIRST_PROJECTION_PREFIX && key[0] < PROJECTION_SUM_PREFIX && key[0] != TOKEN_PREFIX;
    }

    /** Returns whether {@code query} scans rows that a source loses in a restart. */
    static boolean needsLiveState(StateQueryOrBuilder query) {
        return query.getScan().getRangesList().stream()
                .anyMatch(range -> !isDeferred(range.getStart().toByteArray()));
    }
}
