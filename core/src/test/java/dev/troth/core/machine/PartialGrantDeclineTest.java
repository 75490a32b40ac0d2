package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundEvent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Declines of shared pledges that the grant does not cover. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_5")
class PartialGrantDeclineTest extends Scenario {
    private static final String ROUND_ID = "home:peak";

    PartialGrantDeclineTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void createResources() {
        putResources(100, "home:plant", "east:plant", "west:plant");
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runFor(120_000);
        Promises.checkAll(federation);
    }

    @Test
    void leavesTheGrantToASiblingIfTheDeclinedPledgeNeverFitted() {
        declineLargePledge();
        federation.runUntil(DEADLINE + 20_000);

        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasParked)).isTrue();
        assertThat(getPledge("east:small").getEffectIssued()).isTrue();
    }

    @Test
    void leavesTheGrantToASiblingIfItCoveredEitherPledge() {
        openRound(ROUND_ID, createRoundTerms(60));
        submitAccepted(ROUND_ID, "first", createShared("east:plant", 50));
        submitAccepted(ROUND_ID, "second", createShared("east:plant", 50));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 10));
        putResources(50, "east:plant");
        federation.pause("west", DEADLINE + 5_000);
        federation.runUntil(DEADLINE + 1_000);
        declinePledge("east:second");
        federation.runUntil(DEADLINE + 6_000);

        assertThat(getPledge("east:first").getEffectIssued()).isTrue();
    }

    @Test
    void leavesTheGrantToASiblingIfTheDeclinedPledgeWasNotRequested() {
        declineBesideAFalseCondition(50, "east:conditional");
        federation.runFor(20_000);

        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasParked)).isTrue();
        assertThat(getPledge("east:plain").getEffectIssued()).isTrue();
    }

    @Test
    void givesNoRivalTheDeclinedGrantThatASiblingCouldUse() {
        openRound("north:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 5_000));
        submitAccepted("north:later", "excess", createShared("east:plant", 51));
        submitAccepted("north:later", "fitting", createShared("east:plant", 49));
        declineBesideAFalseCondition(100, "east:plain");
        federation.runFor(20_000);

        assertThat(getRound("north:later").getCommittedKw()).isEqualTo(49);
    }

    @Test
    void withholdsDeclinedKwFromARivalWhileTheRoundIsParked() {
        openRound("north:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 5_000));
        submitAccepted("north:later", "excess", createShared("east:plant", 21));
        declineBesideAFalseCondition(50, "east:conditional");
        federation.runUntil(DEADLINE + 5_500);

        assertThat(getRound("north:later").getAbortReason()).isEqualTo(AbortReason.ABORT_REASON_TARGET_NOT_MET);
        assertThat(getResource("east:plant").getEscrow(0).getLockedKw()).isEqualTo(30);
    }

    @Test
    void consumesTheGrantIfNoSiblingFitsInIt() {
        openRound(ROUND_ID, createRoundTerms(40));
        openRound("north:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 10_000));
        submitAccepted(ROUND_ID, "large", createShared("east:plant", 70));
        submitAccepted(ROUND_ID, "small", createShared("east:plant", 30));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 10));
        submitAccepted("north:later", "whole", createShared("east:plant", 40));
        submitAccepted("north:later", "remainder", createShared("east:plant", 10));
        putResources(40, "east:plant");
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 40);
        // The home has requested 100 kW, and has not read the report of 40 kW.
        federation.pause("home", DEADLINE + 1_000);
        federation.runUntil(DEADLINE + 500);
        declinePledge("east:small");
        federation.runUntil(DEADLINE + 20_000);

        assertThat(getRound("north:later").getCommittedKw()).isEqualTo(10);
    }

    @Test
    void lowersTheCapacityByTheWholeGrantOnceEveryPledgeIsDeclined() {
        declineLargePledge();
        declinePledge("east:small");

        assertThat(getRefusal(putResource("east:plant", createResourceTerms(60)))
                        .getMessage())
                .isEmpty();
    }

    /** The derating precedes the home's next request, follows it, or follows the parking. */
    @ParameterizedTest
    @CsvSource({"50, 0", "50, 500", "50, 4000", "70, 0", "70, 500", "70, 4000", "30, 500"})
    void leavesTheRemainingCapacityToASiblingAfterADerating(long declinedKw, long delayMillis) {
        long siblingKw = 100 - declinedKw;
        openRound(ROUND_ID, createRoundTerms(siblingKw + 100));
        submitAccepted(ROUND_ID, "failed", createShared("east:plant", declinedKw));
        submitAccepted(ROUND_ID, "sibling", createShared("east:plant", siblingKw));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 100));
        federation.pause("west", DEADLINE + 8_000);
        federation.runUntil(DEADLINE + 1_000);
        declinePledge("east:failed");
        federation.runFor(delayMillis);

        putResources(siblingKw, "east:plant");
        federation.runUntil(DEADLINE + 20_000);

        assertThat(getPledge("east:sibling").getEffectIssued()).isTrue();
        assertThat(hasRoundEvent(ROUND_ID, RoundEvent::hasParked)).isTrue();
    }

    @Test
    void givesARivalNothingByADerating() {
        openRound(ROUND_ID, createRoundTerms(150));
        openRound("north:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 15_000));
        submitAccepted("north:later", "rival", createShared("east:plant", 1));
        submitAccepted(ROUND_ID, "failed", createShared("east:plant", 50));
        submitAccepted(ROUND_ID, "sibling", createShared("east:plant", 50));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 100));
        federation.pause("west", DEADLINE + 8_000);
        federation.runUntil(DEADLINE + 1_000);
        declinePledge("east:failed");
        federation.runFor(500);

        putResources(90, "east:plant");
        federation.runUntil(DEADLINE + 20_000);

        assertThat(getPledge("east:sibling").getEffectIssued()).isTrue();
        assertThat(getRound("north:later").getAbortReason()).isEqualTo(AbortReason.ABORT_REASON_TARGET_NOT_MET);
    }

    @Test
    void answersAnEarlyRequestThatArrivesBetweenADeclineAndANewPledge() {
        openRound(ROUND_ID, createRoundTerms(50));
        openRound("home:sample", createRoundTerms(1).setDeadlineMillis(START + 3_000));
        submitAccepted(ROUND_ID, "declined", createShared("east:plant", 50));
        submitAccepted("home:sample", "sample", createFirm("east:plant", 1));
        // The measured round trip gives the early request a lead of 900 ms.
        federation.delayLinks("east", 370);
        federation.runUntil(DEADLINE - 2_000);
        federation.delayLinks("east", 0);
        federation.getOrganization("east").clockOffsetMillis = 1_000;
        while (federation.getTimeMillis() < DEADLINE
                && !hasRoundEvent(ROUND_ID, RoundEvent::hasGrantsRequested)
                && !hasEarlyPoolRequest("home", "east")) {
            federation.runFor(1);
        }
        // A message takes 25 to 35 ms. The pause puts the decline and the offer in one block of the home.
        federation.runFor(24);
        declinePledge("east:declined");
        federation.runFor(12);
        submitPledge(ROUND_ID, "new", createShared("east:plant", 50));
        federation.pause("home", federation.getTimeMillis() + 50);
        federation.runUntil(DEADLINE + 1_000);

        assertThat(getPledge("east:new").getEffectIssued()).isTrue();
    }

    /** An earlier round leaves a grant of 40 kW, and the round waits for west. */
    private void declineLargePledge() {
        openRound("north:earlier", createRoundTerms(60).setDeadlineMillis(DEADLINE - 3_000));
        openRound(ROUND_ID, createRoundTerms(40));
        submitAccepted("north:earlier", "earlier", createShared("east:plant", 60));
        submitAccepted(ROUND_ID, "large", createShared("east:plant", 70));
        submitAccepted(ROUND_ID, "small", createShared("east:plant", 30));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 10));
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 1_000);
        declinePledge("east:large");
    }

    /** The grant is 50 kW, and the round waits for west. */
    private void declineBesideAFalseCondition(long capacityKw, String pledgeId) {
        Condition.Builder falseCondition = Condition.newBuilder().setTotalAtLeastKw(1_000);
        openRound(ROUND_ID, createRoundTerms(60));
        submitAccepted(ROUND_ID, "plain", createShared("east:plant", 50));
        submitAccepted(ROUND_ID, "conditional", createShared("east:plant", 30).setCondition(falseCondition));
        submitAccepted(ROUND_ID, "needed", createFirm("west:plant", 10));
        putResources(capacityKw, "east:plant");
        federation.pause("west", DEADLINE + 6_000);
        federation.runUntil(DEADLINE + 1_000);
        declinePledge(pledgeId);
    }

    private void declinePledge(String pledgeId) {
        assertThat(getRefusal(federation.execute("east", AGENT, createResponse(pledgeId, EFFECT_RESPONSE_DECLINED)))
                        .getMessage())
                .isEmpty();
    }
}
