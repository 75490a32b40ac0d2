package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ErrorCode;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are in simulated time. */
class LeadershipTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void electsAnotherLeaderWithin600MillisOfAPause(int size) {
        var group = SimulatedGroup.start(size, size);
        group.getLeader().getMachine().pause();
        group.runFor(ofMillis(600));
        assertThat(group.findLeader()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void electsAnotherLeaderWithin100MillisOfACrash(int size) {
        var group = SimulatedGroup.start(size, size);
        group.getLeader().getMachine().crash();
        group.runFor(ofMillis(100));
        assertThat(group.findLeader()).isPresent();
    }

    @Test
    void keepsItsLeaderWhenTheConnectionsOfOneFollowerAreReset() {
        var group = SimulatedGroup.start(9, 3);
        for (int round = 0; round < 10; round++) {
            group.getNetwork()
                    .resetConnections(group.getFollowers().get(round % 2).getMachine());
            group.runFor(ofSeconds(1));
        }
        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
    }

    @Test
    void keepsItsLeaderThroughShortLeaderPausesAndLongFollowerPauses() {
        var group = SimulatedGroup.start(1, 3);
        TestReplica leader = group.getLeader();
        for (int round = 0; round < 10; round++) {
            pause(group, List.of(leader), 300);
            pause(group, List.of(group.getFollowers().get(round % 2)), 2000);
            pause(group, group.getMembers(), 2000);
        }
        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
        assertThat(leader.isLeading()).isTrue();
    }

    @Test
    void movesLeadershipAwayFromASlowDisk() {
        var group = SimulatedGroup.start(2, 3);
        TestReplica slow = group.getLeader();
        slow.getMachine().getStorage().setSyncLatency(ofMillis(120));
        group.runFor(ofSeconds(2));
        assertThat(group.getLeader()).isNotEqualTo(slow);
    }

    @Test
    void keepsItsLeaderWhenAllDisksAreSlow() {
        var group = SimulatedGroup.start(3, 3);
        group.getMembers().forEach(member -> member.getMachine().getStorage().setSyncLatency(ofMillis(100)));
        group.runFor(ofSeconds(10));
        group.waitUntilCommitting(group.getMembers());
        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
    }

    @Test
    void transfersLeadershipWithoutWaitingForAnElectionTimeout() {
        var group = SimulatedGroup.start(4, 3);
        TestReplica former = group.getLeader();
        former.getLog().transferLeadership();
        group.runFor(ofMillis(60));
        assertThat(group.getLeader()).isNotEqualTo(former);
    }

    @Test
    void doesNotCommitOnTwoReplicasOfFour() {
        var group = SimulatedGroup.start(5, 4);
        group.isolate(group.getLeader(), group.getFollowers().getFirst());
        group.assertNotCommitting();
        assertThat(group.findLeader()).isEmpty();
    }

    @Test
    void keepsLeadingWhileItsMajorityDependsOnALongSnapshotTransfer() {
        var group = SimulatedGroup.start(6, 5);
        List<TestReplica> followers = group.getFollowers();
        group.setArchiving(false);
        group.isolate(followers.get(0));
        group.runFor(ofSeconds(10));
        group.getNetwork().setLatency(ofMillis(10), ofMillis(10));
        group.getNetwork().heal();
        followers.get(1).getMachine().crash();
        followers.get(2).getMachine().crash();
        group.waitUntilCommitting(group.getMembersExcept(followers.get(1), followers.get(2)));
    }

    @Test
    void failsTheReadsOfAnIsolatedLeader() {
        var group = SimulatedGroup.start(7, 3);
        TestReplica leader = group.getLeader();
        group.isolate(leader);
        CompletableFuture<Long> read = leader.getLog().getReadHeight();
        group.runFor(ofSeconds(3));
        assertThat(read.exceptionNow())
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure ->
                                assertThat(failure.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_UNAVAILABLE));
    }

    @Test
    void answersConcurrentReadsWithOneRound() {
        var group = SimulatedGroup.start(8, 3);
        long committedHeight = group.getChecker().getCommittedHeight();
        long eventCount = group.getSimulation().getEventCount();
        List<CompletableFuture<Long>> reads = Stream.generate(
                        group.getFollowers().getFirst().getLog()::getReadHeight)
                .limit(10_000)
                .toList();
        group.waitUntil("the reads complete", reads.getLast()::isDone);
        assertThat(reads).allMatch(read -> read.resultNow() >= committedHeight);
        assertThat(group.getSimulation().getEventCount() - eventCount).isLessThan(500);
    }

    private static void pause(SimulatedGroup group, List<TestReplica> replicas, long millis) {
        replicas.forEach(replica -> replica.getMachine().pause());
        group.runFor(ofMillis(millis));
        replicas.forEach(replica -> replica.getMachine().resume());
        group.runFor(ofMillis(500));
    }
}
