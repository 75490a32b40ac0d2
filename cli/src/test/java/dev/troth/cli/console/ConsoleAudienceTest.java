package dev.troth.cli.console;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConsoleAudienceTest extends ConsoleScenario {
    @Test
    void namesTheMembersThatTheAudienceOmits() {
        String roundId = openRound("partial", Duration.ofHours(1));
        // Only a federation that began before rules version 4 omits members, and this cluster did not. The edited
        // product shows that the page has rendered an edited response.
        browser.editResponses("""
                if (json.id === args[0]) {
                  Object.assign(json, { omitted_organizations: ['org-03'], product: 'edited' });
                }""", roundId);

        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText(
                "main", "Product edited", "Organizations All except org-03, not known to have rules version 4");
    }

    @Test
    void namesTheMembersThatLackTheAnnouncementUntilItIsSent() {
        String roundId = openRound("deferred", Duration.ofHours(1));
        // Filling a member's memory takes thousands of rounds, so FullMemberTest covers the field itself.
        browser.editResponses("""
                if (json.id === args[0] && !window.isAnnounced) {
                  json.unannounced_organizations = ['org-02', '<b>org-03</b>'];
                }""", roundId);

        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText(
                "main", "Cannot pledge yet org-02, <b>org-03</b>: unreachable, or without memory for more rounds");
        browser.runScript("window.isAnnounced = true");
        browser.waitForNoText("main", "Cannot pledge yet");
    }

    @Test
    void namesUnreachableMembersAndASearchThatGaveUp() {
        String roundId = openRound("unreachable", Duration.ofHours(1));
        // AdministrationTest and MeritOrderTest cover the fields themselves.
        browser.editResponses("""
                if (json.id === args[0]) {
                  const abort = { status: 'ABORTED', abort_reason: 'TARGET_NOT_MET', search_limited: true, decided_at: json.deadline };
                  Object.assign(json, window.isAborted ? abort : { unreachable_organizations: ['org-03'] });
                }""", roundId);

        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText("main", "Cannot pledge org-03: unreachable, or without this home as a member");
        browser.runScript("window.isAborted = true");
        browser.waitForText("main", "Aborted: search gave up", "gave up at its step limit, although one may exist");
    }
}
