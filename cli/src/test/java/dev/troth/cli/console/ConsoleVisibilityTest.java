package dev.troth.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.cli.BlockTimeFreeze;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.Role;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The console presents nothing that is unknown, stale or filtered as a current fact. */
class ConsoleVisibilityTest extends ConsoleScenario {
    @Test
    void showsLinksAsUnknownAndReplicasAsSilentWithoutAMajority() {
        browser.clickControl("Federation");
        browser.waitForText("#peers", "org-02 Direct " + Rules.DEFAULT.getVersion());
        browser.waitForText("#replicas", "replica-1 This replica", "replica-2 Reporting", "replica-3 Reporting");
        Object release = browser.runScript("return document.querySelector('#replicas td:nth-child(3)').textContent");
        assertThat(release).asString().isNotIn("", "Unknown", "0.1.0");

        List<ClusterReplica> others = cluster.getReplicas().stream().skip(1).toList();
        runWhilePaused(others, () -> {
            browser.waitForText("#peers", "org-02 Unknown " + Rules.DEFAULT.getVersion(), "Unknown Unknown");
            browser.waitForText("#reachable", "Unknown", "No recent report on 1 link");
            browser.waitForText("#skew", "Unknown");
            browser.waitForText("#replicas", "replica-2 Silent " + release, "replica-3 Silent " + release);
            browser.waitForText("main", "Leader Unknown", "Skew from the majority Unknown");
        });
        browser.waitForText("#peers", "org-02 Direct");
    }

    @Test
    void qualifiesARoundWhoseHomeIsUnreachable() {
        String roundId = openRound("cut-off", Duration.ofHours(1));
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.clickControl(roundId);
        browser.waitForText("main", "By the clock of org-01", "No accepted pledges of org-02.");

        runWhilePaused(cluster.getOrganization(HOME).replicas(), () -> {
            browser.waitForText(
                    "main",
                    "Open when last heard",
                    "No news from the home, org-01 (unreachable).",
                    "By our clock; that of org-01 is unknown");
            browser.clickControl("Rounds");
            browser.waitForText("#rounds", roundId + " Open when last heard");
            browser.clickControl("Federation");
            browser.waitForText("#peers", "org-01 Unreachable");
        });
        browser.waitForText("#peers", "org-01 Direct");
    }

    @Test
    void marksDataAsStaleWhileAReadHangsWithoutAnError() {
        browser.waitForNoText("#rounds", "Loading");
        browser.editResponses("if (json.rounds) await new Promise(() => {});");

        browser.waitForText("#alerts", "Updates have stopped: a response is overdue.");
        browser.waitForElementCount("main.stale", 1);
    }

    @Test
    void namesTheScopeOfAnAgentAndMakesNoTotalsOfItsPledges() {
        putResource(home, "own-plant", "plant-agent");
        putResource(home, "other-plant");
        String roundId = openRound("filtered", Duration.ofHours(1));
        submitPledge(home, roundId, "org-01:other-plant", 50_000, "{'participants_at_least': 1}");
        signIn(HOME, createToken(home, "plant-agent", Role.ROLE_AGENT));
        browser.clickControl(roundId);
        browser.waitForText("#pledges", "No accepted pledges on the resources of agent plant-agent.");

        submitPledge(home, roundId, "org-01:own-plant", 5_000, "{'requires_resource': 'org-01:other-plant'}");
        browser.waitForText("#pledges", "Pledges on the resources of agent plant-agent", "org-01:own-plant");
        browser.waitForText("#pledged", "55 MW");
        browser.waitForText("#graph", "org-01:other-plant Not visible here");
        browser.waitForElementCount("#participants", 0);
        browser.clickControl("Resources");
        browser.waitForText("#resources", "Operated by agent plant-agent", "org-01:own-plant");
        browser.fillField("[name=search]", "plant");
        browser.waitForText("#resources", "1 of 1 in this list match.");
    }

