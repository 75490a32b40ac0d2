package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PeerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The outbox size that the lag alert and the console read. */
class OutboxStatusTest extends TwoOrganizationScenario {
    @Test
    void excludesSeveralTrailingAcknowledgements() {
        simulation.getNetwork().setLatency(ofMillis(1), ofMillis(200));
        openRound(ofHours(1));
        simulation.runUntil(
                "the participant sends an acknowledgement",
                () -> listPeerStatuses(participant).getFirst().getSentCount() > 0,
                ofSeconds(30));
        call(home.findLeader(), openRound("second", 1, ofHours(1)));
        simulation.runFor(ofSeconds(60));

        assertThat(listPeerStatuses(participant)).allSatisfy(peer -> {
            assertThat(peer.getSentCount() - peer.getAcknowledgedCount()).isEqualTo(2);
            assertThat(peer.getOutboxCount()).isZero();
        });
    }

    @Test
    void countsASingleMessageUntilItIsAcknowledged() {
        simulation.getNetwork().isolate(home.getMachines());
        openRound(ofHours(1));
        simulation.runFor(ofSeconds(60));
        assertThat(listPeerStatuses(home))
                .extracting(PeerStatus::getOutboxCount)
                .containsOnly(1L);

        simulation.getNetwork().heal();
        simulation.runFor(ofSeconds(60));
        assertThat(listPeerStatuses(home))
                .extracting(PeerStatus::getOutboxCount)
                .containsOnly(0L);
    }

    private static List<PeerStatus> listPeerStatuses(SimulatedOrganization organization) {
        return organization.getReplicas().stream()
                .map(replica -> replica.getStatus().getPeers(0))
                .toList();
    }
}
