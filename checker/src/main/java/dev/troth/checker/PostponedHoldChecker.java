package dev.troth.checker;

import dev.troth.ledger.event.EventExpansion;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.HoldEnded;
import dev.troth.proto.ResolvedHold;
import dev.troth.proto.ResolvedHolds;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Checks that each resource's {@code hold_ended} repeats one entry of {@code holds_resolved}, before the pledge's later events. */
final class PostponedHoldChecker {
    private record Expected(String resourceId, HoldEnded event) {}

    private final Map<String, Expected> expectedByName = new HashMap<>();
    private final Violations violations;

    PostponedHoldChecker(Violations violations) {
        this.violations = violations;
    }

    void checkEvent(Event event) {
        if (event.getParticipation().hasHoldsResolved()) {
            ResolvedHolds holds = EventExpansion.parseHolds(event.getParticipation());
            for (ResolvedHold hold : holds.getHoldsList()) {
                HoldEnded ended = HoldEnded.newBuilder()
                        .setDispositionValue(hold.getDispositionValue())
                        .setLate(holds.getLate() && hold.getCommittedKw() > 0)
                        .build();
                expectedByName.put(hold.getPledgeName(), new Expected(hold.getResourceId(), ended));
            }
        }
        EscrowEvent escrow = event.getEscrow();
        Expected actual = escrow.hasHoldEnded() ? new Expected(event.getActorId(), escrow.getHoldEnded()) : null;
        if (!Objects.equals(expectedByName.remove(escrow.getPledgeName()), actual)) {
            violations.add(
                    Check.EFFECTS_MATCH_OUTCOME,
                    "%s logged %s for pledge %s, which differs from its round's holds_resolved",
                    event.getActorId(),
                    escrow.getKindCase(),
                    escrow.getPledgeName());
        }
    }
}
