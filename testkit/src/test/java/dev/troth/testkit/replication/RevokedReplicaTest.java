package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.proto.RaftAppend;
import dev.troth.proto.RaftEnvelope;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A removed replica still authenticates. Its group must neither act on its messages nor send it data. */
class RevokedReplicaTest {
    private static final int HEARTBEAT_CODE = 0;
    private static final int HIGH_TERM = 1_000;

    private final SimulatedGroup group = SimulatedGroup.start(1, 3);
    private final TestReplica removed = group.getFollowers().getFirst();

    @Test
    void aMemberCanRaiseTheTerm() {
        sendAppendOfHighTerm();

        assertThat(group.getMembersExcept(removed))
                .allMatch(member -> member.getStatus().term() >= HIGH_TERM);
    }

    @Test
    void aRemovedReplicaCannotRaiseTheTerm() {
        replaceMember();

        sendAppendOfHighTerm();

        assertThat(group.getMembers()).allMatch(member -> member.getStatus().term() < HIGH_TERM);
    }

    @Test
    void aRemovedReplicaCannotAnnounceAKeySet() {
        replaceMember();

        removed.getLog()
                .setKeySet(group.getInitialKeySet().toBuilder().setEpoch(9).build());
        group.runFor(ofSeconds(3));

        assertThat(group.getMembers())
                .allMatch(member -> member.getMesh().getKeySet().equals(group.getKeySet()));
    }

    @Test
    void aRemovedReplicaReceivesOnlyHeartbeatsAndLearnsOfItsRemoval() {
        removed.getMachine().losePower();
        replaceMember();
        Set<Integer> receivedCodes = new TreeSet<>();
        group.getNetwork().setFrameInterceptor((_, receiver, frame) -> {
            if (receiver.equals(removed.getMachine())) {
                receivedCodes.add((int) frame.byteAt(0));
            }
            return List.of(frame);
        });

        removed.start();
        group.runFor(ofSeconds(3));

        assertThat(receivedCodes).containsExactly(HEARTBEAT_CODE);
        assertThat(removed.getStatus().waitReason()).contains("key epoch 1 does not list");
    }

    @Test
    void aReplicaThatWasRemovedWhileDownRemembersThatAtItsNextStart() {
        removed.getMachine().losePower();
        replaceMember();
        removed.start();
        group.runFor(ofSeconds(3));

        removed.getMachine().losePower();
        removed.start();

        assertThat(removed.getMesh().getMemberDirectory().isRevoked(removed.getId()))
                .isTrue();
    }

    @Test
    void aRevocationSurvivesTheLossOfTheDataDirectory() {
        TestReplica erased = group.getFollowers().getLast();
        replaceMember();

        erased.eraseDisk();
        erased.start();

        assertThat(erased.getMesh().getMemberDirectory().isRevoked(removed.getId()))
                .isTrue();
    }

    @Test
    void aFormerMemberIsTrustedWhileItVotes() {
        List<TestReplica> voters = group.getMembers();
        List<TestReplica> members = group.getMembersExcept(removed);
        members.add(group.addReplica());
        group.changeMembers(members, group.getLeader());
        group.runFor(ofSeconds(3));

        TestReplica leader = group.getLeader();
        voters.stream()
                .filter(voter -> !voter.equals(leader) && !voter.equals(removed))
                .forEach(voter -> voter.getMachine().losePower());

        group.waitUntilCommitting(List.of(leader, removed));
    }

    @Test
    void aFormerMemberIsTrustedUntilTheBlocksOfItsEpochAreArchived() {
        group.setArchiving(false);
        replaceMember();
        assertThat(countRevokingMembers()).isZero();

        group.setArchiving(true);
        group.runFor(ofSeconds(2));

        assertThat(countRevokingMembers()).isEqualTo(3);
    }

    @Test
    void aLaterKeySetEndsTheRevocation() {
        replaceMember();
        List<TestReplica> members = new ArrayList<>(group.getMembers());
        members.add(removed);

        group.changeMembersAndWait(members);

        assertThat(countRevokingMembers()).isZero();
        assertThat(group.getLeader().getStatus().voterIds()).contains(removed.getId());
    }

    private void replaceMember() {
        List<TestReplica> members = group.getMembersExcept(removed);
        members.add(group.startReplica());
        group.changeMembersAndWait(members);
    }

    private long countRevokingMembers() {
        return group.getMembers().stream()
                .filter(member -> member.getMesh().getMemberDirectory().isRevoked(removed.getId()))
                .count();
    }

    private void sendAppendOfHighTerm() {
        ByteString append = RaftEnvelope.newBuilder()
                .setTerm(HIGH_TERM)
                .setAppend(RaftAppend.getDefaultInstance())
                .build()
                .toByteString();
        group.getMembersExcept(removed)
                .forEach(member -> removed.getMesh().send(member.getId(), GroupChannel.RAFT, append));
        group.runFor(ofSeconds(2));
    }
}
