package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test asserts a wrong result, and fails once that is fixed. */
@Tag("known-issue")
class DispatchKnownIssueTest extends Scenario {
    private static final String ROUND_ID = "home:peak";

    @Test
    void declinesAnUnissuedEffectAsUnacknowledgedAlthoughACallRestoresItsCondition() {
        putResources(400, "home:factory", "home:peaker", "east:battery", "west:plant");
        openRound(
                ROUND_ID, createRoundTerms(400).setCapKw(600).setStandbyKw(400).setAcknowledgeWithinMillis(8_000));
        Condition.Builder condition = Condition.newBuilder();
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource("east:battery");
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource("home:peaker");
        submitAccepted(ROUND_ID, "plant", createFirm("west:plant", 400));
        submitAccepted(ROUND_ID, "battery", createFirm("east:battery", 100));
        submitAccepted(ROUND_ID, "factory", createFirm("home:factory", 100).setCondition(condition));
        submitAccepted(
                ROUND_ID,
                "peaker",
                createFirm("home:peaker", 400).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE - 2_000);
        federation.pause("east", DEADLINE + HOUR);
        runUntilEffect("west");
        federation.pause("west", DEADLINE + HOUR);

        runUntilEffect("home");
        federation.execute("home", AGENT, createResponse("home:peaker", EFFECT_RESPONSE_ACKNOWLEDGED));
        federation.runFor(4_000);

        assertThat(listEffects("home")).extracting(Effect::getId).containsExactly("home:peaker");
        assertThat(getPledge("home:factory").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    @Test
    void countsAPledgeThatItsOwnerRefusedWhenItRetiredTheHome() {
        putResources(60, "east:plant");
        openRound(ROUND_ID, createRoundTerms(60).setConfirmFirmPledges(false));
        submitPledge(ROUND_ID, "pending", createFirm("east:plant", 60));
        // The offer arrives, and its answer does not.
        federation.runFor(40);
        federation.isolate("east", DEADLINE + HOUR);

        federation.execute("east", ADMIN, createRetire("home"));
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("east:pending").getRefusal().getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(getRound(ROUND_ID).getCommittedKw()).isEqualTo(60);
    }

    private void runUntilEffect(String organizationId) {
        while (listEffects(organizationId).isEmpty()) {
            assertThat(federation.getTimeMillis()).isLessThan(DEADLINE + 120_000);
            federation.runFor(REPLY_MILLIS);
        }
    }
}
