package dev.troth.core.machine;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.UndecidedCounts;
import dev.troth.core.round.PreparedDecision;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/** Solves this home's rounds between the blocks before their common deadline. It changes no result. */
final class DecisionPreparer {
    private static final long HORIZON_MILLIS = 5_000;
    private static final long MIN_PASS_INTERVAL_MILLIS = 50;
    private static final long MAX_PASS_INTERVAL_MILLIS = 1_000;
    private static final int MAX_ROUNDS_PER_PASS = 65_536;

    /** In pledges: about a millisecond, for which the next block may wait. */
    private static final int WORK_PER_STEP = 500;

    private final Deque<String> pendingRoundIds = new ArrayDeque<>();
    private long nextPassMillis;

    /** Prepares a few rounds, and returns whether more are pending. */
    boolean runStep(Actors actors, long nowMillis) {
        if (pendingRoundIds.isEmpty() && nowMillis >= nextPassMillis) {
            beginPass(actors, nowMillis);
        }
        var rounds = actors.rounds.getTable();
        for (int work = 0; work < WORK_PER_STEP && !pendingRoundIds.isEmpty(); ) {
            String roundId = pendingRoundIds.removeFirst();
            work += rounds.isLive(roundId)
                    ? PreparedDecision.prepareAhead(Objects.requireNonNull(rounds.peek(roundId)))
                    : 1;
        }
        return !pendingRoundIds.isEmpty();
    }

    /** Passes halve the time to the deadline, so a round that keeps getting pledges is solved at most about 10 times. */
    private void beginPass(Actors actors, long nowMillis) {
        UndecidedCounts counts = actors.participations.getUndecidedCounts();
        if (counts.findCommonDeadline(nowMillis + 1, nowMillis + HORIZON_MILLIS).isEmpty()) {
            nextPassMillis = nowMillis + MAX_PASS_INTERVAL_MILLIS;
            return;
        }
        long intervalMillis = MAX_PASS_INTERVAL_MILLIS;
        long deadlineMillis = 0;
        boolean isCommon = false;
        int roundCount = 0;
        for (Participation round : actors.participations.getUndecidedFrom(nowMillis + 1)) {
            if (round.getTerms().getDeadlineMillis() != deadlineMillis) {
                deadlineMillis = round.getTerms().getDeadlineMillis();
                isCommon = counts.isCommonDeadline(deadlineMillis);
            }
            if (deadlineMillis > nowMillis + HORIZON_MILLIS || ++roundCount > MAX_ROUNDS_PER_PASS) {
                break;
            }
            if (isCommon && round.getHomeId().equals(actors.organizationId)) {
                pendingRoundIds.addLast(round.getId());
                intervalMillis = Math.min(intervalMillis, (deadlineMillis - nowMillis) / 2);
            }
        }
        nextPassMillis = nowMillis + Math.max(MIN_PASS_INTERVAL_MILLIS, intervalMillis);
    }
}
