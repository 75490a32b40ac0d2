package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A released rules version gives the same events, messages and rows as the release that computed the expected checksums:
 * 0.1.0 for version 1, 0.2.0 for 2, 0.3.0 for 3, and 0.4.0 for 4. Other output for the same blocks needs a new rules version.
 */
class ReleasedOutputTest {
    private static final int SEED_COUNT = 150;

    @ParameterizedTest
    @CsvSource({"VERSION_1, 0", "VERSION_2, 19", "VERSION_3, 48", "VERSION_4, 68", "VERSION_5, 101"})
    void keepsTheFeaturesOfTheRelease(Rules rules, int featureCount) {
        assertThat(Feature.values()).filteredOn(rules::has).hasSize(featureCount);
    }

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
                    return runUpTo(Rules.VERSION_2, seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"VERSION_2, false, 4725987384337102475", "VERSION_1, false, 3487847929189605146"})
    void matchesUpToVersion2AcrossEnergyPeriodsAndAtTheLimits(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    IrregularWorkload workload = new IrregularWorkload(seed, initialRules);
                    return runUpTo(Rules.VERSION_2, seed, workload.federation, faulty, workload::run);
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
                    return runUpTo(Rules.VERSION_2, seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_3, false, -6036096202717065703",
        "VERSION_3, true, -7633435628066393443",
        "VERSION_2, false, 9025033468305167239",
        "VERSION_2, true, -7483114010280662333",
        "VERSION_1, false, -8506743527308387720",
        "VERSION_1, true, 3263791914040901420"
    })
    void matchesUpToVersion3OnContendedTraffic(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    RandomWorkload workload = new RandomWorkload(seed, initialRules);
                    return runUpTo(Rules.VERSION_3, seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_3, false, 1043870739588440676",
        "VERSION_2, false, 6668049288586640674",
        "VERSION_1, false, -914689127772206606"
    })
    void matchesUpToVersion3AcrossEnergyPeriodsAndAtTheLimits(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    IrregularWorkload workload = new IrregularWorkload(seed, initialRules);
                    return runUpTo(Rules.VERSION_3, seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_3, false, 4257775389583943970",
        "VERSION_3, true, -3438938965292837437",
        "VERSION_2, false, -8291886500170657080",
        "VERSION_2, true, -2556042076898222565",
        "VERSION_1, false, -7600852602177589379",
        "VERSION_1, true, 4861703934692628353"
    })
    void matchesUpToVersion3WhenPlantsFailToDeliver(Rules initialRules, boolean faulty, long expected) {
        assertThat(computeChecksum(seed -> {
                    DisruptedWorkload workload = new DisruptedWorkload(seed, initialRules);
                    return runUpTo(Rules.VERSION_3, seed, workload.federation, faulty, workload::run);
                }))
                .isEqualTo(expected);
    }

    @Test
    void matchesVersion3WhenBlocksFollowStalls() {
        assertThat(computeChecksum(seed -> {
                    DisruptedWorkload workload = new DisruptedWorkload(seed, Rules.VERSION_3);
                    SplittableRandom random = new SplittableRandom(seed);
                    for (TestOrganization organization : workload.federation.getOrganizations()) {
                        organization.blockCustomizer = block -> block.setBehindStall(random.nextBoolean());
                    }
                    workload.run();
                    return workload.federation;
                }))
                .isEqualTo(-1310406846222268384L);
    }

    @ParameterizedTest
    @CsvSource({
        "VERSION_4, false, 5035647068885296460",
        "VERSION_4, true, 895797675658636086",
        "VERSION_3, false, -6427328758524226105"
    })
    void matchesUpToVersion4(Rules initialRules, boolean faulty, long expected) {
        long contended = computeChecksum(seed -> {
            RandomWorkload workload = new RandomWorkload(seed, initialRules);
            return runUpTo(Rules.VERSION_4, seed, workload.federation, faulty, workload::run);
        });
        long irregular = computeChecksum(seed -> {
            IrregularWorkload workload = new IrregularWorkload(seed, initialRules);
            return runUpTo(Rules.VERSION_4, seed, workload.federation, /* faulty= */ false, workload::run);
        });
        long disrupted = computeChecksum(seed -> {
            DisruptedWorkload workload = new DisruptedWorkload(seed, initialRules);
            return runUpTo(Rules.VERSION_4, seed, workload.federation, faulty, workload::run);
        });

        assertThat(contended ^ irregular ^ disrupted).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, 6613786803386279221", "true, 425767332422630682"})
    void matchesVersion4AfterTheDecision(boolean burstLimits, long expected) {
        assertThat(computeChecksum(seed -> {
                    var workload = new ContingencyWorkload(
                            seed, Rules.VERSION_4, burstLimits ? TestFederation.BURST_LIMITS : EscrowLimits.DEFAULT);
                    workload.run();
                    return workload.federation;
                }))
                .isEqualTo(expected);
    }

    static TestFederation runUpTo(
            Rules lastRules, long seed, TestFederation federation, boolean faulty, Runnable workload) {
        federation.scheduleUpgrades(seed, lastRules);
        if (faulty) {
            federation.corruptBatches(new MessageMutator(seed)::mutateBatch);
        }
        workload.run();
        return federation;
    }

    private static long computeChecksum(LongFunction<TestFederation> runSeed) {
        return computeChecksum(SEED_COUNT, runSeed);
    }

    static long computeChecksum(int seedCount, LongFunction<TestFederation> runSeed) {
        long[] values = LongStream.range(0, seedCount)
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
