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

import dev.troth.proto.EffectNotice;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The home's effect is deferred, because it needs the line of west, which is cut off at the decision. */
class DeferredEffectKnownIssueTest extends ContingencyScenario {
    private static final long RETURN_MILLIS = DEADLINE + 60_000;

    @Test
    void activatesAnEffectWhileANoticeWaitsForAnOwnerOfStandby() {
        declineWhileAnOwnerOfStandbyIsPaused(createFirm("home:line", 400).setCondition(requirePledge("west:line")));

        federation.runUntil(RETURN_MILLIS + 5_000);

        assertThat(getPledge("home:dependent").getEffectIssued()).isTrue();
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasNoticeSent)).isFalse();
        federation.runUntil(RETURN_MILLIS + 14_000);
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(400);
    }

    @Test
    void activatesNoEffectThatNeedsTheDeclinedPledgeWhileTheNoticeWaits() {
        PledgeTerms.Builder dependent = createFirm("home:line", 400);
        dependent
                .getConditionBuilder()
                .getAllOfBuilder()
                .addConditions(requirePledge("west:line"))
                .addConditions(requirePledge("home:tripping"));
        declineWhileAnOwnerOfStandbyIsPaused(dependent);

        federation.runUntil(RETURN_MILLIS + 14_000);

        assertThat(hasRoundEvent(ROUND, RoundEvent::hasActivated)).isFalse();
        assertThat(getPledge("home:dependent").getConditionLost()).isTrue();
    }

    /** The answer of north would allow a call, but the target holds without it, and it would restore no effect. */
    @Test
    void sendsTheNoticeWithoutAwaitingAnOwnerThatCannotRestoreAWithheldEffect() {
        putResources(2_000, "home:plant", "north:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setCapKw(1_600).setStandbyKw(400));
        submitAccepted(ROUND, "second", createFirm("home:plant", 400).setCondition(requirePledge("west:line")));
        PledgeTerms.Builder standby =
                PledgeTerms.newBuilder().setPricePerMwh(10).setStandby(true);
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("home:plant", 200).mergeFrom(standby.build()).setCondition(requirePledge("north:reserve")));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("north:plant", 200).mergeFrom(standby.build()).setCondition(requirePledge("home:reserve")));
        decideWithEffectThatNeedsEast();
        retireEast();
        federation.pause("north", RETURN_MILLIS + 60_000);

        declineTrippingPlant();

        assertThat(getRound(ROUND).getAvailableStandbyKw()).isEqualTo(400);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasNoticeSent)).isTrue();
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

    @Test
    void omitsADeferredEffectThatNeedsARetiredOwnerFromRemainingKw() {
        decideWithEffectThatNeedsEast(createRoundTerms(800));
        retireEast();
        assertThat(getPledge("home:dependent").getConditionLost()).isTrue();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(800);

        declineTrippingPlant();
        federation.runUntil(WINDOW_START);

        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(400);
        assertThat(federation.getOrganization("home").notices)
                .extracting(EffectNotice::getReason)
                .contains(NoticeReason.NOTICE_REASON_TARGET_LOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsADeferredEffectThatNeedsARetiredOwnerFromMaxKw(boolean declinesFirst) {
        decideWithStandbyThatFitsOnlyWithoutTheDeferredEffect(createRoundTerms(800));

        if (declinesFirst) {
            declineTrippingPlant();
            retireEast();
        } else {
            retireEast();
            declineTrippingPlant();
        }
        federation.runUntil(WINDOW_START);

        assertThat(getPledge("home:dependent").getEffectIssued()).isFalse();
        assertThat(getPledge("home:reserve").getEffectIssued()).isTrue();
        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(900);
    }

    /** Expected failure: 900 kW would act after the call, which is within {@code max_kw} and reaches {@code required_kw}. */
    @Test
    @Tag("known-issue")
    void standsDownBeforeTheCallThatTheCancellationWouldAllow() {
        decideWithStandbyThatFitsOnlyWithoutTheDeferredEffect(
                createRoundTerms(800).setRequiredKw(800));
        declineTrippingPlant();

        retireEast();

        assertThat(getRound(ROUND).getStandDown().getReason()).isEqualTo("400 kW remain of required_kw=800");
    }

    private void decideWithStandbyThatFitsOnlyWithoutTheDeferredEffect(RoundTerms.Builder terms) {
        putResources(1_700, "home:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, terms.setMaxKw(1_200).setStandbyKw(500));
        submitAccepted(
                ROUND,
                "reserve",
                createFirm("home:plant", 500).setPricePerMwh(10).setStandby(true));
        decideWithEffectThatNeedsEast();
    }

    private void declineWhileAnOwnerOfStandbyIsPaused(PledgeTerms.Builder dependent) {
        putResources(1_000, "home:plant", "north:plant");
        putResource("home:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setMaxKw(900).setStandbyKw(600));
        submitAccepted(
                ROUND,
                "large",
                createFirm("north:plant", 500).setPricePerMwh(10).setStandby(true));
        submitAccepted(
                ROUND, "small", createFirm("home:plant", 100).setPricePerMwh(20).setStandby(true));
        decideWithDeferredEffect(dependent);
        federation.runUntil(RETURN_MILLIS - 3_000);
        federation.pause("north", RETURN_MILLIS + 60_000);
        respond(EFFECT_RESPONSE_DECLINED, "home:tripping");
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
        decideWithEffectThatNeedsEast();
    }

    private void decideWithEffectThatNeedsEast() {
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
