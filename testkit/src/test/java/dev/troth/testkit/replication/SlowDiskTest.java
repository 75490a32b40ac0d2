package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What waits for a sync, and what does not. All durations are in simulated time. */
class SlowDiskTest {
    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "4, true", "5, true", "5, false"})
    void oneStalledDiskDelaysNoReplicasCommits(int size, boolean onLeader) {
        var group = SimulatedGroup.start(1, size);
        long initialHeight = group.getChecker().getCommittedHeight();
        stallDisk(onLeader ? group.getLeader() : group.getFollowers().getFirst());
        group.runFor(ofMillis(400));
        group.setProposing(false);
        group.runFor(ofMillis(30));

        long height = group.getChecker().getCommittedHeight();
        assertThat(height).isGreaterThan(initialHeight + 16);
        assertThat(group.getMembers()).allMatch(member -> member.getStatus().committedHeight() == height);
    }

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "4, true", "4, false", "5, true", "5, false"})
    void commitsNothingWhileOnlyAMinorityCanSync(int size, boolean leaderSyncs) {
        var group = SimulatedGroup.start(2, size);
        List<TestReplica> replicas = group.getFollowers();
        replicas.add(leaderSyncs ? 0 : size - 1, group.getLeader());
        replicas.subList(size / 2, size).forEach(SlowDiskTest::stallDisk);
        group.assertNotCommitting();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void sendsNoVoteBeforeItIsDurable(int stalledIndex) {
        var group = SimulatedGroup.start(3, 3);
        group.setProposing(false);
        group.runFor(ofMillis(300));
        List<TestReplica> followers = group.getFollowers();
        stallDisk(followers.get(stalledIndex));
        group.getLeader().getMachine().crash();
        group.runFor(ofMillis(50));

        assertThat(group.getSimulation()
                        .tryRunUntil(
                                () -> followers.stream()
                                        .anyMatch(
                                                follower -> follower.getStatus().leaderId() != null),
                                ofSeconds(2)))
                .isFalse();
    }

    @Test
    void hasNotRecoveredBeforeItsLogIsDurable() {
        var group = SimulatedGroup.start(4, 3);
        TestReplica erased = group.getFollowers().getFirst();
        erased.eraseDisk();
        erased.getMachine().getStorage().setSyncLatency(ofMillis(100));
        erased.start();
        group.waitUntil(
                "the replica has received blocks", () -> erased.getStatus().committedHeight() > 0);
        stallDisk(erased);
        group.runFor(ofMillis(20));

        assertThat(erased.isRecovered()).isFalse();
    }

    private static void stallDisk(TestReplica replica) {
        replica.getMachine().stallThreads("raft-disk"::equals, ofSeconds(10));
    }
}
