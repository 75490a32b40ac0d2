package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ProbedStandbyHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WithheldNoticeKnownIssueTest extends AuditScenario {
    WithheldNoticeKnownIssueTest() {
        super(new ProbedStandbyHistory(/* hasSpareStandby= */ true));
    }

    /** Expected failure: the home has called standby for the decline, so the audit should report the missing notice. */
    @Test
    @Tag("known-issue")
    void acceptsAWithheldNoticeWhileStandbyIsCallable() throws Exception {
        List<Long> noticeHeights = new ArrayList<>();
        for (String organizationId : List.of("a", "b", "c")) {
            faults.put(organizationId, event -> {
                if (event.getRound().hasNoticeSent() || event.getParticipation().hasNoticeReceived()) {
                    noticeHeights.add(event.getHeight());
                    event.clearKind();
                }
            });
        }

        assertThat(runAudit().violations()).isEmpty();
        assertThat(noticeHeights).isNotEmpty();
    }
}
