package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMessages;
import dev.troth.proto.RaftReplicaState;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.StateProbe;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that are empty, old or removed must wait for the current members, and never start a second history. */
class SecondHistoryTest {
    /** What happens to the two original members that remain in a group of five. */
    enum Loss {
        DATA_ERASED,
        DATA_ROLLED_BACK,
        DATA_AND_HOST_RECORD_ERASED,
        DATA_ERASED_AND_HOST_RECORD_ROLLED_BACK
    }

    @ParameterizedTest
    @EnumSource
    void membersOfEpochZeroWaitForTheCurrentMembers(Loss loss) {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> original = group.getMembers();
        loseOriginalDisks(group, loss);

        original.forEach(TestReplica::start);

        assertWaiting(group, original.subList(0, 2));
        group.getMembers().subList(2, 5).forEach(TestReplica::start);
        if (loss == Loss.DATA_AND_HOST_RECORD_ERASED) {
            assertWaiting(group, group.getMembers());
            original.subList(0, 2).forEach(TestReplica::declareDiskIntact);
        }
        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void detectsTheRemovalOfTheDiskCount() {
        var group = SimulatedGroup.start(1, 3);
        List<TestReplica> original = group.getMembers();
        loseOriginalDisks(group, Loss.DATA_ERASED_AND_HOST_RECORD_ROLLED_BACK);
        rewriteAnswers(group, state -> state.setDiskKept(true));

        original.forEach(TestReplica::start);
        group.getSimulation().runFor(ofSeconds(5));

        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    @Test
    void erasedReplicasOfAFormerEpochDoNotRepeatTheFirstStart() {
        var group = SimulatedGroup.start(2, 3);
        List<TestReplica> original = group.getMembers();
        group.changeMembersAndWait(List.of(group.startReplica(), group.startReplica(), group.startReplica()));
        group.isolate(original.toArray(TestReplica[]::new));

        original.forEach(TestReplica::eraseDisk);
        original.forEach(TestReplica::start);

        group.waitUntilCommitting(group.getMembers());
        group.runFor(ofSeconds(5));
        assertThat(original).noneMatch(TestReplica::isRecovered);
    }

    /** The third and fourth member have logged the key set that removes the fourth, but not the change of the voters. */
    @Test
    void halfOfFourVotersWaitIfTheyKnowOfAnotherKeySet() {
        var group = SimulatedGroup.start(10, 4);
        List<TestReplica> erased =
                List.of(group.getLeader(), group.getFollowers().getFirst());
        List<TestReplica> outdated = group.getFollowers().subList(1, 3);
        List<TestReplica> original = group.getMembers();
        group.changeMembers(group.getMembersExcept(outdated.getLast()), group.getLeader());
        group.waitUntil(
                "the key set has spread",
                () -> outdated.stream()
                        .allMatch(replica -> replica.getMesh().getKeySet().getEpoch() == 1));
        group.runFor(ofMillis(20));
        outdated.forEach(replica -> replica.getMachine().losePower());
        group.waitUntilCommitting(erased);
        for (TestReplica replica : erased) {
            replica.eraseDisk();
            replica.getMachine().getStorage().eraseHostDirectory();
        }

        original.forEach(TestReplica::start);

        assertWaiting(group, erased);
    }

    @Test
    void aGroupThatHasLostEveryDiskDoesNotRepeatTheFirstStart() {
        var group = SimulatedGroup.start(3, 3);

        group.getMembers().forEach(TestReplica::eraseDisk);
        group.getMembers().forEach(TestReplica::start);

        assertWaiting(group, group.getMembers());
        assertThat(group.getMembers().getFirst().getStatus().waitReason())
                .contains("replica-1, replica-2, replica-3 have lost their disks");
    }

    @Test
    void oneRestoredArchiveShowsThatThisIsNotTheFirstStart() {
        var group = SimulatedGroup.start(4, 3);
        for (TestReplica member : group.getMembers()) {
            member.eraseDisk();
            member.getMachine().getStorage().eraseHostDirectory();
        }
        group.getMembers().getFirst().setArchivedHeight(10);

        group.getMembers().forEach(TestReplica::start);

        assertWaiting(group, group.getMembers());
    }

    @Test
    void aDeclarationForALostDiskContinuesFromTheLogThatRemains() {
        var group = SimulatedGroup.start(5, 3);
        List<TestReplica> erased = group.getFollowers();
        TestReplica survivor = group.getLeader();
        survivor.getMachine().crash();
        erased.forEach(TestReplica::eraseDisk);
        group.getMembers().forEach(TestReplica::start);
        assertWaiting(group, group.getMembers());

        group.isolate(survivor);
        erased.forEach(TestReplica::declareDiskIntact);
        assertWaiting(group, erased);

        group.getNetwork().heal();
        group.waitUntilCommitting(group.getMembers());
    }

    /** The member that is erased first has only learned the voters when it stops, and its log is still empty. */
    @Test
    void aReplicaKeepsTheVotersThatItLearnedInAnUnfinishedRecovery() {
        var group = SimulatedGroup.start(6, 3);
        List<TestReplica> original = group.getMembers();
        replaceThirdMemberAndGrow(group);
        TestReplica first = original.getFirst();
        first.eraseDisk();
        first.getMachine().getStorage().eraseHostDirectory();
        group.getNetwork()
                .setFrameInterceptor((_, receiver, frame) ->
                        receiver.equals(first.getMachine()) && frame.byteAt(0) == GroupChannel.RAFT.getCode()
                                ? List.of()
                                : List.of(frame));
        first.start();
        group.runFor(ofSeconds(3));
        assertThat(first.getStatus().waitReason()).contains("waiting for a leader to supply the log");
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        group.getReplicas().forEach(replica -> replica.getMachine().losePower());
        original.get(1).eraseDisk();
        original.forEach(replica -> replica.getMachine().getStorage().eraseHostDirectory());

        original.forEach(TestReplica::start);

        assertWaiting(group, original.subList(0, 2));
    }

    /** One replica stops after {@code delayMillis} of the first start, and another loses its disk later. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30, 50, 51, 52, 55, 60, 80, 100, 105, 120})
    void anInterruptedFirstStartToleratesOneLostDisk(int delayMillis) {
        var group = SimulatedGroup.create(7, 3);
        TestReplica interrupted = group.getMembers().getFirst();
        TestReplica erased = group.getMembers().getLast();
        group.getNetwork()
                .setFrameInterceptor(
                        (_, receiver, frame) -> receiver.equals(interrupted.getMachine()) && parseAnswer(frame) != null
                                ? List.of()
                                : List.of(frame));
        group.getMembers().forEach(TestReplica::start);
        group.runFor(ofMillis(delayMillis));
        interrupted.getMachine().losePower();
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        group.runFor(ofSeconds(3));

        erased.eraseDisk();
        erased.start();
        interrupted.start();

        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void ignoresTheAnswersOfUnsupportedReleasesUntilTheyAreUpgraded() {
        var group = SimulatedGroup.start(8, 3);
        group.getMembers().forEach(member -> member.getMachine().losePower());
        rewriteAnswers(group, state -> state.clearLastLogHeight().clearNewMachine());
        group.getMembers().forEach(TestReplica::start);
        group.runFor(ofSeconds(10));
        assertThat(group.getMembers())
                .allMatch(member -> member.getStatus().role() == ReplicaRole.REPLICA_ROLE_RECOVERING);

        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        group.waitUntilCommitting(group.getMembers());

        group.getMembers().forEach(member -> member.getMachine().losePower());
        group.getMembers().getFirst().eraseDisk();
        group.getMembers().forEach(TestReplica::start);

        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    void recoversWithCorruptMembershipRecordsAndIntactLogs() {
        var group = SimulatedGroup.start(9, 3);
        for (TestReplica member : group.getMembers()) {
            member.getMachine().losePower();
            member.getMachine().getStorage().corruptByte("membership", "record", 9);
        }

        group.getMembers().forEach(TestReplica::start);

        group.waitUntilCommitting(group.getMembers());
    }

    /** Leaves every replica stopped. */
    private static void loseOriginalDisks(SimulatedGroup group, Loss loss) {
        List<TestReplica> remaining = group.getMembers().subList(0, 2);
        List<TestReplica.Backup> backups =
                remaining.stream().map(TestReplica::takeBackup).toList();
        replaceThirdMemberAndGrow(group);
        group.getReplicas().forEach(replica -> replica.getMachine().losePower());
        for (int index = 0; index < remaining.size(); index++) {
            TestReplica replica = remaining.get(index);
            var storage = replica.getMachine().getStorage();
            replica.eraseDisk();
            switch (loss) {
                case DATA_ERASED -> {}
                case DATA_ROLLED_BACK -> replica.restoreBackup(backups.get(index));
                case DATA_AND_HOST_RECORD_ERASED -> storage.eraseHostDirectory();
                case DATA_ERASED_AND_HOST_RECORD_ROLLED_BACK ->
                    storage.restoreHostDirectory(backups.get(index).storage());
            }
        }
    }

    private static void replaceThirdMemberAndGrow(SimulatedGroup group) {
        List<TestReplica> original = group.getMembers();
        original.getLast().getMachine().losePower();
        group.waitUntilCommitting(original.subList(0, 2));
        group.changeMembersAndWait(List.of(
                original.get(0), original.get(1), group.startReplica(), group.startReplica(), group.startReplica()));
    }

    private static void assertWaiting(SimulatedGroup group, List<TestReplica> replicas) {
        group.assertNotCommitting();
        assertThat(group.findLeader()).isEmpty();
        assertThat(replicas).noneMatch(TestReplica::isRecovered);
    }

    private static void rewriteAnswers(SimulatedGroup group, UnaryOperator<RaftReplicaState.Builder> rewriter) {
        group.getNetwork().setFrameInterceptor((_, _, frame) -> {
            StateProbe answer = parseAnswer(frame);
            if (answer == null) {
                return List.of(frame);
            }
            StateProbe rewritten = answer.toBuilder()
                    .setState(rewriter.apply(answer.getState().toBuilder()))
                    .build();
            return List.of(frame.substring(0, 1).concat(rewritten.toByteString()));
        });
    }

    /** Returns null unless {@code frame} is an answer in the recovery handshake. */
    static StateProbe parseAnswer(ByteString frame) {
        StateProbe probe = frame.byteAt(0) == GroupChannel.RECOVERY.getCode()
                ? GroupMessages.parse(StateProbe.parser(), "any", frame.substring(1))
                : null;
        return probe != null && probe.hasState() ? probe : null;
    }
}
