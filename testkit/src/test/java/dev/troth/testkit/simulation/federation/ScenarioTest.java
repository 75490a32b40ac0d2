package dev.troth.testkit.simulation.federation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.testkit.simulation.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ScenarioTest {
    private static final int QUICK_SEED_COUNT = 24;
    private static final int MAX_SEED_COUNT = 5 * QUICK_SEED_COUNT;
    private static final long REPEATED_SEED = 5;

    private static final List<String> REQUIRED_COUNTERS = List.of(
            "fault.power_loss",
            "data_loss",
            "block.shared_batch",
            "verified_participant_bundle",
            "slice.forged",
            "completed.rotate_keys",
            "registry.accepted",
            "registry.meters.ERROR_CODE_ID_CONFLICT",
            "completed.deadlock_probe",
            "event.DISPOSITION_COMMITTED",
            "event.DISPOSITION_SURPLUS",
            "event.DISPOSITION_CAPACITY_TAKEN",
            "completed.pruning_probe",
            "event.DISPOSITION_DECLINED",
            "event.NOTICE_REASON_CONDITION_LOST",
            "event.NOTICE_REASON_TARGET_LOST",
            "event.round.ASKED_EARLY",
            "event.round.CONFIRMED",
            "event.round.ACTIVATION_APPLIED",
            "event.round.WARNING_SENT",
            "event.participation.HOME_REACHABILITY_CHANGED",
            "event.GRANT_RECALLED",
            "event.LOCK_STATE_RECALLED");

    /** Any change of the code changes every trace, so further seeds run until the rare paths have been reached. */
    @ParameterizedTest
    @EnumSource
    void quickSeedsKeepEveryGuarantee(Profile profile) {
        int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());
        Set<String> reached = new HashSet<>();
        for (int firstSeed = 1;
                firstSeed <= MAX_SEED_COUNT && !reached.containsAll(REQUIRED_COUNTERS);
                firstSeed += QUICK_SEED_COUNT) {
            var summary = SeedRunner.runSeeds(
                    firstSeed,
                    QUICK_SEED_COUNT,
                    List.of(profile),
                    /* initialRules= */ null,
                    threadCount,
                    1,
                    new SeedRunner.Listener() {});

            assertThat(summary.failures().values()).isEmpty();
            reached.addAll(summary.counters().keySet());
        }
        assertThat(reached).containsAll(REQUIRED_COUNTERS);
    }

    /**
     * Another JVM has other identity hash codes and another iteration order of {@code Set.of} and {@code Map.of}. In
     * https://github.com/cosmos/cosmos-sdk/issues/2158, penalties were applied in a hash map's order.
     */
    @Test
    void seedHasTheSameTraceInAnotherJvmLocaleAndTimeZone() throws IOException, InterruptedException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Duser.language=tr",
                        "-Duser.timezone=Asia/Kathmandu",
                        "-XX:ActiveProcessorCount=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        TraceHashPrinter.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        long traceHash = computeTraceHash();

        assertThat(new String(other.getInputStream().readAllBytes(), UTF_8))
                .isEqualToIgnoringNewLines(Long.toString(traceHash));
        assertThat(other.waitFor()).isZero();
    }

    private static long computeTraceHash() {
        return Stream.of(Profile.values())
                .mapToLong(profile -> Scenario.run(REPEATED_SEED, profile, /* initialRules= */ null, _ -> {})
                        .traceHash())
                .sum();
    }

    static final class TraceHashPrinter {
        static void main() {
            System.out.println(computeTraceHash());
        }
    }

    @Test
    void bundleOfAMarketDayThatLeftOutAFirmPledgeVerifies() {
        assertThat(Scenario.run(29_627, Profile.VARIED, null, _ -> {}).counters())
                .isNotEmpty();
    }

    /** Passes while the fault exists. See docs/known-issues.md. */
    @Test
    @Tag("known-issue")
    void poolReportsLessEnergyThanFits() {
        assertThatThrownBy(() -> Scenario.run(29_615, Profile.VARIED, null, _ -> {}))
                .hasMessageContaining("reported attainable kw_millis");
    }

    /** Passes while the fault exists. See docs/known-issues.md. */
    @Test
    @Tag("known-issue")
    void bundleWithAnUnconfirmedFirmPledgeHasADisagreement() {
        assertThatThrownBy(() -> Scenario.run(29_890, Profile.PRODUCTION, null, _ -> {}))
                .hasMessageContaining("a disposition that its messages rule out");
    }
}
