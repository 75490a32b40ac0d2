package dev.troth.core.round;

import static dev.troth.proto.AbortReason.ABORT_REASON_EXPIRED;
import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;

import dev.troth.proto.Activate;
import dev.troth.proto.AttemptStarted;
import dev.troth.proto.GraceElapsed;
import dev.troth.proto.GraceRestarted;
import dev.troth.proto.LocksReleased;
import dev.troth.proto.Precommit;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.proto.RoundSettled;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.VotesRequested;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The closing protocol: decides the events that follow from a round's state and the time. Messages only record votes;
 * the caller evaluates a round once for all the votes of a block, applying each event until there is none.
 */
final class RoundEvaluation {
    /** Grace doubles with each attempt, up to this or the round's own grace, whichever is longer. */
    private static final long MAX_DOUBLED_GRACE_MILLIS = 600_000;

    private RoundEvaluation() {}

    /**
     * Returns the next event, or null if the round must wait for a message or a timer.
     *
     * @param discontinuityMillis when the home's leader last changed or its block time last jumped
     */
    static @Nullable RoundEvent decideNextEvent(RoundActor round, long nowMillis, long discontinuityMillis) {
        RoundTerms terms = round.getTerms();
        if (round.getOutcome() != null) {
            return decideSettlement(round);
        }
        if (nowMillis < terms.getDeadlineMillis()) {
            return null;
        }
        if (!round.hasClosing()) {
            return startAttempt(1, terms.getGraceMillis());
        }
        Closing closing = round.getClosing();
        if (terms.getDecideByMillis() != 0 && nowMillis >= terms.getDecideByMillis()) {
            return decide(Outcomes.abortRound(round, ABORT_REASON_EXPIRED, nowMillis));
        }
        if (!closing.meetsTarget(closing.getPossible())) {
            return decide(Outcomes.abortRound(round, ABORT_REASON_TARGET_NOT_MET, nowMillis));
        }
        return closing.isParked()
                ? decideWhileParked(closing)
                : decideDuringAttempt(round, nowMillis, discontinuityMillis);
    }

    private static @Nullable RoundEvent decideDuringAttempt(
            RoundActor round, long nowMillis, long discontinuityMillis) {
        Closing closing = round.getClosing();
        BitSet idle = closing.getIdle();
        if (!idle.isEmpty()) {
            VotesRequested.Builder request = VotesRequested.newBuilder();
            PledgeSets.forEachNumber(idle, request::addNumbers);
            return RoundEvent.newBuilder().setVotesRequested(request).build();
        }
        RoundDecided decision = tryFinalize(round, nowMillis);
        if (decision != null) {
            return decide(decision);
        }
        if (closing.isGraceElapsed()) {
            return RoundEvent.newBuilder()
                    .setParked(RoundParked.getDefaultInstance())
                    .build();
        }
        if (nowMillis >= closing.getGraceEndMillis()) {
            // After a discontinuity, votes may be missing because the home was down and not because a participant is.
            return discontinuityMillis > closing.getGraceStartMillis()
                    ? RoundEvent.newBuilder()
                            .setGraceRestarted(GraceRestarted.newBuilder().setStartMillis(discontinuityMillis))
                            .build()
                    : RoundEvent.newBuilder()
                            .setGraceElapsed(GraceElapsed.getDefaultInstance())
                            .build();
        }
        return closing.getRecalled().isEmpty()
                ? tryPrecommit(round)
                : releaseLocks(closing.getRecalled(), /* requeue= */ true);
    }

    /**
     * Shortens chains of waits. Once the carrying set meets the target, further votes can only add to it, so its locks will
     * be committed. Saying so lets the rounds that queue behind them proceed while this one still queues behind others.
     * A cap could drop a member, and an expiry could abort the round.
     */
    private static @Nullable RoundEvent tryPrecommit(RoundActor round) {
        Closing closing = round.getClosing();
        RoundTerms terms = round.getTerms();
        if (!closing.isContended()
                || !closing.readyMeetsTarget()
                || terms.getCapKw() != 0
                || terms.getDecideByMillis() != 0) {
            return null;
        }
        BitSet carrying = closing.solveCarrying();
        BitSet locks = PledgeSets.subtract(carrying, PledgeSets.unite(closing.getFirm(), closing.getPrecommitted()));
        if (locks.isEmpty() || !closing.meetsTarget(carrying)) {
            return null;
        }
        Precommit.Builder precommit = Precommit.newBuilder();
        PledgeSets.forEachNumber(locks, precommit::addNumbers);
        return RoundEvent.newBuilder().setPrecommitted(precommit).build();
    }

    private static @Nullable RoundDecided tryFinalize(RoundActor round, long nowMillis) {
        Closing closing = round.getClosing();
        if (!closing.readyMeetsTarget() || (closing.awaitsVote() && !closing.isGraceElapsed())) {
            return null;
        }
        BitSet carrying = closing.solveCarrying();
        if (!closing.meetsTarget(carrying)) {
            return null;
        }
        BitSet finalSet = closing.solveFinal();
        if (!closing.isGraceElapsed()
                && !PledgeSets.intersect(finalSet, closing.getReady()).equals(carrying)) {
            return null;
        }
        return Outcomes.finalizeRound(round, finalSet, carrying, nowMillis);
    }

    private static @Nullable RoundEvent decideWhileParked(Closing closing) {
        BitSet available = PledgeSets.unite(closing.getReady(), closing.getIdle());
        if (closing.meetsTarget(available)
                && closing.meetsTarget(closing.getSolver().solve(available))) {
            long graceMillis = closing.getGraceMillis();
            return startAttempt(
                    closing.getAttempt() + 1,
                    Math.max(graceMillis, Math.min(2 * graceMillis, MAX_DOUBLED_GRACE_MILLIS)));
        }
        return releaseLocks(closing.getReady(), /* requeue= */ false);
    }

    private static @Nullable RoundEvent decideSettlement(RoundActor round) {
        Settlement settlement = round.getSettlement();
        if (!settlement.getDeferred().isEmpty()) {
            Activate.Builder activation = Activate.newBuilder();
            PledgeSets.forEachNumber(Outcomes.findActivated(round), activation::addNumbers);
            return activation.getNumbersCount() == 0
                    ? null
                    : RoundEvent.newBuilder().setActivated(activation).build();
        }
        if (round.isRetired() || !settlement.isComplete()) {
            return null;
        }
        return RoundEvent.newBuilder()
                .setSettled(RoundSettled.getDefaultInstance())
                .build();
    }

    private static RoundEvent startAttempt(int attempt, long graceMillis) {
        return RoundEvent.newBuilder()
                .setAttemptStarted(
                        AttemptStarted.newBuilder().setAttempt(attempt).setGraceMillis(graceMillis))
                .build();
    }

    private static @Nullable RoundEvent releaseLocks(BitSet indexes, boolean requeue) {
        if (indexes.isEmpty()) {
            return null;
        }
        LocksReleased.Builder release = LocksReleased.newBuilder().setRequeue(requeue);
        PledgeSets.forEachNumber(indexes, release::addNumbers);
        return RoundEvent.newBuilder().setLocksReleased(release).build();
    }

    private static RoundEvent decide(RoundDecided decision) {
        return RoundEvent.newBuilder().setDecided(decision).build();
    }
}
