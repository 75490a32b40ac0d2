package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.PeerStatus;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With two organizations no relay exists, so only a follower can replace the leader's links. Times are virtual. */
class ProxyRouteTest {
    private final ScriptedFederation federation = new ScriptedFederation(6, 2);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);

    enum Direction {
        BOTH,
        INBOUND,
        OUTBOUND
    }

    @BeforeEach
    void waitForRoundTripMeasurement() {
        federation.runForMillis(3_000);
    }

    @ParameterizedTest
    @EnumSource
    void receivesThroughAFollowerAndReturnsToTheLeadersLink(Direction direction) {
        cutLinks(receiver.leader, direction);

        assertThat(measureWorstDeliveryMillis(10_000)).isLessThan(500);
        assertThat(measureWorstDeliveryMillis(10_000)).isLessThan(100);
        PeerStatus status = receiver.getPeerStatus(2, sender);
        assertThat(status.getReachable()).isTrue();
        assertThat(status.getProxyReplicaId()).isIn("replica-1", "replica-2");

        federation.network.heal();

        assertThat(measureWorstDeliveryMillis(10_000)).isLessThan(100);
        assertThat(receiver.getPeerStatus(2, sender).getProxyReplicaId()).isEmpty();
        assertThat(federation.findServingReplicas(sender, receiver)).hasSize(1);
    }

    @Test
    void leavesALinkThatLosesOnlyRequestsAsSoonAsItsWindowIsExhausted() {
        cutLinks(receiver.leader, Direction.OUTBOUND);
        for (int index = 0; index < 10; index++) {
            sender.sendBatch(receiver, 1_000, 1_000, true);
        }

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(1_000);
    }

    @Test
    void deliversWhileTheLeadersOfBothOrganizationsAreCut() {
        cutLinks(receiver.leader, Direction.BOTH);
        federation.network.partition(List.of(sender.leader.machine), receiver.listMachines());
        receiver.sendMessage(sender);

        assertThat(measureWorstDeliveryMillis(5_000)).isLessThan(500);
        assertThat(federation.awaitDeliveryMillis(/* sender= */ receiver, /* receiver= */ sender))
                .isZero();
    }

    @Test
    void findsTheOnlyPairOfMachinesThatIsConnected() {
        for (ScriptedReplica proxy : receiver.replicas.subList(1, 3)) {
            for (ScriptedReplica server : sender.replicas) {
                federation.network.partition(sender.listMachines(), receiver.listMachines());
                federation.network.unblock(server.machine, proxy.machine);
                federation.network.unblock(proxy.machine, server.machine);
                sender.sendMessage(receiver);

                assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(8_000);
            }
        }
    }

    @Test
    void movesToTheOtherFollowerWhenTheProxyLosesPower() {
        cutLinks(receiver.leader, Direction.BOTH);
        federation.runForMillis(3_000);
        String proxyId = receiver.getPeerStatus(0, sender).getProxyReplicaId();

        receiver.replicas.get(proxyId.equals("replica-1") ? 1 : 2).machine.losePower();

        assertThat(measureWorstDeliveryMillis(5_000)).isLessThan(700);
    }

    @Test
    void paysForTheDetectionOnlyOnceWhileTheLeadersLinkIsIntermittent() {
        cutLinks(receiver.leader, Direction.BOTH);
        federation.runForMillis(1_000);

        for (int index = 0; index < 10; index++) {
            federation.network.heal();
            assertThat(measureWorstDeliveryMillis(1_000)).isLessThan(150);
            cutLinks(receiver.leader, Direction.BOTH);
            assertThat(measureWorstDeliveryMillis(1_000)).isLessThan(150);
        }
    }

    @Test
    void keepsTheProxiedStandbyAcrossInterruptionsOfAnyLength() {
        cutLinks(receiver.leader, Direction.BOTH);
        federation.runForMillis(2_000);

        for (long cutMillis = 400; cutMillis <= 1_200; cutMillis += 20) {
            federation.network.heal();
            measureWorstDeliveryMillis(1_500);
            cutLinks(receiver.leader, Direction.BOTH);
            assertThat(measureWorstDeliveryMillis(cutMillis))
                    .as("cutMillis=%d", cutMillis)
                    .isLessThan(150);
        }
    }

    @Test
    void keepsAStandbyThroughAFollowerSoThatACutOfADistantLinkDelaysNothing() {
        federation.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(60));
        federation.runForMillis(6_000);

        cutLinks(receiver.leader, Direction.BOTH);

        assertThat(measureWorstDeliveryMillis(1_000)).isLessThan(120);
    }

    @Test
    void deliversABacklogAlthoughTheGroupDropsFrames() {
        RandomGenerator random = federation.simulation.createRandom();
        receiver.replicas.forEach(replica -> replica.dropsTunnelFrame = () -> random.nextInt(50) == 0);
        cutLinks(receiver.leader, Direction.BOTH);
        for (int index = 0; index < 100; index++) {
            sender.sendBatch(receiver, 300, 1_000, true);
        }

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(10_000);
    }

    @Test
    void keepsAPeersOversizedFrameOffTheGroupsLinks() {
        cutLinks(receiver.leader, Direction.BOTH);
        federation.runForMillis(1_000);
        ByteString oversized = ByteString.copyFrom(new byte[2 << 20]);
        federation.network.setFrameInterceptor((from, _, frame) ->
                from.getOrganizationId().equals(sender.id) ? List.of(oversized, frame) : List.of(frame));

        // The leader would close the tunnel if it had to parse that frame.
        assertThat(measureWorstDeliveryMillis(300)).isLessThan(100);
    }

    private void cutLinks(ScriptedReplica replica, Direction direction) {
        for (SimulatedMachine peer : sender.listMachines()) {
            if (direction != Direction.INBOUND) {
                federation.network.block(replica.machine, peer);
            }
            if (direction != Direction.OUTBOUND) {
                federation.network.block(peer, replica.machine);
            }
        }
    }

    /** Sends one message after another for {@code durationMillis}. */
    private long measureWorstDeliveryMillis(long durationMillis) {
        long endMillis = federation.simulation.getWallMillis() + durationMillis;
        long worstMillis = 0;
        while (federation.simulation.getWallMillis() < endMillis) {
            sender.sendMessage(receiver);
            worstMillis = Math.max(worstMillis, federation.awaitDeliveryMillis(sender, receiver));
        }
        return worstMillis;
    }
}
