package dev.troth.cli.console;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static dev.troth.client.TrothClient.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.cli.CommandRunner;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** The console shows what became of each commitment, and lets an operator decline one. */
class ConsoleEffectsTest extends ConsoleScenario {
    private static final String ALWAYS = "{'participants_at_least': 1}";

    private BlockTimeFreeze freeze;

    @AfterEach
    void endFreeze() {
        if (freeze != null) {
            freeze.close();
        }
    }

    @Test
    void showsWhatRemainsInEveryViewAfterAnOperatorDeclines() {
        putResource(home, "battery");
        putResource(home, "mill");
        putResource(participant, "factory");
        String roundId = openClosingRound("trip", id -> {
            submitPledge(home, id, "org-01:battery", 40_000, "{'requires_pledge': 'org-02:factory'}");
            submitPledge(home, id, "org-01:mill", 20_000, ALWAYS);
            submitPledge(participant, id, "org-02:factory", 25_000, ALWAYS);
        });
        signIn(PARTICIPANT, createToken(participant, "night-shift", Role.ROLE_OPERATOR));
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#committed", "Committed 85 MW No loss reported");

        browser.clickControl("Decline…");
        browser.waitForText(".prompt", "Decline org-02:factory, 25 MW on org-02:factory?");
        browser.waitForElementCount("[name=reason]:focus", 1);
        browser.pressKeys("breaker 7 tripped", Keys.ENTER);
        browser.waitForText("#committed", "Remaining 20 MW Of 85 MW committed; 40 MW below the target");
        browser.waitForText("#pledges tbody", "Declined Committed, but its owner reports no delivery");
        browser.waitForNoText("#pledges", "Decline…", "Decline the pledge");
        byte[] blocks = await(participant.listBlocks(ListBlocksRequest.newBuilder()
                        .setFirstHeight(1)
                        .setLimit(10_000)
                        .build()))
                .toByteArray();
        assertThat(blocks).as("the log").containsSequence("breaker 7 tripped".getBytes(UTF_8));
        browser.setFragment("#/resources/factory");
        browser.waitForText("#holders", "25 MW Consumed Declined");
        browser.setFragment("#/decided");
        browser.waitForText("#rounds", roundId + " Finalized, now below target 60 MW 20 MW 85 MW");

        signInAtHome();
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("h1", "Finalized, now below target");
        browser.waitForText("#participants", "60 MW 60 MW 20 MW", "25 MW 25 MW 0 MW");
        browser.waitForText("#graph", "40 MW · Condition lost", "25 MW · Declined");
        browser.clickControl("Remaining 1");
        browser.waitForElementCount("#pledges tbody tr", 1);
        browser.setFragment("#/resources/battery");
        browser.waitForText("#holders", "40 MW Consumed Condition lost");
        browser.setFragment("#/resources/mill");
        browser.waitForText("#holders", "20 MW Consumed Issued; round below target");

        respondToEffect(home, "org-01:mill", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        browser.clickControl("Deliveries");
        browser.waitForText("#cancelled", "40 MW org-01:trip org-01:battery Condition lost No response");
        browser.waitForText("#deliveries", "20 MW org-01:trip org-01:mill Issued; round below target Acknowledged");
        browser.waitForNoText("#deliveries", "org-02:factory", "org-01:battery");
    }

    @Test
    void showsDeferredEffectsThatThenAreLateOrExpire() {
        List.of("anchor", "dependent", "short-anchor", "short-dependent").forEach(name -> putResource(home, name));
        List.of("line", "short-line").forEach(name -> putResource(participant, name));
        Duration shortWindow = Duration.ofSeconds(20);
        freeze = BlockTimeFreeze.begin(cluster);
        Instant deadline = Instant.now().plus(TIME_TO_DEADLINE);
        String longId = openRound("long", deadline, deadline.minusSeconds(1), Duration.ofHours(1));
        String shortId = openRound("short", deadline, deadline, shortWindow);
        for (String prefix : List.of("", "short-")) {
            String roundId = prefix.isEmpty() ? longId : shortId;
            submitPledge(participant, roundId, "org-02:" + prefix + "line", 5_000, ALWAYS);
            submitPledge(home, roundId, "org-01:" + prefix + "anchor", 70_000, ALWAYS);
            submitPledge(
                    home,
                    roundId,
                    "org-01:" + prefix + "dependent",
                    10_000,
                    "{'requires_pledge': 'org-02:" + prefix + "line'}");
        }

        runWhilePaused(cluster.getOrganization(PARTICIPANT).replicas(), () -> {
            // The home closes both rounds, and then their grace period ends within the short window.
            freeze.advanceTo(deadline);
            browser.setFragment("#/rounds/" + shortId);
            browser.waitForText("main", "Waiting for org-02");
            freeze.advanceTo(deadline.plus(shortWindow.dividedBy(2)));
            browser.setFragment("#/rounds/" + longId);
            browser.waitForText(
                    "main",
                    "Decided after delivery began.",
                    "Deferred: 10 MW in 1 pledge. Unapplied: 5 MW in 1 pledge. Late: 70 MW in 1 pledge.",
                    "org-02:line Deferred Not issued until the organizations that it rests on confirm Not told to act");
            browser.setFragment("#/resources/dependent");
            browser.waitForText("#holders", "10 MW Consumed Not issued");
            freeze.close();
            sleepUninterruptibly(Duration.between(Instant.now(), deadline.plus(shortWindow)));
        });

        browser.waitForText("#holders", "10 MW Consumed Issued late");
        browser.setFragment("#/rounds/" + shortId);
        browser.waitForText(
                "#pledges",
                "Expired Due after the window ended, and never issued Not told to act",
                "Condition lost Something that it rests on was declined or has expired Not told to act");
        browser.waitForText("main", "Finalized, with losses", "Remaining 70 MW Of 85 MW committed; meets the target");
    }

    @Test
    void declinesBeforeTheOutcomeWhileTheHomeIsPaused() {
        putResource(participant, "pump");
        freeze = BlockTimeFreeze.begin(cluster);
        String roundId = openRound("early", TIME_TO_DEADLINE);
        submitPledge(participant, roundId, "org-02:pump", 70_000, ALWAYS);

        runWhilePaused(cluster.getOrganization(HOME).replicas(), () -> {
            freeze.close();
            signIn(PARTICIPANT, createToken(participant, "day-shift", Role.ROLE_OPERATOR));
            browser.setFragment("#/rounds/" + roundId);
            browser.waitForText("h1", "Deadline passed");
            browser.clickControl("Decline…");
            browser.fillField("[name=reason]", "seal failed\n");
            browser.waitForText("#pledges tbody", "Declined");
        });

        browser.waitForText("main", "Aborted: target not met", "Declined before the decision, and left out");
    }

    @Test
    void neverPresentsAnUnreportedLossAsCommitted() {
        putResource(home, "kiln");
        String roundId = openClosingRound("old-rules", id -> submitPledge(home, id, "org-01:kiln", 70_000, ALWAYS));
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges", "No response");
        // This is the API's view of a version 1 round, whose home never reports what remains.
        browser.editResponses("""
                for (const round of json.rounds ?? (json.pledges ? [json] : [])) {
                  Object.assign(round, { rules_version: 1, remaining_kw: undefined });
                }""");
        browser.waitForText("#committed", "declines are not subtracted");

        respondToEffect(home, "org-01:kiln", EffectResponse.EFFECT_RESPONSE_DECLINED);
        browser.waitForText("main", "Finalized, with losses", "Declined: 70 MW", "Remaining Unknown");
        browser.setFragment("#/decided");
        browser.waitForText("#rounds", roundId + " Finalized 60 MW Not tracked 70 MW");
    }

    @Test
    void showsAssuredPowerAndWarningsUntilEveryEffectIsAcknowledged() {
        putResource(home, "boiler");
        putResource(participant, "cable");
        String roundId = openClosingRound("silence", id -> {
            submitPledge(participant, id, "org-02:cable", 25_000, ALWAYS);
            submitPledge(home, id, "org-01:boiler", 40_000, "{'requires_pledge': 'org-02:cable'}");
        });
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#pledges", "No response 2");
        respondToEffect(home, "org-01:boiler", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);

        browser.waitForText(
                "main",
                "Not acknowledged or not reachable: org-02. The target is at risk.",
                "Assured 0 MW",
                "Committed 65 MW No loss reported");
        browser.setFragment("#/decided");
        browser.waitForText("[data-key='" + roundId + "']", "65 MW 65 MW 0 MW Unconfirmed: org-02");
        browser.setFragment("#/resources/boiler");
        browser.waitForText("#holders", "Consumed Issued", "Condition at risk; unconfirmed: org-02");
        browser.clickControl("Deliveries");
        browser.waitForText("[data-key='org-01:boiler']", "Issued Acknowledged Condition at risk; unconfirmed: org-02");

        respondToEffect(participant, "org-02:cable", EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED);
        browser.waitForNoText("[data-key='org-01:boiler']", "at risk", "CLEARED");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#assured", "Assured 65 MW");
        browser.waitForNoText("main", "Not acknowledged or not reachable:");
    }

    @Test
    void showsAnExpiredAcknowledgement() {
        putResource(home, "pump");
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            Instant deadline = Instant.now().plus(TIME_TO_DEADLINE);
            String roundId = openRound("expiry", deadline, deadline, Duration.ofHours(1));
            submitPledge(home, roundId, "org-01:pump", 60_000, ALWAYS);
        }
        await(home.awaitOutcome("org-01:expiry"));
        await(home.respondToEffect(RespondToEffectRequest.newBuilder()
                .setEffectId("org-01:pump")
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .setValidForMillis(1_000)
                .build()));

        browser.clickControl("Deliveries");

        browser.waitForText("[data-key='org-01:pump']", "Acknowledgement expired");
        assertThat(new CommandRunner(cluster.getDirectory()).succeed("show org-01:expiry"))
                .contains("ACKNOWLEDGED; ACKNOWLEDGEMENT EXPIRED");
    }

    @Test
    void downloadsTheBundleOfADecidedRound() {
        String roundId = openRound("evidence", Duration.ofHours(1));
        await(home.cancelRound(
                CancelRoundRequest.newBuilder().setRoundId(roundId).build()));
        browser.setFragment("#/rounds/" + roundId);
        // The test reads the file's content in place of saving it.
        browser.runScript("""
                URL.createObjectURL = (blob) => (window.savedBlob = blob) && '';
                HTMLAnchorElement.prototype.click = function () { document.body.dataset.savedName = this.download; };""");

        browser.clickControl("Download bundle");
        browser.waitForElementCount("[data-saved-name='evidence.bundle']", 1);
        assertThat(browser.runScript("return savedBlob.text()")).asString().contains(roundId);
    }
}
