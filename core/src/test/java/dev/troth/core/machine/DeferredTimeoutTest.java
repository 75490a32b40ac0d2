package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.proto.DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.Effect;
import dev.troth.protocol.Identifiers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The factory's effect is deferred, because the battery's owner is paused. The plant's owner pauses after the outcome. */
class DeferredTimeoutTest extends ContingencyScenario {
    @ParameterizedTest
    @ValueSource(strings = {"home:peaker", "north:peaker"})
    void issuesADeferredEffectWhoseConditionACallRestoresAtItsTimeout(String peakerId) {
        decideWithDeferredFactory(peakerId);

        runUntilEffect(Identifiers.getOrganizationId(peakerId));
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, peakerId);
        federation.runFor(4_000);

        assertThat(listEffects("home")).extracting(Effect::getId).contains("home:factory");
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:factory");
        federation.runFor(20_000);
        assertThat(getPledge("home:factory").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @Test
    void timesOutADeferredEffectOnceTheCalledOwnerIsOverdue() {
        decideWithDeferredFactory("north:peaker");
        federation.pause("north", DEADLINE + 600_000);

        federation.runFor(17_000);

        assertThat(listEffects("home")).isEmpty();
        assertThat(getPledge("home:factory").getDeclineCause()).isEqualTo(DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    @Test
    void activatesWithoutTheFreshnessOfAnOwnerWhosePledgesAreAllLost() {
        putResources(400, "home:factory", "north:mill", "east:battery", "west:plant", "west:pump");
        openRound(ROUND, createRoundTerms(400).setCapKw(800).setStandbyKw(400));
        submitAccepted(ROUND, "plant", createFirm("west:plant", 400));
        submitAccepted(ROUND, "pump", createFirm("west:pump", 100));
        submitAccepted(
                ROUND,
                "mill",
                createFirm("north:mill", 100)
                        .setCondition(Condition.newBuilder().setRequiresResource("west:pump")));
        submitAccepted(ROUND, "battery", createFirm("east:battery", 100));
        submitAccepted(
                ROUND,
                "factory",
                createFirm("home:factory", 100)
                        .setCondition(Condition.newBuilder().setRequiresResource("east:battery")));
        federation.runUntil(DEADLINE - 2_000);
        federation.pause("east", DEADLINE + 8_000);
        runUntilEffect("west");
        respond(EFFECT_RESPONSE_DECLINED, "west:pump");
        assertThat(listEffects("home")).isEmpty();

        runUntilEffect("home");
        federation.runFor(2_000);

        assertThat(getPledge("north:mill").getConditionLost()).isTrue();
    }

    private void decideWithDeferredFactory(String peakerId) {
        putResources(400, "home:factory", peakerId, "east:battery", "west:plant");
        openRound(ROUND, createRoundTerms(400).setCapKw(600).setStandbyKw(400).setAcknowledgeWithinMillis(8_000));
        Condition.Builder condition = Condition.newBuilder();
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource("east:battery");
        condition.getAnyOfBuilder().addConditionsBuilder().setRequiresResource(peakerId);
        submitAccepted(ROUND, "plant", createFirm("west:plant", 400));
        submitAccepted(ROUND, "battery", createFirm("east:battery", 100));
        submitAccepted(ROUND, "factory", createFirm("home:factory", 100).setCondition(condition));
        submitAccepted(
                ROUND, "peaker", createFirm(peakerId, 400).setPricePerMwh(90).setStandby(true));
        federation.runUntil(DEADLINE - 2_000);
        federation.pause("east", DEADLINE + 600_000);
        runUntilEffect("west");
        federation.pause("west", DEADLINE + 600_000);
    }

    private void runUntilEffect(String organizationId) {
        while (listEffects(organizationId).isEmpty()) {
            assertThat(federation.getTimeMillis()).isLessThan(DEADLINE + 120_000);
            federation.runFor(REPLY_MILLIS);
        }
    }
}
