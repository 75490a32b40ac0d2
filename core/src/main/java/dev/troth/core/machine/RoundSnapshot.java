package dev.troth.core.machine;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationViews;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundViews;
import dev.troth.core.view.PledgeRange;
import dev.troth.core.view.RoundView;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Round;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A round as its participation knows it, completed at the home by what the round actor knows. */
final class RoundSnapshot implements RoundView {
    private final Round view;
    private final PledgeRange pledges;
    private final UnaryOperator<Round> completion;
    private final int storedPledgeCount;
    private final int visitedPledgeCount;
    private final @Nullable MessageLocation outcomeLocation;
    private final long lastEventHeight;

    /** Captures up to {@code limit} pledges from {@code firstIndex}. A limit of 0 also omits {@code holding_kw}. */
    RoundSnapshot(Actors actors, Participation participation, int firstIndex, int limit) {
        Round.Builder summary = ParticipationViews.describeRound(participation);
        RoundActor round = findRoundActor(actors, participation);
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
        } else {
            pledges = round == null
                    ? ParticipationViews.capturePledges(actors.resources, participation, firstIndex, endIndex)
                    : ParticipationViews.addOwnEffects(
                            actors.resources,
                            participation,
                            RoundViews.capturePledges(round, firstIndex, endIndex),
                            firstIndex + 1,
                            endIndex);
        }
        // Solving for every page would make reading a round quadratic in its size.
        if (round != null && limit > 0 && firstIndex == 0 && participation.getOutcome() == null) {
            completion = RoundViews.captureHoldingKw(round);
            visitedPledgeCount = RoundViews.estimateSolverWork(round);
        } else {
            completion = UnaryOperator.identity();
            visitedPledgeCount = endIndex - firstIndex;
        }
        view = summary.build();
        outcomeLocation = participation.getOutcomeLocation();
        lastEventHeight = round == null ? 0 : round.getLastHeight();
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

    @Override
    public @Nullable MessageLocation getOutcomeLocation() {
        return outcomeLocation;
    }

    @Override
    public long getLastEventHeight() {
        return lastEventHeight;
    }

    private static @Nullable RoundActor findRoundActor(Actors actors, Participation participation) {
        return participation.getHomeId().equals(actors.organizationId)
                ? actors.rounds.getTable().peek(participation.getId())
                : null;
    }
}
