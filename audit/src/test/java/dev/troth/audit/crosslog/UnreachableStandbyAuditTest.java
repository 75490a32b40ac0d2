package dev.troth.audit.crosslog;

import dev.troth.audit.ProbedStandbyHistory;
import org.junit.jupiter.api.Test;

class UnreachableStandbyAuditTest extends AuditScenario {
    UnreachableStandbyAuditTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.UNREACHABLE));
    }

    @Test
    void reportsANoticeThatIsWithheldAfterTheWaitForAnOverdueOwner() throws Exception {
        withholdNotices();

        assertViolation(Promise.ANNOUNCED_DECLINES, "sent no notice for declined pledge b:tripped");
    }
}
