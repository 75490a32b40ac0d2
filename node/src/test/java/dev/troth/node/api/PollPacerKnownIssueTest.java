package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It passes only while its fault exists: the rate is fixed, however idle the replica is. */
@Tag("known-issue")
class PollPacerKnownIssueTest {
    @Test
    void needsAlmostFiveSecondsToAnswer10000Readers() {
        var nowNanos = new AtomicLong();
        var pacer = new PollPacer(nowNanos::get, /* executor= */ null, /* waiters= */ null);

        for (int index = 0; index < 10_000; index++) {
            while (!pacer.tryAcquirePermit()) {
                nowNanos.addAndGet(Duration.ofMillis(1).toNanos());
            }
        }

        assertThat(Duration.ofNanos(nowNanos.get())).isEqualTo(Duration.ofMillis(4_900));
    }
}
