package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.TemporaryCluster;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.io.IOException;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.Keys;

/** Uses the console in a real browser, against two organizations of real processes. */
class ConsoleTest {
    private static final String HOME = "org-01";
    private static final String PARTICIPANT = "org-02";
    private static final String MARKUP = "<img src=x onerror=alert(1)>";

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static TemporaryCluster temporaryCluster;

    @AutoClose
    private static TrothClient home;

    @AutoClose
    private static TrothClient participant;

    private static Cluster cluster;

    @BeforeAll
    static void startBrowserAndCluster() throws IOException {
        browser = Browser.start();
        temporaryCluster = TemporaryCluster.create(new ClusterSpec(2, List.of(3)));
        cluster = temporaryCluster.getCluster();
        cluster.start();
        home = createClient(HOME);
        participant = createClient(PARTICIPANT);
    }

    @BeforeEach
    void signInAtHome() {
        signIn(HOME, cluster.getOrganization(HOME).adminToken());
        browser.waitForText("h1", "Rounds");
    }

    @AfterEach
    void assertNoScriptError() {
        assertThat(browser.drainErrors()).isEmpty();
    }

    @Test
    void opensRoundFromMegawattsAndLocalTimeThenCancelsIt() {
        browser.clickControl("Open a round");
        fillRoundForm("from-console", "800.5", "2099-07-01 14:05", "2099-07-01 14:15", "2099-07-01 15:15");
        browser.waitForText("#review", "800.5 MW (800,500 kW)", "2099-07-01 14:05 UTC+2", "2099-07-01 12:05 UTC");
        browser.clickControl("Open the round");
        browser.waitForText("main", "org-01:from-console Open", "No pledges yet.");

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
        browser.waitForText("#pledged", "40 MW", "1 pledge,");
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
        String roundId = openRound("outcome", measureTimeForPledges("outcome"));
        submitPledge(home, roundId, "org-01:battery", 40_000, "{'requires_pledge': 'org-02:factory'}");
        submitPledge(home, roundId, "org-01:cement", 10_000, "{'total_at_least_kw': 90000}");
        submitPledge(participant, roundId, "org-02:factory", 25_000, "{'requires_resource': 'org-01:battery'}");
        cluster.getOrganization(PARTICIPANT).replicas().forEach(ClusterReplica::kill);
        try {
            browser.setFragment("#/rounds/" + roundId);
            browser.waitForText("main", "Closing", "Waiting for org-02 (unreachable).", "org-02 Vote outstanding");
            browser.clickControl("Federation");
            browser.waitForText("#peers", "org-02 Unreachable");
        } finally {
            cluster.start();
        }
        browser.waitForText("#peers", "org-02 Direct");

        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#committed", "65 MW");
        browser.waitForText("#participants", "2 of 2 have applied the outcome");
        browser.waitForElementCount("#graph .edge", 2);
        respondToEffect(home, "org-01:battery", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        respondToEffect(participant, "org-02:factory", EffectResponse.EFFECT_RESPONSE_DECLINED);
        browser.waitForText(
                "main",
                "pledge org-02:factory Committed Its condition held Acknowledged",
                "resource org-01:battery Committed Its condition held Declined",
                "25 MW declined");
        browser.clickControl("Not counted 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.waitForText("#pledges tbody", "org-01:cement", "Condition unmet Total: 75 MW of the required 90 MW");
    }

    @Test
    void showsTheShortfallAndTheFailedConditionsOfAnAbortedRound() {
        putResource(home, "pump");
        putResource(home, "kiln");
        String roundId = openRound("short", measureTimeForPledges("short"));
        submitPledge(home, roundId, "org-01:pump", 45_000, "{'participants_at_least': 1}");
        submitPledge(home, roundId, "org-01:kiln", 30_000, "{'requires_resource': 'org-02:line'}");
        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText("main", "Aborted: target not met", "15 MW short of the target");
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
    void pagesThroughRoundsAndReportsAnUnknownOne() {
        IntStream.range(10, 40).forEach(index -> openRound("page-" + index, Duration.ofDays(1)));
        browser.waitForElementCount("#rounds tbody tr", 25);
        browser.clickControl("Next");
        browser.waitForText("#rounds", "Page 2", "org-01:page-39");

        browser.fillField("[name=lookup]", "never-opened\n");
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
        // Correct replicas produce no conflict, so the test adds one to the real status response.
        browser.runScript("""
                const fetchResponse = fetch;
                window.fetch = async (path, options) => {
                  const json = await (await fetchResponse(path, options)).json();
                  Object.assign(json.peers?.[0] ?? {}, { clock_skew_millis: 2500, conflicts: [{ description: args[0] }] });
                  return Response.json(json);
                };""", MARKUP);
        browser.waitForText("#alerts", "Conflicting certificates from org-02.");
        browser.clickControl("See the evidence");
        browser.waitForText("#conflicts", MARKUP);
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

        String secret = await(home.createToken(CreateTokenRequest.newBuilder()
                        .setName("analyst")
                        .setRole(Role.ROLE_AUDITOR)
                        .build()))
                .getSecret();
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

    private static void signIn(String organizationId, String token) {
        browser.loadPage(getConsoleUrl(organizationId));
        browser.runScript("sessionStorage.clear()");
        browser.loadPage(getConsoleUrl(organizationId));
        browser.fillField("#token", token + "\n");
    }

    private static String getConsoleUrl(String organizationId) {
        return cluster.getOrganization(organizationId).getUrls().getFirst() + "/";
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

    private static TrothClient createClient(String organizationId) {
        ClusterOrganization organization = cluster.getOrganization(organizationId);
        return TrothClient.newBuilder()
                .setUrls(organization.getUrls())
                .setCaFile(cluster.getCaFile())
                .setToken(organization.adminToken())
                .build();
    }

    /** Registers a resource of 100 MW. */
    private static void putResource(TrothClient client, String name) {
        await(client.putResource(PutResourceRequest.newBuilder()
                .setName(name)
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(100_000))
                .build()));
    }

    /**
     * Returns a time to the deadline that suits this machine: a multiple of what a round with a pledge from each
     * organization takes to set up now. That also warms up the replicas.
     */
    private static Duration measureTimeForPledges(String roundName) {
        String name = "rehearsal-of-" + roundName;
        putResource(home, name);
        putResource(participant, name);
        long startNanos = System.nanoTime();
        String roundId = openRound(name, Duration.ofDays(1));
        submitPledge(home, roundId, HOME + ":" + name, 1, "{'participants_at_least': 1}");
        submitPledge(participant, roundId, PARTICIPANT + ":" + name, 1, "{'participants_at_least': 1}");
        Duration setupTime = Duration.ofNanos(System.nanoTime() - startNanos);
        await(home.cancelRound(
                CancelRoundRequest.newBuilder().setRoundId(roundId).build()));
        return setupTime.multipliedBy(10).plusSeconds(5);
    }

    /** Opens a round for 60 MW, and returns its id. */
    private static String openRound(String name, Duration timeToDeadline) {
        long deadlineMillis = Instant.now().plus(timeToDeadline).toEpochMilli();
        long hourMillis = Duration.ofHours(1).toMillis();
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(60_000)
                .setDeadlineMillis(deadlineMillis)
                .setWindow(Window.newBuilder()
                        .setStartMillis(deadlineMillis + hourMillis)
                        .setEndMillis(deadlineMillis + 2 * hourMillis));
        return await(home.openRound(OpenRoundRequest.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .build()))
                .getId();
    }

    /** The pledge gets the resource's id. {@code conditionJson} has single quotes in place of double quotes. */
    private static void submitPledge(
            TrothClient client, String roundId, String resourceId, long kw, String conditionJson) {
        PledgeTerms.Builder terms =
                PledgeTerms.newBuilder().setResource(resourceId).setKw(kw);
        Json.parse(conditionJson.replace('\'', '"').getBytes(UTF_8), terms.getConditionBuilder());
        await(client.submitPledge(SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(Identifiers.getName(resourceId))
                .setTerms(terms)
                .build()));
    }

    private static void respondToEffect(TrothClient client, String effectId, EffectResponse response) {
        await(client.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId(effectId)
                .setResponse(response)
                .build()));
    }
}
