package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.client.MarketDays;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.Json;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

@ConsoleScenario.WithNewestRules
class ConsoleDayTest extends ConsoleScenario {
    /** Returns the height of each step of a series, as a percentage of the plot's. */
    private static final String READ_STEPS = """
            const steps = document.querySelector(`#day path.${args[0]}`).getAttribute('d').matchAll(/V([0-9.]+)H/g);
            return [...steps].map(([, y]) => Math.round((220 - y) / 2)).join(' ');""";

    private final LocalDate deliveryDate = LocalDate.now(ZoneOffset.UTC).plusDays(3);

    @Test
    void plotsTheTargetsAgainstWhatIsCommittedAndWhatRemains() {
        putResource(participant, "plant");
        String roundId;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            RoundTerms.Builder terms = MarketDays.createDayTerms(
                            deliveryDate,
                            ZoneOffset.UTC,
                            Duration.ofHours(6),
                            List.of(20_000L, 50_000L, 100_000L, 40_000L))
                    .setDeadlineMillis(Instant.now().plusSeconds(2).toEpochMilli());
            roundId = await(home.openRound(OpenRoundRequest.newBuilder()
                            .setName("day")
                            .setTerms(terms)
                            .build()))
                    .getId();
            for (int index = 0; index < 4; index++) {
                submitPledge(
                        participant,
                        roundId,
                        "p" + index,
                        "{'resource': 'org-02:plant', 'kw': 100000, 'min_kw': 30000, 'price_per_mwh': 100, 'group': {'name': 'g'}, 'window': %s}"
                                .formatted(Json.print(MarketDays.getIntervalWindow(terms, index, 1))));
            }
        }
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#day", "4 intervals of 360 min", "Cost 132,000", "Proven gap", "Committed Target");
        browser.waitForText("#committed", "Peak committed 100 MW", "Meets the target of every interval");
        browser.waitForText("#participants", "Peak committed", "4 100 MW 100 MW");
        assertThat(browser.runScript(READ_STEPS, "target")).isEqualTo("20 50 100 40");
        assertThat(browser.runScript(READ_STEPS, "committed")).isEqualTo("30 50 100 40");

        // The peak still equals the peak target.
        await(participant.awaitOutcome(roundId));
        respondToEffect(participant, "org-02:p1", EffectResponse.EFFECT_RESPONSE_DECLINED);
        browser.waitForText(
                "main",
                "Finalized, now below target",
                "1 interval below the target after losses",
                "Declined: up to 50 MW");
        assertThat(browser.runScript(READ_STEPS, "committed")).isEqualTo("30 0 100 40");
        browser.clickControl("Table");
        browser.waitForText("#day tbody tr:nth-child(2)", "50 MW 50 MW 0 MW");

        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.waitForText("h1", "Rounds");
        browser.setFragment("#/resources/plant");
        browser.waitForText("main", "Declined", "Issued");
        browser.waitForNoText("main", "Not issued");
    }

    @Test
    void opensADayFromAPastedColumnAndCountsTheHoursOfAClockChange() {
        LocalDate longDay =
                deliveryDate.plusYears(1).withMonth(10).with(TemporalAdjusters.lastInMonth(DayOfWeek.SUNDAY));
        browser.clickControl("Open a round");
        browser.fillField("#timeZone", "Europe/Paris");
        Map.of(
                        "#name",
                        "long-day",
                        "#start",
                        longDay + " 00:00",
                        "#end",
                        longDay.plusDays(1) + " 00:00",
                        "#interval",
                        "60",
                        "#zoneLimits",
                        "line-7=50",
                        "#targets",
                        "12.5\n".repeat(24))
                .forEach(browser::fillField);
        browser.clickControl("Review");
        browser.waitForText("#targets-note", "Delivery has 25 intervals in Europe/Paris, but there are 24 targets.");
        browser.fillField("#targets", "12.5\n".repeat(24) + "0");
        browser.clickControl("Review");
        browser.waitForText("#review", "25 intervals of 60 min", "line-7: 50 MW");
        browser.clickControl("Open the round");
        browser.waitForText("#day", "25 intervals of 60 min");
        RoundTerms terms = await(home.getRound(GetRoundRequest.newBuilder()
                        .setRoundId("org-01:long-day")
                        .build()))
                .getTerms();
        assertThat(terms.getIntervals().getTargetKwList())
                .hasSize(25)
                .startsWith(12_500L)
                .endsWith(0L);
        assertThat(terms.getZoneLimits(0).getMaxKw()).isEqualTo(50_000);
    }
}
