package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.fault.MachineFault.STARVED_CPU_PERIOD;
import static dev.troth.testkit.fault.MachineFault.STARVED_CPU_QUOTA;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A home's leader gets SIGTERM while replicas have a tenth of the CPU time, and pledges arrive shortly before their deadlines. */
class StarvedLeaderDrainTest extends TwoOrganizationScenario {
    private static final int PLEDGE_COUNT = 40;
    private static final Duration PLEDGE_INTERVAL = ofMillis(50);
    private static final Duration TIME_BEFORE_DEADLINE = ofMillis(300);

    StarvedLeaderDrainTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    /** The signal arrives at the start of a pause, in its middle, or while the leader runs. */
    @ParameterizedTest
    @ValueSource(ints = {500, 545, 595})
    void acceptsEveryPledgeIfOnlyTheLeaderIsStarved(int signalDelayMillis) {
        SimulatedReplica leader = home.findLeader();
        long startMillis = openRounds();
        throttleCpu(leader.getMachine());
        simulation.schedule(ofMillis(1_000 + signalDelayMillis), leader::terminate);

        assertThat(submitPledges(startMillis)).isEmpty();
        assertThat(leader.getMachine().isRunning()).isFalse();
    }

    @Test
    void acceptsEveryPledgeIfEveryReplicaIsStarved() {
        long startMillis = openRounds();
        throttleEveryReplica();

        assertThat(submitPledges(startMillis)).isEmpty();
    }

    /** Passes while the fault exists: the starved replicas need too long for the handover. */
    @Test
    @Tag("known-issue")
    void refusesPledgesAsLateIfEveryReplicaIsStarvedAndTheLeaderStops() {
        SimulatedReplica leader = home.findLeader();
        long startMillis = openRounds();
        throttleEveryReplica();
        simulation.schedule(ofMillis(1_500), leader::terminate);

        assertThat(submitPledges(startMillis)).containsOnly(ErrorCode.ERROR_CODE_DEADLINE_PASSED);
    }

    private void throttleEveryReplica() {
        List<SimulatedMachine> machines = home.getMachines();
        for (int index = 0; index < machines.size(); index++) {
            SimulatedMachine machine = machines.get(index);
            simulation.schedule(
                    STARVED_CPU_PERIOD.multipliedBy(index).dividedBy(machines.size()), () -> throttleCpu(machine));
        }
    }

    /** Opens one round for each pledge, and returns 1 s before the result, which is the time of the first pledge. */
    private long openRounds() {
        long startMillis = simulation.getWallMillis() + 3_000;
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            Duration untilPledge =
                    ofMillis(startMillis - simulation.getWallMillis()).plus(PLEDGE_INTERVAL.multipliedBy(index));
            call(home.findLeader(), openRound("round-" + index, 1, untilPledge.plus(TIME_BEFORE_DEADLINE)));
        }
        simulation.runFor(ofMillis(startMillis - 1_000 - simulation.getWallMillis()));
        return startMillis;
    }

    /** Returns the code of each refusal. */
    private List<ErrorCode> submitPledges(long startMillis) {
        simulation.runFor(ofMillis(startMillis - simulation.getWallMillis()));
        List<CompletableFuture<Pledge>> replies = new ArrayList<>();
        for (int index = 0; index < PLEDGE_COUNT; index++) {
            replies.add(send(getReplica(0), submit("org-1:round-" + index, "pledge-" + index, "org-2:plant")));
            simulation.runFor(PLEDGE_INTERVAL);
        }
        simulation.runUntil(
                "all pledges are answered", () -> replies.stream().allMatch(CompletableFuture::isDone), ofSeconds(10));
        return replies.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(reply -> ((ApiException) reply.exceptionNow()).getError().getCode())
                .toList();
    }

    private void throttleCpu(SimulatedMachine machine) {
        if (machine.isRunning()) {
            machine.pause();
            simulation.schedule(STARVED_CPU_PERIOD.minus(STARVED_CPU_QUOTA), machine::resume);
            simulation.schedule(STARVED_CPU_PERIOD, () -> throttleCpu(machine));
        }
    }
}
