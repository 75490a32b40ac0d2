package dev.troth.core.escrow;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.StreamMessage;
import java.util.List;

/** Sends and checks the messages of a round that its participants exchange without the home. */
final class AudienceMessages {
    private AudienceMessages() {}

    /** Sends {@code message} to those of {@code peerIds} that participate in the round and have certified {@code feature}. */
    static void sendToParticipants(
            Streams streams,
            Rules blockRules,
            Feature feature,
            Participation round,
            List<String> peerIds,
            StreamMessage.Builder message) {
        StreamMessage built = message.setRoundName(round.getName()).build();
        for (String peerId : peerIds) {
            if (isParticipant(round, peerId)
                    && streams.selectCommonRules(blockRules, List.of(peerId)).has(feature)) {
                streams.send(peerId, round.getId(), built);
            }
        }
    }

    static void checkSender(Participation round, InboundMessage inbound) throws InvalidMessageException {
        if (!isParticipant(round, inbound.sender())) {
            throw new InvalidMessageException("the sender of kind="
                    + inbound.message().getKindCase() + " is no participant of round " + round.getId());
        }
    }

    private static boolean isParticipant(Participation round, String organizationId) {
        return !organizationId.equals(round.getHomeId()) && round.isInAudience(organizationId);
    }
}
