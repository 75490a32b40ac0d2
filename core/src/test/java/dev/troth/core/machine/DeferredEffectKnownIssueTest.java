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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Expected failures. The home's effect is deferred, because it needs the line of west, which is cut off at the decision. */
@Tag("known-issue")
class DeferredEffectKnownIssueTest extends ContingencyScenario {
    private static final long RETURN_MILLIS = DEADLINE + 60_000;

    @Test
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
    void countsADeferredEffectThatNeedsARetiredOwnerTowardRequiredKw() {
        putResources(1_200, "home:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setRequiredKw(800));
        submitAccepted(ROUND, "line", createFirm("east:line", 400));
        PledgeTerms.Builder dependent = createFirm("home:plant", 400);
        dependent
                .getConditionBuilder()
                .getAllOfBuilder()
                .addConditions(requirePledge("east:line"))
                .addConditions(requirePledge("west:line"));
        decideWithDeferredEffect(dependent);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "east:line");
        federation.execute("home", ADMIN, createRetire("east"));
        federation.runUntil(RETURN_MILLIS + 10_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
        federation.runUntil(WINDOW_START);

        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);
        assertThat(getRound(ROUND).hasStandDown()).isFalse();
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
