package dev.troth.core.closing;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.probe.Freshness;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The decision that a round's current pledges give if every claim is granted and every owner is fresh. It is a cache of
 * {@link ClosingEvaluation}, so neither the log nor a block's work depends on whether a replica has it.
 */
public final class PrecomputedSelection {
    private record AllFresh(long getTimeMillis) implements Freshness {
        @Override
        public String getHomeId() {
            return "";
        }

        @Override
        public @Nullable PeerFreshness findEvidence(String organizationId) {
            return null;
        }

        @Override
        public boolean isFresh(String organizationId, long readyMillis) {
            return true;
        }
    }

    private final RoundDecided decision;
    private final long stepCount;

    /** By claim: its active pledges. All limits from there up give the same selection. */
    private final long[] totalsKw;

    private PrecomputedSelection(RoundDecided decision, long stepCount, long[] totalsKw) {
        this.decision = decision;
        this.stepCount = stepCount;
        this.totalsKw = totalsKw;
    }

    /** Runs the rules on a copy of the round's state. Returns null if they would not decide at the deadline. */
    public static @Nullable PrecomputedSelection compute(ClosingRound round) {
        long deadlineMillis = round.getDeadlineMillis();
        long[] stepCount = {0};
        HomeContext home = new HomeContext(
                round.getRules(),
                _ -> round.getRules(),
                deadlineMillis,
                /* discontinuityMillis= */ 0,
                /* skippedMillis= */ 0,
                /* backlogMillis= */ 0,
                _ -> 0,
                new AllFresh(deadlineMillis),
                steps -> stepCount[0] += steps);
        ClosingState state = round.getClosingState();
        RoundEvent event =
                round.evaluateWith(state.createGrantedCopy(), () -> ClosingEvaluation.decideNextEvent(round, home));
        return event == null || !event.hasDecided()
                ? null
                : new PrecomputedSelection(event.getDecided(), stepCount[0], sumClaims(round));
    }

    /** Returns whether the round's state and its owners are now as a precomputed selection assumes. */
    public static boolean isApplicable(ClosingRound round, HomeContext home) {
        return isUnhindered(round, home) && round.getClosingState().getClaims().isGranted(sumClaims(round));
    }

    /** Its time is the deadline. */
    public RoundDecided getDecision() {
        return decision;
    }

    /** Returns what {@link ClosingEvaluation} would, or null if this selection's assumptions do not hold. Requires a closing round. */
    public @Nullable RoundEvent findEvent(ClosingRound round, HomeContext home) {
        Claims claims = round.getClosingState().getClaims();
        boolean finalizes = decision.getSummary().getStatus() == ROUND_STATUS_FINALIZED;
        boolean holds = finalizes
                ? claims.isGranted(totalsKw) && isUnhindered(round, home)
                : claims.isAttainable(totalsKw) && home.nowMillis() < ClosingTimes.getExpiryMillis(round);
        if (!holds || home.blockRules() != round.getRules()) {
            return null;
        }
        home.searchSteps().accept(stepCount);
        RoundEvent.Builder event = round.newLinkedEvent()
                .setDecided(decision.toBuilder()
                        .setSummary(decision.getSummary().toBuilder().setDecidedAtMillis(home.nowMillis())));
        return finalizes ? ClosingEvaluation.addEvidence(event, round, home) : event.build();
    }

    private static boolean isUnhindered(ClosingRound round, HomeContext home) {
        ClosingState state = round.getClosingState();
        long endMillis = Math.min(ClosingTimes.getLimitMillis(round), ClosingTimes.getGraceEndMillis(round, home));
        if (state.isParked() || state.isGraceElapsed() || home.nowMillis() >= endMillis) {
            return false;
        }
        long readyMillis = state.subtractBacklog(state.getReadyMillisOr(home.nowMillis()));
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            String ownerId = round.getOrganizationId(owner);
            if (round.getTerms().getConfirmFirmPledges()
                    && (home.freshness().isOverdue(ownerId) || !home.freshness().isFresh(ownerId, readyMillis))) {
                return false;
            }
        }
        return true;
    }

    private static long[] sumClaims(ClosingRound round) {
        return round.getClosingState().getClaims().sumPledges(round.getPledges()::isActive);
    }
}
