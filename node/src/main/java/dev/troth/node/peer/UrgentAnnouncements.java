package dev.troth.node.peer;

import dev.troth.core.view.BlockOutput;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import dev.troth.protocol.Identifiers;

/**
 * Selects the blocks that are sent at once because they open a short round. This is not part of {@code
 * OutgoingBatch.urgent}, which rules version 1 fixes. Each costs every peer a block, so their rate is limited. Runs on
 * the publish executor.
 */
final class UrgentAnnouncements {
    /** Batching takes about 3% of a longer round at most. */
    private static final long MAX_SHORT_ROUND_MILLIS = 30_000;

    private static final long REFILL_INTERVAL_MILLIS = 5_000;
    private static final int MAX_BURST_COUNT = 2;

    private final String organizationId;

    /** The block time at which a full burst is allowed again. */
    private long refilledAtMillis;

    UrgentAnnouncements(String organizationId) {
        this.organizationId = organizationId;
    }

    /** Call it once for each block, in order. */
    boolean isUrgent(BlockOutput output) {
        long nowMillis = output.timeMillis();
        if (refilledAtMillis - nowMillis > (MAX_BURST_COUNT - 1) * REFILL_INTERVAL_MILLIS) {
            return false;
        }
        for (RoundUpdate update : output.roundUpdates()) {
            if (opensShortRound(update, nowMillis)) {
                refilledAtMillis = Math.max(refilledAtMillis, nowMillis) + REFILL_INTERVAL_MILLIS;
                return true;
            }
        }
        return false;
    }

    private boolean opensShortRound(RoundUpdate update, long nowMillis) {
        return update.getStatus() == RoundStatus.ROUND_STATUS_OPEN
                && update.getTerms().getDeadlineMillis() - nowMillis <= MAX_SHORT_ROUND_MILLIS
                && Identifiers.getOrganizationId(update.getId()).equals(organizationId);
    }
}
