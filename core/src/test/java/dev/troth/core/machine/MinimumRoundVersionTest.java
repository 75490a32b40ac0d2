package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.TestFederation.SCRIPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    @ValueSource(strings = {"north", SCRIPTED})
    void refusesAnAudienceThatNamesSuchAMember(String memberId) {
        RoundTerms.Builder terms = createTerms().addAudience("west").addAudience(memberId);

        ApiError refusal = getRefusal(federation.execute("home", OPERATOR, createOpen("home:r", terms)));

        assertThat(refusal.getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
        assertThat(refusal.getMessage())
                .isEqualTo("audience needs rules version 4, which has the warnings; start, upgrade or leave out "
                        + memberId);
        openRound("home:r", createTerms().addAudience("west"));
        assertThat(getRound("home:r").getRulesVersion()).isEqualTo(4);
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
