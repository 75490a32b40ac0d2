package dev.troth.core.machine;

import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationViews;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundViews;
import dev.troth.core.view.RoundView;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Round;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A round as its participation knows it, completed at the home by what the round actor knows. */
final class RoundSnapshot implements RoundView {
    private final Round view;
    private final UnaryOperator<Round> completion;
    private final @Nullable MessageLocation outcomeLocation;
    private final long lastEventHeight;

    private RoundSnapshot(
            Participation participation,
            @Nullable RoundActor round,
            Round.Builder view,
            UnaryOperator<Round> completion) {
        if (round != null) {
            RoundViews.describeRound(round, view);
        }
        this.view = view.build();
        this.completion = completion;
        outcomeLocation = participation.getOutcomeLocation();
        lastEventHeight = round == null ? 0 : round.getLastHeight();
    }

    /** Returns the round without its pledges, and without the totals that need the solver. */
    static RoundSnapshot summarize(Actors actors, Participation participation) {
        return new RoundSnapshot(
                participation,
                findRoundActor(actors, participation),
                ParticipationViews.describeRound(participation),
                UnaryOperator.identity());
    }

    static RoundSnapshot describe(Actors actors, Participation participation, int firstIndex, int limit) {
        Round.Builder view = ParticipationViews.describeRound(participation);
        RoundActor round = findRoundActor(actors, participation);
        if (round == null) {
            ParticipationViews.listPledges(participation, firstIndex, limit, view);
            return new RoundSnapshot(participation, null, view, UnaryOperator.identity());
        }
        RoundViews.listPledges(round, firstIndex, limit, view);
        // Solving for every page would make reading a round quadratic in its size.
        return new RoundSnapshot(
                participation,
                round,
                view,
                firstIndex == 0 ? RoundViews.captureHoldingKw(round) : UnaryOperator.identity());
    }

    @Override
    public Round toProto() {
        return completion.apply(view);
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
