package dev.troth.core.closing;

import java.util.List;

/** The pools of a home, as a round of rules version 6 sees them. Each list and array has one element for each claim. */
public interface GrantPools {
    /** A round's membership in its pools, from its first request until its decision. */
    interface Membership {
        /** Omits the claims that were added after the last {@link #loadClaims}. */
        List<? extends PooledClaim> listClaims();

        /** Ends the membership. {@code debitKw} is what the decision commits or retains as standby. */
        void applyDecision(long[] debitKw);
    }

    /** Returns the current limits. Requires an undecided round with a shared pledge. */
    List<? extends PooledClaim> loadClaims(ClosingRound round);

    /** Replaces what the round requests, which can change its limits. Requires a {@link #loadClaims} before it. */
    default void requestKw(ClosingRound round, long[] demandKw) {}

    /** Keeps the round's owners fresh, so that it needs no further probe when a rival is decided. */
    default void refreshOwners(ClosingRound round, long untilMillis) {}

    /** Returns the work since the last call, in the unit of {@link HomeContext#searchSteps}. */
    default long takeStepCount() {
        return 0;
    }
}
