package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMessages;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.StateProbe;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    @Test
    void readmitsAnEmptyReplicaToAGroupOfFiveWithOneDeadMember() {
        var group = SimulatedGroup.start(1, 5);
        TestReplica dead = group.getLeader();
        TestReplica erased = group.getFollowers().getFirst();
        dead.getMachine().losePower();
        erased.eraseDisk();
        erased.start();
        group.waitUntilCommitting(group.getMembersExcept(dead));

        TestReplica secondDead = group.getMembersExcept(dead, erased).getFirst();
        secondDead.getMachine().losePower();
        group.waitUntilCommitting(group.getMembersExcept(dead, secondDead));
    }

    @Test
    void waitsForADeadMemberUntilTheDiskIsDeclaredIntact() {
        var group = SimulatedGroup.start(2, 3);
        TestReplica dead = group.getFollowers().getFirst();
        TestReplica restarted = group.getFollowers().getLast();
        dead.getMachine().losePower();
        restarted.getMachine().crash();
        restarted.start();

        group.assertNotCommitting();
        assertThat(restarted.isRecovered()).isFalse();
        assertThat(restarted.getStatus().waitReason()).contains(dead.getId(), "troth replica declare-disk-intact");

        restarted.declareDiskIntact();
        group.waitUntilCommitting(group.getMembersExcept(dead));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDisksThatAreDeclaredIntactWaitForTheCommittedEntriesOfASurvivor(boolean restartsSurvivor) {
        var group = SimulatedGroup.start(2, 3);
        TestReplica survivor = group.getLeader();
        List<TestReplica> rolledBack = group.getFollowers();
        List<TestReplica.Backup> backups =
                rolledBack.stream().map(TestReplica::takeBackup).toList();
        group.runFor(ofSeconds(2));
        rolledBack.forEach(replica -> replica.restoreBackup(backups.get(rolledBack.indexOf(replica))));
        if (restartsSurvivor) {
            survivor.getMachine().crash();
            survivor.start();
        }
        // The survivor answers the recoveries, and cannot win an election.
        group.getNetwork()
                .setFrameInterceptor((sender, _, frame) ->
                        sender.equals(survivor.getMachine()) && isOnChannel(frame, GroupChannel.RAFT)
                                ? List.of()
                                : List.of(frame));
        rolledBack.forEach(TestReplica::start);
        group.runFor(ofSeconds(2));

        rolledBack.forEach(TestReplica::declareDiskIntact);

        group.assertNotCommitting();
        assertThat(rolledBack).noneMatch(TestReplica::isRecovered);
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void keepsUnarchivedBlocksThroughSnapshotsAndPowerLossOfTheWholeGroup() {
        var group = SimulatedGroup.start(3, 3);
        group.setArchiving(false);
        group.runFor(ofSeconds(5));
        group.getMembers().forEach(member -> member.getMachine().losePower());
        group.getMembers().getFirst().eraseDisk();

        group.getMembers().forEach(TestReplica::start);

        // Each replica reads every unarchived block again, and the checker compares it with the original.
        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void namesCorruptionInTheWaitReasonAndRepairsIt() {
        var group = SimulatedGroup.start(4, 3);
        TestReplica corrupted = group.getFollowers().getFirst();
        corrupted.getMachine().losePower();
        var storage = corrupted.getMachine().getStorage();
        storage.openDisk("raft").listFiles().forEach(name -> storage.corruptByte("raft", name, 9));
        group.isolate(corrupted);
        corrupted.start();
        group.runFor(ofSeconds(1));
        assertThat(corrupted.getStatus().waitReason()).contains("log is corrupt");

        group.getNetwork().heal();
        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void haltsWhenAWriteFails() {
        var group = SimulatedGroup.start(5, 3);
        TestReplica leader = group.getLeader();
        leader.getMachine().getStorage().setFull(true);

        assertThatThrownBy(() -> group.runFor(ofSeconds(5))).hasMessageContaining("No space left");

        assertThat(leader.getMachine().isRunning()).isFalse();
        group.waitUntilCommitting(group.getMembersExcept(leader));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsTheBlocksCommittedAfterAFailedSync(int seed) {
        var group = SimulatedGroup.start(seed, 3);
        group.setArchiving(false);
        for (TestReplica member : group.getMembers()) {
            member.getMachine().setHaltHandler(failure -> assertThat(failure).hasStackTraceContaining("No space left"));
            member.getMachine().getStorage().setFailingSyncs("raft"::equals);
        }
        group.runFor(ofSeconds(1));
        assertThat(group.getMembers()).anyMatch(member -> !member.getMachine().isRunning());
        for (TestReplica member : group.getMembers()) {
            member.getMachine().crash();
            member.getMachine().getStorage().setFailingSyncs(_ -> false);
            member.start();
        }
        group.waitUntilCommitting(group.getMembers());

        group.getMembers().forEach(member -> member.getMachine().losePower());
        group.getMembers().forEach(TestReplica::start);

        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void refusesToElectACandidateThatLacksAForgottenEntry() {
        var group = SimulatedGroup.start(6, 3);
        forgetCommittedEntries(group, UnaryOperator.identity());
        assertThat(group.getChecker().getViolations()).isEmpty();
        assertThat(group.findLeader()).isEmpty();
    }

    @Test
    void detectsTheRemovalOfTheVoteFilter() {
        var group = SimulatedGroup.start(6, 3);
        forgetCommittedEntries(group, RecoveryTest::clearReportedPosition);
        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    @Test
    void doesNotCountTheAcknowledgementOfAnEarlierIncarnation() {
        var group = SimulatedGroup.start(7, 5);
        forgetAcknowledgementInFlight(group);
        assertThat(group.getChecker().getViolations()).isEmpty();
    }

    @Test
    void detectsTheRemovalOfIncarnationFencing() {
        var group = SimulatedGroup.start(7, 5);
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(clearGeneration(frame)));
        group.runFor(ofSeconds(1));
        forgetAcknowledgementInFlight(group);
        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    /**
     * The leader commits entries with one follower, which then loses its disk. The leader answers its recovery but
     * supplies no entries, so the two followers are a majority that lacks them.
     */
    private static void forgetCommittedEntries(SimulatedGroup group, UnaryOperator<ByteString> rewriter) {
        TestReplica leader = group.getLeader();
        TestReplica lagging = group.getFollowers().getFirst();
        TestReplica erased = group.getFollowers().getLast();
        group.getNetwork().block(leader.getMachine(), lagging.getMachine());
        group.runFor(ofMillis(200));
        erased.eraseDisk();
        group.getNetwork()
                .setFrameInterceptor((sender, _, frame) ->
                        sender.equals(leader.getMachine()) && isOnChannel(frame, GroupChannel.RAFT)
                                ? List.of()
                                : List.of(rewriter.apply(frame)));
        erased.start();
        group.getSimulation().runFor(ofSeconds(3));
    }

    /**
     * One follower acknowledges an entry, loses its disk, and recovers from three that lack the entry. A second follower
     * then acknowledges it to the leader, which has not heard of the recovery, and the other three elect a new leader.
     */
    private static void forgetAcknowledgementInFlight(SimulatedGroup group) {
        TestReplica leader = group.getLeader();
        TestReplica erased = group.getFollowers().getFirst();
        TestReplica late = group.getFollowers().getLast();
        for (TestReplica other : group.getMembersExcept(leader, erased)) {
            group.getNetwork().block(leader.getMachine(), other.getMachine());
        }
        group.runFor(ofMillis(80));
        erased.eraseDisk();
        group.getNetwork().partition(List.of(leader.getMachine()), List.of(erased.getMachine()));
        erased.start();
        group.runFor(ofMillis(150));
        group.isolate(leader, late);
        group.getNetwork().unblock(leader.getMachine(), late.getMachine());
        group.getSimulation().runFor(ofSeconds(3));
        assertThat(group.getLeader()).isNotEqualTo(leader);
    }

    private static ByteString clearGeneration(ByteString frame) {
        if (!isOnChannel(frame, GroupChannel.RAFT)) {
            return frame;
        }
        RaftEnvelope envelope = GroupMessages.parse(RaftEnvelope.parser(), "any", frame.substring(1));
        return frame.substring(0, 1)
                .concat(envelope.toBuilder().clearGeneration().build().toByteString());
    }

    private static ByteString clearReportedPosition(ByteString frame) {
        if (!isOnChannel(frame, GroupChannel.RECOVERY)) {
            return frame;
        }
        StateProbe.Builder probe = GroupMessages.parse(StateProbe.parser(), "any", frame.substring(1)).toBuilder();
        if (probe.hasState()) {
            probe.getStateBuilder().clearLastLogTerm().clearLastLogIndex();
        }
        return frame.substring(0, 1).concat(probe.build().toByteString());
    }

    private static boolean isOnChannel(ByteString frame, GroupChannel channel) {
        return frame.byteAt(0) == channel.getCode();
    }
}
