package dev.troth.core.machine;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.escrow.Participation;
import dev.troth.core.round.RoundPrefetching;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the actor state that a group of inputs will read. Finding the actors and reading their fields are separate
 * loops, because the processor overlaps more iterations of a shorter one.
 */
final class InputPrefetcher {
    private static final int MIN_GROUP_SIZE = 2;

    private final Actors actors;
    private final Prefetcher prefetcher = new Prefetcher();

    InputPrefetcher(Actors actors) {
        this.actors = actors;
    }

    /** Reads only round actors. */
    void prefetchForHome(List<PreparedInput.Message> group) {
        if (group.size() < MIN_GROUP_SIZE) {
            return;
        }
        @Nullable String[] roundIds = new String[group.size()];
        String[] senders = new String[group.size()];
        String[] pledgeNames = new String[group.size()];
        for (int index = 0; index < group.size(); index++) {
            InboundMessage inbound = group.get(index).inbound();
            roundIds[index] = HomeSide.isReceiver(inbound.message()) ? inbound.roundId() : null;
            senders[index] = inbound.sender();
            pledgeNames[index] = inbound.message().getOffer().getName();
        }
        RoundPrefetching.prefetchMessages(actors.rounds.getTable(), roundIds, senders, pledgeNames, prefetcher);
    }

    /** Reads no round actor. */
    void prefetchForParticipant(List<PreparedInput.Message> group) {
        if (group.size() < MIN_GROUP_SIZE) {
            return;
        }
        @Nullable String[] roundIds = new String[group.size()];
        for (int index = 0; index < group.size(); index++) {
            InboundMessage inbound = group.get(index).inbound();
            roundIds[index] = HomeSide.isReceiver(inbound.message()) ? null : inbound.roundId();
        }
        List<@Nullable Participation> rounds = actors.participations.getTable().prefetchActors(roundIds, prefetcher);
        actors.escrow.getPrefetcher().prefetchAnswers(rounds);
        List<@Nullable Participation> decided = new ArrayList<>();
        for (int index = 0; index < group.size(); index++) {
            if (group.get(index).inbound().message().getOutcome().hasDispositions()) {
                decided.add(rounds.get(index));
            }
        }
        actors.escrow.getPrefetcher().prefetchOutcomes(decided);
    }

    /** Reads no round actor. */
    void prefetchCommands(List<PreparedInput.CheckedCommand> group) {
        if (group.size() < MIN_GROUP_SIZE) {
            return;
        }
        List<SubmitPledgeRequest> requests = new ArrayList<>(group.size());
        String[] roundIds = new String[group.size()];
        for (int index = 0; index < group.size(); index++) {
            // Another kind of command yields an empty request, which finds nothing.
            SubmitPledgeRequest request = group.get(index).command().getSubmitPledge();
            requests.add(request);
            roundIds[index] = request.getRoundId();
        }
        actors.escrow
                .getPrefetcher()
                .prefetchSubmissions(requests, actors.participations.getTable().prefetchActors(roundIds, prefetcher));
    }
}
