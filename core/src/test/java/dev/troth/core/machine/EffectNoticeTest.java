package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createCaller;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.Role.ROLE_AGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Pledge;
import dev.troth.proto.Precommit;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Votes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Declines, expired effects and notices at a participant. */
class EffectNoticeTest extends ScriptedHome {
    EffectNoticeTest() {
        super(Rules.NEWEST);
    }

    @Test
    void allowsADeclineOnlyOnceAWithdrawalIsTooLate() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        submitPledge(ROUND_ID, "p", createFirm("east:plant", 40));
        assertThat(declineEffect(AGENT, "p").getRetryable()).isTrue();
        sendMessage(createAcceptance());
        assertThat(declineEffect(AGENT, "p").getMessage()).contains("withdraw pledge east:p instead");
        federation.runUntil(DEADLINE);

        assertThat(declineEffect(createCaller("other", ROLE_AGENT), "p").getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(declineEffect(OPERATOR, "p").getMessage()).isEmpty();
        assertThat(declineEffect(AGENT, "p").getMessage()).isEmpty();

        assertThat(listSent()).filteredOn(StreamMessage::hasEffectReport).hasSize(1);
        assertThat(getRefusal(federation.execute("east", AGENT, createWithdraw(ROUND_ID, "p")))
                        .getMessage())
                .contains("was declined");
        assertThat(getRefusal(submitPledge(
                                ROUND_ID, "q", createFirm("east:plant", 1).setReplaces("east:p")))
                        .getMessage())
                .contains("was declined");
    }

    @Test
    void keepsTheHoldOrLockOfADeclinedPledgeConsumed() {
        announceRound(Rules.VERSION_3, createRoundTerms(80));
        acceptPledge("firm", createFirm("east:plant", 40));
        acceptPledge("locked", createShared("east:plant", 20));
        acceptPledge("idle", createShared("east:plant", 10));
        sendPrepare(2);
        for (String name : List.of("firm", "locked", "idle")) {
            assertThat(declineEffect(AGENT, name).getMessage()).isEmpty();
        }

        sendOutcome(createOutcome(DISPOSITION_DECLINED, DISPOSITION_DECLINED, DISPOSITION_DECLINED));

        assertThat(east.listInvalidMessageReasons()).isEmpty();
        assertThat(getResource("east:plant").getEscrowList())
                .extracting(EscrowInterval::getCommittedKw, EscrowInterval::getFreeKw)
                .containsExactly(tuple(60L, 40L));
        assertThat(putResource("east:plant", createResourceTerms(1))).isInstanceOf(CommandResult.OfResource.class);
        assertThat(listNotices()).isEmpty();
    }

