package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMessages;
import dev.troth.proto.RaftEnvelope;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers that commit before their leader, and appends that are sent before the previous acknowledgement. */
class EarlyCommitTest {
    /** Returns the envelope to deliver, or null to drop it. */
    private interface EnvelopeFilter {
        RaftEnvelope filter(SimulatedMachine sender, SimulatedMachine receiver, RaftEnvelope envelope);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void followersCommitSeveralBlocksThatTheLeaderHasNotCommitted(int size) {
        var group = SimulatedGroup.start(1, size);
        TestReplica leader = group.getLeader();

        dropAcknowledgements(group);

        for (TestReplica follower : group.getFollowers()) {
            assertThat(getHeight(follower)).isGreaterThan(getHeight(leader) + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aFollowerAndItsLeaderAreNoMajorityOfALargerGroup(int size) {
        var group = SimulatedGroup.start(2, size);

        group.isolate(group.getLeader(), group.getFollowers().getFirst());
        group.runFor(ofMillis(20));
        long height = group.getChecker().getCommittedHeight();
        group.runFor(ofMillis(250));

        assertThat(group.getChecker().getCommittedHeight()).isEqualTo(height);
    }

    @Test
    void aReadWaitsForTheBlocksThatOnlyFollowersHaveCommitted() {
        var group = SimulatedGroup.start(3, 3);
        dropAcknowledgements(group);
        long height = group.getChecker().getCommittedHeight();

        List<CompletableFuture<Long>> reads = group.getMembers().stream()
                .map(member -> member.getLog().getReadHeight())
                .toList();
        group.runFor(ofMillis(50));
        assertThat(reads).noneMatch(CompletableFuture::isDone);

        group.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        filterEnvelopes(group, (_, _, envelope) -> envelope);
        group.waitUntil("the reads end", () -> reads.stream().allMatch(CompletableFuture::isDone));
        assertThat(reads).allSatisfy(read -> assertThat(read.join()).isGreaterThanOrEqualTo(height));
    }

    /** A follower counts no commit while the leader's session lacks its generation. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFollowerThatLearnsNoCommitsGetsEachNoticeFromTheLeader(int size) {
        var group = SimulatedGroup.start(4, size);
        TestReplica leader = group.getLeader();
        TestReplica older = group.getFollowers().getFirst();
        filterEnvelopes(
                group,
                (_, receiver, envelope) -> receiver.equals(older.getMachine())
                        ? envelope.toBuilder()
                                .clearReceiverGeneration()
                                .clearProgress()
                                .build()
                        : envelope);

        for (int trial = 0; trial < 20; trial++) {
            group.setProposing(true);
            group.runFor(ofMillis(70));
            group.setProposing(false);
            // This is shorter than the interval between heartbeats, which also carry the commit index.
            group.runFor(ofMillis(30));

            assertThat(getHeight(older)).isEqualTo(getHeight(leader));
        }
    }

    @Test
    void repeatsAnAppendThatIsLostBeforeOthers() {
        var group = SimulatedGroup.start(5, 3);
        long term = group.getLeader().getStatus().term();
        var random = group.getSimulation().createRandom();

        filterEnvelopes(group, (_, _, envelope) -> envelope.hasAppend() && random.nextInt(10) == 0 ? null : envelope);

        for (int trial = 0; trial < 5; trial++) {
            group.waitUntilCommitting(group.getMembers());
        }
        assertThat(group.getLeader().getStatus().term()).isEqualTo(term);
    }

    @Test
    void aFollowerDoesNotCountTheReportOfAnEarlierIncarnation() {
        var group = SimulatedGroup.start(7, 5);

        forgetReportedEntries(group, /* fenced= */ true);

        assertThat(group.getChecker().getViolations()).isEmpty();
    }

    @Test
    void detectsTheRemovalOfAFollowersFencing() {
        var group = SimulatedGroup.start(7, 5);

        forgetReportedEntries(group, /* fenced= */ false);

        assertThat(group.getChecker().getViolations()).anyMatch(violation -> violation.contains("different block"));
    }

    /**
     * One follower reports entries to the next, loses its disk, and recovers from three that lack them. The next follower
     * then receives them from a leader that has not heard of the recovery, and the other three elect a new leader.
     */
    private static void forgetReportedEntries(SimulatedGroup group, boolean fenced) {
        TestReplica leader = group.getLeader();
        TestReplica erased = group.getFollowers().get(0);
        TestReplica next = group.getFollowers().get(1);
        Map<SimulatedMachine, Long> generations = new HashMap<>();
        var recovered = new AtomicBoolean();
        filterEnvelopes(group, (sender, receiver, envelope) -> {
            generations.put(sender, envelope.getGeneration());
            if (recovered.get() && receiver.equals(leader.getMachine())) {
                return null;
            }
            return fenced || !envelope.hasAppend() || !generations.containsKey(receiver)
                    ? envelope
                    : envelope.toBuilder()
                            .setReceiverGeneration(generations.get(receiver))
                            .build();
        });
        for (TestReplica other : group.getMembersExcept(leader, erased)) {
            group.getNetwork().block(leader.getMachine(), other.getMachine());
        }
        group.runFor(ofMillis(60));
        erased.eraseDisk();
        group.getNetwork().partition(List.of(leader.getMachine()), List.of(erased.getMachine()));
        erased.start();
        group.waitUntil(
                "the erased replica recovers from the followers",
                () -> erased.getStatus().waitReason().contains("waiting for a leader"));

        recovered.set(true);
        group.isolate(leader, next);
        group.getNetwork().unblock(leader.getMachine(), next.getMachine());
        group.getSimulation().runFor(ofSeconds(3));
        assertThat(group.getLeader()).isNotEqualTo(leader);
    }

    /** Runs for less than an election timeout, from a moment at which every block is committed. */
    private static void dropAcknowledgements(SimulatedGroup group) {
        group.setProposing(false);
        group.runFor(ofMillis(50));
        filterEnvelopes(group, (_, _, envelope) -> envelope.hasAppendAccepted() ? null : envelope);
        group.setProposing(true);
        group.runFor(ofMillis(150));
    }

    private static void filterEnvelopes(SimulatedGroup group, EnvelopeFilter filter) {
        group.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            if (frame.byteAt(0) != GroupChannel.RAFT.getCode()) {
                return List.of(frame);
            }
            RaftEnvelope envelope = filter.filter(
                    sender, receiver, GroupMessages.parse(RaftEnvelope.parser(), "any", frame.substring(1)));
            ByteString channel = frame.substring(0, 1);
            return envelope == null ? List.of() : List.of(channel.concat(envelope.toByteString()));
        });
    }

    private static long getHeight(TestReplica replica) {
        return replica.getStatus().committedHeight();
    }
}
