package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.ReplicaRole;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss outside the fault model, after which an organization must halt instead of starting a second history. */
class LostLogTest extends TwoOrganizationScenario {
    @Test
    void leaderHaltsWhenItsRaftLogEndsBeforeAnArchiveThatItHasNotExecuted() {
        simulation.runFor(ofSeconds(3));
        long archivedHeight = participant.getCertifiedHeight();
        List<Runnable> restarts = participant.getReplicas().stream()
                .map(replica -> replica.beginOutage(SimulatedMachine::crash))
                .toList();
        for (SimulatedMachine machine : participant.getMachines()) {
            SimulatedStorage storage = machine.getStorage();
            DiskFaults.deleteFiles(storage, "raft");
            storage.eraseStateStore();
        }

        restarts.forEach(Runnable::run);
        // The executed height stays 0, so only the archive's height shows the loss.
        participant.getMachines().forEach(machine -> machine.stallThreads("fold"::equals, ofSeconds(20)));

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(10)))
                .rootCause()
                .isInstanceOf(InvariantViolation.class)
                .hasMessageContaining("The Raft log ends at height=0")
                .hasMessageContaining("archived height=" + archivedHeight + ":");
    }

    @Test
    void leaderHaltsWhenItsRaftLogEndsBeforeBlocksThatItFetchedSinceItsStart() {
        assumeTrue(getProfile() == Profile.VARIED, "only this profile can stall Raft without its connections");
        SimulatedReplica survivor = findFollower();
        Runnable restart = survivor.beginOutage(SimulatedMachine::crash);
        produceBlocks(300);
        restart.run();
        // The survivor installs a snapshot, and fetches the blocks before it only after its Raft log has fallen behind.
        survivor.getMachine().stallThreads("prepare"::equals, ofSeconds(30));
        simulation.runFor(ofSeconds(5));
        survivor.getMachine().stallThreads("raft"::equals, ofSeconds(40));
        produceBlocks(200);
        long certifiedHeight = participant.getCertifiedHeight();
        simulation.runUntil(
                "the survivor has fetched all blocks",
                () -> survivor.getStatus().getCertifiedHeight() >= certifiedHeight,
                ofSeconds(30));
        assertThat(survivor.getStatus().getCommittedHeight()).isLessThan(certifiedHeight);

        List<Runnable> restarts = participant.getReplicas().stream()
                .filter(replica -> !replica.equals(survivor))
                .map(replica -> replica.beginOutage(machine -> {
                    machine.crash();
                    machine.getStorage().erase();
                }))
                .toList();
        restarts.forEach(Runnable::run);
        simulation.runFor(ofSeconds(60));
        for (SimulatedReplica replica : participant.getReplicas()) {
            if (!replica.equals(survivor)) {
                assertThat(replica.getStatus().getRole()).isEqualTo(ReplicaRole.REPLICA_ROLE_RECOVERING);
                var declaration = replica.signDiskIntact("a false declaration");
                replica.call(service -> service.declareDiskIntact(ADMIN, declaration), _ -> {});
            }
        }

        assertThatThrownBy(() -> simulation.runFor(ofSeconds(60)))
                .rootCause()
                .isInstanceOf(InvariantViolation.class)
                .hasMessageContaining("archived height=" + certifiedHeight + ":");
    }

    @Test
    void replicaDoesNotHaltWhenItsProposerLearnsOfAnElectionAfterLaterBlocks() {
        SimulatedReplica delayed = findFollower();
        delayed.getMachine().stallThreads("propose"::equals, ofSeconds(60));
        for (int electionCount = 0; !participant.findLeader().equals(delayed); electionCount++) {
            assertThat(electionCount).isLessThan(20);
            replaceLeader();
        }
        replaceLeader();
        call(participant.findLeader(), putResource("later"));

        simulation.runFor(ofSeconds(60));

        assertThat(delayed.getStatus().getCertifiedHeight()).isEqualTo(participant.getCertifiedHeight());
    }

    private void produceBlocks(int blockCount) {
        for (int index = 0; index < blockCount; index++) {
            call(participant.findLeader(), putResource("plant"));
        }
    }

    private void replaceLeader() {
        SimulatedMachine leader = participant.findLeader().getMachine();
        leader.pause();
        simulation.runFor(Duration.ofMillis(1_500));
        leader.resume();
        simulation.runFor(Duration.ofMillis(500));
    }
}
