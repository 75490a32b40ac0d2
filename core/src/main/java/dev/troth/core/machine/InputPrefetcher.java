package dev.troth.core.machine;

import dev.troth.core.actor.Actor;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.escrow.Participation;
import dev.troth.core.round.RoundActor;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.SubmitPledgeRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prefetches the actor state that a group of inputs will read. Finding the actors and reading their fields are separate
 * loops, because the processor overlaps more iterations of a shorter one.
 */
final class InputPrefetcher {
    private final Actors actors;
    private final Prefetcher prefetcher = new Prefetcher();

    InputPrefetcher(Actors actors) {
        this.actors = actors;
    }

    void prefetchMessages(List<PreparedInput.Message> group) {
        if (group.isEmpty()) {
            return;
        }
        @Nullable Actor[] receivers = new Actor[group.size()];
        for (int index = 0; index < group.size(); index++) {
            InboundMessage inbound = group.get(index).inbound();
            if (inbound.message().hasOffer()) {
                receivers[index] = actors.rounds.getTable().findResident(inbound.roundId());
            } else if (inbound.message().hasPledgeAnswer()) {
                receivers[index] = actors.participations.getTable().findResident(inbound.roundId());
            }
        }
        for (int index = 0; index < group.size(); index++) {
            InboundMessage inbound = group.get(index).inbound();
            if (receivers[index] instanceof RoundActor round) {
                round.prefetchOffer(
                        inbound.sender(), inbound.message().getOffer().getName(), prefetcher);
            } else if (receivers[index] instanceof Participation participation) {
                participation.prefetchAnswer(prefetcher);
            }
        }
    }

    void prefetchCommands(List<PreparedInput.CheckedCommand> group) {
        if (group.isEmpty()) {
            return;
        }
        // Another kind of command yields an empty request, which finds nothing.
        List<SubmitPledgeRequest> requests = group.stream()
                .map(checked -> checked.command().getSubmitPledge())
                .toList();
        @Nullable Participation[] participations = new Participation[requests.size()];
        for (int index = 0; index < requests.size(); index++) {
            participations[index] = actors.participations
                    .getTable()
                    .findResident(requests.get(index).getRoundId());
        }
        @Nullable RoundActor[] localRounds = new RoundActor[requests.size()];
        for (int index = 0; index < requests.size(); index++) {
            Participation participation = participations[index];
            if (participation != null) {
                participation.prefetchPledges(prefetcher);
                if (participation.getHomeId().equals(actors.organizationId)) {
                    localRounds[index] = actors.rounds.getTable().findResident(participation.getId());
                }
            }
        }
        for (int index = 0; index < requests.size(); index++) {
            RoundActor round = localRounds[index];
            if (round != null) {
                round.prefetchOffer(actors.organizationId, requests.get(index).getName(), prefetcher);
            }
        }
        for (SubmitPledgeRequest request : requests) {
            actors.escrow.prefetchSubmission(request, prefetcher);
        }
    }
}
