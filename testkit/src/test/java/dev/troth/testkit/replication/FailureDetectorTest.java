package dev.troth.testkit.replication;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are in simulated time. */
class FailureDetectorTest {
    enum Fault {
        PAUSE,
        POWER_LOSS,
        INBOUND_CUT,
        OUTBOUND_CUT,
        DELAY
    }

    @ParameterizedTest
    @CsvSource({
        "PAUSE, 3, 250",
        "PAUSE, 5, 250",
        "POWER_LOSS, 4, 250",
        "INBOUND_CUT, 3, 300",
        "OUTBOUND_CUT, 5, 250",
        "DELAY, 3, 400"
    })
    void replacesAFailedLeader(Fault fault, int size, int maxMillis) {
        var group = startMeasuredGroup(size);
        TestReplica leader = group.getLeader();
        List<TestReplica> followers = group.getFollowers();

        injectFault(group, leader.getMachine(), fault);
        group.runFor(ofMillis(maxMillis));

        assertThat(followers).anyMatch(TestReplica::isLeading);
        assertThat(group.getChecker().getLeaderCount()).isEqualTo(2);
    }

    @Test
    void replacesTheNextLeaderAsSoonIfTheLastSuspicionWasRight() {
        var group = startMeasuredGroup(3);
        pause(group, group.getLeader(), 2_000);
        group.runFor(ofSeconds(7));

        pause(group, group.getLeader(), 250);

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(3);
    }

    @Test
    void replacesOneLeaderInThirtySecondsForPausesThatEnd() {
        var group = startMeasuredGroup(3);

        for (int index = 0; index < 4; index++) {
            pause(group, group.getLeader(), 250);
            group.runFor(ofSeconds(6));
        }

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(2);
    }

    @Test
    void keepsItsLeaderThroughPausesOf100Millis() {
        var group = startMeasuredGroup(3);

        for (int index = 0; index < 10; index++) {
            pause(group, group.getLeader(), 100);
            group.runFor(ofMillis(1_007));
        }

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
    }

    /** The pauses exceed Raft's fixed timeout, so that must lengthen too. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void keepsItsLeaderWhileEveryMemberPausesInTurn(int size) {
        var group = startMeasuredGroup(size);
        var random = new Random(size);
        group.getFollowers().forEach(follower -> pause(group, follower, 300));

        for (int index = 0; index < 60; index++) {
            group.runFor(ofMillis(100));
            pause(group, group.getMembers().get(index % size), random.nextInt(300, 600));
        }

        assertThat(group.getChecker().getLeaderCount()).isEqualTo(1);
    }

    /** Passes while the fault exists: one stall lengthens the timeouts as much as recurring ones. Expected: a leader within 600 ms. */
    @Test
    @Tag("known-issue")
    void needsOverASecondToReplaceALeaderSoonAfterOnePauseOfAFollower() {
        var group = startMeasuredGroup(3);
        List<TestReplica> followers = group.getFollowers();
        pause(group, followers.getFirst(), 800);
        group.runFor(ofSeconds(2));

        group.getLeader().getMachine().pause();

        group.runFor(ofSeconds(1));
        assertThat(followers).noneMatch(TestReplica::isLeading);
        group.runFor(ofMillis(1_500));
        assertThat(followers).anyMatch(TestReplica::isLeading);
    }

    /** Release 0.5.0 sends none. */
    @Test
    void suspectsNoMemberThatSendsNoReports() {
        var group = startMeasuredGroup(3);
        TestReplica released = group.getFollowers().getFirst();
        released.getMachine().crash();
        group.getNetwork()
                .setFrameInterceptor((sender, _, frame) ->
                        sender.equals(released.getMachine()) && isReport(frame) ? List.of() : List.of(frame));
        released.start();
        group.runFor(ofSeconds(3));
        for (int index = 0; index < 10 && !released.isLeading(); index++) {
            TestReplica leader = group.getLeader();
            leader.getMachine().crash();
            group.runFor(ofSeconds(1));
            leader.start();
            group.runFor(ofSeconds(3));
        }

        group.runFor(ofSeconds(10));

        assertThat(released.isLeading()).isTrue();
    }

    @Test
    void tellsOnlyTheIsolatedFollowerThatItIsSuspected() {
        var group = startMeasuredGroup(3);
        TestReplica isolated = group.getFollowers().getFirst();

        group.isolate(isolated);
        group.runFor(ofMillis(250));
        assertThat(group.getMembers())
                .filteredOn(member -> member.getLog().isSuspected())
                .containsExactly(isolated);

        group.getNetwork().heal();
        group.runFor(ofSeconds(2));
        assertThat(isolated.getLog().isSuspected()).isFalse();
    }

    @Test
    void sendsNoReportsWhileTheGroupIsIdle() {
        var group = startMeasuredGroup(3);
        group.setProposing(false);
        group.runFor(ofSeconds(7));
        var reportCount = new AtomicInteger();
        group.getNetwork().setFrameInterceptor((_, _, frame) -> {
            reportCount.addAndGet(isReport(frame) ? 1 : 0);
            return List.of(frame);
        });

        group.runFor(ofSeconds(5));
        assertThat(reportCount).hasValue(0);

        group.setProposing(true);
        group.runFor(ofSeconds(1));
        assertThat(reportCount).hasValueBetween(100, 140);
    }

    /** A new member counts as slow for its first 5 s. */
    private static SimulatedGroup startMeasuredGroup(int size) {
        var group = SimulatedGroup.start(size, size);
        group.runFor(ofSeconds(7));
        return group;
    }

    private static void injectFault(SimulatedGroup group, SimulatedMachine machine, Fault fault) {
        List<SimulatedMachine> others =
                group.getFollowers().stream().map(TestReplica::getMachine).toList();
        switch (fault) {
            case PAUSE -> machine.pause();
            case POWER_LOSS -> machine.losePower();
            case INBOUND_CUT -> others.forEach(other -> group.getNetwork().block(other, machine));
            case OUTBOUND_CUT -> others.forEach(other -> group.getNetwork().block(machine, other));
            case DELAY -> group.getNetwork().setExtraDelay(machine, ofMillis(100));
        }
    }

    private static void pause(SimulatedGroup group, TestReplica replica, long millis) {
        replica.getMachine().pause();
        group.runFor(ofMillis(millis));
        replica.getMachine().resume();
    }

    private static boolean isReport(ByteString frame) {
        return frame.byteAt(0) == GroupChannel.FAILURE_DETECTION.getCode();
    }
}
