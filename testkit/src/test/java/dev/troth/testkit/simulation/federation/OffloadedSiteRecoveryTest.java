package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.key.Certificates;
import dev.troth.proto.Certificate;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OffloadedSiteRecoveryTest extends OffloadScenario {
    /** The participant probes the home until the window ends. */
    @Override
    void openRound(Duration untilDeadline) {
        call(home.findLeader(), openRound("round", 1, untilDeadline, ofSeconds(10)));
    }

    @Test
    void readsAnIdlePeersLastBlockFromTheHistoryStores() {
        simulation.runFor(Duration.ofMinutes(1));
        // Only a segment whose messages are acknowledged is offloaded, so the stream must not end with an
        // acknowledgement.
        call(getReplica(0), openRound("announced", 1, Duration.ofHours(1)));
        appendSegments(4);
        configureStores();
        waitUntilOffloaded();
        Certificate received = Objects.requireNonNull(
                        home.findLeader().getHistory().getChainState())
                .getInboxState()
                .getLastCertificate(participant.getId());
        long receivedHeight =
                Certificates.getTrustedHeader(Objects.requireNonNull(received)).getHeight();
        assertThat(getReplica(0).getHistory().isOffloaded(receivedHeight))
                .as("receivedHeight=%d of %d", receivedHeight, participant.getCertifiedHeight())
                .isTrue();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        for (SimulatedReplica lost : participant.getReplicas().subList(1, 3)) {
            lost.getMachine().getStorage().erase();
            lost.getMachine().getStorage().eraseHostDirectory();
        }
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(10));

        recoverSite();

        waitUntilReady(participant);
    }

    private void recoverSite() {
        DeclareDiskIntactRequest request = getReplica(0)
                .signDeclaration(DeclareDiskIntactRequest.newBuilder()
                        .setReason("a fire")
                        .setSignedAtMillis(simulation.getWallMillis())
                        .setRecoverSite(true)
                        .setAcceptDataLoss(true));
        call(getReplica(0), service -> service.declareDiskIntact(ADMIN, request));
    }
}
