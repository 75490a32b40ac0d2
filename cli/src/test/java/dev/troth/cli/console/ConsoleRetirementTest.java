package dev.troth.cli.console;

import dev.troth.cli.CommandRunner;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsoleRetirementTest extends ConsoleScenario {
    @Test
    void showsARetiredParticipantAndNoOutcomeOfAnAbandonedRound() {
        putResource(participant, "plant");
        putResource(participant, "running");
        String finalizedId = openClosingRound(
                "running",
                id -> submitPledge(participant, id, "running", "{'resource': 'org-02:running', 'kw': 60000}"));
        new CommandRunner(cluster.getDirectory()).succeed("watch " + finalizedId + " --organization org-02");
        String roundId = openRound("lost", Duration.ofHours(1));
        submitPledge(participant, roundId, "plant", "{'resource': 'org-02:plant', 'kw': 40000}");

        new CommandRunner(cluster.getDirectory())
                .succeed("organization retire org-02 --organization org-01 --reason lost --force");

        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#participants", "org-02 Retired Retired");
        browser.setFragment("#/federation");
        browser.waitForText("#retirements", "org-02", "lost");
        signIn(PARTICIPANT, cluster.getOrganization(PARTICIPANT).adminToken());
        browser.waitForText("h1", "Rounds");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("main", "Abandoned: outcome unknown", "The home was retired before its outcome arrived");
        browser.waitForNoText("main", "Aborted", "Decided", "Not counted");
        browser.setFragment("#/decided");
        browser.waitForText("main tbody", "Abandoned: outcome unknown", "Unknown");
        browser.setFragment("#/rounds/" + finalizedId);
        browser.waitForText("main", "No news from the home, org-01 (retired).");
        browser.setFragment("#/resources/plant");
        browser.waitForText("main", "40 MW Consumed Not issued: deferred, abandoned");

        // This is the API's view after a third member has forwarded the outcome.
        browser.editResponses("""
                for (const round of [json, ...(json.rounds ?? [])].filter(({ id }) => id === args[0])) {
                  Object.assign(round, { status: 'FINALIZED', committed_kw: 90000, abandoned_by: ['org-02'] });
                }""", roundId);
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#committed", "Remaining Unknown Of 90 MW committed");
        browser.setFragment("#/decided");
        browser.waitForText("main tbody", "Finalized, with losses");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("main", "Abandoned by org-02.");
        browser.editResponses("if (json.id === args[0]) { json.pledge_count = 0; }", roundId);
        browser.setFragment("#/decided");
        browser.waitForText("main tbody", "Finalized");
        browser.setFragment("#/rounds/" + roundId);
        browser.waitForText("#committed", "90 MW");
        browser.waitForNoText("main", "Abandoned by");
        // The home may have committed a pledge that was still pending here.
        browser.waitForText("#committed", "At the decision; declines are not subtracted");

        // Only rules version 4 takes a report whose home is retired.
        browser.editResponses("""
                if (json.id === args[0]) { json.window.start = '2020-01-01T00:00:00Z'; }""", finalizedId);
        browser.setFragment("#/rounds/" + finalizedId);
        browser.waitForText("#pledges tbody", "org-02:running");
        browser.waitForNoText("main", "Report energy…");
        browser.editResponses("if (json.retirements) { json.rules_version = 4; }");
        browser.waitForText("main", "Report energy…");
    }
}
