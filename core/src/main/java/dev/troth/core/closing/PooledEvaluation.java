package dev.troth.core.closing;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;

import dev.troth.core.closing.Plans.Plan;
import dev.troth.proto.AbortReason;
import dev.troth.proto.GraceElapsed;
import dev.troth.proto.ReadinessChanged;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an undecided round of rules version 6 requests of its pools, and its next event. Like those of {@link
 * ClosingEvaluation}, the rules are level-triggered. No event follows from a request, so a replay needs only the limits.
 */
final class PooledEvaluation {
    /** A larger round is not solved before its deadline, because each further pledge would discard the result. */
    private static final int MAX_EARLY_SOLVER_WORK = 4_000;

    private final ClosingRound round;
    private final HomeContext home;
    private final ClosingState state;
    private final PoolReading limits;
    private final OwnerAnswers answers;

    /** The available kW. Once the round no longer waits for an overdue owner, that owner's are only the granted ones. */
    private final long[] selectableKw;

    /** The last plan whose steps this evaluation has charged. */
    private @Nullable Plan chargedPlan;

    private PooledEvaluation(ClosingRound round, HomeContext home) {
        this.round = round;
        this.home = home;
        state = round.getClosingState();
        limits = new PoolReading(round, home);
        answers = new OwnerAnswers(
                round,
                home,
                claim -> limits.attainableKw[claim.index],
                (claim, kw) -> limits.readGrantedKw(claim.index, kw) == kw);
        selectableKw = limits.availableKw.clone();
        for (Claim claim : state.getClaims().listAll()) {
            if (!awaitsOverdueOwners() && home.freshness().isOverdue(round.getOrganizationId(claim.ownerIndex))) {
                selectableKw[claim.index] = limits.readGrantedKw(claim.index, selectableKw[claim.index]);
            }
        }
    }

    /** Requests what the round would select now, from the lead of its most distant owner of a shared pledge on. */
    static void requestEarly(ClosingRound round, HomeContext home) {
        if (!EarlyRequests.isPlanning(round, home)
                || round.getPledges().getShared().isEmpty()
                || !(round.getClosingState().hasEvents() || isLeadReached(round, home))) {
            return;
        }
        PoolReading limits = new PoolReading(round, home);
        // The pledge that meets the target can come too late for a request after it.
        if (round.getPledges().estimateSolverWork() > MAX_EARLY_SOLVER_WORK
                || round.getPledgedKw() < round.getTargetKw()
                || Mutation.ALL_PLEDGES_REQUESTED.isActive()) {
            requestKw(round, home, limits.availableKw);
            return;
        }
        ClosingState state = round.getClosingState();
        Plan plan = state.getPlans()
                .getPlan(round, limits.availableKw, state.getSelections().getActive(), home);
        home.searchSteps().accept(plan.getStepCount());
        requestKw(round, home, plan.getNeededKw());
    }

