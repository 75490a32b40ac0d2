package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two answers end a recovery in a group of 4, unless a change of the voters may have begun. */
class FourReplicaRecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesAfterARestartBesideADeadMember(boolean isDiskErased) {
        var group = SimulatedGroup.start(1, 4);
        TestReplica dead = group.getFollowers().getFirst();
        TestReplica restarted = group.getFollowers().getLast();
        dead.getMachine().losePower();
        restarted.getMachine().losePower();
        if (isDiskErased) {
            restarted.eraseDisk();
        }
        restarted.start();

        group.waitUntilCommitting(group.getMembersExcept(dead));
    }

    /** Both runs leave the three live replicas in the same state. The declaration stands in for any rule that ends the wait. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoAnswersMissABlockThatWasCommittedWithAFifthVoter(boolean isDiskOld) {
        var group = SimulatedGroup.start(1, 4);
        TestReplica leader = group.getLeader();
        TestReplica restarted = group.getFollowers().getFirst();
        TestReplica[] isolated = group.getMembersExcept(leader, restarted).toArray(TestReplica[]::new);
        TestReplica added = group.startReplica();
        group.changeMembers(group.getReplicas(), leader);
        group.waitUntil(
                "the leader replicates to the new member",
                () -> added.getStatus().leaderId() != null);
        TestReplica.Backup backup = restarted.takeBackup();
        group.isolate(isolated);
        if (isDiskOld) {
            group.waitUntilCommitting(List.of(leader, restarted, added));
        }

        leader.getMachine().losePower();
        added.getMachine().losePower();
        if (isDiskOld) {
            restarted.restoreBackup(backup);
            restarted.getMachine().getStorage().restoreHostDirectory(backup.storage());
        } else {
            restarted.getMachine().losePower();
        }
        List.of(isolated).forEach(replica -> group.getNetwork().resetConnections(replica.getMachine()));
        group.getNetwork().heal();
        restarted.start();
        group.assertNotCommitting();
        assertThat(restarted.getStatus().waitReason()).contains("waiting for replicas " + leader.getId() + " to");

        restarted.declareDiskIntact();
        group.getSimulation().runFor(ofSeconds(5));
        assertThat(group.findLeader()).isPresent();
        assertThat(group.getChecker().getViolations().stream()
                        .anyMatch(violation -> violation.contains("different block")))
                .isEqualTo(isDiskOld);
    }
}
