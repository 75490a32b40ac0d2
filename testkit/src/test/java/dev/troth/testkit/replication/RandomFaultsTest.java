package dev.troth.testkit.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Run more seeds with {@code -Dreplication.seeds=N}. */
class RandomFaultsTest {
    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("replication.seeds", 60));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryCommittedBlockAndResumes(long seed) {
        runSeed(seed);
    }

    @Test
    void repeatsTheSameRunForTheSameSeed() {
        assertThat(runSeed(2).getSimulation().getTraceHash())
                .isEqualTo(runSeed(2).getSimulation().getTraceHash());
    }

    @Test
    void detectsReplicasThatSkipRecovery() {
        assertThat(LongStream.range(0, 60).anyMatch(seed -> {
                    var group = startGroup(seed);
                    var faults = new RandomFaults(group, false);
                    faults.skipRecovery();
                    return catchThrowable(faults::run) != null
                            && !group.getChecker().getViolations().isEmpty();
                }))
                .isTrue();
    }

    private static SimulatedGroup runSeed(long seed) {
        var group = startGroup(seed);
        new RandomFaults(group, seed % 2 == 0).run();
        return group;
    }

    private static SimulatedGroup startGroup(long seed) {
        return SimulatedGroup.start(seed, 3 + (int) (seed % 3));
    }
}
