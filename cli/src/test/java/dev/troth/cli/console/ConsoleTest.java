package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Uses the form, the lists and the keyboard of the console, and follows rounds to their outcome. */
class ConsoleTest extends ConsoleScenario {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @Test
    void opensRoundFromMegawattsAndLocalTimeThenCancelsIt() {
        browser.clickControl("Open a round");
        fillRoundForm("from-console", "800.5", "2099-07-01 14:05", "2099-07-01 14:15", "2099-07-01 15:15");
        browser.waitForText("#review", "800.5 MW (800,500 kW)", "2099-07-01 14:05 UTC+2", "2099-07-01 12:05 UTC");
        browser.clickControl("Open the round");
        browser.waitForText("main", "org-01:from-console Open", "No accepted pledges.");

        RoundTerms terms = await(home.getRound(GetRoundRequest.newBuilder()
                        .setRoundId("org-01:from-console")
                        .build()))
                .getTerms();
        assertThat(terms.getTargetKw()).isEqualTo(800_500);
        assertThat(Instant.ofEpochMilli(terms.getDeadlineMillis())).isEqualTo("2099-07-01T12:05:00Z");
        assertThat(Instant.ofEpochMilli(terms.getWindow().getStartMillis())).isEqualTo("2099-07-01T12:15:00Z");
        assertThat(Instant.ofEpochMilli(terms.getWindow().getEndMillis())).isEqualTo("2099-07-01T13:15:00Z");

        browser.clickControl("Cancel round…");
        browser.clickControl("Cancel the round");
        browser.waitForText("h1", "Aborted: cancelled");

        browser.setFragment("#/open");
        fillRoundForm("from-console", "1", "2099-07-01 14:05", "2099-07-01 14:15", "2099-07-01 15:15");
        browser.clickControl("Open the round");
        browser.waitForText("#review .notice", "Refused:", "from-console");
    }

    @Test
    void keepsTheProposedInstantsAndTheTypedTextInAnotherTimeZone() {
        browser.clickControl("Open a round");
        browser.fillField("#name", "other-zone");
        browser.fillField("#target", "1");
        browser.fillField("#end", "2099-07-01 15:15");
        browser.fillField("#product", "Shed");
        browser.fillField("#timeZone", "UTC");
        String readStart = "return document.getElementById('start').value.replace(' ', 'T')";
        browser.clickControl("Review");
        browser.clickControl("Edit");
        browser.waitForElementCount("#start", 1);
        LocalDateTime start = LocalDateTime.parse((String) browser.runScript(readStart));

        browser.fillField("#timeZone", "Asia/Tokyo");
        browser.clickControl("Review");
        browser.waitForText(
                "#review",
                "Delivery starts %s UTC+9 %s UTC"
                        .formatted(start.plusHours(9), start)
                        .replaceAll("(\\d)T", "$1 "),
                "Delivery ends 2099-07-01 15:15 UTC+9",
                "Only resources whose product is exactly \"Shed\" add to the total.");
    }

    @Test
    void opensAndKeepsARoundWithTheKeyboard() {
        browser.setFragment("#/open");
        browser.waitForElementCount("#name:focus", 1);
        browser.pressKeys("keyboard", Keys.ENTER);
        browser.waitForElementCount("#target[aria-invalid]:focus", 1);
        browser.pressKeys("60", Keys.ENTER);
        browser.waitForElementCount("h1:focus, #review", 2);
        browser.pressKeys(Keys.TAB, Keys.TAB, Keys.ENTER);
        browser.waitForText("h1:focus", "org-01:keyboard Open");

        browser.pressKeys(Keys.TAB, Keys.ENTER);
        browser.waitForText(":focus", "Keep the round");
        browser.pressKeys(Keys.ESCAPE);
        browser.waitForText("h1:focus", "org-01:keyboard Open");
        browser.waitForElementCount(".destructive", 0);
    }

    @Test
    void followsADependencyWithTheKeyboardAndReportsOtherProducts() {
        putResource(home, "mill");
        await(participant.putResource(PutResourceRequest.newBuilder()
                .setName("tie-line")
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(100_000).setProduct("line"))
                .build()));
        String roundId = openRound("with-line", Duration.ofHours(1));
        submitPledge(home, roundId, "org-01:mill", 40_000, "{'requires_resource': 'org-02:tie-line'}");
        submitPledge(participant, roundId, "org-02:tie-line", 25_000, "{'participants_at_least': 1}");
        browser.setFragment("#/rounds/org-01%3Awith-line");
        browser.waitForText("#pledged", "40 MW");
        browser.waitForText("#participants", "org-02 Pledging Direct 1 25 MW", "25 MW of products other than shed");

