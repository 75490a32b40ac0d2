package dev.troth.core.machine;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;

import dev.troth.core.actor.Actor;
import dev.troth.core.actor.Refusals;
import dev.troth.core.escrow.Participation;
import dev.troth.core.escrow.ParticipationViews;
import dev.troth.core.organization.Retirements;
import dev.troth.core.round.RetiredOwners;
import dev.troth.core.round.RoundActor;
import dev.troth.core.round.RoundViews;
import dev.troth.proto.Abandoned;
import dev.troth.proto.ApiError;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps of a retirement that involve several kinds of actor. Each is a message to this organization, and so has a receipt. */
final class RetirementSteps {
    /** In the unit of the timer work: one pledge. */
    private static final int WORK_PER_ROUND = 10;

    private RetirementSteps() {}

    /** Sends the messages that end the waits for retiring peers, until their work reaches {@code workLimit}. The caller delivers them. */
    static void endWaits(Actors actors, long workLimit) {
        Retirements retirements = actors.organization.getRetirements();
        long work = 0;
        String peerId;
        while ((peerId = retirements.findRetiringId()) != null) {
            String retiringId = peerId;
            for (RoundActor round :
                    actors.rounds.getTable().listLive(live -> RetiredOwners.awaitsOwner(live, retiringId))) {
                if (work >= workLimit) {
                    return;
                }
                work += WORK_PER_ROUND + RoundViews.getPledgeCount(round);
                actors.streams.send(
                        actors.organizationId,
                        round.getId(),
                        createMessage(round).setParticipantRetired(peerId).build());
            }
            List<String> informedIds = retirements.listActivePeers().stream()
                    .filter(retirements::supportsRetirement)
                    .toList();
            for (Participation round : actors.participations
                    .getTable()
                    .listLive(live ->
                            live.getHomeId().equals(retiringId) && (live.getOutcome() == null || live.awaitsHome()))) {
                if (work >= workLimit) {
                    return;
                }
                work += WORK_PER_ROUND + ParticipationViews.getOfferedCount(round);
                abandonRound(actors, round, informedIds);
            }
            actors.escrow.getPools().retireHome(peerId);
            // No answer will count, so the effects of that home's finalized rounds get their warning.
            actors.probes.requestProbe(peerId);
            retirements.completeRetirement(peerId);
        }
    }

    /** Returns why a retirement prevents a new pledge to a round of {@code homeId}, or null. */
    static @Nullable ApiError checkOffer(Actors actors, String homeId) {
        if (actors.streams.isRetired(actors.organizationId)) {
            return Refusals.createLeavingError(actors.organizationId);
        }
        return actors.streams.isRetired(homeId)
                ? ApiErrors.create(ERROR_CODE_INVALID_STATE, "the round's home, " + homeId + ", is retired")
                : null;
    }

    /** Describes one thing that prevents this organization from leaving now, or returns an empty string. */
    static String findObligation(Actors actors) {
        List<RoundActor> unsettled = actors.rounds.getTable().listLive();
        if (!unsettled.isEmpty()) {
            return "the settlement of round " + unsettled.getFirst().getId() + " (1 of " + unsettled.size() + ")";
        }
        List<Participation> pledged = actors.participations.getTable().listLive(Participation::awaitsHome);
        if (!pledged.isEmpty()) {
            return "the pledges to round " + pledged.getFirst().getId() + " (1 of " + pledged.size() + ")";
        }
        // Until then, a decline has to reach the round's home, and its notice the participants.
        return actors.participations.getDeliveryEnd().describeWait(actors.participations, actors.log.getTimeMillis());
    }

    /** Another member may have the outcome and its effects, so the audience is told if a pledge is left without one. */
    private static void abandonRound(Actors actors, Participation round, List<String> peerIds) {
        StreamMessage message = createMessage(round)
                .setAbandoned(Abandoned.newBuilder()
                        .setHomeId(round.getHomeId())
                        .setTimeMillis(actors.log.getTimeMillis())
                        .setOutcomeKnown(round.getOutcome() != null))
                .build();
        actors.streams.send(actors.organizationId, round.getId(), message);
        if (round.awaitsEffect()) {
            peerIds.stream()
                    .filter(round::isInAudience)
                    .forEach(peerId -> actors.streams.send(peerId, round.getId(), message));
        }
        if (round.getOutcome() == null) {
            actors.forwarding.requestOutcome(round, peerIds);
        }
    }

    private static StreamMessage.Builder createMessage(Actor round) {
        return StreamMessage.newBuilder().setRoundName(Identifiers.getName(round.getId()));
    }
}
