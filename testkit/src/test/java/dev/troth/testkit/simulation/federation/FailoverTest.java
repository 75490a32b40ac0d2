package dev.troth.testkit.simulation.federation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PledgeStatus;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All durations are in simulated time. */
class FailoverTest extends TwoOrganizationScenario {
    /** A heartbeat timeout or a new connection would each add 2 round trips. */
    @Test
    void pledgeSentAsTheHomeLeaderCrashesTakesUnderThreeRoundTripsInTheMedian() {
        simulation.getNetwork().setLatency(ofMillis(1), ofMillis(100));
        openRound(ofHours(1));

        long[] latencyMillis =
                IntStream.range(0, 9).mapToLong(this::measureFailover).sorted().toArray();

        assertThat(latencyMillis[4]).isLessThan(600);
    }

    private long measureFailover(int index) {
        simulation.runFor(ofSeconds(5));
        Runnable restart = home.findLeader().beginOutage(SimulatedMachine::crash);
        long startMillis = simulation.getWallMillis();
        assertThat(call(getReplica(0), submit("p" + index)).getStatus()).isEqualTo(PledgeStatus.PLEDGE_STATUS_ACCEPTED);
        long latencyMillis = simulation.getWallMillis() - startMillis;
        restart.run();
        return latencyMillis;
    }
}
