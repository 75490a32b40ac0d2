package dev.troth.cli.console;

import static dev.troth.client.TrothClient.await;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console acts on the pledge that the user chose, and states only what the API's responses support. */
class ConsoleAccuracyTest extends ConsoleScenario {
    private final LocalDate deliveryDate = LocalDate.now(ZoneOffset.UTC).plusDays(2);

    @Test
    void declinesTheDoubleClickedPledgeAndReportsAFailureAfterEscape() {
        putResource(home, "units");
        String roundId = openClosingRound("double-click", id -> {
            for (int number = 1; number <= 12; number++) {
                submitPledge(home, id, "unit-" + number, "{'resource': 'org-01:units', 'kw': 8000}");
            }
        });
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges", "No response 12");

        browser.clickElementTwice(
                "[aria-label='Decline org-01:unit-5']", 2, () -> browser.waitForElementCount("[name=reason]:focus", 1));
        browser.pressKeys("tripped", Keys.ENTER);
        browser.clickControl("Declined 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.waitForText("#pledges tbody", "org-01:unit-5 ");

        browser.clickControl("Remaining 11");
        browser.waitForElementCount("#pledges tbody tr", 11);
        browser.runScript("document.querySelector(args[0]).focus()", "[aria-label='Decline org-01:unit-7']");
        respondToEffect(home, "org-01:unit-1", EFFECT_RESPONSE_DECLINED);
        browser.waitForElementCount("#pledges tbody tr", 10);
        browser.pressKeys(Keys.ENTER);
        browser.waitForText(".prompt", "Decline org-01:unit-7,");

        browser.runScript("""
                const fetchResponse = fetch;
                const { promise, reject } = Promise.withResolvers();
                window.failDecline = () => reject(new TypeError());
                window.fetch = (path, options) => (path.endsWith('/response') ? promise : fetchResponse(path, options));""");
        browser.fillField("[name=reason]", "tripped\n");
        browser.pressKeys(Keys.ESCAPE);
        browser.runScript("failDecline()");
        browser.waitForText(".prompt", "The decline is unconfirmed");
    }

    @Test
    void declinesTheFirstClickedPledgeAfterTwoSeparateClicks() {
        putResource(home, "turbines");
        String roundId = openClosingRound("slow-clicks", id -> {
            for (int number = 1; number <= 12; number++) {
                submitPledge(home, id, "t" + number, "{'resource': 'org-01:turbines', 'kw': 8000}");
            }
        });
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges", "No response 12");

        browser.clickElementTwice(
                "[aria-label='Decline org-01:t6']", 1, () -> browser.waitForElementCount("[name=reason]:focus", 1));
        browser.runScript("await new Promise(requestAnimationFrame)");
        browser.pressKeys("tripped", Keys.ENTER);

        browser.clickControl("Declined 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.waitForText("#pledges tbody", "org-01:t6 ");
    }

    @Test
    void showsNoRemainingPowerThatMayOmitAnOwnDecline() {
        putResource(participant, "remote");
        String roundId = openClosingRound("unreported", id -> {
            submitPledge(participant, id, "large", "{'resource': 'org-02:remote', 'kw': 60000}");
            submitPledge(participant, id, "small", "{'resource': 'org-02:remote', 'kw': 5000}");
        });
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#committed", "Committed 65 MW");
        respondToEffect(participant, "org-02:small", EFFECT_RESPONSE_DECLINED);
        browser.waitForText("#committed", "Remaining 60 MW");

        runWhilePaused(cluster.getOrganization(HOME).replicas(), () -> {
            respondToEffect(participant, "org-02:large", EFFECT_RESPONSE_DECLINED);
            browser.waitForText("#committed", "Remaining Unknown");
        });
    }

    @Test
    void namesTheMissingPowerOfAResourceAndTheRealDisposition() {
        List.of("generators", "needy", "flexible").forEach(name -> putResource(home, name));
        String requirement = "{'requires_resource': 'org-01:generators', 'min_kw': 30000}";
        String roundId = openClosingRound("missing", id -> {
            submitPledge(home, id, "g1", "{'resource': 'org-01:generators', 'kw': 10000}");
            submitPledge(home, id, "g2", "{'resource': 'org-01:generators', 'kw': 15000}");
            submitPledge(home, id, "org-01:needy", 10_000, requirement);
            submitPledge(
                    home,
                    id,
                    "org-01:flexible",
                    60_000,
                    "{'any_of': {'conditions': [" + requirement + ", {'participants_at_least': 1}]}}");
        });
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges", "Condition unmet");
        browser.waitForText(
                "#graph footer", "org-01:needy requires 30 MW on resource org-01:generators (5 MW missing).");
        browser.clickControl("org-01:g1");
        browser.waitForText("#graph svg", "org-01:flexible");
        browser.waitForNoText("#graph footer", "org-01:flexible");

        browser.editResponses("""
                if (json.pledges?.length > 1) {
                  Object.assign(json.pledges[0], { disposition: 'ROUND_ABORTED', effect_response: 'DECLINED' });
                  json.pledges[1].disposition = 'SURPLUS';
                }""");
        browser.waitForText(
                "#pledges",
                "Round aborted Released with the round. Its decline had no part in the decision",
                "Surplus Released under the cap: not needed, or not confirmed in time");
    }

    @Test
    void showsTheEffectsOfEveryRoundOfAWindowUntilItEnds() {
        putResource(home, "busy");
        Instant windowStart = Instant.now().plus(Duration.ofHours(2));
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            Instant deadline = Instant.now().plus(TIME_TO_DEADLINE);
            for (int number = 1; number <= 6; number++) {
                String roundId =
                        openRound("busy-" + number, deadline.plusMillis(number), windowStart, Duration.ofHours(1));
                putResource(home, "base-" + number);
                submitPledge(
                        home, roundId, "base-" + number, "{'resource': 'org-01:base-" + number + "', 'kw': 60000}");
                submitPledge(home, roundId, "busy-" + number, "{'resource': 'org-01:busy', 'kw': 10000}");
            }
        }
        browser.setFragment("#/resources/busy");
        browser.waitForText("#escrow tbody", "100 MW 60 MW 0 MW");
        respondToEffect(home, "org-01:busy-6", EFFECT_RESPONSE_DECLINED);
        browser.waitForText("#holders tbody tr:last-child", "org-01:busy-6", "Declined");

        // A commitment from before rules version 5 names only four rounds.
        String mergeHolders = """
                if (json.holders?.length === 6) {
                  const [{ round_id, pledge_id, ...holder }] = json.holders.splice(4);
                  json.holders.push({ ...holder, kw: 20000 });
                }""";
        browser.editResponses(mergeHolders);
        browser.waitForText("#holders tbody tr:last-child", "Other rounds", "Declined: 10 MW");

        // This is the API's view of a decline under rules version 1, after the upgrade.
        browser.clickControl("Rounds");
        browser.waitForText("h1", "Rounds");
        browser.editResponses(mergeHolders + """
                json.notices &&= [];
                if (json.pledges) json.rules_version = 1;
                if (json.clock_time && window.clockTime) json.clock_time = clockTime;""");
        browser.setFragment("#/resources/busy");
        browser.waitForText("#holders tbody tr:last-child", "Other rounds", "Declined: 10 MW");

        browser.runScript(
                "window.clockTime = args[0]",
                windowStart.plus(Duration.ofHours(2)).toString());
        browser.waitForText("#escrow", "Nothing is held");
    }

    @Test
    void showsTheDeclineOfADeliveryWhoseResourceNoLongerListsTheAgent() {
        List.of("kept", "reassigned").forEach(name -> putResource(home, name, "aggregator"));
        openClosingRound("reassignment", id -> {
            submitPledge(home, id, "kept", "{'resource': 'org-01:kept', 'kw': 60000}");
            submitPledge(home, id, "reassigned", "{'resource': 'org-01:reassigned', 'kw': 60000}");
        });
        signIn(HOME, createToken(home, "aggregator", Role.ROLE_AGENT));
        browser.clickControl("Deliveries");
        browser.waitForElementCount("#deliveries tbody tr", 2);

        Resource resource = await(home.getResource(
                GetResourceRequest.newBuilder().setName("reassigned").build()));
        await(home.putResource(PutResourceRequest.newBuilder()
                .setName("reassigned")
                .setIfVersion(resource.getVersion())
                .setTerms(resource.getTerms().toBuilder().clearAgents().addAgents("successor"))
                .build()));
        respondToEffect(home, "org-01:kept", EFFECT_RESPONSE_DECLINED);
        respondToEffect(home, "org-01:reassigned", EFFECT_RESPONSE_DECLINED);
        browser.waitForText("#cancelled", "org-01:kept Declined", "org-01:reassigned Declined");
    }

    @Test
    void namesTheOtherRequirementsOfPledgesThatRequireEachOther() {
        List.of("left", "right").forEach(name -> putResource(home, name));
        String roundId = openClosingRound("mutual", id -> {
            submitPledge(home, id, "org-01:left", 1_000, "{'requires_resource': 'org-01:right'}");
            submitPledge(
                    home,
                    id,
                    "org-01:right",
                    1_000,
                    "{'all_of': {'conditions': [{'requires_pledge': 'org-01:left'}, {'total_at_least_kw': 900000}]}}");
        });
        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText(
                "#pledges",
                "No pledge on org-01:right holds. These 2 pledges require each other, and together need total ≥ 900 MW"
                        + " for org-01:right");
    }

    @Test
    void listsAndDeclinesAPendingPledge() {
        runWithPendingPledge("unanswered", () -> {
            browser.waitForText("#pledges", "Pending", "Decline…");
            browser.clickControl("Decline…");
            browser.fillField("[name=reason]", "tripped\n");
            browser.waitForText("#pledges tbody", "Declined");
        });
    }

    private void runWithPendingPledge(String name, Runnable action) {
        putResource(participant, name);
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        try (var freeze = BlockTimeFreeze.begin(cluster)) {
            String roundId = openRound(name, TIME_TO_DEADLINE);
            await(participant.getRound(GetRoundRequest.newBuilder()
                    .setRoundId(roundId)
                    .setWaitMillis(1)
                    .build()));
            runWhilePaused(cluster.getOrganization(HOME).replicas(), () -> {
                var _ = participant.submitPledge(SubmitPledgeRequest.newBuilder()
                        .setRoundId(roundId)
                        .setName(name)
                        .setTerms(PledgeTerms.newBuilder()
                                .setResource(PARTICIPANT + ":" + name)
                                .setKw(1000))
                        .build());
                browser.setFragment("#/rounds/" + roundId);
                browser.waitForText("#pledges tbody", "Pending");
                freeze.close();
                action.run();
            });
        }
    }

    @Test
    void reportsThatACancelledRoundWasNotOpenedAgain() {
        submitRoundForm();
        browser.waitForText("h1", "org-01:repeated");
        await(home.cancelRound(
                CancelRoundRequest.newBuilder().setRoundId("org-01:repeated").build()));
        submitRoundForm();
        browser.waitForText("#review", "exists and has aborted, so nothing was opened");
    }

    @Test
    void warnsOfABundleThatPrecedesTheSettlement() {
        putResource(participant, "silent");
        String roundId = openRound("unsettled", Duration.ofHours(1));
        submitPledge(participant, roundId, "silent", "{'resource': 'org-02:silent', 'kw': 1000}");
        runWhilePaused(cluster.getOrganization(PARTICIPANT).replicas(), () -> {
            await(home.cancelRound(
                    CancelRoundRequest.newBuilder().setRoundId(roundId).build()));
            browser.setFragment("#/rounds/" + roundId);
            browser.runScript("HTMLAnchorElement.prototype.click = () => {}");
            browser.clickControl("Download bundle");
            browser.waitForText("main", "before the round was settled", "--allow-unsettled");
        });
    }

    private void submitRoundForm() {
        browser.clickControl("Rounds");
        browser.clickControl("Open a round");
        browser.fillField("#name", "repeated");
        browser.fillField("#target", "10");
        browser.fillField("#deadline", deliveryDate + " 12:00");
        browser.fillField("#start", deliveryDate + " 13:00");
        browser.fillField("#end", deliveryDate + " 14:00");
        browser.fillField("#decideBy", deliveryDate + " 15:00");
        browser.clickControl("Review");
        browser.waitForText("#review", "An undecided round aborts earlier, when delivery ends.");
        browser.clickControl("Open the round");
    }
}
