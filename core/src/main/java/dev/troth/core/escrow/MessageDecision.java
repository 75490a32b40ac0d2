package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_STANDBY;

import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.proto.ParticipationEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events for one message from a round's home. Those of the participation are recorded first, then the grants'. */
record MessageDecision(
        List<ParticipationEvent> participationEvents,
        List<GrantChange> grantChanges,
        List<PledgeChange> pledgeChanges,
        @Nullable DeferredOutcome deferred) {
    MessageDecision(
            List<ParticipationEvent> participationEvents,
            List<GrantChange> grantChanges,
            List<PledgeChange> pledgeChanges) {
        this(participationEvents, grantChanges, pledgeChanges, null);
    }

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
        if (deferred != null) {
            return deferred.commitsOrRetainsPledge();
        }
        for (PledgeChange change : pledgeChanges) {
            if (change.event() instanceof PledgeEvent.Resolved resolved && commitsOrRetains(resolved)) {
                return true;
            }
        }
        return false;
    }

    static boolean commitsOrRetains(PledgeEvent.Resolved resolution) {
        return resolution.committedKw() > 0 || resolution.disposition() == DISPOSITION_STANDBY;
    }
}
