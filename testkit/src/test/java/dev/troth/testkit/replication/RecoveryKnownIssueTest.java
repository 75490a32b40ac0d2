package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.disk.DiskFile;
import dev.troth.testkit.simulation.SimulatedStorage;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pairs of runs that a starting replica cannot distinguish. The leader and {@code restarted} commit without {@code isolated}. */
class RecoveryKnownIssueTest {
    private final SimulatedGroup group = SimulatedGroup.start(1, 3);
    private final TestReplica leader = group.getLeader();
    private final TestReplica isolated = group.getFollowers().getFirst();
    private final TestReplica restarted = group.getFollowers().getLast();

    /** Both runs leave the same disks at the two live replicas, so whatever ends the wait in one forks the history in the other. */
    @Tag("known-issue")
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForAnOperatorAfterARestartBesideADeadMember(boolean isDiskOld) {
        isolateIdleFollower();
        TestReplica.Backup backup = restarted.takeBackup();
        if (isDiskOld) {
            commitBlock();
        }
        leader.getMachine().losePower();
        restarted.restoreBackup(backup);
        restarted.start();
        resumeLoad();

        // Expected failure: with an intact disk, the two live replicas are a majority that has every committed block.
        group.assertNotCommitting();
        assertThat(restarted.getStatus().waitReason()).contains("waiting for replicas " + leader.getId());

        restarted.declareDiskIntact();
        group.getSimulation().runFor(ofSeconds(5));
        assertThat(group.findLeader()).isPresent();
        assertThat(hasForked()).isEqualTo(isDiskOld);
    }

    /** Both copies of a committed block are destroyed. */
    @Test
    void countsALogWithADamagedLastRecordAsLostBesideASecondLostDisk() {
        damageLastSyncedRecord();
        leader.eraseDisk();
        leader.start();

        group.assertNotCommitting();
        assertThat(restarted.getStatus().waitReason())
                .contains(leader.getId(), restarted.getId(), "have lost their disks");
    }

    /** The control of the previous test. */
    @Test
    void losesNothingIfTheLogWithADamagedLastRecordIsTheOnlyLostDisk() {
        damageLastSyncedRecord();
        group.assertNotCommitting();

        leader.start();

        group.waitUntilCommitting(group.getMembers());
    }

    /** Leaves the leader stopped. */
    private void damageLastSyncedRecord() {
        isolateIdleFollower();
        commitBlock();
        leader.getMachine().losePower();
        restarted.getMachine().crash();
        SimulatedStorage storage = restarted.getMachine().getStorage();
        String name = storage.openDisk("raft").listFiles().stream()
                .filter(fileName -> fileName.endsWith(".log"))
                .toList()
                .getLast();
        try (DiskFile device = storage.openDisk("raft").openUncached(name);
                DiskFile file = storage.openDisk("raft").open(name)) {
            // A power loss drops the sync mark, which follows the synced records.
            file.truncate(device.getSize());
            file.sync();
            storage.corruptByte("raft", name, file.getSize() - 1);
        }
        restarted.start();
        resumeLoad();
    }

    private void isolateIdleFollower() {
        group.setProposing(false);
        group.runFor(ofSeconds(1));
        // Without spare files, the next segment is a new file that ends with its last record.
        restarted.getMachine().crash();
        var disk = restarted.getMachine().getStorage().openDisk("raft");
        disk.listFiles().stream().filter(name -> name.endsWith(".spare")).forEach(disk::delete);
        restarted.start();
        group.runFor(ofSeconds(1));
        group.setArchiving(false);
        group.isolate(isolated);
    }

    private void commitBlock() {
        long term = leader.getStatus().term();
        long height = group.getChecker().getCommittedHeight() + 1;
        leader.getLog().propose(term, LogChecker.createBlock(term, height, 100));
        group.waitUntil("the block is committed", () -> group.getChecker().getCommittedHeight() == height);
    }

    private void resumeLoad() {
        group.getNetwork().resetConnections(isolated.getMachine());
        group.getNetwork().heal();
        group.setProposing(true);
    }

    private boolean hasForked() {
        return group.getChecker().getViolations().stream().anyMatch(violation -> violation.contains("different block"));
    }
}
