package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The home's effect is deferred, because it needs the line of west, which is cut off at the decision. */
class DeferredEffectKnownIssueTest extends ContingencyScenario {
    private static final long RETURN_MILLIS = DEADLINE + 60_000;

    /** Expected failure. */
    @Test
    @Tag("known-issue")
    void activatesNoEffectWhileANoticeWaitsForAnOwnerOfStandby() {
        putResources(1_000, "home:plant", "north:plant");
        putResource("home:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setMaxKw(900).setStandbyKw(600));
        submitAccepted(
                ROUND,
                "large",
                createFirm("north:plant", 500).setPricePerMwh(10).setStandby(true));
        submitAccepted(
                ROUND, "small", createFirm("home:plant", 100).setPricePerMwh(20).setStandby(true));
        decideWithDeferredEffect(createFirm("home:line", 400).setCondition(requirePledge("west:line")));
        federation.runUntil(RETURN_MILLIS - 3_000);
        federation.pause("north", RETURN_MILLIS + 60_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
        federation.runUntil(RETURN_MILLIS + 5_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "west:line");
        federation.runUntil(RETURN_MILLIS + 10_000);

        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
        federation.runUntil(RETURN_MILLIS + 14_000);
        assertThat(getPledge("home:dependent").getEffectIssued()).isTrue();
    }

    @Test
    void standsDownIfADeclineLeavesRequiredKwOnlyWithAnEffectThatNeedsARetiredOwner() {
        decideWithEffectThatNeedsEast(createRoundTerms(800).setRequiredKw(800));
        retireEast();
        assertThat(getRound(ROUND).hasStandDown()).isFalse();

        declineTrippingPlant();

        assertThat(getRound(ROUND).getStandDown().getReason()).isEqualTo("400 kW remain of required_kw=800");
    }

    @Test
    void standsDownIfTheRetirementFollowsTheDecline() {
        decideWithEffectThatNeedsEast(createRoundTerms(800).setRequiredKw(800));
        declineTrippingPlant();
        assertThat(getRound(ROUND).hasStandDown()).isFalse();

        retireEast();

        assertThat(getRound(ROUND).getStandDown().getReason()).isEqualTo("400 kW remain of required_kw=800");
    }

    /** Expected failure: 400 kW can act, so the round should send {@code TARGET_LOST}. */
    @Test
    @Tag("known-issue")
    void countsADeferredEffectThatNeedsARetiredOwnerTowardRemainingKw() {
        decideWithEffectThatNeedsEast(createRoundTerms(800));
        retireEast();

        declineTrippingPlant();
        federation.runUntil(WINDOW_START);

        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
    }

    private void retireEast() {
        federation.execute("home", ADMIN, createRetire("east"));
        federation.runFor(5_000);
    }

    private void declineTrippingPlant() {
        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
        federation.runFor(5_000);
    }

    private void decideWithEffectThatNeedsEast(RoundTerms.Builder terms) {
        putResources(1_200, "home:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, terms);
        submitAccepted(ROUND, "line", createFirm("east:line", 400));
        PledgeTerms.Builder dependent = createFirm("home:plant", 400);
        dependent
                .getConditionBuilder()
                .getAllOfBuilder()
                .addConditions(requirePledge("east:line"))
                .addConditions(requirePledge("west:line"));
        decideWithDeferredEffect(dependent);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:line");
        federation.runUntil(DEADLINE + 30_000);
    }

    private void decideWithDeferredEffect(PledgeTerms.Builder dependent) {
        putResource("west:line", createResourceTerms(400).setProduct("line"));
        submitAccepted(ROUND, "base", createFirm("home:plant", 400));
        submitAccepted(ROUND, "tripping", createFirm("home:plant", 400));
        submitAccepted(ROUND, "line", createFirm("west:line", 400));
        submitAccepted(ROUND, "dependent", dependent);
        federation.isolate("west", RETURN_MILLIS);
        federation.runUntil(DEADLINE + 10_000);
        assertThat(getPledge("home:dependent").getDeferred()).isTrue();
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:base", "home:tripping");
    }
}
