package dev.troth.testkit.peer;

import static dev.troth.testkit.peer.ScriptedFederation.parseResponse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Reachability;
import dev.troth.proto.StreamRequest;
import dev.troth.proto.StreamResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two organizations that have no link, and a narrow or distant route through a relay. */
class SlowRelayTest {
    private static final int BATCH_BYTES = 260_000;

    private ScriptedFederation federation;
    private ScriptedGroup receiver;
    private ScriptedGroup sender;

    @ParameterizedTest
    @CsvSource({"3, 32, 1", "3, 80, 1", "3, 80, 4", "4, 32, 1", "4, 80, 1", "4, 80, 4"})
    void drainsABacklogOverANarrowDownlinkWithoutRepeatingIt(
            int organizationCount, long kilobitsPerSecond, int batchCount) {
        startRelaying(organizationCount, 40);
        federation.network.limitBandwidth(receiver.listMachines(), 1_000 * kilobitsPerSecond);
        var sentBytes = new AtomicLong();
        federation.network.setFrameInterceptor((from, _, frame) -> {
            if (from.getOrganizationId().equals(sender.id)
                    && parseResponse(frame).hasEncryptedFragment()) {
                sentBytes.addAndGet(frame.size());
            }
            return List.of(frame);
        });
        long backlogBytes = (long) batchCount * BATCH_BYTES;

        sendBacklog(batchCount);
        long elapsedMillis = federation.awaitDeliveryMillis(sender, receiver, Duration.ofMinutes(10));

        assertThat(sentBytes.get()).isLessThan(backlogBytes * 3 / 2);
        assertThat(elapsedMillis).isLessThan(2 * 8 * backlogBytes / kilobitsPerSecond);
    }

    @ParameterizedTest
    @CsvSource({"16", "80", "256"})
    void leavesASlowRelayForAFastOne(long kilobitsPerSecond) {
        startRelaying(4, 40);
        sender.sendMessage(receiver);
        federation.runForMillis(1_200);
        String relayId = receiver.getPeerStatus(0, sender).getRelayId();
        federation.groups.stream()
                .filter(group -> group.id.equals(relayId))
                .forEach(relay -> federation.network.limitBandwidth(relay.listMachines(), 1_000 * kilobitsPerSecond));

        sendBacklog(8);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isBetween(2_000L, 10_000L);
    }

    @ParameterizedTest
    @CsvSource({"3, 700", "3, 1000", "4, 700", "4, 1000"})
    void keepsAnIdlePeerReachableAtARoundTripOfOneSecond(int organizationCount, long stallMillis) {
        startRelaying(organizationCount, 1_000);

        for (long millis = 0; millis < 120_000; millis += 100) {
            // A retransmission, or a small congestion window, stalls a connection for one or two round trips.
            if (millis % 7_300 == 0) {
                sender.replicas.forEach(replica -> replica.machine.pause());
            }
            if (millis % 7_300 == stallMillis) {
                sender.replicas.forEach(replica -> replica.machine.resume());
            }
            federation.runForMillis(100);
            assertThat(receiver.getPeerStatus(0, sender).getReachability())
                    .as("millis=%d", millis)
                    .isEqualTo(Reachability.REACHABILITY_REACHABLE);
        }
    }

    @Test
    void leavesARelayThatInventsProgressOnANarrowDownlink() {
        startRelaying(4, 40);
        federation.network.limitBandwidth(receiver.listMachines(), 80_000);
        var faultyRelayId = new AtomicReference<String>();
        federation.network.setFrameInterceptor((from, to, frame) -> {
            StreamResponse.Builder response = parseResponse(frame).toBuilder();
            if (parseResponse(response.getRelayed().getResponse()).hasEncryptedFragment()) {
                faultyRelayId.compareAndSet(null, from.getOrganizationId());
            }
            if (!response.hasRelayed() || !from.getOrganizationId().equals(faultyRelayId.get())) {
                return List.of(frame);
            }
            response.getRelayedBuilder().clearResponse();
            return List.of(response.build().toByteString());
        });

        sendBacklog(1);

        assertThat(federation.awaitDeliveryMillis(sender, receiver, Duration.ofMinutes(10)))
                .isBetween(26_000L, 260_000L);
    }

