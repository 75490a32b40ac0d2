package dev.troth.core.closing;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.probe.Freshness;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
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

    private static final class UnlimitedPools implements GrantPools {
        long[] demandKw = {};

        @Override
        public List<PooledClaim> loadClaims(ClosingRound round) {
            return Collections.nCopies(
                    round.getClosingState().getClaims().listAll().size(), LoggedPools.UNLIMITED);
        }

        @Override
        public void requestKw(ClosingRound round, long[] newDemandKw) {
            demandKw = newDemandKw;
        }
    }

    private final RoundDecided decision;
    private final long stepCount;

    /** By claim: its active pledges. All limits from there up give the same selection. */
    private final long[] totalsKw;

    /** With pools: the round's solutions, and by claim what the decision needs of its grants. */
    private final @Nullable Plans plans;

    private final long[] neededKw;

    private PrecomputedSelection(
            RoundDecided decision, long stepCount, long[] totalsKw, @Nullable Plans plans, long[] neededKw) {
        this.plans = plans;
        this.neededKw = neededKw;
        this.decision = decision;
        this.stepCount = stepCount;
        this.totalsKw = totalsKw;
    }

    /** Runs the rules on a copy of the round's state. Returns null if they would not decide at the deadline. */
    public static @Nullable PrecomputedSelection compute(ClosingRound round) {
        long deadlineMillis = round.getDeadlineMillis();
        long[] stepCount = {0};
        var pools = new UnlimitedPools();
        HomeContext home = new HomeContext(
                round.getRules(),
                _ -> round.getRules(),
                deadlineMillis,
                /* discontinuityMillis= */ 0,
                /* skippedMillis= */ 0,
                /* backlogMillis= */ 0,
                _ -> 0,
                new AllFresh(deadlineMillis),
                pools,
                steps -> stepCount[0] += steps);
        ClosingState state = round.getClosingState();
        RoundEvent event = round.evaluateWith(
                state.createGrantedCopy(), () -> GrantRules.of(round).decideNextEvent(round, home));
        return event == null || !event.hasDecided()
                ? null
                : new PrecomputedSelection(
                        event.getDecided(),
                        stepCount[0],
                        sumClaims(round),
                        hasPools(round) ? state.getPlans() : null,
                        pools.demandKw);
    }

    /** Returns whether the round's state and its owners are now as a precomputed selection assumes. */
    public static boolean isApplicable(ClosingRound round, HomeContext home) {
        long[] totalsKw = sumClaims(round);
        return (hasPools(round)
                        ? isUncontended(PoolReading.loadClaims(round, home), totalsKw)
                        : round.getClosingState().getClaims().isGranted(totalsKw))
                && isUnhindered(round, home);
    }

    /** Its time is the deadline. */
    public RoundDecided getDecision() {
        return decision;
    }

    /** Returns what {@link ClosingEvaluation} would, or null if this selection's assumptions do not hold. Requires a closing round. */
    public @Nullable RoundEvent findEvent(ClosingRound round, HomeContext home) {
        boolean finalizes = decision.getSummary().getStatus() == ROUND_STATUS_FINALIZED;
        boolean holds = hasAssumedLimits(round, finalizes, home)
                && (finalizes ? isUnhindered(round, home) : home.nowMillis() < ClosingTimes.getExpiryMillis(round));
        if (!holds || home.blockRules() != round.getRules()) {
            return null;
        }
        home.searchSteps().accept(stepCount);
        RoundEvent.Builder event = round.newLinkedEvent()
                .setDecided(decision.toBuilder()
                        .setSummary(decision.getSummary().toBuilder().setDecidedAtMillis(home.nowMillis())));
        return finalizes ? ClosingEvaluation.addEvidence(event, round, home) : event.build();
    }

    private boolean hasAssumedLimits(ClosingRound round, boolean finalizes, HomeContext home) {
        ClosingState state = round.getClosingState();
        if (plans == null) {
            return finalizes
                    ? state.getClaims().isGranted(totalsKw)
                    : state.getClaims().isAttainable(totalsKw);
        }
        // If the round has to wait, its evaluation need not solve it again.
        state.setPlans(plans);
        List<? extends PooledClaim> claims = PoolReading.loadClaims(round, home);
        for (int index = 0; index < neededKw.length; index++) {
            if (claims.get(index).getDemandKw() != neededKw[index]) {
                return false;
            }
        }
        return isUncontended(claims, totalsKw);
    }

    /** Returns whether each claim has what it requested, and no rival can make a difference to it. */
    private static boolean isUncontended(List<? extends PooledClaim> claims, long[] totalsKw) {
        for (int index = 0; index < totalsKw.length; index++) {
            PooledClaim claim = claims.get(index);
            if (claim.getAvailableKw() < totalsKw[index]
                    || claim.getGrantedKw() < claim.getDemandKw()
                    || claim.isContested()) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasPools(ClosingRound round) {
        return GrantRules.of(round) == GrantRules.POOLS
                && !round.getPledges().getShared().isEmpty();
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
