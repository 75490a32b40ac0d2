package dev.troth.core.closing;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;

import dev.troth.core.rules.Feature;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.GraceElapsed;
import dev.troth.proto.ReadinessChanged;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next event of a round between its deadline and its decision. The rules are level-triggered: they read the
 * round's state and the time, never the input that caused the evaluation, so an additional evaluation is harmless.
 */
public final class ClosingEvaluation {
    /** A request's timeout doubles with each attempt, up to this or the round's grace, whichever is longer. */
    private static final long MAX_DOUBLED_TIMEOUT_MILLIS = 600_000;

    private static final int MAX_DOUBLING_COUNT = 20;

    private final ClosingRound round;
    private final HomeContext home;
    private final ClosingState state;
    private final Selections selections;
    private final List<Claim> claims;
    private final OwnerAnswers answers;
    /** By claim: its part of the pledges that some outcome may still commit. */
    private final long[] neededKw;
    /** The pledges that may carry the target once their owners are fresh. */
    private final BitSet responsive;

    private ClosingEvaluation(ClosingRound round, HomeContext home) {
        this.round = round;
        this.home = home;
        state = round.getClosingState();
        selections = state.getSelections();
        claims = state.getClaims().listAll();
        BitSet possible = selections.findPossible(Claim::getAttainableKw);
        neededKw = state.getClaims().sumPledges(possible::get);
        answers = new OwnerAnswers(round, home, Claim::getAttainableKw, (claim, kw) -> claim.getGrantedKw() >= kw);
        responsive = answers.getResponsive();
    }

    /** Returns the next event, or null if the round must wait. */
    public static @Nullable RoundEvent decideNextEvent(ClosingRound round, HomeContext home) {
        if (round.isOpen()) {
            return startAttempt(round, home).build();
        }
        if (home.nowMillis() >= ClosingTimes.getExpiryMillis(round)) {
            return GrantOutcomes.abortRound(round, ABORT_REASON_EXPIRED, ClaimLimits.REPORTED, home);
        }
        Selections selections = round.getClosingState().getSelections();
        if (!selections
                .select(
                        Mutation.ABORT_ON_EXPECTED.isActive() ? Claim::getExpectedKw : Claim::getAttainableKw,
                        selections.getActive(),
                        home)
                .meetsTarget()) {
            return GrantOutcomes.abortRound(round, ABORT_REASON_TARGET_NOT_MET, ClaimLimits.REPORTED, home);
        }
        RoundEvent.Builder event = new ClosingEvaluation(round, home).decideStep();
        return event == null ? null : addEvidence(event, round, home);
    }

    public static RoundEvent addEvidence(RoundEvent.Builder event, ClosingRound round, HomeContext home) {
        home.freshness().addEvidence(event, round.getPledges().getOwners(), round::getOrganizationId);
        return event.build();
    }

    private RoundEvent.@Nullable Builder decideStep() {
        if (!isViable()) {
            long[] zeroKw = new long[claims.size()];
            return state.isParked()
                    ? requestGrants(zeroKw, zeroKw)
                    : RoundEvent.newBuilder().setParked(RoundParked.getDefaultInstance());
        }
        if (state.isParked()) {
            return startAttempt(round, home);
        }
        if (!state.isGraceElapsed() && home.nowMillis() >= ClosingTimes.getGraceEndMillis(round, home)) {
            return RoundEvent.newBuilder().setGraceElapsed(GraceElapsed.getDefaultInstance());
        }
        Selector.Result granted = selections.select(Claim::getGrantedKw, responsive, home);
        boolean wasReady = state.getReadyMillis() != ClosingState.NOT_READY;
        boolean isReady = granted.meetsTarget()
                && ((state.isGraceElapsed() && !Mutation.WAIT_AFTER_GRACE.isActive()) || hasAllAnswers());
        RoundEvent decision = isReady ? tryFinalize(state.getReadyMillisOr(home.nowMillis())) : null;
        if (decision != null) {
            return decision.toBuilder();
        }
        if (isReady != wasReady) {
            return RoundEvent.newBuilder()
                    .setReadinessChanged(ReadinessChanged.newBuilder().setReady(isReady));
        }
        return requestGrants(Yields.subtractYielded(round, neededKw, home), computeIntents(granted));
    }