    @Test
    void probesOtherRelaysAtGrowingIntervalsDuringABacklog() {
        startRelaying(3, 40);
        ScriptedGroup relay = federation.groups.get(1);
        federation.network.partition(sender.listMachines(), relay.listMachines().subList(1, 3));
        federation.runForMillis(10_000);
        federation.network.limitBandwidth(receiver.listMachines(), 80_000);
        Set<Long> subscriptionIds = recordSubscriptions(StreamRequest::hasRelay);

        sendBacklog(4);
        federation.awaitDeliveryMillis(sender, receiver, Duration.ofMinutes(10));

        assertThat(subscriptionIds).hasSizeBetween(2, 15);
    }

    @Test
    void stopsProbingAPeerWhoseHeartbeatsWaitBehindAnotherPeersBacklog() {
        startRelaying(4, 40);
        ScriptedGroup idlePeer = federation.groups.get(1);
        federation.network.partition(sender.listMachines(), idlePeer.listMachines());
        federation.runForMillis(10_000);
        // The simulated bottleneck has no shared queue, so pauses take its place.
        federation.network.limitBandwidth(sender.listMachines(), 80_000);
        Set<Long> subscriptionIds =
                recordSubscriptions(request -> request.getSender().equals(idlePeer.id));

        sendBacklog(4);
        for (int index = 0; index < 20; index++) {
            federation.runForMillis(2_000);
            idlePeer.replicas.forEach(replica -> replica.machine.pause());
            federation.runForMillis(900);
            idlePeer.replicas.forEach(replica -> replica.machine.resume());
        }

        assertThat(subscriptionIds).hasSizeBetween(2, 15);
    }

    @Test
    void connectsThroughANearRelayToASenderBehindALongQueue() {
        startRelaying(3, 40);
        sender.listMachines().forEach(machine -> federation.network.setExtraRoundTrip(machine, Duration.ofSeconds(3)));
        sender.listMachines().forEach(federation.network::resetConnections);

        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver, Duration.ofMinutes(10)))
                .isLessThan(45_000);
    }

    @ParameterizedTest
    @CsvSource({"40000", "45000", "50000", "55000"})
    void findsARelaySoonAfterALongOutage(long outageMillis) {
        startRelaying(3, 40);
        federation.network.isolate(sender.listMachines());
        sender.sendMessage(receiver);
        federation.runForMillis(outageMillis);

        federation.network.heal();
        federation.network.partition(sender.listMachines(), receiver.listMachines());

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(3_500);
    }

    @Test
    void doesNotTakeTheRelaysOwnBytesForTheSendersProgress() {
        federation = new ScriptedFederation(1, 3);
        receiver = federation.groups.getFirst();
        sender = federation.groups.getLast();
        federation.network.limitBandwidth(receiver.listMachines(), 1_000_000);
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        sender.sendMessage(receiver);
        federation.awaitDeliveryMillis(sender, receiver);

        federation.network.isolate(sender.listMachines());
        for (int index = 0; index < 40; index++) {
            federation.groups.get(1).sendBatch(receiver, 1, 10_000, true);
            federation.runForMillis(250);
        }

        assertThat(receiver.getPeerStatus(0, sender).getReachability())
                .isEqualTo(Reachability.REACHABILITY_UNREACHABLE);
    }

    /** Returns a set that gets the IDs of the receiver's later requests that match {@code filter}. */
    private Set<Long> recordSubscriptions(Predicate<StreamRequest> filter) {
        Set<Long> subscriptionIds = new HashSet<>();
        federation.network.setFrameInterceptor((_, _, frame) -> {
            StreamRequest request = ScriptedFederation.parseRequest(frame);
            if (request.getReceiver().equals(receiver.id) && filter.test(request)) {
                subscriptionIds.add(request.getSubscriptionId());
            }
            return List.of(frame);
        });
        return subscriptionIds;
    }

    private void startRelaying(int organizationCount, long roundTripMillis) {
        federation = new ScriptedFederation(1, organizationCount);
        receiver = federation.groups.getFirst();
        sender = federation.groups.getLast();
        federation.network.setLatency(Duration.ofNanos(250_000), Duration.ofMillis(roundTripMillis / 2));
        // Jitter would add stalls of 2 s, during which the status must be UNKNOWN.
        federation.network.disableJitter();
        federation.network.partition(sender.listMachines(), receiver.listMachines());
        federation.runForMillis(30_000);
    }

    private void sendBacklog(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            sender.sendBatch(receiver, 10, BATCH_BYTES / 10, true);
        }
    }
}
