package dev.troth.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReceptionMonitorTest {
    private final ReceptionMonitor monitor = new ReceptionMonitor();

    @Test
    void outlastsAFailover() {
        monitor.onLeaderReport(List.of("silent"));
        monitor.onTick(3_900, false);

        assertThat(monitor.isReceiving("north")).isTrue();
        assertThat(monitor.isReceiving("silent")).isFalse();
    }

    @Test
    void trustsAnotherMemberWhileThisReplicaIsCutOffFromTheLeader() {
        monitor.onTick(10_000, false);
        monitor.onMemberReport(/* isMemberLeaderless= */ true);
        assertThat(monitor.isReceiving("north")).isFalse();

        monitor.onMemberReport(/* isMemberLeaderless= */ false);

        assertThat(monitor.isReceiving("north")).isTrue();
        assertThat(monitor.isLeaderless())
                .as("two members must not confirm each other")
                .isTrue();
    }
}
