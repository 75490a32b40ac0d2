package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.ApiError;
import dev.troth.proto.DayProposal;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

final class GroupHoldTest extends DayScenario {
    private static final String BATTERY = "east:battery";

    /** A battery of 1,000 kW and 30 kWh offers each of four intervals. */
    private void offerIntervals(PledgeGroup.Builder group, long... targetsKw) {
        putResource(BATTERY, createResourceTerms(1_000).addEnergyBudgets(createBudget(createWindow(0, 24), 30)));
        openRound(ROUND, createDayTerms(targetsKw));
        for (int slot = 1; slot <= 4; slot++) {
            submitAccepted(
                    ROUND,
                    "slot-" + slot,
                    createBid(BATTERY, 1_000, slot, slot + 1, 5).setGroup(group));
        }
    }

    private long getRemainingKwh() {
        return getResource(BATTERY).getEnergyBalances(0).getRemainingKwh();
    }

    private void assertRefused(String name, PledgeTerms.Builder terms, String message) {
        ApiError error = getRefusal(submitPledge(ROUND, name, terms));
        assertThat(error.getCode()).isEqualTo(ERROR_CODE_INVALID_ARGUMENT);
        assertThat(error.getMessage()).startsWith(message);
    }

    @Test
    void holdsTheWorstCaseAndReleasesWhatIsNotCalled() {
        offerIntervals(createGroup(2, 0), 0, 1_000, 0, 0);
        submitAccepted(ROUND, "block", createBid(BATTERY, 500, 1, 3, 5).setGroup(createGroup(2, 0)));
        assertThat(getRemainingKwh()).isEqualTo(10);
        assertThat(getResource(BATTERY).getEscrowList())
                .extracting(EscrowInterval::getFirmKw)
                .containsOnly(1_000L);
        openRound("west:later", createRoundTerms(2_000).setWindow(createWindow(6, 8)));
        assertThat(getRefusal(submitPledge("west:later", "much", createFirm(BATTERY, 600)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        submitAccepted("west:later", "little", createFirm(BATTERY, 500));

        decideDay(0, 1_000, 0, 0, 0);

        assertThat(getRemainingKwh()).isEqualTo(20);
    }

    @Test
    void refusesAMemberThatRaisesTheWorstCaseBeyondTheResource() {
        offerIntervals(createGroup(3, 0), 1_000, 0, 0, 0);

        for (PledgeTerms.Builder terms : List.of(
                createBid(BATTERY, 1_000, 1, 3, 5).setGroup(createGroup(3, 0)),
                createBid(BATTERY, 100, 1, 2, 5).setGroup(createGroup(1, 0).setName("other")),
                createBid(BATTERY, 100, 4, 5, 5))) {
            assertThat(getRefusal(submitPledge(ROUND, "p" + terms.hashCode() % 1_000, terms))
                            .getCode())
                    .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        }
        assertThat(getRemainingKwh()).isZero();
        decideDay(1_000, 0, 0, 0);
    }

    @Test
    void leavesRoomForAnotherRoundsSharedPledge() {
        putResources(1_000, BATTERY);
        openRound("west:other", createRoundTerms(2_000).setWindow(createWindow(2, 3)));
        submitAccepted("west:other", "shared", createShared(BATTERY, 400));
        openRound(ROUND, createDayTerms(0, 600));

        assertThat(getRefusal(submitPledge(
                                ROUND, "large", createBid(BATTERY, 700, 1, 3, 5).setGroup(createGroup(1, 0))))
                        .getMessage())
                .endsWith("the holders include west:other");
        submitAccepted(ROUND, "small", createBid(BATTERY, 600, 1, 3, 5).setGroup(createGroup(1, 0)));
        decideDay(600);
    }

    @Test
    void shrinksWithWithdrawalsAndCountsAReplacementOnce() {
        offerIntervals(createGroup(0, 30), 1_000, 0, 0, 0);
        federation.execute("east", AGENT, createWithdraw(ROUND, "slot-3"));
        federation.execute("east", AGENT, createWithdraw(ROUND, "slot-4"));
        federation.runFor(REPLY_MILLIS);
        assertThat(getRemainingKwh()).isEqualTo(10);

        submitPledge(
                ROUND,
                "smaller",
                createBid(BATTERY, 400, 2, 3, 5).setGroup(createGroup(0, 30)).setReplaces("east:slot-2"));
        assertThat(getRemainingKwh()).isEqualTo(10);
        federation.runFor(REPLY_MILLIS);

        assertThat(getRemainingKwh()).isEqualTo(16);
        decideDay(1_000, 0, 0, 0, 0);
    }

    @Test
    void consumesOnlyTheDeclinedMembersThatTheHomeHasCalled() {
        offerIntervals(createGroup(2, 0), 1_000, 0, 0, 0);
        DayProposal.Builder proposal = createProposal(0, 1_000, 0, 0, 0);
        federation.isolate("east", federation.getTimeMillis() + 50);
        federation.executeCommands(
                "home",
                SOLVER,
                List.of(getTask().createProposal(proposal.build()), getTask().createSearchEnd(true)));
        assertThat(getRound(ROUND).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        federation.isolate("east", DEADLINE + 2_000);
        assertThat(getRefusal(putResource(BATTERY, createResourceTerms(1))).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);

        respond(EFFECT_RESPONSE_DECLINED, "east:slot-1", "east:slot-2", "east:slot-3", "east:slot-4");
        assertThat(getRemainingKwh()).isEqualTo(10);
        federation.runUntil(DEADLINE + 3_000);

        assertThat(getRemainingKwh()).isEqualTo(20);
        assertThat(listEffects()).isEmpty();
        assertThat(getRefusal(putResource(BATTERY, createResourceTerms(1))).getMessage())
                .isEmpty();
    }

    @Test
    void refusesInconsistentTermsAndHoldsNothing() {
        offerIntervals(createGroup(1, 20), 1_000, 0, 0, 0);
        PledgeTerms.Builder valid = createBid(BATTERY, 100, 1, 2, 5).setGroup(createGroup(1, 20));

        assertRefused("a", valid.clone().setGroup(createGroup(2, 20)), "group.max_count=2 must be 1");
        assertRefused("a", valid.clone().setGroup(createGroup(1, 21)), "group.max_kwh=21 must be 20");
        assertRefused("a", valid.clone().setKw(2_100), "group.max_kwh=20 is less than");
        assertRefused("a", valid.clone().setWindow(createWindow(0, 2)), "window.start must be a boundary");
        assertRefused("a", valid.clone().setWindow(createWindow(1, 6)), "window.end must be a boundary");
        assertRefused("a", valid.clone().setReplaces("east:slot-2"), "replaces=east:slot-2 must be");
        assertRefused("a", createShared(BATTERY, 100), "escrow must be FIRM");
        assertRefused(
                "a", valid.clone().setStandby(true).setCondition(requirePledge("east:slot-2")), "standby cannot be");
        openRound("west:plain", createOrdinaryTerms(20));
        assertThat(getRefusal(submitPledge("west:plain", "a", valid)).getMessage())
                .isEqualTo("window needs a round with intervals");

        assertThat(getRemainingKwh()).isEqualTo(20);
        decideDay(1_000, 0, 0, 0);
    }

    @Test
    void refusesAnOutcomeThatExceedsAGroup() {
        checksHistory = false;
        offerIntervals(createGroup(1, 0), 1_000, 0, 0, 0);
        federation.corruptBatches(messages ->
                messages.stream().map(GroupHoldTest::commitSecondInterval).toList());

        decideDay(1_000, 0, 0, 0);

        assertThat(federation.getOrganization("east").listInvalidMessageReasons())
                .anyMatch(reason -> reason.contains("members of a group"));
        assertThat(listEffects()).isEmpty();
        assertThat(getRemainingKwh()).isEqualTo(20);
    }

    private static ByteString commitSecondInterval(ByteString bytes) {
        StreamMessage.Builder message = Protobufs.parseTrusted(StreamMessage.parser(), bytes, "message").toBuilder();
        if (message.hasClosureEntry()) {
            message.getClosureEntryBuilder().setDispositions(ByteString.copyFrom(new byte[] {0x11, 0x77}));
        } else if (message.getOutcome().hasDay()) {
            message.getOutcomeBuilder().getDayBuilder().setCommittedKw(1, 1_000);
        }
        return message.build().toByteString();
    }
}