    /** Returns the next event, or null if the round must wait. Requires that the deadline has passed. */
    static @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home) {
        if (round.isOpen()) {
            return ClosingEvaluation.startAttempt(round, home).build();
        }
        if (home.nowMillis() >= ClosingTimes.getExpiryMillis(round)) {
            return abortRound(round, ABORT_REASON_EXPIRED, home);
        }
        PooledEvaluation evaluation = new PooledEvaluation(round, home);
        PoolReading limits = evaluation.limits;
        BitSet active = evaluation.state.getSelections().getActive();
        if (!evaluation.meetsTarget(limits.availableKw, active)
                && (Mutation.ABORT_ON_AVAILABLE.isActive() || !evaluation.meetsTarget(limits.attainableKw, active))) {
            return abortRound(round, ABORT_REASON_TARGET_NOT_MET, home);
        }
        if (limits.totalKw.length > 0) {
            requestKw(round, home, evaluation.computeDemand());
            // The request can change the round's part of the grants.
            Plan chargedPlan = evaluation.chargedPlan;
            evaluation = new PooledEvaluation(round, home);
            evaluation.chargedPlan = chargedPlan;
        }
        RoundEvent.Builder event = evaluation.decideStep();
        return event == null ? null : ClosingEvaluation.addEvidence(event, round, home);
    }

    static RoundEvent abortRound(ClosingRound round, AbortReason reason, HomeContext home) {
        if (round.isOpen()) {
            return OutcomeBuilder.abortOpenRound(round, reason, home.nowMillis());
        }
        PoolReading limits = new PoolReading(round, home);
        RoundEvent event = GrantOutcomes.abortRound(round, reason, limits.toClaimLimits(limits.totalKw), home);
        return limits.addLimits(event.toBuilder(), limits.totalKw).build();
    }

    private static boolean isLeadReached(ClosingRound round, HomeContext home) {
        BitSet owners = round.getPledges().findOwners(round.getPledges().getShared());
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            if (round.getEarlyRequestMillis(owner, home.leads()) <= home.nowMillis()) {
                return true;
            }
        }
        return false;
    }

    private static void requestKw(ClosingRound round, HomeContext home, long[] demandKw) {
        home.pools().requestKw(round, demandKw);
        home.searchSteps().accept(home.pools().takeStepCount());
    }

    /** A round that cannot finalize within the available kW requests nothing, so rounds never wait in a cycle. */
    private long[] computeDemand() {
        if (state.isParked() || !isViable() || home.nowMillis() < PriorityTimes.getBackoffEndMillis(round)) {
            return new long[selectableKw.length];
        }
        if (Mutation.ALL_PLEDGES_REQUESTED.isActive()) {
            return selectableKw;
        }
        Plan plan = getPlan(selectableKw, answers.getResponsive());
        if (!plan.meetsTarget()) {
            return getPlan(selectableKw, state.getSelections().getActive()).getNeededKw();
        }
        long readyMillis = state.getReadyMillis();
        if (readyMillis == ClosingState.NOT_READY || answers.awaitsMeritOrder(readyMillis)) {
            return plan.getNeededKw();
        }
        // The round no longer waits for the owners that are not fresh, so it also needs their replacements.
        long[] freshKw = getPlan(selectableKw, answers.findFresh(readyMillis)).getNeededKw();
        long[] demandKw = new long[freshKw.length];
        Arrays.setAll(demandKw, index -> Math.max(freshKw[index], plan.getNeededKw()[index]));
        return demandKw;
    }

    private RoundEvent.@Nullable Builder decideStep() {
        RoundEvent.Builder event = RoundEvent.newBuilder();
        if (!isViable()) {
            // Parking ends the round's probes and timers. Most conflicts end within the priority wait, and need no
            // event.
            if (state.isParked() || awaitsPriority()) {
                return null;
            }
            event.setParked(RoundParked.getDefaultInstance());
        } else if (state.isParked()) {
            event = ClosingEvaluation.startAttempt(round, home);
        } else if (!state.isGraceElapsed() && home.nowMillis() >= ClosingTimes.getGraceEndMillis(round, home)) {
            event.setGraceElapsed(GraceElapsed.getDefaultInstance());
        } else {
            long[] readyKw = findReadyLimits();
            RoundEvent.Builder decision =
                    readyKw == null ? null : tryFinalize(readyKw, state.getReadyMillisOr(home.nowMillis()));
            boolean wasReady = state.getReadyMillis() != ClosingState.NOT_READY;
            if (decision != null || wasReady == (readyKw != null)) {
                return decision;
            }
            event.setReadinessChanged(ReadinessChanged.newBuilder().setReady(!wasReady));
        }
        return limits.addLimits(event, limits.totalKw);
    }

    /** A parked round must pass both tests, because a limited search can fail with more owners and succeed with fewer. */
    private boolean isViable() {
        return home.nowMillis() < ClosingTimes.getLimitMillis(round)
                && meetsTarget(limits.availableKw, state.getSelections().getActive())
                && (awaitsOverdueOwners() || meetsTarget(selectableKw, answers.getResponsive()));
    }

    /** Returns the limits within which the round may finalize once its owners are fresh, or null if it must wait. */
    private long @Nullable [] findReadyLimits() {
        BitSet responsive = answers.getResponsive();
        Plan plan = getPlan(selectableKw, responsive);
        boolean isGranted = isGranted(plan);
        boolean isWithinGrace = !state.isGraceElapsed() || Mutation.WAIT_AFTER_GRACE.isActive();
        if (isWithinGrace && (!isGranted || answers.awaitsMeritOrder(state.getAttemptStartMillis()))) {
            return null;
        }
        boolean awaitsPriority = awaitsPriority();
        boolean awaitsReport = isWithinGrace
                && home.nowMillis() < ClosingTimes.getCutoffMillis(round, state.getAttemptStartMillis())
                && limits.hasProvisionalLimit();
        if (awaitsPriority || awaitsReport) {
            // Waiting is useless only if the round has the selection that it would make if no rival were undecided.
            boolean isSettled = isGranted
                    && !(awaitsPriority && limits.isContested(plan.getNeededKw()))
                    && isGranted(getPlan(limits.attainableKw, responsive));
            return isSettled ? limits.attainableKw : null;
        }
        if (isGranted) {
            return selectableKw;
        }
        long[] grantedKw = limits.readGrantedKw(selectableKw);
        return meetsTarget(grantedKw, responsive) ? grantedKw : null;
    }

    private RoundEvent.@Nullable Builder tryFinalize(long[] readyKw, long readyMillis) {
        BitSet fresh = answers.findFresh(readyMillis);
        if (state.getSolver().getTotalKw(fresh) < round.getTargetKw() || answers.awaitsMeritOrder(readyMillis)) {
            return null;
        }
        long[] withinKw = readyKw;
        Plan plan = getPlan(withinKw, fresh);
        if (plan.meetsTarget() && !isGranted(plan) && state.isGraceElapsed()) {
            withinKw = limits.readGrantedKw(selectableKw);
            plan = getPlan(withinKw, fresh);
        }
        if (!isGranted(plan)) {
            return null;
        }
        CappedSelection capped = plan.getSelection();
        RoundEvent decision = GrantOutcomes.finalizeRound(round, capped, limits.toClaimLimits(withinKw), fresh, home);
        return answers.awaitsAnswerBeforeDeferral(decision, capped.selected().members(), fresh)
                ? null
                : limits.addLimits(decision.toBuilder(), withinKw);
    }

    private boolean isGranted(Plan plan) {
        return plan.meetsTarget() && limits.isGranted(plan.getNeededKw());
    }

    private boolean awaitsOverdueOwners() {
        return !state.isParked() && !state.isGraceElapsed();
    }

    private boolean awaitsPriority() {
        return selectableKw.length > 0 && home.nowMillis() < PriorityTimes.getWaitEndMillis(round);
    }

    private boolean meetsTarget(long[] limitsKw, BitSet carrying) {
        return state.getSelections()
                .select(claim -> limitsKw[claim.index], carrying, home)
                .meetsTarget();
    }

    private Plan getPlan(long[] limitsKw, BitSet carrying) {
        Plan plan = state.getPlans().getPlan(round, limitsKw, carrying, home);
        if (!plan.equals(chargedPlan)) {
            home.searchSteps().accept(plan.getStepCount());
            chargedPlan = plan;
        }
        return plan;
    }
}
