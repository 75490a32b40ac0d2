package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyRouteTest {
    private static final long ONE_WAY_MILLIS = 60;

    private final ScriptedFederation federation = new ScriptedFederation(1, 4);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);

    @BeforeEach
    void lengthenLinks() {
        federation.runForMillis(3_000);
        federation.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(ONE_WAY_MILLIS));
        federation.runForMillis(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void deliversWithoutDelayWhileEitherRouteStallsAndThenReplacesIt(int stalledIndex) {
        List<ScriptedReplica> servers = awaitStandby();

        servers.get(stalledIndex).machine.pause();
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(2 * ONE_WAY_MILLIS);
        federation.runForMillis(4_000);
        assertThat(awaitStandby()).doesNotContain(servers.get(stalledIndex));
    }

    @Test
    void dropsTheStandbyWhileTheStreamIsHeavy() {
        awaitStandby();

        sender.sendBatch(receiver, 4_000, 1_000, true);
        federation.awaitDeliveryMillis(sender, receiver);
        federation.runForMillis(300);

        assertThat(federation.findServingReplicas(sender, receiver)).hasSize(1);
        awaitStandby();
    }

    private List<ScriptedReplica> awaitStandby() {
        federation.runForMillis(3_000);
        List<ScriptedReplica> servers = federation.findServingReplicas(sender, receiver);
        assertThat(servers).hasSize(2);
        return servers;
    }
}