    @Test
    void showsTheCeilingOfALoweredResourceAndAPendingPledge() {
        putResource(home, "derated", "derating-agent");
        String roundId = openRound("pending", Duration.ofHours(1));
        submitPledge(home, roundId, "org-01:derated", 5_000, "{'participants_at_least': 1}");
        signIn(HOME, createToken(home, "derating-agent", Role.ROLE_AGENT));
        browser.clickControl("Resources");
        browser.runScript("""
                await fetch('/v1/resources/derated', {
                  method: 'PUT',
                  headers: { authorization: `Bearer ${sessionStorage.getItem('troth.token')}` },
                  body: JSON.stringify({ capacity_kw: 30000, agents: ['derating-agent'], if_version: 1 }),
                });""");
        browser.waitForText("#resources", "org-01:derated 30 MW 100 MW");
        browser.clickControl("org-01:derated");
        browser.waitForText("main", "Capacity 30 MW Ceiling set by an admin 100 MW", "5 MW Firm –");

        // A real pledge is pending only if it arrives in the 3 s before a paused home counts as unreachable.
        browser.editResponses("json.holders?.forEach((holder) => (holder.pending = true));");
        browser.waitForText("#holders", "5 MW Pending as firm");
    }

    @Test
    void showsTheAmountsThatConditionsRequire() {
        List.of("base", "strict", "lenient", "large").forEach(name -> putResource(home, name));
        String roundId;
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            roundId = openRound(
                    "amounts",
                    Instant.now().plus(TIME_TO_DEADLINE),
                    Instant.now().plus(Duration.ofDays(1)),
                    Duration.ofHours(1));
            submitPledge(home, roundId, "base", "{'resource': 'org-01:base', 'kw': 40000}");
            submitPledge(home, roundId, "org-01:strict", 10_000, "{'requires_pledge': 'org-01:base'}");
            submitPledge(
                    home, roundId, "org-01:lenient", 70_000, "{'requires_pledge': 'org-01:base', 'min_kw': 20000}");
            submitPledge(
                    home, roundId, "org-01:large", 10_000, "{'requires_resource': 'org-01:base', 'min_kw': 30000}");
            submitPledge(
                    home, roundId, "smaller", "{'resource': 'org-01:base', 'kw': 20000, 'replaces': 'org-01:base'}");
        }
        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText(
                "#pledges",
                "pledge org-01:base Condition unmet Pledge org-01:base does not hold with 40 MW",
                "pledge org-01:base ≥ 20 MW Committed",
                "resource org-01:base ≥ 30 MW Condition unmet Less than 30 MW holds on org-01:base");
        browser.clickControl("org-01:smaller");
        browser.waitForText(
                "#graph footer",
                "org-01:strict requires 40 MW at org-01:smaller.",
                "org-01:large requires 30 MW on resource org-01:base (10 MW missing).");
        browser.waitForElementCount("#graph .edge", 3);
        browser.waitForElementCount("#graph .edge.insufficient", 2);
    }

    @Test
    void leavesASharedPledgeThatNoLongerFitsOutOfTheChart() {
        putResource(home, "contested");
        Instant windowStart = Instant.now().plus(Duration.ofHours(2));
        String later = openRound("later", Instant.now().plus(Duration.ofHours(1)), windowStart, Duration.ofHours(1));
        try (var _ = BlockTimeFreeze.begin(cluster)) {
            String earlier =
                    openRound("earlier", Instant.now().plus(TIME_TO_DEADLINE), windowStart, Duration.ofHours(1));
            String terms = "{'resource': 'org-01:contested', 'kw': 100000, 'escrow': 'SHARED'}";
            submitPledge(home, earlier, "winner", terms);
            submitPledge(home, later, "loser", terms);
        }
        browser.setFragment("#/resources/contested");

        browser.waitForText("#holders", "org-01:loser 100 MW Shared, does not fit", "100 MW Consumed Issued");
        browser.waitForText("#escrow tbody", "100 MW 100 MW 0 MW 0 MW 0 MW 0 MW");
        browser.waitForText(".step-chart", "0 MW 50 MW 100 MW");
        browser.setFragment("#/rounds/" + later);
        browser.waitForText("#holding", "shared pledges can lose their capacity");
    }
}
