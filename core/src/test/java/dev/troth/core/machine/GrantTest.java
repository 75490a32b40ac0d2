package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createBudget;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResourceTerms;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWindow;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Effect;
import dev.troth.proto.EscrowHolder;
import dev.troth.proto.GrantReport;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.StreamMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The owner's side of grants. All rounds have one deadline, so their names give their priority. */
class GrantTest extends ScriptedGrants {
    private int expectedInvalidCount;

    @AfterEach
    void checkLog() {
        federation.storeCheckpoints();
        assertThat(east.listInvalidMessageReasons()).hasSize(expectedInvalidCount);
        EscrowOracle.checkResources(east);
    }

    @Test
    void recallsALaterGrantButLowersItOnlyOnRequest() {
        ScriptedRound later = announceRound("b", 30, 70);
        ScriptedRound earlier = announceRound("a", 60);
        later.sendRequest(0, 100);
        earlier.sendRequest(0, 60);

        assertThat(describeReport(later)).isEqualTo("granted=100 keep=40 expected=100 attainable=100");
        assertThat(describeReport(earlier)).isEqualTo("granted=0 keep=0 expected=60 attainable=60 waiting");

        later.sendRequest(40, 100);
        earlier.sendOutcome(1);

        assertThat(describeReport(later)).isEqualTo("granted=40 keep=40 expected=40 attainable=40 waiting");
        assertThat(later.getLastReport().getTakenByList()).containsExactly(earlier.id);
    }

    @Test
    void recallsAnIntendedGrantForAnEarlierRound() {
        ScriptedRound later = announceRound("b", 100);
        ScriptedRound earlier = announceRound("a", 60);
        later.sendRequest(0, 100);
        later.sendRequests(later.createRequest(100, 100).setIntendedKw(100));
        earlier.sendRequest(0, 60);

        assertThat(later.getLastReport().getKeepKw()).isEqualTo(40);
        assertThat(describeReport(earlier)).isEqualTo("granted=0 keep=0 expected=60 attainable=60 waiting");
        assertThat(earlier.getLastReport().getTakenByList()).isEmpty();

        later.sendOutcome();

        assertThat(earlier.getLastReport().getGrantedKw()).isEqualTo(60);
    }

    @Test
    void endsARecallAtItsTimeoutAndThenOnlyReportsFreeCapacity() {
        ScriptedRound later = announceRound("b", 100);
        ScriptedRound earlier = announceRound("a", 60);
        later.sendRequest(0, 100);
        earlier.sendRequest(0, 60);
        federation.runFor(TIMEOUT_MILLIS);

        assertThat(later.getLastReport().getKeepKw()).isEqualTo(100);
        assertThat(describeReport(earlier)).isEqualTo("granted=0 keep=0 expected=0 attainable=60");
        assertThat(earlier.getLastReport().getTakenByList()).containsExactly(later.id);

        later.sendRequest(0, 0);

        assertThat(describeReport(earlier)).isEqualTo("granted=0 keep=0 expected=60 attainable=60");
    }

    @Test
    void dividesAnEnergyBudgetAmongDisjointWindows() {
        putResource(PLANT, createResourceTerms(100).addEnergyBudgets(createBudget(createWindow(0, 24), 160)));
        ScriptedRound later =
                announceRound("b", Rules.VERSION_4, createRoundTerms(1).setWindow(createWindow(3, 5)), 30, 50);
        ScriptedRound earlier = announceRound("a", 100);
        later.sendRequest(0, 80);
        earlier.sendRequest(0, 100);

        assertThat(describeReport(later)).isEqualTo("granted=80 keep=30 expected=80 attainable=80");
        assertThat(getResource(PLANT).getEnergyBalances(0).getRemainingKwh()).isZero();

        later.sendRequest(30, 80);

        assertThat(earlier.getLastReport().getGrantedKw()).isEqualTo(100);
    }

