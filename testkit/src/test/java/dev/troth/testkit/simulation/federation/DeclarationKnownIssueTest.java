package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes only while the signature of a disk declaration can be used again. */
@Tag("known-issue")
class DeclarationKnownIssueTest extends TwoOrganizationScenario {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void acceptsOneSignedDeclarationForTwoStarts(boolean isTimed) {
        SimulatedReplica replica = getReplica(0);
        DeclareDiskIntactRequest request = isTimed
                ? replica.signDeclaration(DeclareDiskIntactRequest.newBuilder()
                        .setReason("restart")
                        .setSignedAtMillis(simulation.getWallMillis()))
                : replica.signDiskIntact("restart");
        getReplica(2).decommission();
        restartAndDeclare(replica, request);
        assertThat(replica.getStatus().getReady()).isTrue();

        restartAndDeclare(replica, request);

        // Expected failure: the second start should need a new signature, so the replica should still wait.
        assertThat(replica.getStatus().getReady()).isTrue();
    }

    private void restartAndDeclare(SimulatedReplica replica, DeclareDiskIntactRequest request) {
        replica.beginOutage(SimulatedMachine::crash).run();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(replica.getStatus().getWaitReason()).contains("declare-disk-intact");
        var _ = send(replica, service -> service.declareDiskIntact(ADMIN, request));
        simulation.runFor(Duration.ofSeconds(30));
    }
}
