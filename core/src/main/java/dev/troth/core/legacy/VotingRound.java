package dev.troth.core.legacy;

import dev.troth.core.home.settlement.DecidedRound;
import dev.troth.proto.OutcomeSummary;
import org.jspecify.annotations.Nullable;

/** What the protocol with votes reads of a round at its home. */
public interface VotingRound extends DecidedRound {
    int findAudienceIndex(String organizationId);

    @Nullable
    OutcomeSummary getOutcome();

    long getCommittedKw(int index);

    long getEvaluateAtMillis();

    boolean isCancellable();

    boolean isSettled();

    boolean isOwnerRetired(int ownerIndex);

    boolean hasPrecommitted();

    /** Returns whether an attempt has started. */
    boolean hasClosing();

    Closing getClosing();

    VoteTable getVotes();

    @Nullable
    VoteTable findVotes();

    @Nullable
    Confirmations findConfirmations();
}
