package dev.troth.ledger.event;

import dev.troth.ledger.Protobufs;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectIssued;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.ResolvedHold;
import dev.troth.proto.ResolvedHolds;
import java.util.ArrayList;
import java.util.List;

/** Gives every resolution and effect the form of a resource's event, in the block that applied the outcome. */
public final class EventExpansion {
    private EventExpansion() {}

    /**
     * Replaces each {@code holds_resolved} by the events that it stands for, whose {@code sequence} is 0, and omits each
     * {@code hold_ended}.
     */
    public static List<Event> expandEvents(List<Event> events) {
        List<Event> expanded = new ArrayList<>(events.size());
        for (Event event : events) {
            if (event.getParticipation().hasHoldsResolved()) {
                addResolutions(event, expanded);
            } else if (!event.getEscrow().hasHoldEnded()) {
                expanded.add(event);
            }
        }
        return expanded;
    }

    public static ResolvedHolds parseHolds(ParticipationEvent event) {
        return Protobufs.parseTrusted(ResolvedHolds.parser(), event.getHoldsResolved(), "holds_resolved");
    }

    private static void addResolutions(Event source, List<Event> output) {
        ResolvedHolds holds = parseHolds(source.getParticipation());
        Event.Builder event = Event.newBuilder().setHeight(source.getHeight()).setTimeMillis(source.getTimeMillis());
        for (ResolvedHold hold : holds.getHoldsList()) {
            EscrowEvent.Builder body = EscrowEvent.newBuilder().setPledgeName(hold.getPledgeName());
            body.setResolved(PledgeResolved.newBuilder()
                    .setDispositionValue(hold.getDispositionValue())
                    .setCommittedKw(hold.getCommittedKw()));
            output.add(event.setActorId(hold.getResourceId()).setEscrow(body).build());
            if (hold.getDisposition() == Disposition.DISPOSITION_COMMITTED) {
                body.setEffectIssued(
                        EffectIssued.newBuilder().setKw(hold.getCommittedKw()).setLate(holds.getLate()));
                output.add(event.setEscrow(body).build());
            }
        }
    }
}
