package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.simulation.LinkImpairment;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only one relay can replace the link between two organizations. Times are virtual. */
class PartialCutTest {
    private static final int MAX_PASSING_FRAME_BYTES = 8_500;

    private final ScriptedFederation federation = new ScriptedFederation(1, 3);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private final ScriptedGroup relay = federation.groups.get(2);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void findsTheOnlyWorkingReplicaOfARelayThroughAFollower(int workingIndex) {
        federation.network.partition(List.of(receiver.leader.machine), relay.listMachines());
        federation.runForMillis(3_000);
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        SimulatedMachine working = relay.replicas.get(workingIndex).machine;
        federation.network.partition(
                sender.listMachines(),
                relay.listMachines().stream()
                        .filter(machine -> !machine.equals(working))
                        .toList());

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(8_000);
    }

    @Test
    void staysOnTheRelayIfTheDirectPathLosesEveryFrame() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        assertThat(measureLastBurstMillis()).isLessThan(300);
    }

    @Test
    void deliversLaterBurstsThroughTheRelayIfTheDirectPathLosesOnlyLargeFrames() {
        dropLargeFrames();
        sender.sendBatch(receiver, 30, 3_000, true);
        federation.awaitDeliveryMillis(sender, receiver);

        for (int index = 0; index < 4; index++) {
            federation.runForMillis(10_000);
            sender.sendBatch(receiver, 30, 3_000, true);
            assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(300);
        }
    }

    @Test
    void cancelsTheRelayOnceTheDirectPathHasDeliveredALargeFrame() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        measureLastBurstMillis();
        federation.network.heal();
        measureLastBurstMillis();
        var relayedCount = new AtomicInteger();
        federation.network.setFrameInterceptor((from, _, frame) -> {
            if (from.getOrganizationId().equals(relay.id) && frame.size() > MAX_PASSING_FRAME_BYTES) {
                relayedCount.incrementAndGet();
            }
            return List.of(frame);
        });

        measureLastBurstMillis();

        assertThat(relayedCount).hasValue(0);
    }

    private void dropLargeFrames() {
        LinkImpairment blackHole = (byteCount, _) ->
                byteCount > MAX_PASSING_FRAME_BYTES ? Duration.ofHours(1).toNanos() : 0;
        for (SimulatedMachine from : sender.listMachines()) {
            for (SimulatedMachine to : receiver.listMachines()) {
                var _ = federation.network.impairLink(from, to, blackHole);
            }
        }
    }

    /** Sends four bursts of 90 KB, 10 s apart, and returns the last one's delivery time. */
    private long measureLastBurstMillis() {
        long deliveryMillis = 0;
        for (int index = 0; index < 4; index++) {
            federation.runForMillis(10_000);
            sender.sendBatch(receiver, 30, 3_000, true);
            deliveryMillis = federation.awaitDeliveryMillis(sender, receiver);
        }
        return deliveryMillis;
    }
}
