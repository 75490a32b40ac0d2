package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A leader that loses 5% of its frames. A loss delays the frame, and those behind it, by a retransmission timeout. */
class LossyLeaderTest extends TwoOrganizationScenario {
    private static final int LOSS_PERCENT = 5;
    private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);
    private static final int WRITE_COUNT = 1_000;

    LossyLeaderTest() {
        super(List.of(LogOptions.DEFAULT));
    }

    @Override
    Profile getProfile() {
        return Profile.PRODUCTION;
    }

    @Test
    void replacesALeaderThatLosesPackets() {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();
        assertThat(countSlowWrites("before")).isLessThan(WRITE_COUNT / 100);

        injectLoss(leader.getMachine());

        assertThat(countSlowWrites("during")).isLessThan(WRITE_COUNT / 100);
        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term + 1);
    }

    private void injectLoss(SimulatedMachine machine) {
        var random = new Random(1);
        simulation.getNetwork().setFrameInterceptor((sender, _, frame) -> {
            if (sender.equals(machine)) {
                boolean isLost = random.nextInt(100) < LOSS_PERCENT;
                simulation.getNetwork().setExtraDelay(machine, isLost ? RETRANSMISSION_TIMEOUT : Duration.ZERO);
            }
            return List.of(frame);
        });
    }

    private int countSlowWrites(String namePrefix) {
        int slowCount = 0;
        for (int index = 0; index < WRITE_COUNT; index++) {
            long startMillis = simulation.getWallMillis();
            call(participant.findLeader(), putResource(namePrefix + index));
            if (simulation.getWallMillis() - startMillis > RETRANSMISSION_TIMEOUT.toMillis() / 2) {
                slowCount++;
            }
        }
        return slowCount;
    }
}
