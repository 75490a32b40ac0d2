package dev.troth.core.home.day;

import dev.troth.proto.Command;
import dev.troth.proto.DayProposal;
import dev.troth.proto.EndDaySearch;
import dev.troth.proto.ProposeDay;

/**
 * What a closing round with intervals or zone limits awaits from outside the fold. Each replica computes {@code review}.
 * The leader proposes a selection while the review has none, and ends the search once it has computed the review.
 *
 * @param startMillis the block time at which the attempt began
 * @param cutoffMillis the block time from which the round should take the baseline, however briefly the leader has searched
 */
public record DayTask(
        String roundId,
        int attempt,
        int proposalCount,
        DayReview review,
        boolean isSearchEnded,
        long startMillis,
        long cutoffMillis) {
    /** A leader that has searched for this long without a result takes the baseline. */
    public static final long SEARCH_TIMEOUT_MILLIS = DayClosing.SEARCH_TIMEOUT_MILLIS;

    public Command createProposal(DayProposal proposal) {
        return Command.newBuilder()
                .setProposeDay(ProposeDay.newBuilder()
                        .setRoundId(roundId)
                        .setAttempt(attempt)
                        .setProposal(proposal))
                .build();
    }

    /** Set {@code followsProposal} if the command directly follows that of {@link #createProposal}. */
    public Command createSearchEnd(boolean followsProposal) {
        return Command.newBuilder()
                .setEndDaySearch(EndDaySearch.newBuilder()
                        .setRoundId(roundId)
                        .setAttempt(attempt)
                        .setProposalCount(proposalCount + (followsProposal ? 1 : 0)))
                .build();
    }
}