        browser.clickControl("org-01:mill");
        browser.waitForText(".node:focus", "org-01:mill");
        browser.pressKeys(Keys.TAB, Keys.ENTER);
        browser.waitForText("#graph .properties", "Pledge org-02:tie-line");
        browser.waitForText(".node:focus", "org-02:tie-line");
    }

    @Test
    void drawsEveryFailedConditionDespiteALargeComponent() {
        Object ids = browser.runScript("""
                const { DependencyGraph } = await import('/console/dependency-graph.js');
                const createPledge = (id, requiredId, disposition) =>
                  ({ id, resource: id, condition: { requires_pledge: requiredId }, disposition });
                const { nodes } = new DependencyGraph([
                  createPledge('a:first', 'a:p0', 'CONDITION_UNMET'),
                  ...Array.from({ length: 100 }, (_, index) => createPledge(`a:p${index}`, 'a:p0', 'COMMITTED')),
                  createPledge('a:last', 'b:absent', 'CONDITION_UNMET'),
                ]).getSubgraph();
                return nodes.map((node) => (node.pledge ?? node.missing).id);""");

        assertThat(ids).isEqualTo(List.of("a:first", "a:p0", "a:last", "b:absent"));
    }

    @Test
    void refusesInvalidAndAmbiguousInputBesideItsField() {
        browser.clickControl("Open a round");
        fillRoundForm(MARKUP, "1,200", "2099-03-29 02:30", "2099-10-25 02:30", "2099-02-30 10:00");
        browser.waitForText("#name-note", MARKUP, "is not a name");
        browser.waitForText("#target-note", "\"1,200\" is not a positive number of MW");
        browser.waitForText("#deadline-note", "does not exist in Europe/Paris");
        browser.waitForText("#start-note", "occurs twice in Europe/Paris", "00:30 UTC", "01:30 UTC");
        browser.waitForText("#end-note", "is not a 24-hour time");

        browser.fillField("#timeZone", "BST\n");
        browser.waitForText("#timeZone-note", "\"BST\" is not an IANA time zone");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Europe/Paris", "America/New_York", "America/Santiago", "Australia/Lord_Howe", "Pacific/Chatham"
            })
    void resolvesLocalTimesAroundClockChangesAsJavaTimeDoes(String timeZone) {
        ZoneRules rules = ZoneId.of(timeZone).getRules();
        ZoneOffsetTransition first = rules.nextTransition(Instant.parse("2023-01-01T00:00:00Z"));
        List<String> localTimes = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (ZoneOffsetTransition transition : List.of(first, rules.nextTransition(first.getInstant()))) {
            for (int minutes = -1500; minutes <= 1500; minutes += 15) {
                LocalDateTime localTime = transition.getDateTimeBefore().plusMinutes(minutes);
                List<ZoneOffset> offsets = rules.getValidOffsets(localTime);
                localTimes.add(localTime.toString());
                expected.add(
                        offsets.size() == 1
                                ? localTime.toInstant(offsets.getFirst()).toString()
                                : "RangeError");
            }
        }

        Object actual = browser.runScript("""
                const { parseLocalTime } = await import('/console/time.js');
                return args[0].map((text) => {
                  try {
                    return new Date(parseLocalTime(text, args[1], 0)).toISOString().replace('.000', '');
                  } catch (error) {
                    return error.name;
                  }
                });""", localTimes, timeZone);

        assertThat(expected).contains("RangeError");
        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void updatesLiveTotalsAndCountsDownByTheHomeClock() {
        var battery = PutResourceRequest.newBuilder().setName("live-battery");
        battery.getTermsBuilder()
                .setCapacityKw(100_000)
                .addEnergyBudgetsBuilder()
                .setEnergyKwh(900_000)
                .getPeriodBuilder()
                .setStartMillis(System.currentTimeMillis())
                .setEndMillis(System.currentTimeMillis() + Duration.ofDays(30).toMillis());
        await(home.putResource(battery.build()));
        putResource(participant, "live-factory");
        String roundId = openRound("live", Duration.ofMinutes(210));
        // The operator's computer is 3 hours ahead.
        browser.runScript("const now = Date.now; Date.now = () => now() + 3 * 3600 * 1000;");
        browser.setFragment("#/rounds/" + roundId);

        submitPledge(home, roundId, "org-01:live-battery", 40_000, "{'requires_resource': 'org-02:live-factory'}");
        browser.waitForText("#pledged", "40 MW", "1 pledge accepted");
        browser.waitForText("#holding", "hold 0 MW", "60 MW below the target");
        browser.waitForText("#graph", "org-02:live-factory", "No pledge");
        browser.waitForText("#countdown", "Closes in 3h", "By the clock of org-01");

        submitPledge(participant, roundId, "org-02:live-factory", 25_500, "{'total_at_least_kw': 60000}");
        browser.waitForText("#holding", "65.5 MW", "Meets the target");

        browser.clickControl("org-01:live-battery");
        browser.waitForText("#graph .properties", "Condition resource org-02:live-factory");
        browser.setFragment("#/resources/live-battery");
        browser.waitForText("#escrow tbody", "100 MW 0 MW 40 MW 0 MW 0 MW 60 MW");
        browser.waitForText("#holders tbody", "org-01:live org-01:live-battery 40 MW Firm");
        browser.waitForText("#budgets tbody", "900,000 kWh 860,000 kWh");

        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledged", "Pledged by org-02 25.5 MW");
        browser.waitForText("#holding", "Known only to the home, org-01");
    }

    @Test
    void namesTheAwaitedOrganizationThenExplainsTheOutcome() {
        putResource(home, "battery");
        putResource(home, "cement");
        putResource(participant, "factory");
        String roundId = openClosingRound("outcome", id -> {
            submitPledge(home, id, "org-01:battery", 40_000, "{'requires_pledge': 'org-02:factory'}");
            submitPledge(home, id, "org-01:cement", 10_000, "{'total_at_least_kw': 90000}");
            submitPledge(participant, id, "org-02:factory", 25_000, "{'requires_resource': 'org-01:battery'}");
            cluster.getOrganization(PARTICIPANT).replicas().forEach(ClusterReplica::kill);
        });
        try {
            browser.setFragment("#/rounds/" + roundId);
            browser.waitForText("main", "Closing", "Waiting for org-02 (unreachable).", "org-02 Answer outstanding");
            browser.failRequests("/cancel");
            browser.clickControl("Cancel round…");
            browser.clickControl("Cancel the round");
            browser.waitForText("main", "Cancelling again is safe.");
        } finally {
            cluster.start();
        }
        browser.waitForText("main", "Not cancelled: the round has finalized.");
        browser.waitForNoText("main", "Cancelling again is safe");
        browser.waitForText("#committed", "65 MW");
        browser.waitForText("#participants", "2 of 2 have confirmed the outcome");
        browser.waitForElementCount("#graph .edge", 2);
        respondToEffect(home, "org-01:battery", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        respondToEffect(participant, "org-02:factory", EffectResponse.EFFECT_RESPONSE_DECLINED);
        browser.waitForText(
                "main",
                "pledge org-02:factory Condition lost Something that it rests on was declined or has expired Acknowledged",
                "resource org-01:battery Declined Committed, but its owner reports no delivery",
                "Declined: 25 MW in 1 pledge. Condition lost: 40 MW in 1 pledge.");
        browser.clickControl("Not counted 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.waitForText(
                "#pledges tbody", "org-01:cement", "Condition unmet The total would be 75 MW of the required 90 MW");
    }

    @Test
    void showsTheShortfallAndTheFailedConditionsOfAnAbortedRound() {
        putResource(home, "pump");
        putResource(home, "kiln");
        String roundId = openClosingRound("short", id -> {
            submitPledge(home, id, "org-01:pump", 45_000, "{'participants_at_least': 1}");
            submitPledge(home, id, "org-01:kiln", 30_000, "{'requires_resource': 'org-02:line'}");
        });
        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText("main", "Aborted: target not met", "Conditions held for 45 MW, 15 MW short of the target");
        browser.clickControl("Not counted 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.waitForText("#pledges tbody", "org-01:kiln", "Condition unmet No pledge on org-02:line holds");
    }

    @Test
    void marksDataAsStaleWhileTheReplicaIsDown() {
        browser.waitForText("#rounds", "Earliest deadline first");
        cluster.getOrganization(HOME).replicas().getFirst().kill();
        try {
            browser.waitForText("#alerts", "Connection lost:", "Other replicas: replica-2 replica-3");
            browser.waitForElementCount("main.stale", 1);
        } finally {
            cluster.start();
        }
        browser.waitForElementCount("main.stale, #alerts .notice", 0);
    }

    @Test
    void pagesAndSearchesRoundsAndReportsAnUnknownOne() {
        IntStream.range(10, 40).forEach(index -> openRound("page-" + index, Duration.ofDays(1)));
        browser.waitForElementCount("#rounds tbody tr", 25);
        browser.clickControl("Next");
        browser.clickControl("org-01:page-39");
        browser.waitForText("h1", "org-01:page-39");
        browser.runScript("history.back()");
        browser.waitForText("#rounds", "Page 2", "org-01:page-39");

        browser.fillField("[name=search]", "AGE-3");
        browser.waitForElementCount("#rounds tbody tr", 10);
        browser.clickControl("org-01:page-35");
        browser.waitForText("h1", "org-01:page-35");
        browser.runScript("history.back()");
        browser.waitForText("#rounds", "org-01:page-30", "org-01:page-39", "10 of ");

        browser.fillField("[name=search]", "never-opened");
        browser.clickControl("Look up org-01:never-opened");
        browser.waitForText("main", "Cannot load:", "org-01:never-opened is unknown");
    }

    @Test
    void boundsTheGraphOfADenseRoundAndFollowsReplacements() {
        Object result = browser.runScript("""
                const { DependencyGraph } = await import('/console/dependency-graph.js');
                const dense = Array.from({ length: 10000 }, (_, index) =>
                  ({ id: `a:p${index}`, resource: 'a:r', condition: { requires_resource: 'a:r' } }));
                const { nodes, isTruncated } = new DependencyGraph(dense).getSubgraph('a:p9999');
                const { edges } = new DependencyGraph([
                  { id: 'a:first', resource: 'a:r', replaced_by: 'a:second' },
                  { id: 'b:dependent', resource: 'b:r', condition: { requires_pledge: 'a:first' } },
                  { id: 'a:second', resource: 'a:r', replaced_by: 'a:third' },
                  { id: 'a:third', resource: 'a:r' },
                ]).getSubgraph();
                return [nodes[0].pledge.id, nodes.length, isTruncated, edges.map((edge) => edge.target.pledge.id)];""");

        assertThat(result).isEqualTo(List.of("a:p9999", 24L, true, List.of("a:third")));
    }

    @Test
    void showsSkewAndConflictEvidenceAsText() {
        // Correct replicas on one host produce none of these, so the test adds them to the real status response.
        browser.editResponses("""
                json.damaged_block_count = 2;
                Object.assign(json.peers?.[0] ?? {}, {
                  clock_skew_millis: 2500, rules_version: 1, proxy_replica_id: 'replica-3', conflicts: [{ description: args[0] }],
                });""", MARKUP);
        browser.waitForText("#alerts", "Conflicting certificates from org-02.", "replica-1 has 2 damaged blocks.");
        browser.clickControl("See the evidence");
        browser.waitForText("#conflicts", MARKUP);
        browser.waitForText("#peers", "org-02 Proxied by replica-3 1 (behind)");
        browser.waitForText("#skew .warning", "+2,500 ms");
        browser.waitForElementCount("main img", 0);
    }

    @Test
    void forbidsMarkupFromStringsAndServesOnlyItsOwnFiles() {
        Object errorName = browser.runScript(
                "try { document.body.innerHTML = args[0]; } catch (error) { return error.name; }", MARKUP);
        assertThat(errorName).isEqualTo("TypeError");
        assertThat(browser.drainErrors()).singleElement().asString().contains("TrustedHTML");

        Object statuses = browser.runScript(
                "return Promise.all(args.map(async (name) => (await fetch(`/console/${name}`)).status));",
                "main.js",
                "missing.js",
                "ConsoleRoutes.class",
                "..%2Fconsole%2Fmain.js");
        assertThat(statuses).isEqualTo(List.of(200L, 404L, 404L, 404L));
    }

    @Test
    void keepsTheTokenInTheTabUntilItIsRevoked() {
        signIn(HOME, "not-a-token");
        browser.waitForText("main", "Token refused:");
        browser.waitForElementCount("#token:focus", 1);

        String secret = createToken(home, "analyst", Role.ROLE_AUDITOR);
        signIn(HOME, secret);
        browser.loadPage(getConsoleUrl(HOME) + "#/open");
        browser.waitForText("body", "analyst (auditor)", "Not permitted:");
        assertThat(browser.runScript("return JSON.stringify([localStorage, document.cookie, location.href])"))
                .asString()
                .doesNotContain(secret);

        await(home.revokeToken(
                RevokeTokenRequest.newBuilder().setName("analyst").build()));
        browser.waitForText("main", "Sign in", "Token refused:");
        assertThat(browser.runScript("return sessionStorage.length")).isEqualTo(0L);
    }

    private static void fillRoundForm(String name, String targetMw, String deadline, String start, String end) {
        browser.fillField("#name", name);
        browser.fillField("#target", targetMw);
        browser.fillField("#timeZone", "Europe/Paris");
        browser.fillField("#deadline", deadline);
        browser.fillField("#start", start);
        browser.fillField("#end", end);
        browser.clickControl("Review");
    }
}
