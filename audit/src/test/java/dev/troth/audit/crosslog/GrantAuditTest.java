package dev.troth.audit.crosslog;

import dev.troth.audit.DeclinedGrantHistory;
import dev.troth.proto.Window;
import org.junit.jupiter.api.Test;

class GrantAuditTest extends AuditScenario {
    GrantAuditTest() {
        super(new DeclinedGrantHistory());
    }

    @Test
    void findsADeclinedGrantThatIsCommittedAgain() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().hasAnnounced() && event.getActorId().equals(DeclinedGrantHistory.NEXT_ROUND)) {
                Window.Builder window =
                        event.getParticipationBuilder().getAnnouncedBuilder().getWindowBuilder();
                window.setStartMillis(window.getStartMillis() - 1);
            }
        });

        assertViolation(Promise.NO_DOUBLE_COUNT, "110 kW of a capacity of 100 kW");
    }
}
