package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ProbedStandbyHistory;
import org.junit.jupiter.api.Test;

class UnprobedStandbyAuditTest extends AuditScenario {
    UnprobedStandbyAuditTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.CONDITIONAL_VERSION_4));
    }

    @Test
    void reportsAWithheldNoticeBesideConditionalStandbyInVersion4() throws Exception {
        assertThat(runAudit().violations()).isEmpty();

        withholdNotices();

        assertViolation(Promise.ANNOUNCED_DECLINES, "sent no notice for declined pledge b:tripped");
    }
}
