package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.group.GroupChannel;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which leaders are replaced, how soon, and which are not. All durations are in simulated time. */
class ReplicaHealthTest {
    private static final int SEED_COUNT = Integer.getInteger("health.seeds", 2);

    enum LeaderFault {
        CRASH(100),
        STOP(100),
        PAUSE(250),
        INBOUND_CUT(250),
        DELAY(300),
        STALLED_EXECUTION(400),
        STARVED_CPU(600);

        private final long maxFailoverMillis;

        LeaderFault(long maxFailoverMillis) {
            this.maxFailoverMillis = maxFailoverMillis;
        }
    }

    @ParameterizedTest
    @EnumSource
    void replacesAFaultyLeaderOnce(LeaderFault fault) {
        List<Long> failoverMillis = new ArrayList<>();
        for (int seed = 0; seed < 3 * SEED_COUNT; seed++) {
            var group = SimulatedGroup.start(seed, 3 + seed % 3);
            group.runFor(ofSeconds(2));
            failoverMillis.add(measureFailoverMillis(group, fault));
            group.runFor(ofSeconds(2));
            assertThat(group.getChecker().getLeaderCount()).as("seed %d", seed).isEqualTo(2);
        }
        failoverMillis.sort(null);
        System.out.printf(
                "%s: median %d ms, max %d ms%n",
                fault, failoverMillis.get(failoverMillis.size() / 2), failoverMillis.getLast());
        assertThat(failoverMillis.getLast()).isLessThan(fault.maxFailoverMillis);
    }

    /** Each machine loses a quarter of its time, in pauses of 12 to 50 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsItsLeaderThroughCollectionsAndStolenTime(boolean proposing) {
        long changeCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            var group = SimulatedGroup.start(seed, 3 + 2 * (seed % 2));
            group.setProposing(proposing);
            RandomGenerator random = group.getSimulation().createRandom();
            for (TestReplica member : group.getMembers()) {
                pauseRepeatedly(
                        group, member.getMachine(), () -> random.nextLong(12, 51), () -> random.nextLong(1, 186));
            }
            group.runFor(ofSeconds(60));
            changeCount += group.getChecker().getLeaderCount() - 1;
        }
        assertThat(changeCount).isZero();
    }

    @Test
    void keepsItsLeaderWhenAllReplicasStopExecuting() {
        var group = SimulatedGroup.start(1, 3);
        group.runFor(ofSeconds(2));
        group.getMembers().forEach(member -> member.setExecuting(false));
        group.runFor(ofMillis(400));
        group.getFollowers().forEach(member -> member.setExecuting(true));
        group.runFor(ofMillis(400));

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
    }

    @Test
    void lengthensTheTimeoutAfterPausesThatEnded() {
        var group = SimulatedGroup.start(2, 3);
        SimulatedMachine leader = group.getLeader().getMachine();
        for (long pauseMillis : new long[] {100, 140, 200, 280}) {
            leader.pause();
            group.runFor(ofMillis(pauseMillis));
            leader.resume();
            group.runFor(ofMillis(500));
        }
        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);

        group.runFor(ofSeconds(20));
        assertThat(measureFailoverMillis(group, LeaderFault.PAUSE)).isLessThan(250);
    }

    @Test
    void replacesLeadersLessAndLessOftenIfEachIsSlow() {
        var group = SimulatedGroup.start(3, 5);
        for (int step = 0; step < 600; step++) {
            group.getMembers().forEach(member -> member.setExecuting(!member.isLeading()));
            group.runFor(ofMillis(100));
        }
        assertThat(group.getChecker().getLeaderCount()).isBetween(3, 12);
    }

    /** As when a replica returns to release 0.1.0. */
    @Test
    void electsAndKeepsALeaderWithoutHealthReports() {
        var group = SimulatedGroup.start(4, 3);
        group.getNetwork()
                .setFrameInterceptor(
                        (_, _, frame) -> frame.byteAt(0) == GroupChannel.HEALTH.getCode() ? List.of() : List.of(frame));
        group.runFor(ofSeconds(5));
        int leaderCount = group.getChecker().getLeaderCount();
        group.setProposing(false);
        group.runFor(ofSeconds(10));

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(leaderCount);
        assertThat(measureFailoverMillis(group, LeaderFault.PAUSE)).isLessThan(600);
    }

    @Test
    void anIsolatedFollowerDoesNotReportTheMajorityAsUnavailable() {
        var group = SimulatedGroup.start(5, 3);
        TestReplica isolated = group.getFollowers().getFirst();
        List<List<String>> leaderVerdicts = new ArrayList<>();
        List<List<String>> isolatedVerdicts = new ArrayList<>();
        group.getLeader().getLog().getHealth().setListener(leaderVerdicts::add);
        isolated.getLog().getHealth().setListener(isolatedVerdicts::add);
        group.isolate(isolated);
        group.runFor(ofMillis(200));
        assertThat(leaderVerdicts).containsExactly(List.of(isolated.getId()));

        group.runFor(ofSeconds(5));
        assertThat(isolatedVerdicts).contains(List.of(isolated.getId())).allMatch(ids -> ids.size() <= 1);
    }

    private static long measureFailoverMillis(SimulatedGroup group, LeaderFault fault) {
        TestReplica leader = group.getLeader();
        SimulatedMachine machine = leader.getMachine();
        List<TestReplica> followers = group.getFollowers();
        switch (fault) {
            case CRASH -> machine.crash();
            case STOP -> leader.getLog().getHealth().markStopping();
            case PAUSE -> machine.pause();
            case INBOUND_CUT -> followers.forEach(follower -> group.getNetwork().block(follower.getMachine(), machine));
            case DELAY -> group.getNetwork().setExtraDelay(machine, ofMillis(100));
            case STALLED_EXECUTION -> leader.setExecuting(false);
            case STARVED_CPU -> pauseRepeatedly(group, machine, () -> 90, () -> 10);
        }
        long startMillis = group.getSimulation().getWallMillis();
        group.waitUntil("a follower leads", () -> followers.stream().anyMatch(TestReplica::isLeading));
        return group.getSimulation().getWallMillis() - startMillis;
    }

    private static void pauseRepeatedly(
            SimulatedGroup group, SimulatedMachine machine, LongSupplier pauseMillis, LongSupplier runMillis) {
        machine.pause();
        group.getSimulation().schedule(ofMillis(pauseMillis.getAsLong()), () -> {
            machine.resume();
            group.getSimulation()
                    .schedule(
                            ofMillis(runMillis.getAsLong()),
                            () -> pauseRepeatedly(group, machine, pauseMillis, runMillis));
        });
    }
}
