package dev.troth.cli;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.api.PythonClientTest;
import dev.troth.cli.common.Text;
import dev.troth.client.EffectRunner;
import dev.troth.client.MarketDays;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.openadr.dispatch.SignalFormat;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.proto.Effect;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs docs/market-days.md, and then uses its federation through the command, both SDKs and the OpenADR adapter. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class MarketDayTest {
    private static final String PAGE = "docs/market-days.md";

    @TempDir
    static Path directory;

    private static LocalDate deliveryDate;
    private static ManualRunner manual;
    private static TrothClient owner;
    private static Cluster cluster;
    private static CommandRunner troth;
    private static String manualOutput;

    /** The days of all tests close together, because each solve takes seconds. */
    @BeforeAll
    static void clearDays() throws Exception {
        deliveryDate = LocalDate.now(ZoneOffset.UTC).plusDays(3);
        manual = new ManualRunner(directory);
        String script = manual.addBlockTimeFreeze(
                        ManualRunner.readBlocks(PAGE, "example").getFirst())
                .replace("+30s", "+4s")
                .replace("troth cluster stop", "");
        manualOutput = manual.runScript(script);
        cluster = Cluster.open(manual.getClusterDirectory());
        troth = new CommandRunner(cluster.getDirectory());
        ClusterOrganization organization = cluster.getOrganization("org-02");
        owner = TrothClient.newBuilder()
                .setUrls(organization.getUrls())
                .setFederation(cluster.getFederation())
                .setOrganization(organization.id())
                .setToken(organization.adminToken())
                .build();
        try (var _ = BlockTimeFreeze.begin(directory)) {
            bidFactoryAndBattery();
            bidFortyBatteries();
            bidBehindALine();
        }
    }

    @AfterAll
    static void stopCluster() {
        try (var _ = manual;
                var _ = owner) {}
    }

    /** The factory is cheapest in quarters 1, 2 and 4, and the last two hours are the dearest. */
    private static void bidFactoryAndBattery() throws IOException {
        troth.succeed("resource put org-01:peaker --capacity 100MW");
        troth.succeed("resource put org-02:factory --capacity 10MW");
        troth.succeed("resource put org-02:store --capacity 10MW");
        troth.succeed("open org-01:blocks --window %sT00:00Z/8h --interval 15m --target 20MW --deadline +2s"
                .formatted(deliveryDate));
        submitBids(
                "org-01:blocks",
                "org-01",
                "resource,interval,mw,min_kw,price_per_mwh",
                32,
                index -> "peaker,%d,100,1,%d"
                        .formatted(index + 1, index >= 24 ? 20_000 : index < 4 && index != 2 ? 9_000 : 4_000));
        troth.succeed(
                "pledge org-01:blocks run --resource org-02:factory --power 10MW --price-per-mwh 5000 --window 00:00/04:00 --time-zone UTC --run 1h --max-count 1");
        troth.succeed(
                "pledge org-01:blocks hour --resource org-02:store --power 10MW --price-per-mwh 1000 --run 1h --step 1h --max-count 2");
    }

    /** Each battery has 2 hours of energy. The evening needs 400 MW beyond the cheap plant for exactly 2 hours. */
    private static void bidFortyBatteries() throws IOException {
        troth.succeed("resource import --organization org-02 "
                + writeSheet("name,capacity_mw", 40, index -> "b" + index + ",10"));
        troth.succeed("resource put org-01:base --capacity 400MW");
        troth.succeed("resource put org-01:reserve --capacity 400MW");
        Path targets = writeSheet(
                "start,target_mw",
                96,
                index -> LocalTime.MIDNIGHT.plusMinutes(15L * index) + (index >= 72 && index < 80 ? ",800" : ",100"));
        troth.succeed("open org-01:storage --window %s --time-zone UTC --interval 15m --targets %s --deadline +2s"
                .formatted(deliveryDate, targets));
        submitBids(
                "org-01:storage",
                "org-01",
                "resource,interval,mw,min_kw,price_per_mwh",
                192,
                index -> (index < 96 ? "base,%d,400,1,5000" : "reserve,%d,400,1,50000").formatted(index % 96 + 1));
        submitBids(
                "org-01:storage",
                "org-02",
                "resource,start,end,mw,price_per_mwh,group,max_mwh",
                40 * 24,
                index -> "b%d,%d:00,%d:00,10,2000,day,20".formatted(index / 24, index % 24, index % 24 + 1));
    }

    private static void bidBehindALine() {
        troth.succeed("resource put org-01:line-7 --capacity 50MW --product line");
        troth.succeed(
                "open org-01:line --window %sT00:00Z/1h --target 40MW --zone-limit north=org-01:line-7 --deadline +2s"
                        .formatted(deliveryDate));
        troth.succeed("pledge org-01:line line --resource org-01:line-7 --power 50MW");
        for (String name : List.of("east", "west")) {
            troth.succeed("resource put org-02:%s --capacity 40MW --zone %s --zones north".formatted(name, name));
            troth.succeed("pledge org-01:line %s --resource org-02:%s --power 40MW --if-resource org-01:line-7=40MW"
                    .formatted(name, name));
        }
    }

    @Test
    void manualClearsAndExplainsItsDay() {
        assertThat(manualOutput)
                .containsSubsequence(
                        "org-01:day FINALIZED: up to 90 MW committed, all 4 targets met",
                        "Cost 6,465,000 minor units",
                        "At the audit's prices: Cost 6,465,000 minor units",
                        "found no cheaper selection",
                        "pledge org-02:battery.4 of group battery was called instead")
                // No agent acknowledges the effects, so a slow run also prints the warning of that timeout.
                .doesNotContain("WARNING: the selection");
    }

    @Test
    void factoryRunsOneWholeHourAndBatteryTakesTheDearestHours() {
        assertThat(listEffectWindows("org-01:blocks", "org-02:factory")).containsExactly("00:00-01:00");
        assertThat(listEffectWindows("org-01:blocks", "org-02:store"))
                .containsExactlyInAnyOrder("06:00-07:00", "07:00-08:00");
    }

    @Test
    void fortyBatteriesKeepTheirEnergyForTheEveningPeak() {
        for (int index = 0; index < 40; index++) {
            assertThat(listEffectWindows("org-01:storage", "org-02:b" + index))
                    .containsExactlyInAnyOrder("18:00-19:00", "19:00-20:00");
        }
        Round round = await(owner.awaitOutcome("org-01:storage"));
        assertThat(MarketDays.convertToMinorUnits(
                        round.getTerms(), round.getDay().getCost()))
                .isEqualByComparingTo(BigDecimal.valueOf((22 * 100 + 2 * 400) * 5_000 + 800 * 2_000));
    }

    @Test
    void historyAndCrossCheckCountEachPledgeInItsOwnWindow() {
        assertThat(listEffectWindows("org-01:blocks", "org-02:store")).hasSize(2);
        assertThat(troth.succeed("audit cross-check")).contains("VALID");
        Path index = directory.resolve("history.index");
        Path archive = cluster.getOrganization("org-02")
                .replicas()
                .getFirst()
                .getDataDirectory()
                .resolve("archive");
        String report;
        // A replica archives a block after it has answered.
        do {
            troth.succeed("history update %s --archive %s".formatted(index, archive));
            report = CommandRunner.runExactly("history report --resource org-02:store --time-zone UTC --month %s %s"
                            .formatted(YearMonth.from(deliveryDate), index))
                    .out();
        } while (report.lines().count() == 1);
        assertThat(report)
                .containsPattern(deliveryDate + "T06:00:00Z," + deliveryDate + "T07:00:00Z,.*,10000,10000,10000.000,");
    }

    @Test
    void participantsBundleShowsTheLoggedCost() {
        Path bundle = directory.resolve("participant.bundle");
        troth.succeed("audit export org-01:day --participant --organization org-02 --output " + bundle);
        assertThat(troth.succeed("audit explain " + bundle))
                .contains("As the home logged it: Cost 6,465,000", "it is not in the selection")
                .doesNotContain("audit's prices");
    }

    @Test
    void lineCarriesOnePlantOfTwo() {
        assertThat(troth.succeed("watch org-01:line"))
                .contains("FINALIZED: 40 MW committed", "zone north at most what org-01:line-7 is called for");
    }

    @Test
    void openAdrAdapterDispatchesThePledgesOwnWindow(@TempDir Path stateDirectory) throws IOException {
        assertThat(listEffectWindows("org-01:blocks", "org-02:factory")).hasSize(1);
        var session =
                new VenSession(owner, "org-02:factory", new SignalFormat("shed", "positive", Set.of()), stateDirectory);
        assertThat(session.distributeEvents())
                .singleElement()
                .satisfies(event -> assertThat(event.effects())
                        .extracting(effect -> effect.start() + "/" + effect.end())
                        .containsExactly(deliveryDate + "T00:00:00Z/" + deliveryDate + "T01:00:00Z"));

        var battery = new VenSession(
                owner,
                "org-02:store",
                new SignalFormat("shed", "positive", Set.of()),
                Files.createDirectory(stateDirectory.resolve("store")));
        assertThat(battery.distributeEvents().stream()
                        .flatMap(event -> event.effects().stream())
                        .map(effect -> effect.start() + "/" + effect.end()))
                .containsExactlyInAnyOrder(
                        deliveryDate + "T06:00:00Z/" + deliveryDate + "T07:00:00Z",
                        deliveryDate + "T07:00:00Z/" + deliveryDate + "T08:00:00Z");
    }

    @Test
    void javaRunnerSchedulesEachEffectInItsOwnWindow() throws InterruptedException {
        var scheduled = new LinkedBlockingQueue<Effect>();
        var runner = new EffectRunner(
                owner, "org-02:store", directory.resolve("store.cursor"), "", new EffectRunner.Device() {
                    @Override
                    public void onScheduled(Effect effect) {
                        scheduled.add(effect);
                    }

                    @Override
                    public void onStart(Effect effect) {}

                    @Override
                    public void onStop(String effectId) {}
                });
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> running = executor.submit(() -> {
                runner.run();
                return null;
            });
            try {
                assertThat(Stream.of(scheduled.take(), scheduled.take())
                                .map(effect -> Text.formatWindow(effect.getWindow())))
                        .containsExactlyInAnyOrder(
                                deliveryDate + "T06:00:00Z/" + deliveryDate + "T07:00:00Z",
                                deliveryDate + "T07:00:00Z/" + deliveryDate + "T08:00:00Z");
            } finally {
                running.cancel(true);
            }
        }
    }

    @Test
    void repeatedBidPledgesNothingTwiceAndBadTermsHoldNothing() throws IOException {
        troth.succeed("resource put org-02:turbine --capacity 10MW");
        troth.succeed("open org-01:edits --window %s --time-zone UTC --interval 1h --target 1MW --deadline +1h"
                .formatted(deliveryDate));
        for (int repeat = 0; repeat < 2; repeat++) {
            submitBids(
                    "org-01:edits",
                    "org-02",
                    "resource,interval,kw,price_per_mwh",
                    2,
                    index -> "turbine," + (index + 1) + ",500,70");
        }
        Path edited = writeSheet(
                "resource,interval,kw,price_per_mwh", 2, index -> "turbine," + (index + 1) + ",500,7" + index);
        CommandRunner.Result result = troth.run("bid org-01:edits --organization org-02 " + edited);
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.err()).contains("row 3: ID_CONFLICT", "INCOMPLETE: 1 pledges accepted");
        assertThat(troth.run(
                                "pledge org-01:edits off --resource org-02:turbine --power 1MW --window 10:10/1h --time-zone UTC")
                        .err())
                .contains("INVALID_ARGUMENT", "window.start");
        assertThat(await(owner.getResourceOrEmpty("turbine")).getHoldersList()).hasSize(2);
    }

    @Test
    void outageWithdrawsOnlyTheBidsInItsWindow() {
        troth.succeed("resource put org-02:boiler --capacity 10MW");
        troth.succeed("open org-01:outage --window %sT00:00Z/4h --interval 1h --target 1MW --deadline +1h"
                .formatted(deliveryDate));
        troth.succeed("pledge org-01:outage boil --resource org-02:boiler --power 1MW --run 2h");
        troth.succeed("outage org-02:boiler --window %sT00:15Z/1h --reason leak".formatted(deliveryDate));
        assertThat(await(owner.getResourceOrEmpty("boiler")).getHoldersList())
                .extracting(EscrowHolder::getPledgeId)
                .containsExactly("org-02:boil.3");
    }

    @Test
    void scheduleOpensEachRoundOfTheManualsTemplateOnce() throws IOException {
        String page = Files.readString(ManualRunner.REPOSITORY.resolve(PAGE));
        Path template = Files.writeString(
                directory.resolve("template.json"),
                page.replaceFirst("(?s).*```json template\n(.*?)```.*", "$1")
                        .replace("D-2 08:00", "D-3 00:00")
                        .replace("D-1 12:00", "D-1 00:00"));
        assertThat(CommandRunner.runExactly("schedule list --from 2027-10-29T12:00Z --within 0s " + template)
                        .out())
                .containsPattern("day-ahead-2027-10-31 .* 2027-10-30T22:00:00Z/2027-10-31T23:00:00Z");
        ZoneId paris = ZoneId.of("Europe/Paris");
        LocalDate today = LocalDate.now(paris);
        for (LocalDate date : today.datesUntil(today.plusDays(6)).toList()) {
            long quarterCount =
                    Duration.between(date.atStartOfDay(paris), date.plusDays(1).atStartOfDay(paris))
                                    .toMinutes()
                            / 15;
            Files.writeString(
                    Files.createDirectories(directory.resolve("targets")).resolve(date + ".csv"),
                    "target_mw\n" + "5\n".repeat((int) quarterCount));
        }
        // This round is due on both sides of a midnight.
        String roundId = "org-01:day-ahead-" + today.plusDays(3);
        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(troth.run("schedule run --once --organization org-01 " + template)
                            .out())
                    .contains(roundId + " OPEN");
        }
        assertThat(troth.succeed("rounds --organization org-01")).containsOnlyOnce(roundId);
    }

    @Test
    void pythonClientClearsADayAndRunsAnEffectInItsOwnWindow() throws Exception {
        String python = PythonClientTest.findInterpreter();
        Path source = ManualRunner.REPOSITORY.resolve("python");
        assertThat(manual.runScript("PYTHONPATH='%s' %s -B '%s/tests/day_scenario.py' /tmp/troth-grid '%s'"
                        .formatted(source, python, source, BlockTimeFreeze.getFreezeFile(directory))))
                .contains("verified");
    }

    /** Returns the times of day of the resource's effects, once the owner has the outcome. */
    private static List<String> listEffectWindows(String roundId, String resourceId) {
        assertThat(await(owner.awaitOutcome(roundId)).getStatus()).isEqualTo(RoundStatus.ROUND_STATUS_FINALIZED);
        LongFunction<LocalTime> toTime = millis -> LocalTime.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC);
        return await(owner.listEffects(ListEffectsRequest.newBuilder()
                        .setResource(resourceId)
                        .setWaitMillis(60_000)
                        .build()))
                .getEffectsList()
                .stream()
                .map(effect -> toTime.apply(effect.getWindow().getStartMillis()) + "-"
                        + toTime.apply(effect.getWindow().getEndMillis()))
                .toList();
    }

    private static void submitBids(
            String roundId, String organizationId, String header, int rowCount, IntFunction<String> rows)
            throws IOException {
        assertThat(troth.succeed("bid %s %s --organization %s --time-zone UTC"
                        .formatted(roundId, writeSheet(header, rowCount, rows), organizationId)))
                .contains(rowCount + " pledges accepted");
    }

    private static Path writeSheet(String header, int rowCount, IntFunction<String> rows) throws IOException {
        return Files.write(
                Files.createTempFile(directory, "sheet", ".csv"),
                Stream.concat(Stream.of(header), IntStream.range(0, rowCount).mapToObj(rows))
                        .toList());
    }
}
