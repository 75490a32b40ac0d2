package dev.troth.core.legacy;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.closing.PeerRules;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.GraceElapsed;
import dev.troth.proto.GraceRestarted;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.Precommit;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.VotesRequested;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The closing protocol: decides the events that follow from a round's state and the time. Messages only record votes;
 * the caller evaluates a round once for all the votes of a block, applying each event until there is none.
 */
public final class RoundEvaluation {
    /** Grace doubles with each attempt, up to this or the round's own grace, whichever is longer. */
    private static final long MAX_DOUBLED_GRACE_MILLIS = 600_000;

    private RoundEvaluation() {}

    /**
     * Returns the next event, or null if the round must wait for a message or a timer.
     *
     * @param discontinuityMillis when the home's leader last changed or its block time last jumped
     * @param leads how long before the deadline the home asks each organization
     */
    public static @Nullable RoundEvent decideNextEvent(
            VotingRound round,
            Rules blockRules,
            PeerRules peerRules,
            long nowMillis,
            long discontinuityMillis,
            ToIntFunction<String> leads) {
        RoundTerms terms = round.getTerms();
        if (round.getOutcome() != null) {
            return SettlementEvaluation.decideNextEvent(round, blockRules, peerRules, nowMillis, discontinuityMillis);
        }
        if (nowMillis < terms.getDeadlineMillis()) {
            return EarlyEvaluation.decideNextEvent(round, nowMillis, leads);
        }
        if (!round.hasClosing()) {
            return startAttempt(1, terms.getGraceMillis());
        }
        Closing closing = round.getClosing();
        if (nowMillis >= VoteTimers.getExpiryMillis(round, blockRules)) {
            return Outcomes.abortRound(round, ABORT_REASON_EXPIRED, nowMillis);
        }
        BitSet retries = closing.findRetries();
        if (!retries.isEmpty()) {
            return requestVotes(closing, retries, blockRules);
        }
        if (!closing.meetsTarget(closing.getPossible())) {
            return Outcomes.abortRound(round, ABORT_REASON_TARGET_NOT_MET, nowMillis);
        }
        RoundEvent timeout = ConfirmationRules.decideTimeout(round, blockRules, nowMillis, discontinuityMillis);
        if (timeout != null) {
            return timeout;
        }
        return closing.isParked()
                ? decideWhileParked(round, blockRules, nowMillis)
                : decideDuringAttempt(round, blockRules, peerRules, nowMillis, discontinuityMillis);
    }

    private static @Nullable RoundEvent decideDuringAttempt(
            VotingRound round, Rules blockRules, PeerRules peerRules, long nowMillis, long discontinuityMillis) {
        Closing closing = round.getClosing();
        BitSet idle = closing.getIdle(blockRules);
        if (!idle.isEmpty()) {
            return requestVotes(closing, idle, blockRules);
        }
        if (!closing.isGraceElapsed()
                && discontinuityMillis > closing.getGraceStartMillis()
                && nowMillis >= VoteTimers.getVoteCutoffMillis(round, blockRules)) {
            return restartGrace(discontinuityMillis);
        }
        RoundEvent finalization = tryFinalize(round, blockRules, peerRules, nowMillis);
        if (finalization != null) {
            return finalization;
        }
        RoundEvent refresh = ConfirmationRules.refreshAnswers(round, blockRules, nowMillis);
        if (refresh != null) {
            return refresh;
        }
        boolean mustFinalize = round.hasPrecommitted() && blockRules.has(Feature.DELIVERY_MARGIN);
        if (closing.isGraceElapsed() && !ConfirmationRules.isAwaiting(round) && !mustFinalize) {
            return parkRound();
        }
        if (!closing.isGraceElapsed() && nowMillis >= closing.getGraceEndMillis()) {
            // After a discontinuity, votes may be missing because the home was down and not because a participant is.
            return discontinuityMillis > closing.getGraceStartMillis()
                    ? restartGrace(discontinuityMillis)
                    : RoundEvent.newBuilder()
                            .setGraceElapsed(GraceElapsed.getDefaultInstance())
                            .build();
        }
        RoundEvent release = releaseUnusableLocks(closing, blockRules);
        if (release != null) {
            return release;
        }
        return round.getVotes().getRecalled().isEmpty()
                ? tryPrecommit(round, blockRules, nowMillis)
                : releaseLocks(round.getVotes().getRecalled(), /* requeue= */ true);
    }

