package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ProbedStandbyHistory;
import dev.troth.proto.RoundEvent.KindCase;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StandbyAuditTest extends AuditScenario {
    StandbyAuditTest() {
        super(new ProbedStandbyHistory());
    }

    @Test
    void acceptsANoticeThatWaitedForAProbe() throws Exception {
        Map<KindCase, Long> heights = new EnumMap<>(KindCase.class);
        faults.put("a", event -> heights.put(event.getRound().getKindCase(), event.getHeight()));

        assertThat(runAudit().violations()).isEmpty();
        assertThat(heights.get(KindCase.NOTICE_SENT)).isGreaterThan(heights.get(KindCase.EFFECT_REPORTED));
    }

    @Test
    void reportsANoticeThatFollowsTheLastCallLate() throws Exception {
        faults.put("a", event -> {
            if (event.getRound().hasNoticeSent()) {
                event.setHeight(event.getHeight() + 1);
            }
        });

        assertThat(runAudit().violations())
                .extracting(Violation::description)
                .contains("round a:peak sent no notice for declined pledge b:tripped");
    }
}
