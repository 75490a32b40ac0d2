package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Every view shows a loss and its cause, and a resource's page says what can still be pledged. */
class ConsoleExplanationTest extends ConsoleScenario {
    private final LocalDate deliveryDate = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @Test
    void listsAnOwnDeclineAndTheMissingHomeAsTheRoundPageDoes() {
        putResource(participant, "plant");
        String roundId = openClosingRound("cut-off", id -> {
            submitPledge(participant, id, "tripped", "{'resource': 'org-02:plant', 'kw': 40000}");
            submitPledge(participant, id, "running", "{'resource': 'org-02:plant', 'kw': 30000}");
        });
        openRoundAtParticipant(roundId);
        browser.waitForText("#committed", "Committed 70 MW");

        runWhilePaused(cluster.getOrganization(HOME).replicas(), () -> {
            respondToEffect(participant, "org-02:tripped", EFFECT_RESPONSE_DECLINED);
            browser.setFragment("#/decided");
            browser.waitForText(selectRow(roundId), "Finalized, with losses", "60 MW Unknown");
            browser.clickControl("Deliveries");
            browser.waitForText(selectRow("org-02:running"), "Issued; no news from the home");
        });
    }

    @Test
    void showsTheLossOfOtherOrganizationsAndTheReasonOfADecline() {
        putResource(home, "follower");
        putResource(participant, "feeder");
        String roundId = openClosingRound("dependent", id -> {
            submitPledge(participant, id, "feeder", "{'resource': 'org-02:feeder', 'kw': 40000}");
            submitPledge(home, id, "org-01:follower", 25_000, "{'requires_pledge': 'org-02:feeder'}");
        });
        openRoundAtParticipant(roundId);
        browser.waitForText("#committed", "Committed 65 MW");

        browser.clickControl("Decline…");
        browser.fillField("[name=reason]", "<b>relay 4</b>\n");

        browser.waitForText("main", "Declined: 40 MW", "Lost in pledges that are not listed here: 25 MW.");
        browser.waitForText(selectRow("org-02:feeder"), "“<b>relay 4</b>”");
    }

    @Test
    void namesEveryFalsePartOfACondition() {
        List.of("partner", "chooser", "base").forEach(name -> putResource(home, name));
        putResource(participant, "ambitious");
        String roundId = openClosingRound("causes", id -> {
            submitPledge(
                    home,
                    id,
                    "org-01:base",
                    60_000,
                    "{'any_of': {'conditions': [{'total_at_least_kw': 60000}, {'participants_at_least': 9}]}}");
            submitPledge(home, id, "org-01:partner", 1_000, "{'requires_pledge': 'org-02:ambitious'}");
            submitPledge(
                    participant,
                    id,
                    "org-02:ambitious",
                    1_000,
                    "{'all_of': {'conditions': [{'requires_pledge': 'org-01:partner'}, {'total_at_least_kw': 900000}]}}");
            submitPledge(
                    home,
                    id,
                    "org-01:chooser",
                    1_000,
                    "{'any_of': {'conditions': [{'requires_resource': 'org-02:absent'}, {'participants_at_least': 9}]}}");
            browser.setFragment("#/rounds/" + id);
            browser.waitForText(selectRow("org-02:ambitious"), "condition false False now: total ≥ 900 MW");
            browser.waitForText(selectRow("org-01:partner"), "False now: pledge org-02:ambitious");
            browser.waitForNoText(selectRow("org-01:base"), "false");
        });

        browser.waitForText(
                selectRow("org-01:chooser"), "No pledge on org-02:absent holds. Also false: at least 9 resources");
        openRoundAtParticipant(roundId);
        browser.waitForText(selectRow("org-02:ambitious"), "does not hold", "Also false: total ≥ 900 MW");
    }