    /**
     * Returns whether the round has a reason to hold grants. A parked round must pass both tests, because a limited search
     * can fail with more owners and succeed with fewer, and the round would then park and start attempts without end.
     */
    private boolean isViable() {
        boolean awaitsOverdueOwners = !state.isParked() && !state.isGraceElapsed();
        return home.nowMillis() < ClosingTimes.getLimitMillis(round)
                && selections
                        .select(
                                Claim::getExpectedKw,
                                Mutation.PARKED_ROUND_TESTS_ONCE.isActive() && state.isParked()
                                        ? responsive
                                        : selections.getActive(),
                                home)
                        .meetsTarget()
                && (awaitsOverdueOwners
                        || selections
                                .select(Claim::getExpectedKw, responsive, home)
                                .meetsTarget());
    }

    private boolean hasAllAnswers() {
        return !awaitsGrants() && !answers.awaitsMeritOrder(state.getAttemptStartMillis());
    }

    /**
     * An intent can end, so since version 5 the round also waits for kW that it can attain but does not expect. That wait ends
     * at the cutoff, or every round of a chain behind a stalled one would expire at {@code decide_by}.
     */
    private boolean awaitsGrants() {
        boolean awaitsAttainable = home.blockRules().has(Feature.ADVISORY_INTENTS)
                && home.nowMillis() < ClosingTimes.getCutoffMillis(round, state.getAttemptStartMillis());
        return claims.stream()
                .anyMatch(claim -> awaitsAttainable
                        ? claim.getGrantedKw() < Math.min(claim.getAttainableKw(), neededKw[claim.index])
                        : !claim.isComplete(neededKw[claim.index]));
    }

    private @Nullable RoundEvent tryFinalize(long readyMillis) {
        BitSet fresh = answers.findFresh(readyMillis);
        if (selections.getSolver().getTotalKw(fresh) < round.getTargetKw()) {
            return null;
        }
        Selector.Result selected = selections.select(Claim::getGrantedKw, fresh, home);
        if (!selected.meetsTarget() || answers.awaitsMeritOrder(readyMillis)) {
            return null;
        }
        ClaimLimits limits = home.blockRules().has(Feature.ADVISORY_INTENTS)
                ? ClaimLimits.REPORTED
                : new ClaimLimits(Claim::getGrantedKw, Claim::getExpectedKw, Claim::getTakenBy);
        CappedSelection capped = GrantOutcomes.applyCap(round, selected, Claim::getGrantedKw, fresh, home);
        RoundEvent decision = GrantOutcomes.finalizeRound(round, capped, limits, fresh, home);
        return answers.awaitsAnswerBeforeDeferral(decision, selected.members(), fresh) ? null : decision;
    }

    /** An intent lets rivals proceed while this round waits for other claims. A cap or a recall could remove any member. */
    private long[] computeIntents(Selector.Result granted) {
        boolean statesIntent = granted.meetsTarget()
                && round.getTerms().getCapKw() == 0
                && claims.stream().anyMatch(Claim::isContended)
                && claims.stream().noneMatch(Claim::isRecalled);
        return statesIntent ? state.getClaims().sumPledges(granted.members()::get) : new long[claims.size()];
    }

    private RoundEvent.@Nullable Builder requestGrants(long[] requestedKw, long[] intendedKw) {
        long graceMillis = round.getTerms().getGraceMillis();
        long doubledMillis = graceMillis << Math.min(state.getAttempt() - 1, MAX_DOUBLING_COUNT);
        long timeoutMillis = Math.max(graceMillis, Math.min(doubledMillis, MAX_DOUBLED_TIMEOUT_MILLIS));
        return state.getClaims()
                .createRequests(claim -> claim.createRequest(
                        requestedKw[claim.index], intendedKw[claim.index], timeoutMillis, /* isEarly= */ false));
    }

    static RoundEvent.Builder startAttempt(ClosingRound round, HomeContext home) {
        return RoundEvent.newBuilder()
                .setAttemptStarted(AttemptStarted.newBuilder()
                        .setAttempt(round.getClosingState().getAttempt() + 1)
                        .setGraceMillis(round.getTerms().getGraceMillis())
                        .setBacklogMillis(round.isOpen() ? home.backlogMillis() : 0)
                        .setSkippedMillis(home.skippedMillis()));
    }
}