    @Test
    void recommendsSharedEscrowOnlyIfASharedPledgeIsAdmitted() {
        announceRound("a", 60);
        ScriptedRound round = announceRound("b");
        assertThat(round.tryPledge(createFirm(PLANT, 50)).getMessage()).contains("use escrow=SHARED");
        assertThat(round.tryPledge(createFirm(PLANT, 40)).getMessage()).isEmpty();
        ScriptedRound later = announceRound("c");

        assertThat(later.tryPledge(createFirm(PLANT, 61)).getMessage()).contains("escrow=SHARED cannot use");
        assertThat(later.tryPledge(createShared(PLANT, 61)).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
    }

    @Test
    void admitsFirmHoldsAndLowerLimitsOnlyBesideAllGrants() {
        ScriptedRound first = announceRound("a", 40);
        announceRound("b", 40).sendRequest(0, 40);
        first.sendRequest(0, 40);
        ScriptedRound firm = announceRound("c");

        ApiError refusal = getRefusal(putResource(PLANT, createResourceTerms(79)));
        assertThat(refusal.getCode()).isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        assertThat(refusal.getMessage()).contains(first.id);
        assertThat(firm.tryPledge(createFirm(PLANT, 21)).getCode()).isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(firm.tryPledge(createFirm(PLANT, 61)).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(getResource(PLANT).getEscrow(0).getLockedKw()).isEqualTo(80);
        assertThat(getResource(PLANT).getHoldersList()).hasSize(2).allMatch(EscrowHolder::getLocked);
        assertThat(firm.tryPledge(createFirm(PLANT, 20)).getMessage()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_1", "VERSION_2", "VERSION_3"})
    void recallsALaterLockForAGrantRequest(Rules oldRules) {
        ScriptedRound granted = announceRound("a", 100);
        ScriptedRound old = announceRound("b", oldRules, createRoundTerms(1), 60);
        old.sendPrepare(1);
        granted.sendRequest(0, 100);

        assertThat(old.listSent().getLast().hasRecall()).isTrue();

        old.sendMessage(StreamMessage.newBuilder()
                .setReleaseLocks(ReleaseLocks.newBuilder().addNumbers(1)));
        old.sendPrepare(1);

        assertThat(old.listSent().getLast().getVotes().getBusyList()).containsExactly(1);
        assertThat(describeReport(granted)).isEqualTo("granted=100 keep=100 expected=100 attainable=100");

        granted.sendOutcome();

        assertThat(old.listSent().getLast().getVotes().getReadyList()).containsExactly(1);
    }

    @Test
    void locksForALaterRoundOnceAnEarlierGrantRequestTimesOut() {
        announceRound("a", 60).sendRequest(0, 60);
        announceRound("b", 60).sendRequest(0, 60);
        ScriptedRound old = announceRound("c", Rules.VERSION_3, createRoundTerms(1), 40);
        federation.runFor(TIMEOUT_MILLIS / 2);
        old.sendPrepare(1);

        assertThat(old.listSent().getLast().getVotes().getBusyList()).containsExactly(1);

        federation.runFor(TIMEOUT_MILLIS / 2);

        assertThat(old.listSent().getLast().getVotes().getReadyList()).containsExactly(1);
    }

    @Test
    void namesOnlyTheRoundThatHasTakenCapacity() {
        ScriptedRound committed = announceRound("a", 50);
        ScriptedRound holder = announceRound("b", 50);
        ScriptedRound last = announceRound("c", 100);
        committed.sendRequest(0, 50);
        holder.sendRequest(0, 50);
        holder.sendRequests(holder.createRequest(50, 50).setIntendedKw(50));
        committed.sendOutcome(1);
        last.sendRequest(0, 0);

        assertThat(last.getLastReport().getTakenByList()).containsExactly(committed.id);
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_1", "VERSION_2", "VERSION_3"})
    void recallsALaterGrantForALockRequest(Rules oldRules) {
        ScriptedRound granted = announceRound("b", 100);
        ScriptedRound old = announceRound("a", oldRules, createRoundTerms(1), 60);
        granted.sendRequest(0, 100);
        granted.sendRequests(granted.createRequest(100, 100).setIntendedKw(100));
        old.sendPrepare(1);

        assertThat(old.listSent().getLast().getVotes().getBusyList()).containsExactly(1);
        assertThat(granted.getLastReport().getKeepKw()).isEqualTo(40);

        granted.sendRequest(0, 100);

        assertThat(old.listSent().getLast().getVotes().getReadyList()).containsExactly(1);
        assertThat(old.listSent()).noneMatch(StreamMessage::hasRecall);
        assertThat(describeReport(granted)).isEqualTo("granted=0 keep=0 expected=100 attainable=100 waiting");

        old.sendPrecommit(1);

        assertThat(granted.getLastReport().getAttainableKw()).isZero();
        assertThat(granted.getLastReport().getTakenByList()).containsExactly(old.id);
    }

    @Test
    void commitsASiblingWhoseOutcomeCrossedADecline() {
        ScriptedRound round = announceRound("a", 50, 50);
        ScriptedRound rival = announceRound("b", 50);
        round.sendRequest(0, 50);
        rival.sendRequest(0, 50);
        federation.runUntil(DEADLINE);

        assertThat(round.declinePledge(1).getMessage()).isEmpty();
        round.sendOutcome(2);
        rival.sendOutcome(1);

        assertThat(listEffects("east")).extracting(Effect::getId).containsExactly("east:a-2", "east:b-1");
        assertThat(getCommittedKw()).isEqualTo(100);
    }

    @Test
    void consumesADeclinedPledgeOnceWhetherOrNotTheOutcomeCommitsIt() {
        ScriptedRound crossed = announceRound("a", 10);
        ScriptedRound omitted = announceRound("b", 20);
        ScriptedRound lowered = announceRound("c", 30, 40);
        crossed.sendRequest(0, 10);
        omitted.sendRequest(0, 20);
        lowered.sendRequest(0, 70);
        crossed.declinePledge(1);
        omitted.declinePledge(1);
        lowered.declinePledge(1);
        assertThat(getResource(PLANT).getHoldersList())
                .extracting(EscrowHolder::getRoundId, EscrowHolder::getKw)
                .containsExactlyInAnyOrder(tuple(crossed.id, 10L), tuple(omitted.id, 20L), tuple(lowered.id, 40L));

        crossed.sendOutcome(1);
        omitted.sendOutcome();
        lowered.sendRequest(0, 0);

        assertThat(getCommittedKw()).isEqualTo(60);
        assertThat(listEffects("east")).isEmpty();
    }

    @Test
    void lowersTheLimitsAfterADeclineAndKeepsTheSiblingsGrant() {
        ScriptedRound round = announceRound("a", 50, 50);
        round.sendRequests(round.createRequest(0, 100).setEarly(true));
        federation.runUntil(DEADLINE);
        round.declinePledge(1);

        assertThat(getRefusal(putResource(PLANT, createResourceTerms(49))).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);
        putResources(60, PLANT);
        assertThat(round.tryPledge(createShared(PLANT, 10)).getCode()).isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        round.sendRequest(50, 50);

        assertThat(describeReport(round)).isEqualTo("granted=50 keep=50 expected=50 attainable=50");
    }

    @Test
    void keepsTheGrantOfAWithdrawnPledgeForItsSuccessor() {
        ScriptedRound round = announceRound("a", 100);
        ScriptedRound rival = announceRound("b", 100);
        round.sendRequests(round.createRequest(0, 100).setEarly(true));
        rival.sendRequest(0, 100);
        round.withdrawPledge(1);

        assertThat(rival.getLastReport().getGrantedKw()).isZero();
        assertThat(getRefusal(putResource(PLANT, createResourceTerms(99))).getCode())
                .isEqualTo(ERROR_CODE_CAPACITY_IN_USE);

        round.tryPledge(createShared(PLANT, 90));
        round.sendOutcome(2);

        assertThat(getCommittedKw()).isEqualTo(90);
    }

    @Test
    void retainsPastCommitmentsWhileAGrantWithoutPledgesOverlapsThem() {
        ScriptedRound committed = announceRound("a", 40);
        ScriptedRound declined = announceRound("b", 60);
        committed.sendRequest(0, 40);
        committed.sendOutcome(1);
        declined.sendRequest(0, 60);
        declined.declinePledge(1);

        federation.runUntil(START + 3 * HOUR);
        assertThat(east.events)
                .noneMatch(event -> event.getEscrow().getCommitmentsPruned().getWindowsCount() > 0);

        declined.sendOutcome();
        federation.runFor(HOUR);
        assertThat(east.events)
                .anyMatch(event -> event.getEscrow().getCommitmentsPruned().getWindowsCount() > 0);
    }

    @Test
    void ignoresARequestForAResourceThatTheRoundHasNoPledgeOn() {
        ScriptedRound round = announceRound("a");
        round.sendRequest(0, 100);

        assertThat(round.listReports()).isEmpty();
        assertThat(east.events).noneMatch(event -> event.getEscrow().hasGrantRequested());
    }

    @Test
    void grantsAFaultyHomeNoMoreThanWasPledged() {
        ScriptedRound round = announceRound("a", 30);
        round.sendRequest(0, Long.MAX_VALUE);

        assertThat(round.getLastReport().getGrantedKw()).isEqualTo(30);
    }

    @Test
    void refusesRequestsAndOutcomesThatBreakTheProtocol() {
        ScriptedRound round = announceRound("a", 30, 30);
        assertInvalid(() -> round.sendOutcome(1), "beyond granted_kw=0");
        round.sendRequest(0, 50);

        assertInvalid(() -> round.sendOutcome(1, 2), "number=2 is committed beyond granted_kw=50");
        assertInvalid(round::sendRequests, "requests is empty");
        assertInvalid(() -> round.sendRequest(51, 60), "keep_kw=51");
        assertInvalid(() -> round.sendRequest(-1, 60), "keep_kw=-1");
        assertInvalid(() -> round.sendRequest(0, -1), "requested_kw=-1");
        assertInvalid(() -> round.sendRequests(round.createRequest(0, 60).setSequence(1)), "sequence=1");
        assertInvalid(() -> round.sendRequests(round.createRequest(9, 60).setIntendedKw(10)), "intended_kw=10");
        assertInvalid(() -> round.sendRequests(round.createRequest(0, 60).setEarly(true)), "early=true");
        assertInvalid(
                () -> round.sendRequests(round.createRequest(0, 60).setTimeoutMillis(Long.MAX_VALUE)),
                "timeout_millis");
        assertInvalid(() -> round.sendRequests(round.createRequest(0, 0), round.createRequest(0, 0)), "repeats");
        assertInvalid(
                () -> round.sendRequests(
                        round.createRequest(0, 0), round.createRequest(0, 1).setResource("west:plant")),
                "not the receiver's");
        assertInvalid(() -> round.sendPrepare(1), "does not exist in rules_version=4");
        ScriptedRound old = announceRound("b", Rules.VERSION_3, createRoundTerms(1), 10);
        assertInvalid(() -> old.sendRequest(0, 10), "does not exist in rules_version=3");

        assertThat(round.listReports()).hasSize(1);
        assertThat(getResource(PLANT).getEscrow(0).getLockedKw()).isEqualTo(50);
    }

    private void assertInvalid(Runnable send, String expectedReason) {
        send.run();
        assertThat(east.listInvalidMessageReasons()).hasSize(++expectedInvalidCount);
        assertThat(east.listInvalidMessageReasons().getLast()).contains(expectedReason);
    }

    private long getCommittedKw() {
        return getResource(PLANT).getEscrow(0).getCommittedKw();
    }

    private static String describeReport(ScriptedRound round) {
        GrantReport report = round.getLastReport();
        return "granted=" + report.getGrantedKw() + " keep=" + report.getKeepKw() + " expected="
                + report.getExpectedKw() + " attainable=" + report.getAttainableKw()
                + (report.getWaiting() ? " waiting" : "");
    }
}
