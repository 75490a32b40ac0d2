package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * Rules version 1 gives the same events, messages and rows as release 0.1.0, which computed the expected checksums.
 * Other output for the same blocks needs a new rules version.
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

    private static long computeChecksum(LongFunction<TestFederation> runSeed) {
        long checksum = 0;
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            for (TestOrganization organization : runSeed.apply(seed).getOrganizations()) {
                checksum = 31 * checksum + organization.outputChecksum.getValue();
            }
        }
        return checksum;
    }
}
