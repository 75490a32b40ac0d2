package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.PledgeTerms;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A deferred effect needs the lines of east, which is retired under rules version 4, and of west, which is cut off. */
class StandDownAtActivationTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final long RETURN_MILLIS = DEADLINE + 600_000;

    StandDownAtActivationTest() {
        super(Rules.VERSION_4);
    }

    @Test
    void standsDownIfTheActivationWithholdsAnEffectThatRequiredKwNeeds() {
        retireOwnerAndActivateRules(/* requiredKw= */ 800);

        assertThat(getRound(ROUND).getStandDown().getReason()).isEqualTo("400 kW remain of required_kw=800");
    }

    @Test
    void continuesIfRequiredKwHoldsWithoutTheWithheldEffect() {
        retireOwnerAndActivateRules(/* requiredKw= */ 400);
        federation.runUntil(RETURN_MILLIS + 20_000);

        assertThat(getRound(ROUND).hasStandDown()).isFalse();
        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
    }

    private void retireOwnerAndActivateRules(long requiredKw) {
        putResources(1_200, "home:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        putResource("west:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setRequiredKw(requiredKw));
        submitAccepted(ROUND, "base", createFirm("home:plant", 400));
        submitAccepted(ROUND, "tripping", createFirm("home:plant", 400));
        submitAccepted(ROUND, "line", createFirm("east:line", 400));
        submitAccepted(ROUND, "line", createFirm("west:line", 400));
        PledgeTerms.Builder dependent = createFirm("home:plant", 400);
        dependent
                .getConditionBuilder()
                .getAllOfBuilder()
                .addConditions(requirePledge("east:line"))
                .addConditions(requirePledge("west:line"));
        submitAccepted(ROUND, "dependent", dependent);
        federation.isolate("west", RETURN_MILLIS);
        federation.runUntil(DEADLINE + 10_000);
        federation.execute("east", AGENT, createResponse("east:line", EFFECT_RESPONSE_ACKNOWLEDGED));
        federation.runFor(REPLY_MILLIS);
        federation.execute("home", AGENT, createResponse("home:tripping", EFFECT_RESPONSE_DECLINED));
        federation.execute("home", ADMIN, createRetire("east"));
        federation.runUntil(DEADLINE + 60_000);
        assertThat(getPledge("home:dependent").getDeferred()).isTrue();
        assertThat(getRound(ROUND).hasStandDown()).isFalse();

        federation.getOrganization("home").rules = Rules.VERSION_5;
        federation.executeCommands("home", ADMIN, List.of());
        federation.runFor(REPLY_MILLIS);
    }
}
