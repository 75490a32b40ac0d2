package dev.troth.core.round;

import dev.troth.core.clearing.Solver;
import dev.troth.protocol.Mutation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Solves a copy of a large round on any thread. The result is a cache, so no output depends on whether or when it runs. */
public final class BackgroundDecision {
    private final int work;
    private final long stateChangeCount;

    // Guarded by this.
    private @Nullable RoundActor copy;
    private @Nullable PreparedDecision prepared;

    private volatile boolean solved;
    private volatile boolean closed;

    /** Requires that {@code round} accepts no more pledges. */
    BackgroundDecision(RoundActor round) {
        work = round.getPledges().estimateSolverWork();
        stateChangeCount = round.getPledges().getStateChangeCount();
        copy = round.copyPledges();
    }

    /** Does nothing if it has run already, or is no longer needed. */
    public synchronized void solveRound() {
        if (!solved && !closed) {
            prepared = PreparedDecision.create(Objects.requireNonNull(copy));
            solved = true;
        }
    }

    /** Returns the {@code max_round_work} that the round awaits. */
    public int getWork() {
        return work;
    }

    public boolean isSolved() {
        return solved;
    }

    public boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
    }

    /** Waits for the result, or computes it if no thread has begun to, and gives it to {@code round}. */
    synchronized void transferTo(RoundActor round) {
        solveRound();
        close();
        Solver solver = Objects.requireNonNull(copy).getClosingState().getSolver();
        round.getPledges().setSolver(solver);
        // A decline voids the decision, but not the compiled conditions.
        round.setPreparedDecision(
                stateChangeCount == round.getPledges().getStateChangeCount()
                                || Mutation.OUTDATED_BACKGROUND_DECISION.isActive()
                        ? prepared
                        : null);
    }
}