    @Test
    void ignoresMessagesThatCrossADecline() {
        announceRound(Rules.VERSION_3, createRoundTerms(80));
        acceptPledge("locked", createShared("east:plant", 20));
        acceptPledge("idle", createShared("east:plant", 10));
        sendPrepare(1);
        declineEffect(AGENT, "locked");
        declineEffect(AGENT, "idle");

        sendPrepare(2);
        assertThat(listSent().getLast().getVotes())
                .isEqualTo(Votes.newBuilder().setRequestTimeMillis(DEADLINE).build());
        sendMessage(
                StreamMessage.newBuilder().setPrecommit(Precommit.newBuilder().addNumbers(1)));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED, DISPOSITION_COMMITTED));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED, DISPOSITION_DECLINED));

        assertThat(east.listInvalidMessageReasons()).containsExactly("pledge number=2 is committed without a lock");
        assertThat(east.listEffects()).isEmpty();
        assertThat(listNotices()).containsExactly("locked DECLINED withheld 100");
        assertThat(getResource("east:plant").getEscrow(0).getCommittedKw()).isEqualTo(20);
    }

    @Test
    void neverIssuesADeclinedDeferredEffect() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        sendOutcome(createOutcome(DISPOSITION_COMMITTED), 1);
        declineEffect(AGENT, "p");
        federation.storeCheckpoints();
        assertThat(east.isInMemory(ROUND_ID)).isFalse();

        sendActivate(1);

        assertThat(listSent().getLast().getActivated().getNumbersList()).containsExactly(1);
        assertThat(east.listEffects()).isEmpty();
        assertThat(listNotices()).containsExactly("p DECLINED withheld 100");
        assertThat(getPledge("east:p").getDeferred()).isFalse();
    }

    @Test
    void reportsEachExpiredEffectBeforeItsAcknowledgement() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("direct", createFirm("east:plant", 40));
        acceptPledge("deferred", createFirm("east:plant", 40));
        federation.runUntil(START + 2 * HOUR);

        sendOutcome(createOutcome(DISPOSITION_COMMITTED, DISPOSITION_COMMITTED), 2);
        sendActivate(2);

        assertThat(east.listEffects()).isEmpty();
        assertThat(listNotices()).containsExactly("direct EXPIRED withheld 100", "deferred EXPIRED withheld 100");
        assertThat(listSent())
                .extracting(StreamMessage::getKindCase)
                .endsWith(
                        StreamMessage.KindCase.EFFECT_REPORT,
                        StreamMessage.KindCase.APPLIED,
                        StreamMessage.KindCase.EFFECT_REPORT,
                        StreamMessage.KindCase.ACTIVATED);
        assertThat(getPledge("east:direct").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_EXPIRED);
        assertThat(declineEffect(AGENT, "direct").getMessage()).contains("expired");
    }

    @Test
    void issuesAnEffectUntilTheLastMillisecondOfItsWindow() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        federation.runUntil(START + 2 * HOUR - 1);

        sendOutcome(createOutcome(DISPOSITION_COMMITTED));

        assertThat(getPledge("east:p")).matches(pledge -> pledge.getEffectIssued() && pledge.getLate());
    }

    @Test
    void showsAHomeWhichOfItsOwnEffectsWereIssued() {
        putResources(100, "home:plant");
        openRound("home:r", createRoundTerms(30));
        submitAccepted("home:r", "first", createFirm("home:plant", 10));
        submitAccepted("home:r", "other", createFirm("east:plant", 10));
        submitAccepted("home:r", "last", createFirm("home:plant", 10));

        federation.runUntil(DEADLINE + 2 * REPLY_MILLIS);

        assertThat(getRound("home:r").getPledgesList())
                .extracting(Pledge::getEffectIssued)
                .containsExactly(true, false, true);
    }

    @Test
    void withholdsEffectsInARoundOfVersion1WithoutANewMessage() {
        announceRound(Rules.VERSION_1, createRoundTerms(80));
        acceptPledge("declined", createFirm("east:plant", 40));
        acceptPledge("expired", createFirm("east:plant", 40));
        sendPrepare(1, 2);
        assertThat(declineEffect(AGENT, "declined").getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        sendOutcome(createOutcome(DISPOSITION_COMMITTED, DISPOSITION_COMMITTED), 1, 2);
        declineEffect(AGENT, "declined");
        federation.runUntil(START + 2 * HOUR);

        sendActivate(1, 2);

        assertThat(listNotices()).containsExactly("declined DECLINED withheld 100", "expired EXPIRED withheld 100");
        assertThat(listSent().getLast().getEffectReport().getResponse()).isEqualTo(EFFECT_RESPONSE_DECLINED);
        assertThat(east.listInvalidMessageReasons()).isEmpty();
    }

    @Test
    void tellsEachEffectOnceWhatItHasLost() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        for (String name : List.of("lost", "declined", "plain", "cancelled", "deferred")) {
            acceptPledge(name, createFirm("east:plant", 10));
        }
        sendOutcome(
                createOutcome(
                        DISPOSITION_COMMITTED,
                        DISPOSITION_COMMITTED,
                        DISPOSITION_COMMITTED,
                        DISPOSITION_COMMITTED,
                        DISPOSITION_COMMITTED),
                4,
                5);
        declineEffect(AGENT, "declined");

        sendNotice(80, 2, 4);
        sendNotice(70, 1);
        sendNotice(60);
        sendActivate(5);

        assertThat(listNotices())
                .containsExactly(
                        "declined DECLINED issued 100",
                        "cancelled CONDITION_LOST withheld 80",
                        "lost CONDITION_LOST issued 70",
                        "plain TARGET_LOST issued 70",
                        "deferred TARGET_LOST issued 60");
        assertThat(getRound("east", ROUND_ID).getRemainingKw()).isEqualTo(60);
        assertThat(getPledge("east:cancelled")).matches(pledge -> pledge.getConditionLost() && !pledge.getDeferred());
        assertThat(east.listInvalidMessageReasons()).isEmpty();
    }

    @Test
    void refusesNoticesThatContradictEarlierMessages() {
        announceRound(Rules.NEWEST, createRoundTerms(80));
        acceptPledge("p", createFirm("east:plant", 40));
        sendNotice(0);
        sendOutcome(createOutcome(DISPOSITION_COMMITTED), 1);
        sendNotice(50, 1);

        sendNotice(51);
        sendNotice(40, 1);
        sendActivate(1);

        assertThat(east.listInvalidMessageReasons())
                .containsExactly(
                        "kind=NOTICE requires that round scripted:r has finalized",
                        "remaining_kw=51 is not from 0 to 50",
                        "pledge number=1 is not committed, or an earlier notice named it",
                        "pledge number=1 is not deferred");
        assertThat(east.listEffects()).isEmpty();
    }
}
