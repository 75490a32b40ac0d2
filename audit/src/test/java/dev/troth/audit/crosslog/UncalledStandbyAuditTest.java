package dev.troth.audit.crosslog;

import dev.troth.audit.ProbedStandbyHistory;
import org.junit.jupiter.api.Test;

class UncalledStandbyAuditTest extends AuditScenario {
    UncalledStandbyAuditTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.OVERSIZED));
    }

    @Test
    void reportsAWithheldNoticeIfNoStandbyFits() throws Exception {
        withholdNotices();

        assertViolation(Promise.ANNOUNCED_DECLINES, "sent no notice for declined pledge b:tripped");
    }
}
