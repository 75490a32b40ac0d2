package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troth.node.group.GroupChannel;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the monotonic clock, and wall clocks that drift. */
class ClockFaultTest extends TwoOrganizationScenario {
    /** No connection times out in it, so the first input arrives while the leader's last confirmation still looks new. */
    private static final Duration SHORT_FREEZE = ofMillis(2500);

    private int writeCount;

    @ParameterizedTest
    @ValueSource(ints = {3, 8, 3600})
    void jumpOfBothClocksOfTheLeaderDoesNotMoveBlockTime(int jumpSeconds) {
        openRound(ofMinutes(30));
        SimulatedReplica leader = home.findLeader();

        stepBothClocks(leader.getMachine(), ofSeconds(jumpSeconds));

        assertWriteHasTrueTime(leader);
        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_OPEN);
    }

    @Test
    void twoReplicasWaitAfterAJumpUntilTheWallClockIsCorrected() {
        openRound(ofMinutes(30));
        SimulatedReplica leader = stopOneFollower();

        stepBothClocks(leader.getMachine(), ofHours(1));
        simulation.runFor(ofSeconds(20));

        assertThat(leader.getStatus().getBlockTimeMillis()).isLessThan(simulation.getWallMillis());
        leader.getMachine().setClockOffset(Duration.ZERO);
        assertWriteHasTrueTime(leader);
        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_OPEN);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, -400, 30})
    void driftOfTheLeaderBesideADeadMemberNeitherMovesNorStopsBlockTime(int stepMillis) {
        SimulatedReplica leader = stopOneFollower();
        for (long step = 1; step <= 50; step++) {
            leader.getMachine().setClockOffset(ofMillis(step * stepMillis));
            simulation.runFor(ofMillis(500));
            assertWriteHasTrueTime(leader);
        }
    }

    @Test
    void suspendedGroupRefusesAPledgeAfterTheDeadline() {
        SimulatedReplica leader = home.findLeader();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));

        suspendMachines(home.getMachines(), ofSeconds(25));

        assertRefused(leader, submit(ROUND_ID, "late", "org-1:plant"), ErrorCode.ERROR_CODE_DEADLINE_PASSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 200})
    void followerWhoseClocksFrozeConfirmsNoTimeBeforeTheOtherFollowerReplies(int delayMillis) {
        SimulatedReplica leader = home.findLeader();
        List<SimulatedMachine> followers = home.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .toList();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));
        simulation.getNetwork().setExtraDelay(followers.getLast(), ofMillis(delayMillis));

        suspendMachines(home.getMachines(), ofSeconds(25));
        followers.getFirst().setClockOffset(ofSeconds(-25));

        assertRefused(leader, submit(ROUND_ID, "late", "org-1:plant"), ErrorCode.ERROR_CODE_DEADLINE_PASSED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 130, 260, 390, 1520, 3650})
    void stepOfTheLeaderBesideAMemberWithLateSamplesDoesNotStopBlockTime(int stepDelayMillis) {
        SimulatedReplica leader = home.findLeader();
        SimulatedMachine delayed = home.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .findFirst()
                .orElseThrow();
        simulation.getNetwork().setExtraDelay(delayed, ofMillis(2200));
        simulation.runFor(ofSeconds(10).plusMillis(stepDelayMillis));

        leader.getMachine().setClockOffset(ofHours(1));
        simulation.runFor(ofSeconds(3));

        assertWriteHasTrueTime(leader);
    }

    @Test
    void leaderWhoseSamplesArriveTooLateHandsOver() {
        SimulatedReplica leader = home.findLeader();
        simulation
                .getNetwork()
                .setFrameInterceptor((_, receiver, frame) ->
                        receiver.equals(leader.getMachine()) && frame.byteAt(0) == GroupChannel.CLOCK.getCode()
                                ? List.of()
                                : List.of(frame));

        simulation.runFor(ofSeconds(10));

        assertThat(home.findLeader()).isNotEqualTo(leader);
        assertWriteHasTrueTime(leader);
    }

    @Test
    void leaderWhoseClocksFrozeBesideADeadMemberAcceptsNoLatePledge() {
        SimulatedReplica leader = stopOneFollower();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));
        suspendMachines(List.of(leader.getMachine()), ofSeconds(25));
        leader.getMachine().setClockOffset(ofSeconds(-25));

        var _ = send(leader, submit(ROUND_ID, "late", "org-1:plant"));
        simulation.runFor(ofSeconds(10));
        leader.getMachine().setClockOffset(Duration.ZERO);
        simulation.runFor(ofSeconds(10));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
    }

    @Test
    void leaderWhoseClocksFrozeAcceptsNoOfferThatWasSentInTimeAndArrivesLate() {
        SimulatedReplica leader = stopOneFollower();
        openRound(ofSeconds(5));
        simulation.runFor(ofSeconds(1));

        deliverAfterFreeze(leader, () -> {
            var _ = send(getReplica(0), submit("late"));
        });

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
    }

    @Test
    void leaderWhoseClocksFrozeAcceptsNoWithdrawalThatWasSentInTimeAndArrivesLate() {
        SimulatedReplica leader = stopOneFollower();
        openRound(ofSeconds(5));
        simulation.runFor(ofSeconds(1));
        call(getReplica(0), submit("kept"));
        var request = WithdrawPledgeRequest.newBuilder()
                .setRoundId(ROUND_ID)
                .setName("kept")
                .build();

        deliverAfterFreeze(leader, () -> {
            var _ = send(getReplica(0), service -> service.withdrawPledge(ADMIN, request));
        });

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
    }

    @Test
    void leaderWhoseClocksFrozeLogsNoSliceThatWasCertifiedDuringTheFreeze() {
        SimulatedReplica leader = stopOneFollower();
        long height = home.getCertifiedHeight();
        context.schedule(ofMillis(1500), () -> {
            var _ = send(getReplica(0), openRound("announced", 1, ofMinutes(30)));
        });

        suspendMachines(List.of(leader.getMachine()), SHORT_FREEZE);
        leader.getMachine().setClockOffset(SHORT_FREEZE.negated());
        simulation.runFor(ofSeconds(2));

        assertThat(home.getCertifiedHeight()).isEqualTo(height);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void frozenClocksBesideADeadAndASuspendedMemberConfirmNoLatePledge(boolean leaderFrozen) {
        SimulatedReplica leader = stopOneFollower();
        SimulatedMachine follower = home.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .toList()
                .getLast();
        SimulatedMachine frozen = leaderFrozen ? leader.getMachine() : follower;
        SimulatedMachine suspended = leaderFrozen ? follower : leader.getMachine();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));
        suspendMachines(List.of(frozen, suspended), ofSeconds(25));
        suspended.recordSuspension(ofSeconds(25));
        frozen.setClockOffset(ofSeconds(-25));

        assertRefused(leader, submit(ROUND_ID, "late", "org-1:plant"), ErrorCode.ERROR_CODE_UNAVAILABLE);
        simulation.runFor(ofSeconds(10));
        frozen.setClockOffset(Duration.ZERO);
        simulation.runFor(ofSeconds(10));

        assertThat(readRound().getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_ABORTED);
    }

    /**
     * Passes while the fault exists. All clocks of both running replicas stand still, and only the leader's wall clock is
     * then corrected. Every reading equals that after a wrong forward step of that clock.
     */
    @Test
    @Tag("known-issue")
    void majorityWhoseClocksFrozeBesideADeadMemberAcceptsALatePledge() {
        SimulatedReplica leader = stopOneFollower();
        SimulatedMachine follower = home.getMachines().stream()
                .filter(machine -> !machine.equals(leader.getMachine()))
                .toList()
                .getLast();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));

        suspendMachines(List.of(leader.getMachine(), follower), ofSeconds(25));
        follower.setClockOffset(ofSeconds(-25));

        assertThat(call(leader, submit(ROUND_ID, "late", "org-1:plant")).getStatus())
                .isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
    }

    @Test
    void leaderWhoseClocksFrozeWhileItsGroupWasPausedRefusesALatePledge() {
        SimulatedReplica leader = home.findLeader();
        call(leader, putResource("plant"));
        openRound(ofSeconds(5));
        simulation.runFor(ofSeconds(1));

        suspendMachines(home.getMachines(), ofSeconds(25));
        leader.getMachine().setClockOffset(ofSeconds(-25));

        assertRefused(leader, submit(ROUND_ID, "late", "org-1:plant"), ErrorCode.ERROR_CODE_DEADLINE_PASSED);
    }

    @Test
    void suspensionEndsTheTokenLease() {
        SimulatedReplica follower = findFollower();
        var request =
                GetResourceRequest.newBuilder().setName("plant").setStale(true).build();
        simulation.runFor(ofSeconds(2));
        simulation.getNetwork().isolate(List.of(follower.getMachine()));
        call(follower, service -> service.getResource(ADMIN, request));

        suspendMachines(List.of(follower.getMachine()), ofSeconds(20));

        assertRefused(follower, service -> service.getResource(ADMIN, request), ErrorCode.ERROR_CODE_UNAVAILABLE);
    }

    /** The message of {@code request} is certified before the deadline, and reaches the frozen {@code leader} 2 s after it. */
    private void deliverAfterFreeze(SimulatedReplica leader, Runnable request) {
        simulation.runFor(ofMillis(readRound().getTerms().getDeadlineMillis() - simulation.getWallMillis() - 600));
        simulation.getNetwork().setLatency(ofMillis(1), SHORT_FREEZE);
        request.run();
        simulation.runFor(ofMillis(100));
        simulation.getNetwork().setLatency(ofMillis(1), ofMillis(10));
        suspendMachines(List.of(leader.getMachine()), SHORT_FREEZE);
        leader.getMachine().setClockOffset(SHORT_FREEZE.negated());
        simulation.runFor(ofSeconds(10));
        leader.getMachine().setClockOffset(Duration.ZERO);
        simulation.runFor(ofSeconds(10));
    }

    /** Returns the home's leader. */
    private SimulatedReplica stopOneFollower() {
        SimulatedReplica leader = home.findLeader();
        var _ = home.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .findFirst()
                .orElseThrow()
                .beginOutage(SimulatedMachine::losePower);
        simulation.runFor(ofSeconds(11));
        return leader;
    }

    private void suspendMachines(List<SimulatedMachine> machines, Duration duration) {
        machines.forEach(SimulatedMachine::pause);
        simulation.runFor(duration);
        machines.forEach(machine -> machine.stepMonotonicClock(duration.negated()));
        machines.forEach(SimulatedMachine::resume);
    }

    private static void stepBothClocks(SimulatedMachine machine, Duration step) {
        machine.setClockOffset(step);
        machine.stepMonotonicClock(step);
    }

    private void assertWriteHasTrueTime(SimulatedReplica replica) {
        call(replica, putResource("resource-" + ++writeCount));
        assertThat(replica.getStatus().getBlockTimeMillis()).isCloseTo(simulation.getWallMillis(), within(200L));
    }
}
