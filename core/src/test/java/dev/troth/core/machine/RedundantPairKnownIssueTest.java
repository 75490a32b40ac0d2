package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Command;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** East's agent is a redundant pair that sends what {@code EffectRunner} sends. West's pledge requires east's. */
@Tag("known-issue")
class RedundantPairKnownIssueTest extends Scenario {
    private static final String ROUND_ID = "home:r";
    private static final long START_MILLIS = createWindow(1, 2).getStartMillis();

    @BeforeEach
    void acknowledgeBothEffects() {
        putResources(400, "east:plant", "west:plant");
        openRound(ROUND_ID, createRoundTerms(600));
        submitAccepted(ROUND_ID, "p", createFirm("east:plant", 400));
        submitAccepted(ROUND_ID, "p", createFirm("west:plant", 200).setCondition(requirePledge("east:p")));
        federation.runUntil(DEADLINE + 1_000);
        acknowledgeEffect("east", "");
        acknowledgeEffect("west", "");
    }

    @Test
    void keepsAnEffectAssuredAfterItsClaimantHasDied() {
        federation.runUntil(START_MILLIS - 5_000);
        acknowledgeEffect("east", "a");

        assertAssuredWithoutWarningInTheWindow();
        assertThat(getPledge("east:p").getInstance()).isEqualTo("a");
    }

    @Test
    void keepsAnEffectAssuredThatItsPairCannotClaim() {
        assertAssuredWithoutWarningInTheWindow();
        assertThat(getPledge("east:p").getInstance()).isEmpty();
    }

    private void acknowledgeEffect(String organizationId, String instance) {
        Command.Builder command = createResponse(organizationId + ":p", EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
        command.getRespondToEffectBuilder().setInstance(instance);
        assertThat(getRefusal(federation.execute(organizationId, AGENT, command.build()))
                        .getMessage())
                .isEmpty();
    }

    private void assertAssuredWithoutWarningInTheWindow() {
        federation.runUntil(START_MILLIS + 600_000);

        assertThat(getRound(ROUND_ID).getAssuredKw()).isEqualTo(600);
        assertThat(federation.getOrganization("west").warnings).isEmpty();
        assertThat(federation.getOrganization("west").notices).isEmpty();
    }
}
