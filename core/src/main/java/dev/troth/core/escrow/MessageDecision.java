package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;

import dev.troth.core.escrow.event.PledgeEvent;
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

    boolean commitsOrRetainsPledge() {
        for (PledgeChange change : pledgeChanges) {
            if (change.event() instanceof PledgeEvent.Resolved resolved
                    && (resolved.committedKw() > 0 || resolved.disposition() == DISPOSITION_STANDBY)) {
                return true;
            }
        }
        return false;
    }
}
