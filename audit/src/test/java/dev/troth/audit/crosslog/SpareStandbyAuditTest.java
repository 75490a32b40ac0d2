package dev.troth.audit.crosslog;

import dev.troth.audit.ProbedStandbyHistory;
import org.junit.jupiter.api.Test;

class SpareStandbyAuditTest extends AuditScenario {
    SpareStandbyAuditTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.SPARE));
    }

    @Test
    void reportsANoticeThatIsWithheldAfterACall() throws Exception {
        withholdNotices();

        assertViolation(Promise.ANNOUNCED_DECLINES, "sent no notice for declined pledge b:tripped");
    }
}
