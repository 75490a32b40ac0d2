package dev.troth.testkit.peer;

import static dev.troth.proto.Reachability.REACHABILITY_REACHABLE;
import static dev.troth.proto.Reachability.REACHABILITY_UNKNOWN;
import static dev.troth.proto.Reachability.REACHABILITY_UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerStatusTest {
    private final ScriptedFederation federation = new ScriptedFederation(4, 3);
    private final ScriptedGroup sender = federation.groups.get(0);
    private final ScriptedGroup receiver = federation.groups.get(1);

    @Test
    void reportsUnknownAndRefusesNoPledgeWithoutALeadersReport() {
        federation.runForMillis(2_000);
        assertThat(receiver.getPeerStatus(2, sender).getReachability()).isEqualTo(REACHABILITY_REACHABLE);
        receiver.replicas.get(0).machine.pause();
        receiver.replicas.get(1).machine.pause();

        federation.runForMillis(3_100);

        PeerStatus status = receiver.getPeerStatus(2, sender);
        assertThat(status.getReachability()).isEqualTo(REACHABILITY_UNKNOWN);
        assertThat(status.getReachable()).isFalse();
        assertThat(status.hasRoundTripMillis()).isFalse();
        assertThat(status.hasClockSkewMillis()).isFalse();
        assertThat(receiver.replicas.get(2).streams.isReachable(sender.id)).isTrue();
    }

    @Test
    void reportsASilentPeerAsUnknownAndThenAsUnreachable() {
        federation.network.isolate(sender.listMachines());

        assertThat(recordReachabilityChanges())
                .containsExactly(REACHABILITY_REACHABLE, REACHABILITY_UNKNOWN, REACHABILITY_UNREACHABLE);
        assertThat(receiver.getPeerStatus(2, sender).hasRoundTripMillis()).isFalse();
    }

    @Test
    void doesNotReportADeadPeerAsReachableAfterAChangeOfLeader() {
        federation.network.isolate(sender.listMachines());
        federation.runForMillis(4_000);
        receiver.leader = receiver.replicas.get(1);

        assertThat(recordReachabilityChanges())
                .containsExactly(REACHABILITY_UNREACHABLE, REACHABILITY_UNKNOWN, REACHABILITY_UNREACHABLE);
    }

    @Test
    void reportsNoClockSkewWhileABacklogDrainsOverANarrowLink() {
        federation.runForMillis(3_000);
        federation.network.limitBandwidth(sender.listMachines(), 3_000_000);
        for (int index = 0; index < 100; index++) {
            sender.sendBatch(receiver, 100, 1_000, true);
        }

        long maxRoundTripMillis = 0;
        for (int index = 0; index < 40; index++) {
            federation.runForMillis(1_000);
            PeerStatus status = receiver.getPeerStatus(2, sender);
            assertThat(status.getClockSkewMillis()).isBetween(-100L, 100L);
            maxRoundTripMillis = Math.max(maxRoundTripMillis, status.getRoundTripMillis());
        }
        assertThat(maxRoundTripMillis).isGreaterThan(2_000);
    }

    @Test
    void reportsAClockSkewThatExceedsALongRoundTrip() {
        federation.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(150));
        federation.runForMillis(5_000);
        sender.listMachines().forEach(machine -> machine.setClockOffset(Duration.ofSeconds(2)));

        federation.runForMillis(5_000);

        assertThat(receiver.getPeerStatus(2, sender).getClockSkewMillis()).isBetween(1_700L, 2_300L);
    }

    @Test
    void reportsAPeerThatReceivesNothingAsUnreachableUntilItReceivesAgain() {
        federation.network.setFrameInterceptor((from, _, frame) -> from.getOrganizationId()
                                .equals(sender.id)
                        && ScriptedFederation.parseRequest(frame).getReceiver().equals(sender.id)
                ? List.of()
                : List.of(frame));
        federation.runForMillis(10_000);
        sender.sendMessage(receiver);

        assertThat(federation.awaitDeliveryMillis(sender, receiver)).isLessThan(100);
        assertThat(receiver.getPeerStatus(2, sender).getReachability()).isEqualTo(REACHABILITY_UNREACHABLE);

        federation.network.setFrameInterceptor((_, _, frame) -> List.of(frame));
        federation.runForMillis(5_000);

        assertThat(receiver.getPeerStatus(2, sender).getReachability()).isEqualTo(REACHABILITY_REACHABLE);
        assertThat(sender.getPeerStatus(2, receiver).getReachability()).isEqualTo(REACHABILITY_REACHABLE);
    }

    /** Returns the distinct consecutive values that a follower reports during 5 s. */
    private List<Reachability> recordReachabilityChanges() {
        List<Reachability> changes = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            PeerStatus status = receiver.getPeerStatus(2, sender);
            assertThat(status.getReachable()).isEqualTo(status.getReachability() == REACHABILITY_REACHABLE);
            if (changes.isEmpty() || changes.getLast() != status.getReachability()) {
                changes.add(status.getReachability());
            }
            federation.runForMillis(10);
        }
        return changes;
    }
}
