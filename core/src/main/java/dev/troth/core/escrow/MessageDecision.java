package dev.troth.core.escrow;

import dev.troth.proto.ParticipationEvent;
import java.util.List;

/** The events for one message from a round's home. Those of the participation are recorded first, then the grants'. */
record MessageDecision(
        List<ParticipationEvent> participationEvents,
        List<GrantChange> grantChanges,
        List<PledgeChange> pledgeChanges) {
    MessageDecision(List<ParticipationEvent> participationEvents, List<PledgeChange> pledgeChanges) {
        this(participationEvents, List.of(), pledgeChanges);
    }

    static MessageDecision changeParticipation(ParticipationEvent event) {
        return new MessageDecision(List.of(event), List.of());
    }

    static MessageDecision changePledges(List<PledgeChange> changes) {
        return new MessageDecision(List.of(), changes);
    }
}
