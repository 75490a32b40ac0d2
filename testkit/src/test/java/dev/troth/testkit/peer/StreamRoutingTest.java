package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PeerContact;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamRoutingTest {
    private final ScriptedFederation federation = new ScriptedFederation(2, 4);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);

    enum Fault {
        CRASH,
        POWER_LOSS,
        PAUSE,
        STALLED_EXECUTION,
        ISOLATION_FROM_GROUP
    }

    @ParameterizedTest
    @EnumSource
    void switchesToAnotherReplica(Fault fault) {
        ScriptedReplica server =
                federation.findServingReplicas(sender, receiver).getFirst();

        switch (fault) {
            case CRASH -> server.machine.crash();
            case POWER_LOSS -> server.machine.losePower();
            case STALLED_EXECUTION -> server.stalled = true;
            case PAUSE -> server.machine.pause();
            case ISOLATION_FROM_GROUP -> server.isolatedFromGroup = true;
        }
        sender.sendMessage(receiver);

        // Up to 400 ms to detect the fault, then a handshake and one round trip.
        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(550);
        federation.runForMillis(200);
        assertThat(federation.findServingReplicas(sender, receiver)).hasSize(1).doesNotContain(server);
        assertThat(receiver.leader.streams.isReachable(sender.id)).isTrue();
    }

    @Test
    void reportsAnOrganizationWithAnotherFederationIdAsUnreachable() {
        receiver.listMachines().forEach(SimulatedMachine::crash);
        receiver.start(federation.definition.toBuilder().setId("mistyped").build());
        federation.runForMillis(5_000);

        assertThat(receiver.leader.streams.isReachable(sender.id)).isFalse();
        assertThat(sender.leader.streams.isReachable(receiver.id)).isFalse();
        assertThat(sender.leader.streams.isReachable(federation.groups.get(2).id))
                .isTrue();
    }

    @Test
    void switchesWhenAHeartbeatFollowsTheSliceThatRemovesTheServingReplica() {
        ScriptedReplica server =
                federation.findServingReplicas(sender, receiver).getFirst();
        receiver.leader.machine.stallThreads("peer-receive"::equals, Duration.ofMillis(250));

        sender.replaceReplica(server);
        federation.runForMillis(300);
        server.machine.losePower();
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(1_000);
    }

    @Test
    void switchesWhenTheServingReplicaCannotReadItsArchive() {
        ScriptedReplica server =
                federation.findServingReplicas(sender, receiver).getFirst();
        sender.sendBatch(receiver, 1, 17 << 20, true);
        server.damagedHeight = sender.blocks.size();

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(1_000);
        assertThat(server.archiveReadCount).isBetween(1L, 10L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"both", "from sender", "from receiver"})
    void relaysAroundABlockedLinkAndReturnsToIt(String direction) {
        for (SimulatedMachine from : sender.listMachines()) {
            for (SimulatedMachine to : receiver.listMachines()) {
                if (!direction.equals("from receiver")) {
                    federation.network.block(from, to);
                }
                if (!direction.equals("from sender")) {
                    federation.network.block(to, from);
                }
            }
        }
        for (int index = 0; index < 40; index++) {
            sender.sendBatch(receiver, 1_000, 16, true);
            receiver.sendMessage(sender);
            assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(2_000);
            assertThat(federation.awaitDeliveryMillis(receiver, sender)).isLessThan(2_000);
            federation.runForMillis(300);
        }
        assertThat(receiver.getPeerStatus(1, sender).getRelayId()).isIn("org-2", "org-3");
        assertThat(receiver.getPeerStatus(1, sender).getReachable()).isTrue();

        federation.network.heal();
        federation.runForMillis(4_000);

        assertThat(receiver.getPeerStatus(1, sender).getRelayId()).isEmpty();
    }

    @Test
    void findsAPeerThatReplacedAllReplicasDuringAPartition() {
        federation.network.isolate(sender.listMachines());

        sender.replaceAllReplicas();

        for (ScriptedGroup peer : federation.groups) {
            if (!peer.equals(sender)) {
                assertThat(federation.awaitDeliveryMillis(sender, peer)).isLessThan(6_000);
            }
        }
    }

    /** Neither organization knows an address at which the other still listens. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersThatBothReplacedAllReplicasFindEachOtherThroughARelayOrOneContact(boolean usesContact) {
        List<SimulatedMachine> relayMachines = federation.groups.stream()
                .filter(group -> !group.equals(sender) && !group.equals(receiver))
                .flatMap(group -> group.listMachines().stream())
                .toList();
        relayMachines.forEach(SimulatedMachine::pause);
        sender.replaceAllReplicas();
        receiver.replaceAllReplicas();

        federation.runForMillis(60_000);

        assertThat(receiver.getReceivedMessages(sender)).isEmpty();
        if (usesContact) {
            SimulatedMachine contact = sender.replicas.getLast().machine;
            receiver.contacts.add(PeerContact.newBuilder()
                    .setOrganizationId(sender.id)
                    .setReplicaId(contact.getReplicaId())
                    .setPeerAddress(contact.getAddress())
                    .build());
            receiver.listMachines().forEach(SimulatedMachine::crash);
            receiver.replicas.forEach(ScriptedReplica::start);
        } else {
            relayMachines.forEach(SimulatedMachine::resume);
        }
        federation.runForMillis(60_000);
        assertThat(receiver.getReceivedMessages(sender)).isEqualTo(sender.getSentMessages(receiver));
        assertThat(sender.getReceivedMessages(receiver)).isEqualTo(receiver.getSentMessages(sender));
    }

    @Test
    void relaysAlthoughBothEndsRotatedTheirKeysDuringThePartition() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.rotateKeys();
        receiver.rotateKeys();
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(3_000);
    }

    @Test
    void finishesALargeSliceThroughRelaysThatNeedSecondsForIt() {
        federation.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(150));
        federation.runForMillis(5_000);
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        sender.sendBatch(receiver, 1, 60 << 20, true);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isBetween(5_000L, 15_000L);
    }

    @Test
    void connectsThroughTheOnlyRelayOverSlowLinks() {
        federation.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(180));
        federation.network.isolate(federation.groups.getLast().listMachines());
        federation.runForMillis(5_000);
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(4_000);
    }

    @Test
    void keepsAnIdleRelayedStreamReachable() {
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        assertThat(federation.simulation.tryRunUntil(
                        () -> !receiver.leader.streams.isReachable(sender.id), Duration.ofSeconds(30)))
                .isFalse();
        sender.sendMessage(receiver);
        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(200);
    }

    @Test
    void reportsAnIsolatedOrganizationAsUnreachableOnEveryReplicaUntilItReturns() {
        federation.network.isolate(sender.listMachines());
        federation.runForMillis(2_000);
        assertThat(receiver.replicas).allMatch(replica -> replica.streams.isReachable(sender.id));

        federation.runForMillis(2_000);
        assertThat(receiver.replicas).noneMatch(replica -> replica.streams.isReachable(sender.id));

        federation.network.heal();
        federation.runForMillis(3_000);
        assertThat(receiver.replicas).allMatch(replica -> replica.streams.isReachable(sender.id));
    }
}
