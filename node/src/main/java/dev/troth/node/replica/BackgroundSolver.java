package dev.troth.node.replica;

import dev.troth.core.round.BackgroundDecision;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Solves large rounds beside the fold, and tells the proposer when a block can decide one quickly. Thread-safe. */
final class BackgroundSolver {
    /** In pledges. The fold solves such a round in about the time that one more block would add. */
    private static final int MAX_INLINE_WORK = 20_000;

    private final SerialExecutor executor;
    private final List<BackgroundDecision> decisions = new CopyOnWriteArrayList<>();

    BackgroundSolver(SerialExecutor executor) {
        this.executor = executor;
    }

    /** Call it after each block. */
    void addDecisions(List<BackgroundDecision> added) {
        decisions.removeIf(BackgroundDecision::isClosed);
        for (BackgroundDecision decision : added) {
            decisions.add(decision);
            // An executor can run an unscheduled task on the thread of its caller.
            executor.schedule(Duration.ZERO, decision::solveRound);
        }
    }

    /** Call it when the state machine is replaced. */
    void clearDecisions() {
        decisions.clear();
    }

    /** Returns a limit that admits the solved rounds, as far as it can without admitting an unsolved one. */
    int getMaxRoundWork() {
        int solvedWork = MAX_INLINE_WORK;
        int unsolvedWork = Integer.MAX_VALUE;
        for (BackgroundDecision decision : decisions) {
            if (decision.isSolved()) {
                solvedWork = Math.max(solvedWork, decision.getWork());
            } else {
                unsolvedWork = Math.min(unsolvedWork, decision.getWork());
            }
        }
        return Math.min(solvedWork, unsolvedWork - 1);
    }
}
