package dev.troth.core.closing;

import dev.troth.core.probe.Freshness;
import dev.troth.core.rules.Feature;
import dev.troth.proto.PeerFreshness;
import dev.troth.protocol.Mutation;
import java.util.BitSet;

/** The block times at which the rules for a closing round change. */
final class ClosingTimes {
    /** Leaves time for one probe between the end of grace and the limit. */
    private static final long MAX_CUTOFF_MARGIN_MILLIS = 2_000;

    /** Leaves time for the Applied that an activation needs. */
    private static final long ACTIVATION_MARGIN_MILLIS = 1_500;

    private ClosingTimes() {}

    /** Returns when the round aborts. */
    static long getExpiryMillis(ClosingRound round) {
        return Math.min(round.getDecideByMillis(), round.getTerms().getWindow().getEndMillis());
    }

    /** Returns from when the round cannot finalize. */
    static long getLimitMillis(ClosingRound round) {
        return Math.min(round.getDecideByMillis(), round.getDeliveryLimitMillis());
    }

    /** Returns from when an effect that the outcome defers could expire although no link fails. */
    static long getDeferralLimitMillis(ClosingRound round) {
        return round.getDeliveryLimitMillis() - ACTIVATION_MARGIN_MILLIS;
    }

    /** Returns the latest end of a wait from {@code startMillis}. It gets at least half of the time until the limit. */
    static long getCutoffMillis(ClosingRound round, long startMillis) {
        return subtractCutoffMargin(getLimitMillis(round), startMillis);
    }

    /**
     * Returns when a capped round stops waiting for more owners, or {@link Long#MAX_VALUE}: when the answer of an owner is
     * about to become stale, and fewer than two of its round trips remain for another.
     */
    static long getStalenessCutoffMillis(ClosingRound round, HomeContext home) {
        long cutoffMillis = Long.MAX_VALUE;
        if (round.getTerms().getCapKw() == 0 || !home.blockRules().has(Feature.MERIT_ORDER_SEARCH)) {
            return cutoffMillis;
        }
        ClosingState state = round.getClosingState();
        long startMillis = state.subtractBacklog(state.getAttemptStartMillis());
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            PeerFreshness peer = home.freshness().findEvidence(round.getOrganizationId(owner));
            if (peer == null || peer.getOverdue()) {
                continue;
            }
            long ageLimitMillis = Freshness.getAgeLimitMillis(peer.getRoundTripMillis());
            if (peer.getRequestTimeMillis() >= startMillis - ageLimitMillis) {
                long agingMillis = peer.getRequestTimeMillis()
                        + Math.min(ageLimitMillis * 3 / 4, peer.getRoundTripMillis() + Freshness.TOLERANCE_MILLIS / 2);
                cutoffMillis = Math.min(cutoffMillis, Math.max(getLimitMillis(round) - ageLimitMillis, agingMillis));
            }
        }
        return cutoffMillis;
    }

    private static long subtractCutoffMargin(long limitMillis, long startMillis) {
        return limitMillis - Math.clamp((limitMillis - startMillis) / 2, 0, MAX_CUTOFF_MARGIN_MILLIS);
    }

    /** Returns when grace ends if the home keeps running. {@code decide_by} does not shorten it. */
    static long getGraceEndMillis(ClosingRound round, HomeContext home) {
        ClosingState state = round.getClosingState();
        long startMillis = state.getAttemptStartMillis();
        long outageMillis = Mutation.OUTAGE_COUNTS_AS_GRACE.isActive()
                ? 0
                : Math.max(0, home.skippedMillis() - state.getSkippedMillis());
        return Math.min(
                subtractCutoffMargin(round.getDeliveryLimitMillis(), startMillis),
                startMillis + outageMillis + round.getTerms().getGraceMillis());
    }
}
