package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.TestFederation.SCRIPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The federation began with version 1. North is at version 3, and the scripted member has never sent a message. */
final class MinimumRoundVersionTest extends Scenario {
    MinimumRoundVersionTest() {
        super(Rules.VERSION_1);
    }

    @BeforeEach
    void upgradeMembers() {
        activateRules("home", Rules.VERSION_5);
        activateRules("east", Rules.VERSION_5);
        activateRules("west", Rules.VERSION_4);
        activateRules("north", Rules.VERSION_3);
    }

    @Test
    void omitsAndNamesTheMembersThatAreNotKnownToHaveVersion4() throws VerificationException {
        openRound("home:r", createTerms());
        federation.storeCheckpoints();

        assertThat(getRound("home:r").getRulesVersion()).isEqualTo(4);
        assertThat(getRound("home:r").getOmittedOrganizationsList()).containsExactly("north", SCRIPTED);
        assertThat(federation.getOrganization("home").sent.get("north")).noneMatch(StreamMessage::hasAnnounce);
        Promises.checkReplay(federation, federation.getOrganization("home"), "home:r");

        activateRules("north", Rules.VERSION_4);
        openRound("home:later", createTerms());

        assertThat(getRound("home:later").getOmittedOrganizationsList()).containsExactly(SCRIPTED);
    }

    @ParameterizedTest
    @CsvSource({"north, 3", SCRIPTED + ", 1"})
    @Tag("known-issue")
    void opensARoundWithoutWarningsIfItsAudienceNamesSuchAMember(String memberId, int expectedVersion) {
        openRound("home:r", createTerms().addAudience(memberId));

        assertThat(getRound("home:r").getRulesVersion()).isEqualTo(expectedVersion);
    }

    private static RoundTerms.Builder createTerms() {
        return createRoundTerms(10).setDeadlineMillis(Requests.START + 60_000);
    }

    private void activateRules(String organizationId, Rules rules) {
        federation.getOrganization(organizationId).rules = rules;
        federation.executeCommands(organizationId, ADMIN, List.of());
        federation.runFor(2_500);
    }
}
