package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Passes only while a group cannot tell snapshots of its machines from a power loss at that instant. */
@Tag("known-issue")
class MachineSnapshotKnownIssueTest {
    @Test
    void commitsASecondHistoryIfEveryMachineReturnsFromASnapshot() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> members = group.getMembers();
        List<TestReplica.Backup> backups =
                members.stream().map(TestReplica::takeBackup).toList();
        group.runFor(ofSeconds(1));
        members.forEach(member -> member.getMachine().losePower());

        for (int index = 0; index < members.size(); index++) {
            members.get(index).restoreBackup(backups.get(index));
            members.get(index)
                    .getMachine()
                    .getStorage()
                    .restoreHostDirectory(backups.get(index).storage());
        }
        members.forEach(TestReplica::start);
        group.getSimulation().runFor(ofSeconds(5));

        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    /** The removed replicas have the disks that a power loss before the first replacement would leave. */
    @Test
    void commitsASecondHistoryIfTwoSnapshotsReturnBesideAMemberThatWasRemovedWhileDown() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> removed = group.getMembers();
        ReinstalledMachineTest.replaceMembersAndRestoreMachines(
                group, replica -> replica.getMachine().losePower());
        removed.forEach(TestReplica::start);
        group.getSimulation().runFor(ofSeconds(5));

        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    /** The removed replicas have the disks that a power loss with one erased data directory would leave. */
    @Test
    void commitsASecondHistoryIfTwoSnapshotsReturnAndOneHasNoDataDirectory() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> removed = group.getMembers();
        ReinstalledMachineTest.replaceMembersAndRestoreMachines(
                group, replica -> replica.getMachine().losePower());
        removed.getLast().eraseDisk();
        removed.forEach(TestReplica::start);
        group.getSimulation().runFor(ofSeconds(5));

        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }
}
