package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica on a new machine lets nobody continue, until a recovered majority or an operator has confirmed the members. */
class ReinstalledMachineTest {
    @Test
    void beginsNoHistoryWithASnapshotAndAMemberThatWasRemovedWhileDown() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> removed = group.getMembers();
        replaceMembersAndRestoreMachines(group, replica -> replica.getMachine().losePower());
        eraseMachine(removed.getLast());
        removed.forEach(TestReplica::start);

        group.assertNotCommitting();
        assertThat(removed).noneMatch(TestReplica::isRecovered);
    }

    @Test
    void beginsNoHistoryWithASnapshotAndAMembershipRecordFromABackup() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> removed = group.getMembers();
        replaceMembersAndRestoreMachines(group, replica -> replica.getMachine().losePower());
        TestReplica.Backup backup = removed.getLast().takeBackup();
        eraseMachine(removed.getLast());
        removed.getLast().getMachine().getStorage().restoreHostFiles(backup.storage());
        removed.forEach(TestReplica::start);

        group.assertNotCommitting();
        assertThat(removed).noneMatch(TestReplica::isRecovered);
    }

    @Test
    void beginsNoHistoryWithASnapshotAndAMemberThatWasRemovedWhileCutOff() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> removed = group.getMembers();
        replaceMembersAndRestoreMachines(group, group::isolate);
        eraseMachine(removed.getLast());
        group.getNetwork().resetConnections(removed.getFirst().getMachine());
        group.getNetwork().heal();
        removed.subList(1, 3).forEach(TestReplica::start);

        group.assertNotCommitting();
        assertThat(removed.subList(1, 3)).noneMatch(TestReplica::isRecovered);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void rejoinsARunningGroupWithoutAnOperator(int size) {
        var group = SimulatedGroup.start(2, size);
        TestReplica reinstalled = group.getLeader();
        eraseMachine(reinstalled);
        reinstalled.start();

        group.waitUntilCommitting(group.getMembers());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    @Tag("known-issue")
    void needsOneDeclarationIfTheWholeGroupStarts(int size) {
        var group = SimulatedGroup.start(3, size);
        TestReplica reinstalled = group.getLeader();
        group.getMembers().forEach(member -> member.getMachine().losePower());
        eraseMachine(reinstalled);
        group.getMembers().forEach(TestReplica::start);
        group.assertNotCommitting();
        assertThat(group.getMembers())
                .allSatisfy(member -> assertThat(member.getStatus().waitReason())
                        .contains(reinstalled.getId() + " were installed again"));

        reinstalled.declareDiskIntact();
        group.waitUntilCommitting(group.getMembers());
    }

    /**
     * Replaces all 3 members during an {@code outage} of the first. Then stops every other replica, and restores the whole machines of the
     * second and the third to the start of that outage.
     */
    static void replaceMembersAndRestoreMachines(SimulatedGroup group, Consumer<TestReplica> outage) {
        List<TestReplica> removed = group.getMembers();
        List<TestReplica> added = List.of(group.addReplica(), group.addReplica(), group.addReplica());
        List<TestReplica.Backup> backups =
                removed.stream().map(TestReplica::takeBackup).toList();
        outage.accept(removed.getFirst());
        group.waitUntilCommitting(removed.subList(1, 3));
        group.runFor(ofSeconds(1));
        for (int index = 0; index < removed.size(); index++) {
            List<TestReplica> members = group.getMembersExcept(removed.get(index));
            members.add(added.get(index));
            added.get(index).start();
            group.changeMembersAndWait(members);
        }
        added.forEach(replica -> replica.getMachine().losePower());
        for (int index = 1; index < removed.size(); index++) {
            removed.get(index).restoreBackup(backups.get(index));
            removed.get(index)
                    .getMachine()
                    .getStorage()
                    .restoreHostDirectory(backups.get(index).storage());
        }
    }

    private static void eraseMachine(TestReplica replica) {
        replica.eraseDisk();
        replica.getMachine().getStorage().eraseHostDirectory();
    }
}