    /**
     * Shortens chains of waits. Once the carrying set meets the target, further votes can only add to it, so its locks will
     * be committed. Saying so lets the rounds that queue behind them proceed while this one still queues behind others.
     * A cap could drop a member, and an expiry could abort the round.
     */
    private static @Nullable RoundEvent tryPrecommit(VotingRound round, Rules blockRules, long nowMillis) {
        Closing closing = round.getClosing();
        RoundTerms terms = round.getTerms();
        if (!round.getVotes().isContended()
                || !closing.readyMeetsTarget()
                || terms.getCapKw() != 0
                || terms.getDecideByMillis() != 0
                || VoteTimers.isNearActivationLimit(round, blockRules, nowMillis)
                || VoteTimers.isPastDeliveryLimit(round, blockRules, nowMillis)) {
            return null;
        }
        BitSet carrying = closing.solveSubset(getCarryingVotes(round));
        BitSet locks = PledgeSets.subtract(
                carrying, PledgeSets.unite(closing.getFirm(), round.getVotes().getPrecommitted()));
        if (locks.isEmpty() || !closing.meetsTarget(carrying)) {
            return null;
        }
        if (needsConfirmation(round, blockRules, carrying, nowMillis)) {
            return ConfirmationRules.confirmCarrying(round, carrying);
        }
        Precommit.Builder precommit = Precommit.newBuilder();
        PledgeSets.forEachNumber(locks, precommit::addNumbers);
        return RoundEvent.newBuilder().setPrecommitted(precommit).build();
    }

    private static @Nullable RoundEvent tryFinalize(
            VotingRound round, Rules blockRules, PeerRules peerRules, long nowMillis) {
        Closing closing = round.getClosing();
        boolean mayWait = !closing.isGraceElapsed() && nowMillis < VoteTimers.getVoteCutoffMillis(round, blockRules);
        boolean mayWaitForLocks =
                !closing.isGraceElapsed() && nowMillis < VoteTimers.getSharedVoteCutoffMillis(round, blockRules);
        if (!closing.readyMeetsTarget()
                || (mayWait
                        ? closing.awaitsVote()
                        : mayWaitForLocks && closing.awaitsSharedOrOwnVote(round.getHomeIndex()))
                || VoteTimers.isPastDeliveryLimit(round, blockRules, nowMillis)) {
            return null;
        }
        BitSet votes = getCarryingVotes(round);
        BitSet carrying = closing.solveSubset(votes);
        if (!closing.meetsTarget(carrying)) {
            return null;
        }
        BitSet finalSet = closing.solveFinal();
        if (mayWait && !PledgeSets.intersect(finalSet, votes).equals(carrying)) {
            return null;
        }
        // Only the first attempt is given up for this, or one agent's pledges could delay the round repeatedly.
        if (closing.getAttempt() == 1
                && VoteTimers.canWaitUntil(round, nowMillis + computeNextGraceMillis(closing))
                && LockReassignment.findReassignment(round, blockRules) != null) {
            return parkRound();
        }
        if (needsConfirmation(round, blockRules, carrying, nowMillis)) {
            return ConfirmationRules.confirmCarrying(round, carrying);
        }
        RoundEvent decision = Outcomes.finalizeRound(round, blockRules, peerRules, finalSet, carrying, nowMillis);
        boolean isNearLimit = VoteTimers.isNearActivationLimit(round, blockRules, nowMillis);
        boolean needsRefresh = VoteTimers.isRefreshPeriod(round, blockRules, nowMillis)
                && !ConfirmationRules.removeStale(round, blockRules, carrying, nowMillis)
                        .equals(carrying);
        return decision.getDecided().getDispositions().getDetailsList().stream()
                        .filter(DispositionDetail::getDeferred)
                        .anyMatch(detail -> isNearLimit || (needsRefresh && carrying.get(detail.getNumber() - 1)))
                ? ConfirmationRules.confirmIfStale(round, blockRules, PledgeSets.intersect(finalSet, votes), nowMillis)
                : decision;
    }

