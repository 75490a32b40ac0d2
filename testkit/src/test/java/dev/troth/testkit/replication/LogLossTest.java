package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.node.group.GroupChannel;
import dev.troth.testkit.simulation.SimulatedStorage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A log that is cut or not yet refilled counts as a lost disk. In each case one follower lags, and the leader's copy is gone. */
class LogLossTest {
    private final SimulatedGroup group = SimulatedGroup.start(1, 3);
    private final TestReplica leader = group.getLeader();
    private final TestReplica lagging = group.getFollowers().getFirst();
    private final TestReplica damaged = group.getFollowers().getLast();
    private final SimulatedStorage storage = damaged.getMachine().getStorage();

    enum Damage {
        OLD_RECORD,
        LENGTH_FIELD,
        TRUNCATION_BELOW_ARCHIVE,
        DELETED_LOG
    }

    @ParameterizedTest
    @EnumSource
    void damagedLogCountsAsLostAcrossRestarts(Damage damage) {
        commitWithoutLaggingReplica();
        damageLog(damage);
        restartDamagedReplica();
        leader.eraseDisk();

        group.getMembers().forEach(TestReplica::start);

        assertWaitingForOperator();
    }

    @Test
    void erasedDiskCountsAsLostUntilItIsRefilled() {
        commitWithoutLaggingReplica();
        interruptRefill();
        leader.eraseDisk();

        group.getMembers().forEach(TestReplica::start);

        assertWaitingForOperator();
    }

    @Test
    void interruptedRefillDoesNotCountWhileAnotherLogHasItsEntries() {
        commitWithoutLaggingReplica();
        interruptRefill();
        lagging.eraseDisk();

        group.getMembers().forEach(TestReplica::start);

        group.waitUntilCommitting(group.getMembers());
    }

    @ParameterizedTest
    @EnumSource(names = "DELETED_LOG", mode = EnumSource.Mode.EXCLUDE)
    void cutLogRefusesAPlainDeclarationAcrossRestarts(Damage damage) {
        commitWithoutLaggingReplica();
        damageLog(damage);
        restartDamagedReplica();
        damaged.start();
        lagging.start();
        group.runFor(ofSeconds(1));

        lagging.declareDiskIntact();
        CompletableFuture<Void> declaration = damaged.declareDisk(false);

        group.assertNotCommitting();
        assertThat(declaration.exceptionNow()).hasMessageContainingAll("log is corrupt", "--accept-data-loss");
        assertThat(damaged.getStatus().waitReason()).contains("log is corrupt");
    }

    @Test
    void erasedDisksRefuseADeclarationUntilALogHasAnswered() {
        commitWithoutLaggingReplica();
        List<TestReplica> erased = List.of(lagging, damaged);
        erased.forEach(TestReplica::eraseDisk);
        erased.forEach(TestReplica::start);
        group.runFor(ofSeconds(1));

        var declarations =
                erased.stream().map(replica -> replica.declareDisk(true)).toList();

        group.assertNotCommitting();
        assertThat(declarations)
                .allSatisfy(result -> assertThat(result.exceptionNow()).hasMessageContaining("no replica with a log"));
    }

    /** Leaves every replica stopped. */
    private void commitWithoutLaggingReplica() {
        lagging.getMachine().crash();
        group.runFor(ofSeconds(2));
        group.getMembers().forEach(member -> member.getMachine().crash());
    }

    private void restartDamagedReplica() {
        damaged.start();
        group.runFor(ofSeconds(1));
        damaged.getMachine().losePower();
    }

    private void interruptRefill() {
        damaged.eraseDisk();
        group.getNetwork()
                .setFrameInterceptor(
                        (_, _, frame) -> frame.byteAt(0) == GroupChannel.RAFT.getCode() ? List.of() : List.of(frame));
        group.getMembers().forEach(TestReplica::start);
        group.runFor(ofSeconds(2));
        assertThat(damaged.getStatus().waitReason()).contains("waiting for a leader to supply the log");
        group.getMembers().forEach(member -> member.getMachine().losePower());
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
    }

    private void damageLog(Damage damage) {
        Disk disk = storage.openDisk("raft");
        List<String> names =
                disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
        switch (damage) {
            case OLD_RECORD -> storage.corruptByte("raft", names.getFirst(), 2_000);
            case LENGTH_FIELD -> storage.corruptByte("raft", names.getLast(), 0);
            case TRUNCATION_BELOW_ARCHIVE -> {
                names.subList(1, names.size()).forEach(disk::delete);
                try (DiskFile file = disk.open(names.getFirst())) {
                    file.truncate(40);
                    file.sync();
                }
            }
            case DELETED_LOG -> names.forEach(disk::delete);
        }
        disk.syncDirectory();
    }

    private void assertWaitingForOperator() {
        group.assertNotCommitting();
        assertThat(group.getMembers())
                .allSatisfy(member -> assertThat(member.getStatus().waitReason())
                        .contains(leader.getId(), damaged.getId(), "have lost their disks"));
    }
}
