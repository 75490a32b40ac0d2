package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream that needs more bandwidth than one machine on its route has. */
class QueuedRouteTest {
    private static final int BITS_PER_SECOND = 200_000;

    private final ScriptedFederation federation = new ScriptedFederation(1, 4);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);
    private SimulatedMachine server;

    @BeforeEach
    void findServer() {
        federation.runForMillis(3_000);
        server = federation.findServingReplicas(sender, receiver).getFirst().machine;
    }

    @Test
    void standbyBypassesANarrowSource() {
        federation.network.limitBandwidth(List.of(server), BITS_PER_SECOND);

        // Four times the bandwidth, for one second.
        for (int index = 0; index < 50; index++) {
            sender.sendBatch(receiver, 10, 200, true);
            federation.runForMillis(20);
        }

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(100);
    }

    @Test
    void onePauseOfTheSourceStartsNoStandby() {
        server.pause();
        federation.runForMillis(180);
        server.resume();

        assertThat(federation.findServingReplicas(sender, receiver)).hasSize(1);
    }
}
