package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.Disposition.DISPOSITION_ABANDONED;
import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;
import static dev.troth.proto.ErrorCode.ERROR_CODE_PERMISSION_DENIED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_ABANDONED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_CONDITION_LOST;
import static dev.troth.proto.RetirementState.RETIREMENT_STATE_RETIRED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABANDONED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.view.CommandResult;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.Event;
import dev.troth.proto.Pledge;
import dev.troth.proto.Retirement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetirementTest extends Scenario {
    private static final String ROUND = "home:peak";
    /** The organization that was given up for lost returns at this time. */
    private static final long RETURN_MILLIS = DEADLINE + 600_000;

    @BeforeEach
    void createResources() {
        putResources(40, "home:plant", "east:plant", "east:battery", "west:plant", "north:plant");
    }

    @AfterEach
    void checkLogs() throws VerificationException {
        federation.runUntil(START + 3 * HOUR);
        Promises.checkLogs(federation);
    }

    @Test
    void consumesTheHoldsOfALostHomeAndReleasesWhatWasNeverLocked() {
        openRound(ROUND, createRoundTerms(10));
        submitAccepted(ROUND, "firm", createFirm("east:plant", 25));
        submitAccepted(ROUND, "shared", createShared("east:battery", 40));
        federation.pause("home", RETURN_MILLIS);
        submitPledge(ROUND, "pending", createFirm("east:plant", 10));

        retire("east", "home");

        assertThat(getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
        assertThat(getRound("east", ROUND).getPledgesList())
                .extracting(Pledge::getDisposition, Pledge::getConsumedKw)
                .containsExactly(tuple(DISPOSITION_ABANDONED, 25L), tuple(DISPOSITION_ABANDONED, 0L));
        assertThat(getPledge("east:pending").getRefusal().getCode()).isEqualTo(ERROR_CODE_INVALID_STATE);
        assertThat(getRefusal(submitPledge(ROUND, "late", createFirm("east:plant", 1)))
                        .getMessage())
                .isEqualTo("the home of round home:peak is retired");
        openRound("east:next", createRoundTerms(10));
        assertThat(getRefusal(submitPledge("east:next", "excess", createFirm("east:plant", 6)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        submitAccepted("east:next", "rest", createFirm("east:plant", 5));
        submitAccepted("east:next", "whole", createFirm("east:battery", 40));
    }

    @Test
    void consumesALockThatTheLostHomeCommitted() {
        openRound(ROUND, createRoundTerms(40));
        submitAccepted(ROUND, "shared", createShared("east:battery", 40));
        federation.runUntil(DEADLINE);
        while (getRound(ROUND).getStatus() != ROUND_STATUS_FINALIZED) {
            federation.runFor(1);
        }
        federation.pause("home", RETURN_MILLIS);

        retire("east", "home");
        federation.runUntil(RETURN_MILLIS + 5_000);

        assertThat(getPledge("east:shared").getConsumedKw()).isEqualTo(40);
        assertThat(getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABANDONED);
        assertThat(listEffects("east")).isEmpty();
        assertThat(getRound("west", ROUND).getRemainingKw()).isZero();
        assertThat(getRound(ROUND).getRetiredParticipantsList()).containsExactly("east");
    }

    @Test
    void endsTheWaitOfARoundThatNeedsTheLostParticipant() {
        openRoundInWhichEastRequiresWest(120);
        federation.runUntil(DEADLINE + 60_000);
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_CLOSING);

        retire("home", "west");
        federation.runFor(REPLY_MILLIS);

        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
        assertThat(getRound(ROUND).getSettled()).isTrue();
        assertThat(getHeldKw("east:plant")).isZero();
    }

    @Test
    void closesAnOpenRoundWithoutTheRetiredParticipant() {
        openRoundInWhichEastRequiresWest(40);

        retire("home", "west");
        assertThat(getRound(ROUND).getPledgedKw()).isEqualTo(80);
        federation.runUntil(DEADLINE + 2 * REPLY_MILLIS);

        assertThat(getRound(ROUND).getPledgesList())
                .extracting(Pledge::getDisposition)
                .containsExactly(DISPOSITION_COMMITTED, DISPOSITION_CONDITION_UNMET, DISPOSITION_ABANDONED);
    }

    @Test
    void cancelsAnEffectThatWaitsForTheRetiredParticipant() {
        openRoundInWhichEastRequiresWest(40);
        federation.runUntil(DEADLINE + 10_000);

        retire("home", "west");

        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getReason, EffectNotice::getIssued, EffectNotice::getRemainingKw)
                .containsExactly(tuple(NOTICE_REASON_CONDITION_LOST, false, 40L));
        assertThat(getRound(ROUND).getSettled()).isTrue();
        assertThat(getRound(ROUND).getAppliedByList()).containsExactly("east", "home");
    }

    @Test
    void cancelsAnEffectThatWaitsForTheRetiredHome() {
        openRoundInWhichEastRequiresWest(40);
        federation.runUntil(DEADLINE + 10_000);
        federation.pause("home", RETURN_MILLIS);

        retire("east", "home");

        assertThat(federation.getOrganization("east").notices)
                .extracting(EffectNotice::getReason, EffectNotice::getIssued)
                .containsExactly(tuple(NOTICE_REASON_ABANDONED, false));
        assertThat(getRound("east", ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        assertThat(getPledge("east:p").getDeferred()).isFalse();
    }

    @Test
    void abandonsManyRoundsInSeveralBlocks() {
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, 1_100)
                        .mapToObj(index ->
                                createOpen("home:r" + index, createRoundTerms(1).addAudience("east")))
                        .toList());
        federation.runFor(REPLY_MILLIS);

        retire("east", "home");

        assertThat(federation.getOrganization("east").events)
                .filteredOn(event -> event.getParticipation().hasOutcomeApplied())
                .extracting(Event::getHeight)
                .hasSize(1_100)
                .satisfies(heights -> assertThat(heights.getLast()).isEqualTo(heights.getFirst() + 1));
    }

    @Test
    void leavesOnlyAfterItsLastDeliveryAndIsThenRetiredByEveryPeer() {
        openRound(ROUND, createRoundTerms(10));
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));

        assertThat(retire("east", "east").getWaitingFor()).contains(ROUND);
        assertThat(getRefusal(submitPledge(ROUND, "new", createFirm("east:plant", 10)))
                        .getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(getRefusal(federation.execute("east", OPERATOR, createOpen("east:new", createRoundTerms(1))))
                        .getMessage())
                .contains("is leaving");
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
        federation.runUntil(START + HOUR);
        assertThat(listEffects("east")).hasSize(1);
        assertThat(retire("east", "east").getWaitingFor()).contains("delivery window");
        federation.runUntil(START + 2 * HOUR);
        assertThat(retire("east", "east").getState()).isEqualTo(RETIREMENT_STATE_RETIRED);

        assertThat(federation.getOrganization("west").events)
                .filteredOn(
                        event -> event.getOrganization().getRetirementChanged().getState() == RETIREMENT_STATE_RETIRED)
                .extracting(
                        event -> event.getOrganization().getRetirementChanged().getOrganizationId())
                .containsExactly("east");
    }

    @Test
    void refusesAnOperatorAndAnUnknownOrganization() {
        assertThat(getRefusal(federation.execute("east", OPERATOR, createRetire("home")))
                        .getCode())
                .isEqualTo(ERROR_CODE_PERMISSION_DENIED);
        assertThat(getRefusal(federation.execute("east", ADMIN, createRetire("south")))
                        .getCode())
                .isEqualTo(ERROR_CODE_NOT_FOUND);
    }

    private void openRoundInWhichEastRequiresWest(long targetKw) {
        openRound(ROUND, createRoundTerms(targetKw));
        submitAccepted(ROUND, "p", createFirm("home:plant", 40));
        submitAccepted(ROUND, "p", createFirm("east:plant", 40).setCondition(requirePledge("west:p")));
        submitAccepted(ROUND, "p", createFirm("west:plant", 40));
        federation.pause("west", RETURN_MILLIS);
    }

    private Retirement retire(String organizationId, String retiredId) {
        CommandResult result = federation.execute(organizationId, ADMIN, createRetire(retiredId));
        federation.runFor(REPLY_MILLIS);
        return ((CommandResult.OfRetirement) result).retirement();
    }
}
