package dev.troth.testkit.replication;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMessages;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftEnvelope;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three members is dead, and its replacement crashes. */
class ReplacementTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsCommittingIfTheReplacementOfADeadMemberRestartsDuringCatchUp(long seed) {
        var group = SimulatedGroup.start(seed, 3);
        TestReplica added = replaceDeadMember(group);
        group.waitUntil(
                "the leader replicates to the new member",
                () -> added.getStatus().leaderId() != null);
        added.getMachine().crash();
        group.runFor(ofSeconds(2));
        group.waitUntilCommitting(group.getMembersExcept(added));

        added.start();
        group.waitUntilCommitting(group.getMembers());
        group.runFor(ofSeconds(2));
        assertThat(added.getStatus().voterIds())
                .containsExactlyInAnyOrderElementsOf(
                        group.getMembers().stream().map(TestReplica::getId).toList());
    }

    /** The entry that adds a fourth voter needs that voter's acknowledgement. During the longer outage the leader steps down. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void resumesIfTheReplacementRestartsBeforeItAcknowledgesItsPromotion(int outageSeconds) {
        var group = SimulatedGroup.start(1, 3);
        TestReplica added = crashReplacementAtPromotion(group);
        group.getSimulation().runFor(ofSeconds(outageSeconds));
        added.start();

        group.waitUntilCommitting(group.getMembers());
    }

    @Test
    @Tag("known-issue")
    void commitsNothingWhileAReplacementThatCrashedAtItsPromotionIsDown() {
        var group = SimulatedGroup.start(1, 3);
        TestReplica added = crashReplacementAtPromotion(group);

        // Expected failure: the two running replicas are a majority of both key sets.
        group.assertNotCommitting();

        added.start();
        group.waitUntilCommitting(group.getMembers());
    }

    /** Fails if the former member is removed first, which leaves the follower as one of two voters. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsCommittingIfTheLeaderDiesWhileItReplacesAnUnreachableMember(long seed) {
        var group = SimulatedGroup.start(seed, 3);
        TestReplica leader = group.getLeader();
        TestReplica replaced = group.getFollowers().getFirst();
        TestReplica follower = group.getFollowers().getLast();
        group.isolate(replaced);
        group.waitUntilCommitting(List.of(leader, follower));
        TestReplica added = group.startReplica();
        group.isolate(replaced);
        group.changeMembers(List.of(leader, follower, added), leader);
        group.waitUntil(
                "the follower logs the first change of the voters",
                () -> follower.getStatus().voterIds().size() != 3);

        leader.getMachine().losePower();
        group.getNetwork().heal();

        group.waitUntilCommitting(List.of(follower, added));
    }

    private static TestReplica crashReplacementAtPromotion(SimulatedGroup group) {
        TestReplica added = replaceDeadMember(group);
        var promotionLogged = new AtomicBoolean();
        group.getNetwork().setFrameInterceptor((_, _, frame) -> {
            promotionLogged.compareAndSet(false, hasVoterChange(frame));
            return List.of(frame);
        });
        group.waitUntil("the leader logs the promotion", promotionLogged::get);
        added.getMachine().crash();
        return added;
    }

    private static TestReplica replaceDeadMember(SimulatedGroup group) {
        TestReplica leader = group.getLeader();
        TestReplica dead = group.getFollowers().getFirst();
        dead.getMachine().losePower();
        List<TestReplica> members = group.getMembersExcept(dead);
        group.waitUntilCommitting(members);
        TestReplica added = group.startReplica();
        members.add(added);
        group.changeMembers(members, leader);
        return added;
    }

    static boolean hasVoterChange(ByteString frame) {
        return hasEntry(frame, RaftEntry::hasVoters);
    }

    static boolean hasEntry(ByteString frame, Predicate<RaftEntry> predicate) {
        return parseEnvelope(frame).getAppend().getEntriesList().stream().anyMatch(predicate);
    }

    /** Returns an empty envelope for a frame of another channel. */
    static RaftEnvelope parseEnvelope(ByteString frame) {
        RaftEnvelope envelope = frame.byteAt(0) == GroupChannel.RAFT.getCode()
                ? GroupMessages.parse(RaftEnvelope.parser(), "any", frame.substring(1))
                : null;
        return envelope == null ? RaftEnvelope.getDefaultInstance() : envelope;
    }
}
