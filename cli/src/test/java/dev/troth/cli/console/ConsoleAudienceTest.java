package dev.troth.cli.console;

import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ConsoleAudienceTest extends ConsoleScenario {
    /** The summary should name org-03 as omitted, as the {@code troth} command does. */
    @Test
    @Tag("known-issue")
    void showsAllOrganizationsAlthoughTheAudienceOmitsAMember() {
        String roundId = openRound("partial", Duration.ofHours(1));
        // Only a federation that began before rules version 4 omits members, and this cluster did not. The edited
        // product shows that the page has rendered an edited response.
        browser.editResponses("""
                if (json.id === args[0]) {
                  Object.assign(json, { omitted_organizations: ['org-03'], product: 'edited' });
                }""", roundId);

        browser.setFragment("#/rounds/" + roundId);

        browser.waitForText("main", "Product edited", "Organizations All Rules version");
        browser.waitForNoText("main", "org-03");
    }
}
