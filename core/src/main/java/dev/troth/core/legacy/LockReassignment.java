package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Solver;
import dev.troth.core.rules.Rules;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Moves capacity from pledges that an outcome would leave out, as surplus or for lack of a vote that they need, to pledges of
 * the same resource that their locks made TAKEN.
 *
 * @param locks the locks to release first. Releasing them does not change {@code retries}
 * @param retries the TAKEN pledges that the outcome would then commit
 */
record LockReassignment(BitSet locks, BitSet retries) {
    /** Assumes that each IDLE pledge votes READY. Returns null unless the round meets its target and gains a pledge. */
    static @Nullable LockReassignment findReassignment(VotingRound round, Rules blockRules) {
        VoteTable votes = round.getVotes();
        if (round.hasPrecommitted() || votes.findRetryable().isEmpty()) {
            return null;
        }
        Closing closing = round.getClosing();
        // A reassignment parks the round, which must first get the awaited confirmation or its timeout.
        if (!closing.isParked() && ConfirmationRules.isAwaiting(round)) {
            return null;
        }
        BitSet available =
                ConfirmationRules.removeSilent(round, PledgeSets.unite(votes.getReady(), closing.findAskable()));
        if (!closing.meetsTarget(closing.getSolver().solve(available))) {
            return null;
        }
        VoteRetries retries = closing.getRetries();
        BitSet members = selectMembers(closing, blockRules, available);
        BitSet omitted = PledgeSets.subtract(available, members);
        BitSet fitting = ConfirmationRules.removeSilent(round, retries.findFitting(members));
        if (fitting.isEmpty()) {
            return null;
        }
        BitSet retained = PledgeSets.subtract(available, retries.selectSiblings(omitted, fitting));
        fitting.and(selectMembers(closing, blockRules, PledgeSets.unite(retained, fitting)));
        return fitting.isEmpty()
                ? null
                : new LockReassignment(
                        retries.selectSiblings(PledgeSets.intersect(omitted, votes.getReady()), fitting), fitting);
    }

    private static BitSet selectMembers(Closing closing, Rules blockRules, BitSet ready) {
        Solver solver = closing.getSolver();
        return solver.select(solver.solve(PledgeSets.unite(closing.getFirm(), ready)), solver.solve(ready), blockRules)
                .getMembers();
    }
}
