package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import org.junit.jupiter.api.Test;

class FiveReplicaSiteRecoveryTest extends TwoOrganizationScenario {
    @Override
    int getHomeReplicaCount() {
        return 5;
    }

    @Test
    void continuesFromTwoSurvivorsOnceBothHaveRestarted() {
        openRound(ofSeconds(500));
        simulation.runFor(ofSeconds(2));
        List<SimulatedReplica> replicas = home.getReplicas();
        List<Runnable> restarts = replicas.subList(1, 5).stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::losePower))
                .toList();
        for (SimulatedReplica lost : replicas.subList(2, 5)) {
            lost.getMachine().getStorage().erase();
            lost.getMachine().getStorage().eraseHostDirectory();
        }
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(5));
        assertThatThrownBy(() -> recoverSite(replicas.get(1))).hasMessageContaining("replica-1 still takes part");
        replicas.getFirst().beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(ofSeconds(5));

        recoverSite(replicas.get(1));

        waitUntilReady(home);
        simulation.runFor(ofSeconds(15));
        assertThat(call(getReplica(0), submit("after")).hasReceipt()).isTrue();
    }

    private void recoverSite(SimulatedReplica replica) {
        DeclareDiskIntactRequest request = replica.signDeclaration(DeclareDiskIntactRequest.newBuilder()
                .setReason("a flood")
                .setSignedAtMillis(simulation.getWallMillis())
                .setRecoverSite(true)
                .setAcceptDataLoss(true));
        call(replica, service -> service.declareDiskIntact(ADMIN, request));
    }
}
