package dev.troth.core.machine;

import static dev.troth.core.machine.ReleasedOutputTest.computeChecksum;
import static dev.troth.core.machine.ReleasedOutputTest.runUpTo;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** As {@link ReleasedOutputTest}, for rules version 5. Release 0.5.0 computed the checksums, which never change. */
class ReleasedVersion5Test {
    private static final Path CHECKSUM_FILE = Path.of("src/test/fixtures/version-5-checksums.properties");
    private static final Rules RULES = Rules.VERSION_5;
    private static final int SEED_COUNT = 24;

    /** Each of these runs probes owners for hours. */
    private static final int IRREGULAR_SEED_COUNT = 3;

    @TestFactory
    Stream<DynamicTest> matchesTheChecksumsOfTheRelease() throws IOException {
        Map<String, LongSupplier> workloads = createWorkloads();
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(CHECKSUM_FILE)) {
            Files.createDirectories(CHECKSUM_FILE.getParent());
            Files.write(
                    CHECKSUM_FILE,
                    List.copyOf(workloads.keySet()).parallelStream()
                            .map(name -> name + "=" + workloads.get(name).getAsLong())
                            .toList());
            return Stream.empty();
        }
        var expected = new Properties();
        try (var reader = Files.newBufferedReader(CHECKSUM_FILE)) {
            expected.load(reader);
        }
        assertThat(expected.stringPropertyNames()).isEqualTo(workloads.keySet());
        return workloads.keySet().stream()
                .map(name -> DynamicTest.dynamicTest(
                        name,
                        () -> assertThat(workloads.get(name).getAsLong())
                                .as(name)
                                .isEqualTo(Long.parseLong(expected.getProperty(name)))));
    }

    private static Map<String, LongSupplier> createWorkloads() {
        Map<String, LongSupplier> workloads = new LinkedHashMap<>();
        var histories = new ReleasedHistories(RULES, SEED_COUNT);
        workloads.put("older-member", histories::runDefaultAudienceWithOlderMember);
        workloads.put("firm-pledge", histories::runFirmPledgeAndOperatorWithdrawal);
        workloads.put("empty-grant", histories::runDeletionBesideEmptyGrant);
        workloads.put("deletions", histories::runDeletionsAndAdmission);
        workloads.put("tokens", histories::runTokenChanges);
        workloads.put("key-change", histories::runKeyChangeDuringRetirement);
        workloads.put("deferred-timeout", Version5Histories::runDeferredEffectAtItsTimeout);
        workloads.put("retired-owner", Version5Histories::runDeferredEffectOfRetiredOwner);
        workloads.put("target-loss", Version5Histories::runTargetLossAfterCall);
        workloads.put("acknowledgement-leads", Version5Histories::runAcknowledgementLeads);
        workloads.put("early-requests", Version5Histories::runEarlyRequestsOfSixRounds);
        workloads.put("offer-window", Version5Histories::runShrinkingOfferWindow);
        workloads.put("retired-rows", Version5Histories::runRetiredRowBudget);
        workloads.put("grant-beside-lock", Version5Histories::runGrantBesideLock);
        workloads.put("firm-beside-grants", Version5Histories::runFirmPledgesBesideGrants);
        workloads.put("chain", () -> Version5Histories.runChain(createRoundTerms(20)));
        workloads.put(
                "capped-chain",
                () -> Version5Histories.runChain(
                        createRoundTerms(20).setCapKw(20).setDecideByMillis(DEADLINE + 2_000)));
        workloads.put("prediction-steps", Version5Histories::runChainAfterPredictionStepLimit);
        workloads.put(
                "partial-outcome", () -> computeChecksum(SEED_COUNT, Version5Histories::runPartlyDeliveredOutcome));
        for (Rules initialRules : List.of(RULES, Rules.VERSION_4)) {
            workloads.put(
                    "expiries-from-" + initialRules.getVersion(),
                    () -> computeChecksum(
                            SEED_COUNT / 3, seed -> Version5Histories.runExpiringAcknowledgements(seed, initialRules)));
        }
        workloads.put("caps", histories::runCapsAndStandbyCalls);
        workloads.put("large-rounds", histories::runLargeRounds);
        workloads.put("closing", () -> histories.runContendedClosing(/* hasBurstLimits= */ false));
        workloads.put("closing-bursts", () -> histories.runContendedClosing(/* hasBurstLimits= */ true));
        workloads.put("retirements", () -> histories.runRetirements(/* postponesRounds= */ false));
        workloads.put("retirements-postponed", () -> histories.runRetirements(/* postponesRounds= */ true));
        for (Rules initialRules : List.of(RULES, Rules.VERSION_4)) {
            addRandomWorkloads(workloads, initialRules);
        }
        return workloads;
    }

    /** The peers of every fourth seed are faulty in the contended and the disrupted workload. */
    private static void addRandomWorkloads(Map<String, LongSupplier> workloads, Rules initialRules) {
        String suffix = "-from-" + initialRules.getVersion();
        workloads.put(
                "contended" + suffix,
                () -> computeChecksum(SEED_COUNT, seed -> {
                    var workload = new RandomWorkload(seed, initialRules);
                    return runUpTo(RULES, seed, workload.federation, seed % 4 == 0, workload::run);
                }));
        workloads.put(
                "irregular" + suffix,
                () -> computeChecksum(IRREGULAR_SEED_COUNT, seed -> {
                    var workload = new IrregularWorkload(seed, initialRules);
                    return runUpTo(RULES, seed, workload.federation, /* faulty= */ false, workload::run);
                }));
        workloads.put(
                "disrupted" + suffix,
                () -> computeChecksum(SEED_COUNT, seed -> {
                    var workload = new DisruptedWorkload(seed, initialRules);
                    return runUpTo(RULES, seed, workload.federation, seed % 4 == 0, workload::run);
                }));
        workloads.put(
                "contingencies" + suffix,
                () -> computeChecksum(SEED_COUNT, seed -> {
                    var workload = new ContingencyWorkload(seed, initialRules, EscrowLimits.DEFAULT);
                    return runUpTo(RULES, seed, workload.federation, /* faulty= */ false, workload::run);
                }));
    }
}
