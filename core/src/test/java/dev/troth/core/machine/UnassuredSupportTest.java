package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.WarningReason.WARNING_REASON_CONDITION_AT_RISK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Command;
import dev.troth.proto.Condition;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition needs east's acknowledged effect, whose acknowledgement then expires or whose owner is retired. */
class UnassuredSupportTest extends ContingencyScenario {
    @ParameterizedTest
    @ValueSource(strings = {"west:plant", "east:plant"})
    void callsNoStandbyThatRestsOnAnExpiredAcknowledgement(String conditionalResourceId) {
        decideWithStandby(conditionalResourceId, /* hasAlternative= */ true);
        acknowledgeSupport(1_000);
        federation.runUntil(WINDOW_START + 5_000);
        assertThat(getRound(ROUND).getCalledKw()).isZero();

        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
        federation.runFor(1_000);

        assertThat(getPledge("north:unconditional").getCalled()).isTrue();
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(400);
    }

    @Test
    void callsNoStandbyThatRestsOnARetiredOwner() {
        decideWithStandby("west:plant", /* hasAlternative= */ true);
        acknowledgeSupport(0);
        federation.execute("home", ADMIN, createRetire("east"));
        federation.runFor(20_000);

        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
        federation.runFor(5_000);

        assertThat(getPledge("north:unconditional").getCalled()).isTrue();
        assertThat(getRound(ROUND).getCalledKw()).isEqualTo(400);
    }

    @Test
    void callsTheConditionalStandbyAfterARenewal() {
        decideWithStandby("west:plant", /* hasAlternative= */ false);
        acknowledgeSupport(1_000);
        federation.runUntil(WINDOW_START + 5_000);
        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
        federation.runFor(30_000);
        assertThat(getRound(ROUND).getCalledKw()).isZero();

        acknowledgeSupport(HOUR);
        federation.runFor(1_000);

        assertThat(getPledge("west:conditional").getCalled()).isTrue();
    }

    @Test
    void cancelsNoDependentIfARenewalFollowsTheDecline() {
        declineBesideAnExpiredAcknowledgement();
        federation.runFor(2_000);

        acknowledgeSupport(HOUR);
        federation.runFor(1_000);

        assertThat(getPledge("west:conditional").getCalled()).isTrue();
        assertThat(listNotices()).extracting(EffectNotice::getEffectId).containsExactly("home:plant");
    }

    @Test
    void warnsTheDependentAndCancelsItAfterFiveSecondsWithoutARenewal() {
        declineBesideAnExpiredAcknowledgement();
        federation.runFor(500);
        assertThat(federation.getOrganization("north").warnings.getLast().getReason())
                .isEqualTo(WARNING_REASON_CONDITION_AT_RISK);

        federation.runFor(4_700);

        assertThat(getPledge("north:dependent").getConditionLost()).isTrue();
        assertThat(getRound(ROUND).getCalledKw()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"home", "east"})
    void activatesADeferredEffectOnlyAfterARenewal(String ownerId) {
        deferUntilWestReturns(ownerId);
        assertThat(getPledge(ownerId + ":dependent").getEffectIssued()).isFalse();

        acknowledgeSupport(HOUR);
        federation.runFor(1_000);

        assertThat(getPledge(ownerId + ":dependent").getEffectIssued()).isTrue();
    }

    @Test
    void expiresADeferredEffectWithoutARenewal() {
        deferUntilWestReturns("home");

        federation.runUntil(DEADLINE + 130_000);

        assertThat(getPledge("home:dependent").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_EXPIRED);
        assertThat(getRound(ROUND).getSettled()).isTrue();
    }

    private void decideWithStandby(String conditionalResourceId, boolean hasAlternative) {
        putResources(400, "home:plant", "east:plant", "west:plant", "north:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(400).setCapKw(400).setStandbyKw(800));
        submitAccepted(ROUND, "plant", createFirm("home:plant", 400));
        submitAccepted(ROUND, "support", createFirm("east:line", 400));
        submitAccepted(
                ROUND,
                "conditional",
                createStandby(conditionalResourceId, 10).setCondition(requirePledge("east:support")));
        if (hasAlternative) {
            submitAccepted(ROUND, "unconditional", createStandby("north:plant", 20));
        }
        federation.runUntil(DEADLINE + 1_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:plant");
    }

    /** North's effect needs the whole target, and the only standby needs east's effect. */
    private void declineBesideAnExpiredAcknowledgement() {
        putResources(400, "home:plant", "west:plant", "north:plant");
        putResource("east:line", createResourceTerms(400).setProduct("line"));
        openRound(ROUND, createRoundTerms(800).setCapKw(800).setStandbyKw(400));
        submitAccepted(ROUND, "plant", createFirm("home:plant", 400));
        submitAccepted(
                ROUND,
                "dependent",
                createFirm("north:plant", 400)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(800)));
        submitAccepted(ROUND, "support", createFirm("east:line", 400));
        submitAccepted(
                ROUND, "conditional", createStandby("west:plant", 10).setCondition(requirePledge("east:support")));
        federation.runUntil(DEADLINE + 1_000);
        respond(EFFECT_RESPONSE_ACKNOWLEDGED, "home:plant", "north:dependent");
        acknowledgeSupport(1_000);
        federation.runUntil(WINDOW_START + 1_000);
        respond(EFFECT_RESPONSE_DECLINED, "home:plant");
    }

    private static PledgeTerms.Builder createStandby(String resourceId, long pricePerMwh) {
        return createFirm(resourceId, 400).setPricePerMwh(pricePerMwh).setStandby(true);
    }

    /** The effect of {@code ownerId} needs west's and east's, whose acknowledgement expires while west is cut off. */
    private void deferUntilWestReturns(String ownerId) {
        putResources(40, "home:plant", "east:plant", "west:plant");
        openRound(
                ROUND,
                createRoundTerms(10)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(DEADLINE + 15_000)
                                .setEndMillis(DEADLINE + 120_000)));
        submitAccepted(ROUND, "support", createFirm("east:plant", 10));
        submitAccepted(ROUND, "absent", createFirm("west:plant", 10));
        submitAccepted(
                ROUND,
                "dependent",
                createFirm(Identifiers.join(ownerId, "plant"), 10)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(30)));
        federation.isolate("west", DEADLINE + 30_000);
        federation.runUntil(DEADLINE + 10_000);
        assertThat(getPledge(ownerId + ":dependent").getDeferred()).isTrue();
        acknowledgeSupport(1_000);
        federation.runUntil(DEADLINE + 40_000);
    }

    private void acknowledgeSupport(long validForMillis) {
        Command.Builder command = createResponse("east:support", EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
        command.getRespondToEffectBuilder().setValidForMillis(validForMillis);
        assertThat(getRefusal(federation.execute("east", AGENT, command.build()))
                        .getMessage())
                .isEmpty();
        federation.runFor(REPLY_MILLIS);
    }
}