    /** Returns the READY pledges that may carry the target. After a precommit, silence only defers effects. */
    private static BitSet getCarryingVotes(VotingRound round) {
        BitSet ready = round.getVotes().getReady();
        return round.hasPrecommitted() ? ready : ConfirmationRules.removeSilent(round, ready);
    }

    private static boolean needsConfirmation(VotingRound round, Rules blockRules, BitSet carrying, long nowMillis) {
        return !round.hasPrecommitted() && !ConfirmationRules.isConfirmed(round, blockRules, carrying, nowMillis);
    }

    private static @Nullable RoundEvent decideWhileParked(VotingRound round, Rules blockRules, long nowMillis) {
        Closing closing = round.getClosing();
        BitSet available = ConfirmationRules.removeSilent(
                round, PledgeSets.unite(round.getVotes().getReady(), closing.getIdle(blockRules)));
        if (!VoteTimers.isPastDeliveryLimit(round, blockRules, nowMillis)
                && closing.meetsTarget(available)
                && closing.meetsTarget(closing.getSolver().solve(available))) {
            LockReassignment reassignment = LockReassignment.findReassignment(round, blockRules);
            if (reassignment == null) {
                return startAttempt(closing.getAttempt() + 1, computeNextGraceMillis(closing));
            }
            return reassignment.locks().isEmpty()
                    ? requestVotes(closing, reassignment.retries(), blockRules)
                    : releaseLocks(reassignment.locks(), /* requeue= */ false);
        }
        RoundEvent release = releaseLocks(round.getVotes().getReady(), /* requeue= */ false);
        if (release != null
                || round.getVotes().findRetryable().isEmpty()
                || VoteTimers.isPastDeliveryLimit(round, blockRules, nowMillis)) {
            return release;
        }
        BitSet retries =
                closing.findRetriesWhileParked(available, pledges -> ConfirmationRules.removeSilent(round, pledges));
        return retries.isEmpty() ? null : requestVotes(closing, retries, blockRules);
    }

    /** Releases the unusable locks first, so that they do not count against {@code indexes}. */
    private static RoundEvent requestVotes(Closing closing, BitSet indexes, Rules blockRules) {
        RoundEvent release = releaseUnusableLocks(closing, blockRules);
        if (release != null) {
            return release;
        }
        VotesRequested.Builder request = VotesRequested.newBuilder();
        PledgeSets.forEachNumber(indexes, request::addNumbers);
        return RoundEvent.newBuilder().setVotesRequested(request).build();
    }

    private static @Nullable RoundEvent releaseUnusableLocks(Closing closing, Rules blockRules) {
        return blockRules.has(Feature.PROVISIONAL_EARLY_LOCKS)
                ? releaseLocks(closing.findUnusableLocks(), /* requeue= */ false)
                : null;
    }

    static RoundEvent restartGrace(long startMillis) {
        return RoundEvent.newBuilder()
                .setGraceRestarted(GraceRestarted.newBuilder().setStartMillis(startMillis))
                .build();
    }

    private static RoundEvent parkRound() {
        return RoundEvent.newBuilder()
                .setParked(RoundParked.getDefaultInstance())
                .build();
    }

    private static long computeNextGraceMillis(Closing closing) {
        return Math.max(closing.getGraceMillis(), Math.min(2 * closing.getGraceMillis(), MAX_DOUBLED_GRACE_MILLIS));
    }

    private static RoundEvent startAttempt(int attempt, long graceMillis) {
        return RoundEvent.newBuilder()
                .setAttemptStarted(
                        AttemptStarted.newBuilder().setAttempt(attempt).setGraceMillis(graceMillis))
                .build();
    }

    static @Nullable RoundEvent releaseLocks(BitSet indexes, boolean requeue) {
        if (indexes.isEmpty()) {
            return null;
        }
        LocksReleased.Builder release = LocksReleased.newBuilder().setRequeue(requeue);
        PledgeSets.forEachNumber(indexes, release::addNumbers);
        return RoundEvent.newBuilder().setLocksReleased(release).build();
    }
}
