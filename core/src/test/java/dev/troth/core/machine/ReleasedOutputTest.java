package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A released rules version gives the same events, messages and rows as the release that computed the expected checksums:
 * 0.1.0 for version 1, and 0.2.0 for the parameterized tests. Other output for the same blocks needs a new rules version.
 */
class ReleasedOutputTest {
    private static final int SEED_COUNT = 150;

    @Test
    void matchesOnContendedTraffic() {
        assertThat(computeChecksum(seed -> {
                    RandomWorkload workload = new RandomWorkload(seed);
                    workload.run();
                    return workload.federation;
                }))
                .isEqualTo(-7905400623680648091L);
    }

    @Test
    void matchesAcrossEnergyPeriodsAndAtTheLimits() {
        assertThat(computeChecksum(seed -> {
                    IrregularWorkload workload = new IrregularWorkload(seed);
                    workload.run();
                    return workload.federation;
                }))
                .isEqualTo(7911053953420663794L);
    }

    @Test
    void matchesWhenPeersAreFaulty() {
        assertThat(computeChecksum(seed -> {
                    RandomWorkload workload = new RandomWorkload(seed);
                    workload.federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
                    workload.run();
                    return workload.federation;
                }))
                .isEqualTo(-4342300276290971088L);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_2, false, 522396383414366410",
        "VERSION_2, true, 818405371765164445",
        "VERSION_1, false, 5376141993986027264",
        "VERSION_1, true, 3126722076993561925"
    })
    void matchesUpToVersion2OnContendedTraffic(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    RandomWorkload workload = new RandomWorkload(seed, initialRules);
                    return runUpToVersion2(seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"VERSION_2, false, 4725987384337102475", "VERSION_1, false, 3487847929189605146"})
    void matchesUpToVersion2AcrossEnergyPeriodsAndAtTheLimits(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    IrregularWorkload workload = new IrregularWorkload(seed, initialRules);
                    return runUpToVersion2(seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_2, false, 3675257373861363444",
        "VERSION_2, true, 4343918998098315434",
        "VERSION_1, false, -4648955484177273864",
        "VERSION_1, true, 2294054749014090473"
    })
    void matchesUpToVersion2WhenPlantsFailToDeliver(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    DisruptedWorkload workload = new DisruptedWorkload(seed, initialRules);
                    return runUpToVersion2(seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    private static TestFederation runUpToVersion2(
            long seed, TestFederation federation, boolean faulty, Runnable workload) {
        federation.scheduleUpgrades(seed, Rules.VERSION_2);
        if (faulty) {
            federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
        }
        workload.run();
        return federation;
    }

    private static long computeChecksum(LongFunction<TestFederation> runSeed) {
        long[] values = LongStream.range(0, SEED_COUNT)
                .parallel()
                .flatMap(seed -> runSeed.apply(seed).getOrganizations().stream()
                        .mapToLong(organization -> organization.outputChecksum.getValue()))
                .toArray();
        long checksum = 0;
        for (long value : values) {
            checksum = 31 * checksum + value;
        }
        return checksum;
    }
}
