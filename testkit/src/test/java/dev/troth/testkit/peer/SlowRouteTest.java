package dev.troth.testkit.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.StreamResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowRouteTest {
    private static final int BATCH_BYTES = 250_000;

    enum Topology {
        DIRECT,
        AFTER_PARTITION,
        PROXIED,
        RELAYED_NARROW_RECEIVER,
        RELAYED_NARROW_SENDER,
        ELEVEN_SENDERS
    }

    static List<Arguments> listLinks() {
        List<Arguments> links = new ArrayList<>();
        for (Topology topology : Topology.values()) {
            for (long kilobitsPerSecond : List.of(256L, 3_000L, 100_000L)) {
                for (long roundTripMillis : List.of(1L, 100L, 1_000L)) {
                    links.add(Arguments.of(topology, kilobitsPerSecond, roundTripMillis));
                }
            }
        }
        return links;
    }

    @ParameterizedTest
    @MethodSource("listLinks")
    void drainsABacklogInTwiceTheTimeOfItsBytes(Topology topology, long kilobitsPerSecond, long roundTripMillis) {
        var federation = new ScriptedFederation(
                1,
                switch (topology) {
                    case DIRECT, AFTER_PARTITION, PROXIED -> 3;
                    case RELAYED_NARROW_RECEIVER, RELAYED_NARROW_SENDER -> 4;
                    case ELEVEN_SENDERS -> 12;
                });
        ScriptedGroup receiver = federation.groups.getFirst();
        List<ScriptedGroup> senders = federation.groups.subList(1, topology == Topology.ELEVEN_SENDERS ? 12 : 2);
        ScriptedGroup first = senders.getFirst();
        setRoundTrip(federation, roundTripMillis);
        federation.network.limitBandwidth(
                (topology == Topology.RELAYED_NARROW_SENDER ? first : receiver).listMachines(),
                1_000 * kilobitsPerSecond);
        federation.network.partition(
                first.listMachines(),
                switch (topology) {
                    case DIRECT, ELEVEN_SENDERS -> List.of();
                    case PROXIED -> List.of(receiver.leader.machine);
                    case AFTER_PARTITION, RELAYED_NARROW_RECEIVER, RELAYED_NARROW_SENDER -> receiver.listMachines();
                });
        if (topology == Topology.AFTER_PARTITION) {
            federation.network.isolate(receiver.listMachines());
        }
        federation.runForMillis(15_000);
        int batchCount = senders.size() == 1 ? 8 : 1;
        senders.forEach(sender -> sendBacklog(sender, receiver, batchCount));
        if (topology == Topology.AFTER_PARTITION) {
            federation.network.heal();
        }

        long elapsedMillis = 0;
        long transferMillis = 8L * BATCH_BYTES * batchCount * senders.size() / kilobitsPerSecond;
        // The constant terms cover finding a route.
        long limitMillis = 2 * transferMillis + 2_500 + 6 * roundTripMillis;
        for (ScriptedGroup sender : senders) {
            elapsedMillis += federation.awaitDeliveryMillis(sender, receiver, Duration.ofMillis(2 * limitMillis));
        }

        assertThat(elapsedMillis).isLessThan(limitMillis);
    }

    @Test
    void fetchesABacklogThroughAProxyIfOnlyTheLeadersLinkIsNarrow() {
        var federation = new ScriptedFederation(2, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        federation.network.limitBandwidth(List.of(receiver.leader.machine), 256_000);

        sendBacklog(sender, receiver, 16);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(5_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {650, 1_500})
    void connectsARelayOverALongRoundTrip(long roundTripMillis) {
        var federation = new ScriptedFederation(3, 3);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        setRoundTrip(federation, roundTripMillis);
        federation.runForMillis(15_000);
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(2_000 + 8 * roundTripMillis);
    }

    @ParameterizedTest
    @ValueSource(longs = {2_200, 3_000})
    void connectsOverARoundTripAboveTheFirstTimeout(long roundTripMillis) {
        var federation = new ScriptedFederation(4, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        setRoundTrip(federation, roundTripMillis);
        receiver.listMachines().forEach(federation.network::resetConnections);

        sendBacklog(sender, receiver, 1);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(10 * roundTripMillis);
    }

    /** A retransmission, or a small congestion window, stalls a connection for one or two round trips. */
    @Test
    void keepsADistantPeerReachableThroughStalls() {
        long roundTripMillis = 3_000;
        long stallMillis = 4_000;
        var federation = new ScriptedFederation(10, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        setRoundTrip(federation, roundTripMillis);
        federation.runForMillis(90_000);

        for (int stallIndex = 0; stallIndex < 5; stallIndex++) {
            sender.replicas.forEach(replica -> replica.machine.pause());
            for (long millis = 0; millis < 30_000; millis += 100) {
                if (millis == stallMillis) {
                    sender.replicas.forEach(replica -> replica.machine.resume());
                }
                federation.runForMillis(100);
                assertThat(receiver.leader.streams.isReachable(sender.id))
                        .as("stallIndex=%d millis=%d", stallIndex, millis)
                        .isTrue();
            }
        }

        federation.network.isolate(sender.listMachines());
        federation.runForMillis(10 * roundTripMillis);
        assertThat(receiver.leader.streams.isReachable(sender.id)).isFalse();
    }

    /** The last heartbeat precedes the small slice, and the next one is queued behind the large slice. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBothSidesReachableWhileOneSliceTakesOver15Seconds(boolean isRelayed) {
        var federation = new ScriptedFederation(1, 3);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.get(1);
        federation.network.limitBandwidth(receiver.listMachines(), 256_000);
        federation.network.partition(sender.listMachines(), isRelayed ? receiver.listMachines() : List.of());
        federation.runForMillis(10_000);

        sender.sendMessage(receiver);
        federation.runForMillis(5);
        sender.sendBatch(receiver, 3, BATCH_BYTES, true);

        assertMutuallyReachable(federation, sender, receiver);
    }

    /** The standby delivers the backlog, and the active route's heartbeats are queued behind its duplicates. */
    @ParameterizedTest
    @ValueSource(ints = {4_000, BATCH_BYTES})
    void keepsBothSidesReachableWhileTheActiveRouteDeliversDuplicates(int batchBytes) {
        var federation = new ScriptedFederation(1, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        federation.network.limitBandwidth(List.of(receiver.leader.machine), 256_000);
        federation.runForMillis(10_000);

        for (int index = 0; index < 4 * BATCH_BYTES / batchBytes; index++) {
            sender.sendBatch(receiver, 1, batchBytes, true);
            federation.runForMillis(2);
        }

        assertMutuallyReachable(federation, sender, receiver);
    }

    @Test
    void keepsOneSubscriptionForAHealthyStreamUnderLoad() {
        var federation = new ScriptedFederation(9, 3);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        federation.runForMillis(5_000);
        Set<Long> subscriptionIds = new HashSet<>();
        federation.network.setFrameInterceptor((from, to, frame) -> {
            StreamResponse response = ScriptedFederation.parseResponse(frame);
            if (from.getOrganizationId().equals(sender.id)
                    && to.getOrganizationId().equals(receiver.id)
                    && response.hasHeartbeat()) {
                subscriptionIds.add(response.getSubscriptionId());
            }
            return List.of(frame);
        });

        for (int index = 0; index < 1_200; index++) {
            sender.sendBatch(receiver, index % 100 == 0 ? 1_000 : 5, 1_000, index % 2 == 0);
            federation.runForMillis(50);
        }

        assertThat(subscriptionIds).hasSize(1);
    }

    @Test
    void asksTheOtherReplicasOfARelay() {
        var federation = new ScriptedFederation(5, 3);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        ScriptedReplica relay = federation
                .findServingReplicas(federation.groups.get(1), receiver)
                .getFirst();
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        federation.network.partition(sender.listMachines(), List.of(relay.machine));

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(3_500);
    }

    @Test
    void leavesAReplicaWhoseArchiveReadStalls() {
        var federation = new ScriptedFederation(6, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        stallArchive(federation.findServingReplicas(sender, receiver).getFirst(), Duration.ofMinutes(5));

        sendArchivedBacklog(sender, receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(5_000);
    }

    @Test
    void drainsABacklogIfEveryArchiveIsSlow() {
        var federation = new ScriptedFederation(7, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        sender.replicas.forEach(replica -> stallArchive(replica, Duration.ofSeconds(20)));

        sendArchivedBacklog(sender, receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isBetween(20_000L, 23_000L);
    }

    @Test
    void fetchesABacklogFromASenderThatHasLostItsMajority() {
        var federation = new ScriptedFederation(8, 2);
        ScriptedGroup receiver = federation.groups.getFirst();
        ScriptedGroup sender = federation.groups.getLast();
        federation.network.isolate(sender.listMachines());
        sendBacklog(sender, receiver, 4);
        federation.runForMillis(5_000);
        sender.replicas.subList(0, 2).forEach(replica -> replica.machine.crash());
        federation.runForMillis(1_000);

        federation.network.heal();

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(3_000);
    }

    private static void assertMutuallyReachable(
            ScriptedFederation federation, ScriptedGroup sender, ScriptedGroup receiver) {
        for (long millis = 0; millis < 40_000; millis += 500) {
            federation.runForMillis(500);
            assertThat(receiver.leader.streams.isReachable(sender.id))
                    .as("millis=%d", millis)
                    .isTrue();
            assertThat(sender.leader.streams.isReachable(receiver.id))
                    .as("millis=%d", millis)
                    .isTrue();
        }
        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isZero();
    }

    private static void stallArchive(ScriptedReplica replica, Duration duration) {
        replica.machine.stallThreads(name -> name.contains("peer-disk"), duration);
    }

    /** Exceeds one window plus the batches that a sender keeps in memory. */
    private static void sendArchivedBacklog(ScriptedGroup sender, ScriptedGroup receiver) {
        sendBacklog(sender, receiver, 110);
    }

    private static void sendBacklog(ScriptedGroup sender, ScriptedGroup receiver, int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            sender.sendBatch(receiver, 10, BATCH_BYTES / 10, true);
        }
    }

    private static void setRoundTrip(ScriptedFederation federation, long roundTripMillis) {
        federation.network.setLatency(
                Duration.ofNanos(250_000), Duration.ofMillis(roundTripMillis).dividedBy(2));
    }
}
