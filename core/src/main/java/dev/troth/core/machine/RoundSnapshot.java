package dev.troth.core.machine;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationViews;
import dev.troth.core.round.AcceptedRange;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundViews;
import dev.troth.core.view.PledgeRange;
import dev.troth.core.view.RoundView;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Round;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A round as its participation knows it, completed at the home by what the round actor knows. */
final class RoundSnapshot implements RoundView {
    private final Round view;
    private final PledgeRange pledges;
    private final UnaryOperator<Round> completion;
    private final int storedPledgeCount;
    private final int visitedPledgeCount;

    private final @Nullable MessageLocation outcomeLocation;
    private final boolean isOutcomeForwarded;
    private final long lastEventHeight;
    private final List<String> openAudienceIds;

    /** Captures up to {@code limit} pledges from {@code firstIndex}. A limit of 0 also omits {@code holding_kw}. */
    RoundSnapshot(Actors actors, Participation participation, int firstIndex, int limit) {
        this(actors, participation, firstIndex, limit, false);
    }

    private RoundSnapshot(Actors actors, Participation participation, int firstIndex, int limit, boolean listsPending) {
        Round.Builder summary = ParticipationViews.describeRound(participation);
        RoundActor round = listsPending ? null : findRoundActor(actors, participation);
        if (round != null) {
            RoundViews.describeRound(round, summary);
        } else {
            summary.setPledgedBy(actors.organizationId);
        }
        int count = round == null ? ParticipationViews.getOfferedCount(participation) : summary.getPledgeCount();
        storedPledgeCount = count;
        int endIndex = firstIndex + Math.clamp(count - (long) firstIndex, 0, limit);
        if (endIndex == firstIndex) {
            pledges = (_, _) -> new PledgeRange.Page(List.of(), count);
        } else if (listsPending) {
            pledges = ParticipationViews.capturePendingPledges(actors.resources, participation, firstIndex, endIndex);
        } else if (round == null) {
            pledges = ParticipationViews.capturePledges(actors.resources, participation, firstIndex, endIndex);
        } else {
            AcceptedRange accepted = RoundViews.capturePledges(round, firstIndex, endIndex);
            pledges = ParticipationViews.addOwnEffects(
                    actors.resources, participation, accepted, firstIndex + 1, accepted.getCapturedEndIndex());
        }
        completion = round != null && needsSolver(round, firstIndex, limit)
                ? RoundViews.captureSolvedKw(round)
                : UnaryOperator.identity();
        visitedPledgeCount = countVisitedPledges(participation, round, firstIndex, limit);
        isOutcomeForwarded = participation.hasLearnedOutcome();
        if (isOutcomeForwarded) {
            List<String> ids = Stream.concat(summary.getAbandonedByList().stream(), Stream.of(actors.organizationId))
                    .sorted()
                    .toList();
            summary.clearAbandonedBy().addAllAbandonedBy(ids);
        }
        view = summary.build();
        outcomeLocation = participation.getOutcomeLocation(actors.organizationId);
        lastEventHeight = round == null ? 0 : round.getLastHeight();
        openAudienceIds = round != null && round.isOpen() ? RoundViews.listAudience(round) : List.of();
    }

    /** Returns the round as a participant knows it, with its pending pledges instead of the accepted ones. */
    static RoundSnapshot capturePending(Actors actors, Participation participation, int firstIndex, int limit) {
        int firstPendingIndex = Math.max(firstIndex, ParticipationViews.getAnsweredCount(participation));
        return new RoundSnapshot(actors, participation, firstPendingIndex, limit, true);
    }

    /** Returns the round without its pledges, and without the totals that need the solver. */
    static RoundSnapshot summarize(Actors actors, Participation participation) {
        return new RoundSnapshot(actors, participation, 0, 0);
    }

    @Override
    public Round toProto(Predicate<String> resourceFilter, long maxTermsBytes) {
        PledgeRange.Page page = pledges.listPledges(resourceFilter, maxTermsBytes);
        Round completed = completion.apply(view);
        boolean isLast = page.endIndex() >= storedPledgeCount;
        return isLast && page.pledges().isEmpty()
                ? completed
                : completed.toBuilder()
                        .addAllPledges(page.pledges())
                        .setNextCursor(isLast ? "" : Integer.toString(page.endIndex()))
                        .build();
    }

    @Override
    public int getVisitedPledgeCount() {
        return visitedPledgeCount;
    }

    /** Returns what {@link #getVisitedPledgeCount} would, and captures nothing. */
    static int countVisitedPledges(Actors actors, Participation participation, int firstIndex, int limit) {
        return countVisitedPledges(participation, findRoundActor(actors, participation), firstIndex, limit);
    }

    private static int countVisitedPledges(
            Participation participation, @Nullable RoundActor round, int firstIndex, int limit) {
        if (round != null && needsSolver(round, firstIndex, limit)) {
            return RoundViews.estimateSolverWork(round);
        }
        int count =
                round == null ? ParticipationViews.getOfferedCount(participation) : RoundViews.getPledgeCount(round);
        return Math.clamp(count - (long) firstIndex, 0, limit);
    }

    @Override
    public @Nullable MessageLocation getOutcomeLocation() {
        return outcomeLocation;
    }

    @Override
    public boolean isOutcomeForwarded() {
        return isOutcomeForwarded;
    }

    @Override
    public List<String> listOpenAudience() {
        return openAudienceIds;
    }

    @Override
    public long getLastEventHeight() {
        return lastEventHeight;
    }

    /** Solving for every page would make reading a round quadratic in its size. */
    private static boolean needsSolver(RoundActor round, int firstIndex, int limit) {
        return limit > 0 && firstIndex == 0 && RoundViews.hasSolvedKw(round);
    }

    private static @Nullable RoundActor findRoundActor(Actors actors, Participation participation) {
        return participation.getHomeId().equals(actors.organizationId)
                ? actors.rounds.getTable().peek(participation.getId())
                : null;
    }
}
