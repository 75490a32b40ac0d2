package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.RaftEntry;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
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

    /** Two followers acknowledge the key set and then receive nothing, so only their uncommitted entry shows the change. */
    @Test
    void waitsIfTheTwoAnswersHaveAnUncommittedKeySet() {
        var group = SimulatedGroup.start(1, 4);
        TestReplica leader = group.getLeader();
        TestReplica restarted = group.getFollowers().getFirst();
        List<SimulatedMachine> followerMachines = group.getMembersExcept(leader, restarted).stream()
                .map(TestReplica::getMachine)
                .toList();
        TestReplica added = group.startReplica();
        TestReplica.Backup backup = restarted.takeBackup();
        Set<SimulatedMachine> isolatedMachines = new HashSet<>();
        group.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            if (!followerMachines.contains(receiver)) {
                return List.of(frame);
            }
            boolean isDropped = isolatedMachines.contains(receiver) || !sender.equals(leader.getMachine());
            if (ReplacementTest.hasEntry(frame, RaftEntry::hasKeySet)) {
                isolatedMachines.add(receiver);
            }
            return isDropped || frame.byteAt(0) != GroupChannel.RAFT.getCode() ? List.of() : List.of(frame);
        });
        group.changeMembers(group.getReplicas(), leader);
        group.waitUntil("the followers have the key set", () -> isolatedMachines.size() == 2);
        group.runFor(ofSeconds(1));

        leader.getMachine().losePower();
        added.getMachine().losePower();
        restarted.restoreBackup(backup);
        restarted.getMachine().getStorage().restoreHostDirectory(backup.storage());
        followerMachines.forEach(group.getNetwork()::resetConnections);
        group.getNetwork().setFrameInterceptor((_, _, frame) -> List.of(frame));
        restarted.start();

        group.assertNotCommitting();
        assertThat(restarted.getStatus().waitReason()).contains("waiting for replicas " + leader.getId() + " to");
    }

    /** Followers whose logs end between the two entries would report settled voters, and not know of the fifth. */
    @Test
    void leaderAddsNoVoterAfterItHasLoggedAKeySetThatOmitsIt() {
        var group = SimulatedGroup.start(1, 4);
        TestReplica leader = group.getLeader();
        List<TestReplica> originalMembers = group.getMembers();
        TestReplica added = group.startReplica();
        group.setProposing(false);
        var isLearnerCaughtUp = new AtomicBoolean();
        var isRevertLogged = new AtomicBoolean();
        var isAdditionLogged = new AtomicBoolean();
        List<ByteString> delayedFrames = new ArrayList<>();
        group.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            isLearnerCaughtUp.compareAndSet(
                    false,
                    receiver.equals(added.getMachine()) && ReplacementTest.hasEntry(frame, RaftEntry::hasKeySet));
            isRevertLogged.compareAndSet(
                    false,
                    ReplacementTest.hasEntry(frame, entry -> entry.getKeySet().getEpoch() == 2));
            isAdditionLogged.compareAndSet(false, ReplacementTest.hasVoterChange(frame));
            boolean isAcknowledgement = ReplacementTest.parseEnvelope(frame).hasAppendAccepted();
            // The learner's last acknowledgement arrives only after the revert, and the voters' only before it.
            if (!sender.equals(added.getMachine()) || !receiver.equals(leader.getMachine())) {
                return isAcknowledgement && isRevertLogged.get() ? List.of() : List.of(frame);
            }
            if (isRevertLogged.get()) {
                List<ByteString> releasedFrames = new ArrayList<>(delayedFrames);
                releasedFrames.add(frame);
                delayedFrames.clear();
                return releasedFrames;
            }
            if (isAcknowledgement && isLearnerCaughtUp.get()) {
                delayedFrames.add(frame);
                return List.of();
            }
            return List.of(frame);
        });
        group.changeMembers(group.getReplicas(), leader);
        group.runFor(ofSeconds(2));

        group.changeMembers(originalMembers, leader);
        group.runFor(ofSeconds(1));

        assertThat(isRevertLogged).isTrue();
        assertThat(isAdditionLogged).isFalse();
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
        var isPromotionSent = new AtomicBoolean();
        group.getNetwork().setFrameInterceptor((_, _, frame) -> {
            isPromotionSent.compareAndSet(false, ReplacementTest.hasVoterChange(frame));
            return List.of(frame);
        });
        group.changeMembers(group.getReplicas(), leader);
        group.waitUntil("the leader sends the promotion", isPromotionSent::get);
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
