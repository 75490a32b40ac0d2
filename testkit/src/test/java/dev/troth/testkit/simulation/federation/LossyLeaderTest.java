package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** Jitter would multiply some delays beyond the heartbeat timeout. */
    @BeforeEach
    void disableJitter() {
        simulation.getNetwork().disableJitter();
    }

    @Test
    void leaderThatLosesPacketsHandsOver() {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();
        assertThat(countSlowWrites("before")).isLessThan(WRITE_COUNT / 100);

        injectLoss((sender, _) -> sender.equals(leader.getMachine()));

        assertThat(countSlowWrites("during")).isLessThan(WRITE_COUNT / 20);
        assertThat(participant.findLeader()).isNotEqualTo(leader);
        assertThat(countSlowWrites("after")).isLessThan(WRITE_COUNT / 100);
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleLeaderHandsOverForLossInEitherDirection(boolean isInbound) {
        SimulatedReplica leader = participant.findLeader();

        injectLoss((sender, receiver) -> leader.getMachine().equals(isInbound ? receiver : sender));
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(participant.findLeader()).isNotEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void leaderStaysIfAFollowerLosesPackets(int lossyReplicaCount) {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();
        List<SimulatedMachine> lossyMachines = participant.getMachines().stream()
                .sorted(Comparator.comparing(leader.getMachine()::equals))
                .limit(lossyReplicaCount)
                .toList();

        // A loss in both directions of one link would add up to the heartbeat timeout.
        boolean isLeaderLossy = lossyMachines.contains(leader.getMachine());
        injectLoss((sender, receiver) ->
                lossyMachines.contains(sender) && !(isLeaderLossy && receiver.equals(leader.getMachine())));
        var _ = countSlowWrites("during");
        simulation.runFor(Duration.ofMinutes(2));

        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    @Test
    void leaderStaysIfAQueueDelaysAllOfItsConnectionsAtOnce() {
        SimulatedReplica leader = participant.findLeader();
        long term = leader.getStatus().getTerm();

        for (int index = 0; index < 300; index++) {
            simulation
                    .getNetwork()
                    .setExtraDelay(leader.getMachine(), index % 2 == 0 ? RETRANSMISSION_TIMEOUT : Duration.ZERO);
            simulation.runFor(Duration.ofMillis(310));
        }

        assertThat(participant.findLeader().getStatus().getTerm()).isEqualTo(term);
    }

    private void injectLoss(BiPredicate<SimulatedMachine, SimulatedMachine> isLossyLink) {
        var random = new Random(1);
        simulation.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            boolean isLost = isLossyLink.test(sender, receiver) && random.nextInt(100) < LOSS_PERCENT;
            simulation.getNetwork().setExtraDelay(sender, isLost ? RETRANSMISSION_TIMEOUT : Duration.ZERO);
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
