package dev.troth.core.legacy;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ConfirmationRequested;
import dev.troth.proto.ConfirmationTimedOut;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which pledges a step may rest on, and when to ask their organizations again. In a round that needs no fresh
 * confirmation, no organization is ever stale or silent.
 */
final class ConfirmationRules {
    private ConfirmationRules() {}

    /** Returns {@code pledges} without those of organizations that have not answered recently. */
    static BitSet removeStale(VotingRound round, Rules blockRules, BitSet pledges, long nowMillis) {
        Confirmations confirmations = round.findConfirmations();
        return confirmations == null
                ? pledges
                : removeOwners(round, pledges, confirmations.findStale(blockRules, nowMillis));
    }

    /** Returns {@code pledges} without those of organizations that have let a Confirm time out. */
    static BitSet removeSilent(VotingRound round, BitSet pledges) {
        Confirmations confirmations = round.findConfirmations();
        return confirmations == null ? pledges : removeOwners(round, pledges, confirmations.getSilent());
    }

    /**
     * Returns whether the fresh organizations meet the target by themselves, and no pledge of theirs would be deferred
     * for a stale one. A capped round needs every organization, or staleness would change its merit order.
     */
    static boolean isConfirmed(VotingRound round, Rules blockRules, BitSet carrying, long nowMillis) {
        return isSufficient(round, carrying, removeStale(round, blockRules, carrying, nowMillis));
    }

    /**
     * Asks the owners of an unconfirmed {@code carrying}. While some owe an answer, it asks the others only if they would
     * be sufficient, and otherwise returns null.
     */
    static @Nullable RoundEvent confirmCarrying(VotingRound round, BitSet carrying) {
        BitSet answering = removeOwing(round, carrying);
        return isSufficient(round, carrying, answering) ? requestConfirmation(round, answering) : null;
    }

    /** Asks the owners of {@code pledges} that owe no answer, or returns null if all of those are fresh. */
    static @Nullable RoundEvent confirmIfStale(VotingRound round, Rules blockRules, BitSet pledges, long nowMillis) {
        BitSet answering = removeOwing(round, pledges);
        return removeStale(round, blockRules, answering, nowMillis).equals(answering)
                ? null
                : requestConfirmation(round, answering);
    }

    /** Keeps the answers of a precommitted round fresh while it waits for votes, so that its outcome need not defer. */
    static @Nullable RoundEvent refreshAnswers(VotingRound round, Rules blockRules, long nowMillis) {
        Confirmations confirmations = round.findConfirmations();
        if (confirmations == null || !VoteTimers.isRefreshPeriod(round, blockRules, nowMillis)) {
            return null;
        }
        long lastRefreshMillis = VoteTimers.getLastRefreshMillis(round);
        long freshUntilMillis = nowMillis >= lastRefreshMillis && confirmations.getRequestMillis() < lastRefreshMillis
                ? Math.max(nowMillis, VoteTimers.getSharedVoteCutoffMillis(round, blockRules))
                : nowMillis;
        return confirmIfStale(round, blockRules, round.getVotes().getReady(), freshUntilMillis);
    }

    /** Returns {@code pledges} without those of organizations that owe a Confirmed. */
    static BitSet removeOwing(VotingRound round, BitSet pledges) {
        Confirmations confirmations = round.findConfirmations();
        return confirmations == null ? pledges : removeOwners(round, pledges, confirmations.findOwing());
    }

    static boolean meetsTargetWithoutOwing(VotingRound round) {
        Closing closing = round.getClosing();
        BitSet answering = removeOwing(round, round.getVotes().getReady());
        return closing.meetsTarget(closing.getSolver().solve(answering));
    }

    static boolean isAwaiting(VotingRound round) {
        Confirmations confirmations = round.findConfirmations();
        return confirmations != null && confirmations.isAwaiting();
    }

    /**
     * Asks the owners of {@code pledges}, the fresh ones too, because those would be stale by the time that the others
     * answer. None of them may owe an answer.
     */
    static RoundEvent requestConfirmation(VotingRound round, BitSet pledges) {
        int homeIndex = round.getHomeIndex();
        ConfirmationRequested.Builder request = ConfirmationRequested.newBuilder();
        round.getPledges().findOwners(pledges).stream()
                .filter(index -> index != homeIndex)
                .mapToObj(round::getOrganizationId)
                .forEach(request::addOrganizationIds);
        return RoundEvent.newBuilder().setConfirmationRequested(request).build();
    }

    static @Nullable RoundEvent decideTimeout(
            VotingRound round, Rules blockRules, long nowMillis, long discontinuityMillis) {
        if (nowMillis < VoteTimers.getConfirmationTimeoutMillis(round, blockRules)) {
            return null;
        }
        return blockRules.has(Feature.CONFIRMATION_GRACE)
                        && discontinuityMillis > VoteTimers.getConfirmationStartMillis(round, blockRules)
                ? RoundEvaluation.restartGrace(discontinuityMillis)
                : RoundEvent.newBuilder()
                        .setConfirmationTimedOut(ConfirmationTimedOut.getDefaultInstance())
                        .build();
    }

    private static boolean isSufficient(VotingRound round, BitSet carrying, BitSet subset) {
        Closing closing = round.getClosing();
        return subset.equals(carrying)
                || (round.getTerms().getCapKw() == 0
                        && closing.meetsTarget(subset)
                        && closing.getSolver().solve(subset).equals(subset));
    }

    private static BitSet removeOwners(VotingRound round, BitSet pledges, BitSet ownerIndexes) {
        return ownerIndexes.isEmpty()
                ? pledges
                : PledgeSets.subtract(pledges, round.getPledges().selectByOwner(ownerIndexes::get));
    }
}
