package dev.troth.audit.crosslog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.audit.ProbedStandbyHistory;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WithheldNoticeKnownIssueTest extends AuditScenario {
    WithheldNoticeKnownIssueTest() {
        super(new ProbedStandbyHistory(ProbedStandbyHistory.Variant.OVERSIZED));
    }

    /** Expected failure: no standby fits, so the home has nothing to await, and the audit should report the missing notice. */
    @Test
    @Tag("known-issue")
    void acceptsAWithheldNoticeWhileUncalledStandbyIsCallable() throws Exception {
        List<Long> noticeHeights = withholdNotices();

        assertThat(runAudit().violations()).isEmpty();
        assertThat(noticeHeights).isNotEmpty();
    }
}
