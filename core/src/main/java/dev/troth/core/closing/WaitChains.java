package dev.troth.core.closing;

import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Finds the chains in which each of a home's rounds waits for a grant of the one before it. They would resolve one round
 * trip at a time, so the rounds that a {@link ChainPrediction} expects to abort yield their grants at once.
 */
public final class WaitChains {
    /** A round that the executing block has decided, and the claims that it had. */
    record Decision(ClosingRound round, List<Claim> claims, boolean finalizes) {}

    /** The rounds that can yield, in the order in which resources serve them. */
    private final NavigableSet<ClosingRound> waitingRounds = new TreeSet<>(
            Comparator.comparingLong(ClosingRound::getDeadlineMillis).thenComparing(ClosingRound::getId));

    private final List<Decision> decisions = new ArrayList<>();

    /** Call it after loading or evaluating a round that closes with grants. */
    public void updateRound(ClosingRound round) {
        if (round.getClosingState().canYield()) {
            waitingRounds.add(round);
        } else {
            waitingRounds.remove(round);
        }
    }

    /** Call it before a round that closes with grants applies its decision. */
    public void recordDecision(ClosingRound round, RoundStatus status) {
        List<Claim> claims = round.getClosingState().getClaims().listAll();
        if (!claims.isEmpty()) {
            waitingRounds.remove(round);
            decisions.add(new Decision(round, claims, status == RoundStatus.ROUND_STATUS_FINALIZED));
        }
    }

    /** Returns the event of each round that should yield, by round id. */
    public Map<String, RoundEvent> decideYields(Function<ClosingRound, HomeContext> contexts) {
        return decisions.isEmpty() || waitingRounds.size() <= ChainPrediction.MIN_YIELDING_DEPTH
                ? Map.of()
                : new ChainPrediction().decideYields(decisions, waitingRounds, contexts);
    }

    /** Nothing stores the decisions, so none may outlive its block. */
    public void endBlock() {
        decisions.clear();
    }
}