    @Test
    void showsTheFreePowerOfAnEnteredWindow() {
        await(home.putResource(PutResourceRequest.newBuilder()
                .setName("battery")
                .setTerms(ResourceTerms.newBuilder()
                        .setCapacityKw(40_000)
                        .addEnergyBudgets(EnergyBudget.newBuilder()
                                .setPeriod(createWindow(0, 23))
                                .setEnergyKwh(80_000)))
                .build()));
        finalizeRound(
                "morning",
                createTerms(8),
                id -> submitPledge(home, id, "morning", "{'resource': 'org-01:battery', 'kw': 30000}"));
        finalizeRound(
                "night",
                createTerms(21),
                id -> submitPledge(home, id, "night", "{'resource': 'org-01:battery', 'kw': 20000}"));
        browser.runScript("(await import('/console/time.js')).setDisplayTimeZone('UTC')");
        browser.setFragment("#/resources/battery");

        browser.fillField("[name=start]", deliveryDate + " 18:00");
        browser.fillField("[name=end]", deliveryDate + " 17:00\n");
        browser.waitForText("#free", "The end must be after the start");
        browser.fillField("[name=end]", deliveryDate + " 19:00\n");
        browser.waitForText("#free", " 30 MW can be pledged firm for " + deliveryDate + " 18:00–19:00 UTC");

        finalizeRound(
                "evening",
                createTerms(18),
                id -> submitPledge(home, id, "evening", "{'resource': 'org-01:battery', 'kw': 30000}"));
        browser.waitForText("#free", " 0 MW can be pledged");
    }

    @Test
    void keepsEveryColumnInViewWithTheLongestNames() {
        String name = "w".repeat(64);
        putResource(home, name);
        String termsJson =
                "{'resource': 'org-01:%s', 'kw': 99999, 'min_kw': 1, 'price_per_mwh': 1250000, 'condition': {'requires_resource': 'org-01:%s'}}"
                        .formatted(name, name);
        finalizeRound(name, createTerms(12).setCapKw(88_888), id -> submitPledge(home, id, name, termsJson));
        browser.setWindowWidth(1280);

        browser.setFragment("#/rounds/org-01:" + name);
        browser.waitForText("#pledges", "Reduced to");
        assertThat(measureOverflowPixels("#pledges")).isEqualTo(0L);
        browser.clickControl("Deliveries");
        browser.waitForElementCount("#deliveries " + selectRow("org-01:" + name), 1);
        assertThat(measureOverflowPixels("#deliveries")).isEqualTo(0L);
    }

    private static Object measureOverflowPixels(String panelSelector) {
        return browser.runScript(
                "const { scrollWidth, clientWidth } = document.querySelector(args[0]); return scrollWidth - clientWidth",
                panelSelector + " .scroller");
    }

    private static void openRoundAtParticipant(String roundId) {
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.setFragment("#/rounds/" + roundId);
    }

    private static String selectRow(String id) {
        return "tr[data-key='" + id + "']";
    }

    private static void finalizeRound(String name, RoundTerms.Builder terms, Consumer<String> setUp) {
        String roundId = HOME + ":" + name;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            terms.setDeadlineMillis(Instant.now().plusSeconds(1).toEpochMilli());
            await(home.openRound(
                    OpenRoundRequest.newBuilder().setName(name).setTerms(terms).build()));
            setUp.accept(roundId);
        }
        await(home.awaitOutcome(roundId));
    }

    private RoundTerms.Builder createTerms(int startHour) {
        return RoundTerms.newBuilder().setTargetKw(1_000).setWindow(createWindow(startHour, startHour + 1));
    }

    private Window createWindow(int startHour, int endHour) {
        return Window.newBuilder()
                .setStartMillis(deliveryDate
                        .atTime(startHour, 0)
                        .toInstant(ZoneOffset.UTC)
                        .toEpochMilli())
                .setEndMillis(deliveryDate
                        .atTime(endHour, 0)
                        .toInstant(ZoneOffset.UTC)
                        .toEpochMilli())
                .build();
    }
}
