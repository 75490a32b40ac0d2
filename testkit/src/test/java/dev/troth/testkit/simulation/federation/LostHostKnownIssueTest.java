package dev.troth.testkit.simulation.federation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("known-issue")
class LostHostKnownIssueTest {
    /** About one seed in twenty has the race. Which ones do changes with any change of timing, so the test searches. */
    private static final int MAX_SEED = 300;

    /** Passes only while a recovered replica can take an abandoned block's certificate for proof that it has diverged. */
    @Test
    void haltsARecoveredReplicaThatRestartsBesideALostHost() {
        assertThat(LongStream.rangeClosed(1, MAX_SEED).anyMatch(LostHostKnownIssueTest::haltsTheSurvivor))
                .isTrue();
    }

    @SuppressWarnings("JUnitMethodInvoked") // The scenario must be that test itself, under other seeds.
    private static boolean haltsTheSurvivor(long seed) {
        SiteRecoveryTest scenario = new SiteRecoveryTest() {
            @Override
            long getSeed() {
                return seed;
            }

            @Override
            Rules getRules() {
                return Rules.VERSION_5;
            }
        };
        scenario.startFederation();
        scenario.selectSurvivor();
        try {
            scenario.electsNoHostThatWasLostBetweenTwoRecoveries();
            return false;
        } catch (AssertionError failure) {
            // The scenario expects the lost host to halt first.
            if (!String.valueOf(failure.getMessage()).contains("This replica has diverged")) {
                throw failure;
            }
            return true;
        }
    }
}
