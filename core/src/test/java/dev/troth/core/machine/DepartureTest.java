package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.proto.Retirement;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** East leaves after a round that West's cheaper pledge has cleared. */
class DepartureTest extends Scenario {
    private static final String ROUND = "home:peak";

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesBeforeTheWindowOfAWithdrawnOrSurplusPledge(boolean isWithdrawn) {
        submitPledges(createRoundTerms(50));
        if (isWithdrawn) {
            federation.execute("east", AGENT, createWithdraw(ROUND, "p"));
        }
        federation.runUntil(DEADLINE + 1_000);
        federation.execute("west", AGENT, createResponse("west:p", EFFECT_RESPONSE_ACKNOWLEDGED));

        assertThat(requestDeparture("east").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);

        federation.runFor(120_000);
        assertThat(getRound(ROUND).getAssuredKw()).isEqualTo(50);
        assertThat(getRound(ROUND).getRetiredParticipantsList()).isEmpty();
        assertThat(federation.getOrganization("west").warnings).isEmpty();
        assertThat(requestDeparture("west").getWaitingFor()).contains("the last delivery window");
        assertThat(requestDeparture("home").getWaitingFor()).contains("the last delivery window");
    }

    @Test
    void waitsWhileOnStandbyAndThenForTheWindowOfTheCall() {
        submitPledges(createRoundTerms(50).setStandbyKw(50));
        federation.runUntil(DEADLINE + 1_000);
        assertThat(requestDeparture("east").getWaitingFor()).contains("the pledges to round");

        federation.execute("west", AGENT, createResponse("west:p", EFFECT_RESPONSE_DECLINED));
        federation.runFor(1_000);
        federation.storeCheckpoints();

        assertThat(listEffects("east")).hasSize(1);
        assertThat(requestDeparture("east").getWaitingFor()).contains("the last delivery window");
    }

    private void submitPledges(RoundTerms.Builder terms) {
        putResources(50, "east:plant", "west:plant");
        openRound(ROUND, terms.setCapKw(50));
        submitAccepted(ROUND, "p", createFirm("west:plant", 50));
        submitAccepted(
                ROUND, "p", createFirm("east:plant", 50).setPricePerMwh(9).setStandby(terms.getStandbyKw() > 0));
    }

    private Retirement requestDeparture(String organizationId) {
        CommandResult result = federation.execute(organizationId, ADMIN, createRetire(organizationId));
        return ((CommandResult.OfRetirement) result).retirement();
    }
}
