package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ProbedStandbyHistory;
import org.junit.jupiter.api.Test;

class ConditionalStandbyAuditTest extends AuditScenario {
    ConditionalStandbyAuditTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.CONDITIONAL));
    }

    @Test
    void acceptsANoticeThatWaitedForAProbeWithoutMaxKw() throws Exception {
        assertThat(runAudit().violations()).isEmpty();
    }
}
