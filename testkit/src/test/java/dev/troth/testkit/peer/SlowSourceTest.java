package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times are virtual, with a round trip of 40 ms. */
class SlowSourceTest {
    private final ScriptedFederation federation = new ScriptedFederation(1, 3);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private ScriptedReplica source;

    @BeforeEach
    void waitForRoundTripMeasurement() {
        federation.runForMillis(3_000);
        source = federation.findServingReplicas(sender, receiver).getFirst();
    }

    @Test
    void leavesASourceOneRoundTripAfterItsSiblingsNoticeArrives() {
        source.machine.pause();
        reportUnavailable(List.of(source));
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(90);
    }

    @Test
    void keepsReceivingWhenNoticesNameEveryReplica() {
        reportUnavailable(sender.replicas);
        for (int index = 0; index < 50; index++) {
            sender.sendMessage(receiver);
            assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(150);
            federation.runForMillis(200);
            assertThat(receiver.leader.streams.isReachable(sender.id)).isTrue();
        }
    }

    @Test
    void addsAStandbyWhileTheSourcesFramesAreLate() {
        federation.network.setExtraDelay(source.machine, Duration.ofMillis(50));
        federation.runForMillis(600);
        sender.sendMessage(receiver);
        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(50);

        federation.network.setExtraDelay(source.machine, Duration.ZERO);
        federation.runForMillis(7_000);
        assertThat(federation.findServingReplicas(sender, receiver)).hasSize(1);
    }

    @Test
    void relaysWithin450MillisOfLosingEveryDirectLink() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(450);
    }

    private void reportUnavailable(List<ScriptedReplica> unavailable) {
        List<String> ids = unavailable.stream()
                .map(replica -> replica.machine.getReplicaId())
                .toList();
        sender.replicas.forEach(replica -> replica.streams.setUnavailableReplicas(ids));
    }
}
