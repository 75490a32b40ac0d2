package dev.troth.audit.crosslog;

import dev.troth.audit.AbandonedGrantHistory;
import dev.troth.proto.Window;
import org.junit.jupiter.api.Test;

class AbandonedGrantAuditTest extends AuditScenario {
    AbandonedGrantAuditTest() {
        super(new AbandonedGrantHistory());
    }

    @Test
    void findsAnAbandonedGrantThatIsCommittedAgain() throws Exception {
        faults.put("b", event -> {
            if (event.getParticipation().hasAnnounced()
                    && event.getActorId().equals(AbandonedGrantHistory.NEXT_ROUND)) {
                Window.Builder window =
                        event.getParticipationBuilder().getAnnouncedBuilder().getWindowBuilder();
                window.setStartMillis(window.getStartMillis() - 1);
            }
        });

        assertViolation(Promise.NO_DOUBLE_COUNT, "110 kW of a capacity of 100 kW");
    }
}
