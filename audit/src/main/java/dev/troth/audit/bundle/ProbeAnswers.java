package dev.troth.audit.bundle;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.protocol.Identifiers;
import java.util.List;

/** The probe answers that a bundle proves. They cause no event, so a round's log has only their locations. */
public final class ProbeAnswers {
    private ProbeAnswers() {}

    /** Returns the answers that {@code event} states if it releases effects, and otherwise none. */
    public static List<PeerFreshness> listProven(RoundEvent event) {
        boolean releasesEffects =
                event.hasActivated() || event.getDecided().getSummary().getStatus() == ROUND_STATUS_FINALIZED;
        return releasesEffects
                ? event.getFreshnessList().stream()
                        .filter(peer -> peer.getRequestTimeMillis() != 0)
                        .toList()
                : List.of();
    }

    /** Requires an event with {@code cited_freshness}. */
    static MessageLocation getStatementLocation(Event event) {
        return MessageLocation.newBuilder()
                .setSender(Identifiers.getOrganizationId(event.getActorId()))
                .setSequence(event.getRound().getCitedFreshness().getSequence())
                .build();
    }

    static MessageLocation getLocation(PeerFreshness peer) {
        return MessageLocation.newBuilder()
                .setSender(peer.getOrganizationId())
                .setSequence(peer.getAnswerSequence())
                .build();
    }
}
