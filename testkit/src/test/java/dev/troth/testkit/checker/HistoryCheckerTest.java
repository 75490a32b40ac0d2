package dev.troth.testkit.checker;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.IssuedEffect;
import dev.troth.proto.AbortReason;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Disposition;
import dev.troth.proto.Effect;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.LockState;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Receipt;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each test plants one bug in a correct run, and expects the check that exists for it to fail. */
class HistoryCheckerTest extends CheckerScenario {
    HistoryCheckerTest() {
        super(Rules.VERSION_1);
    }

    @Test
    void passesACorrectRun() {
        recordAcknowledgement(run.getRequest("east:a"), run.getReceipt("east:a"));
        recordLateRefusal("east:late");
        run.otherReplicas.add(
                new ReplicaLog("east", "replica-1", run.getBlocks("east").subList(3, 5)));

        CheckReport report = run.createChecker().withReplay(LogReplay::new).checkBothWays(run.history, run.getLogs());

        assertThat(report.violations()).isEmpty();
        assertThat(report.finalizedRoundCount()).isEqualTo(4);
        assertThat(report.abortedRoundCount()).isEqualTo(2);
        assertThat(report.pledgeCount()).isEqualTo(17);
        assertThat(report.receiptCount()).isEqualTo(1);
    }

    @Test
    void catchesASplitOutcome() {
        run.editEvent(
                "west",
                event -> event.getActorId().equals("home:main")
                        && event.getParticipation().hasOutcomeApplied(),
                event -> event.getParticipationBuilder()
                        .getOutcomeAppliedBuilder()
                        .setStatus(ROUND_STATUS_ABORTED));
        assertViolation(Check.ONE_OUTCOME, "west applied");
    }

    @Test
    void catchesAClientThatWasToldAnotherOutcome() {
        recordOutcomeReport("home:main");
        assertViolation(Check.ONE_OUTCOME, "east reported");
    }

    @Test
    void catchesAReportedOutcomeThatIsLost() {
        recordOutcomeReport("home:lost");
        assertViolation(Check.DURABILITY, "is not logged");
    }

    @Test
    void catchesACertifiedBlockThatIsLost() {
        run.otherReplicas.add(new ReplicaLog(
                "west", "replica-1", List.of(run.getBlocks("west").removeLast())));
        assertViolation(Check.DURABILITY, "the final log ends");
    }

    @Test
    void catchesAMissingEffect() {
        run.replaceEvent("west", matchEscrow("b", EscrowEvent::hasEffectIssued), _ -> List.of());
        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "west:b is committed, but has no effect");
    }

    @Test
    void catchesACommitmentInAnAbortedRound() {
        run.editEvent(
                "east",
                matchEscrow("released", EscrowEvent::hasResolved),
                event -> event.getEscrowBuilder()
                        .getResolvedBuilder()
                        .setDisposition(DISPOSITION_COMMITTED)
                        .setCommittedKw(10));
        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "its home decided DISPOSITION_ROUND_ABORTED");
    }

    @Test
    void catchesAFeedThatSkipsEffects() {
        SubmitPledgeRequest request = run.getRequest("west:b");
        Effect effect = new IssuedEffect(
                        request.getRoundId(),
                        request.getTerms().getResource(),
                        "b",
                        request.getTerms().getKw(),
                        RecordedRun.WINDOW,
                        false,
                        0)
                .toProto();
        run.history.record(new Observation.EffectFeedRead(
                "west",
                List.of(ListEffectsResponse.newBuilder().addEffects(effect).build()),
                Observation.EffectFeedRead.FINAL_HEIGHT,
                /* includesWarnings= */ false));
        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "has 1 effects, but its log has 3");
    }

    @Test
    void catchesADoubleCount() {
        run.editEvent(
                "east",
                matchLock("second", LockState.LOCK_STATE_TAKEN),
                event -> event.getEscrowBuilder().getLockChangedBuilder().setState(LockState.LOCK_STATE_LOCKED));
        assertViolation(Check.NO_DOUBLE_COUNT, "east:contended exceeds its capacity");
    }

    @Test
    void catchesACommitmentWithoutALock() {
        run.replaceEvent("east", matchLock("first", LockState.LOCK_STATE_LOCKED), _ -> List.of());
        assertViolation(Check.NO_DOUBLE_COUNT, "committed 40 kW with 0 kW in escrow");
    }

    @Test
    void catchesAnAcknowledgedPledgeThatWasDropped() {
        recordAcknowledgement(
                run.getRequest("east:a").toBuilder().setName("dropped").build(), null);
        assertViolation(Check.ACKNOWLEDGED_IS_COUNTED, "east:dropped is not in round home:main");
    }

    @Test
    void catchesAnOutcomeThatOmitsAPledge() {
        run.editEvent(
                "home",
                matchDecision("home:cancelled"),
                event -> event.getRoundBuilder().getDecidedBuilder().clearDispositions());
        assertViolation(Check.ACKNOWLEDGED_IS_COUNTED, "lists 0 pledges");
    }

    @Test
    void catchesAPledgeAcceptedAtTheDeadline() {
        run.editEvent(
                "home",
                event -> event.getRound().hasOpened(),
                event -> event.getRoundBuilder()
                        .getOpenedBuilder()
                        .getTermsBuilder()
                        .setDeadlineMillis(RecordedRun.START_MILLIS));
        assertViolation(Check.ACKNOWLEDGED_IS_COUNTED, "closed round home:main accepted east:a");
    }

    @Test
    void catchesAMessageAppliedTwice() {
        run.replaceEvent("home", event -> event.getRound().hasVotesReceived(), event -> List.of(event, event));
        assertViolation(Check.EXACTLY_ONCE, "home applied message");
    }

    @Test
    void catchesAnEffectIssuedTwice() {
        run.replaceEvent("east", matchEscrow("a", EscrowEvent::hasEffectIssued), event -> List.of(event, event));
        assertViolation(Check.EXACTLY_ONCE, "issued twice");
    }

    @Test
    void catchesACertificateWithoutAMajority() {
        ArchivedBlock.Builder block = run.getBlocks("east").getLast().toBuilder();
        block.getCertificateBuilder().removeSignatures(1);
        run.getBlocks("east").set(run.getBlocks("east").size() - 1, block.build());
        assertViolation(Check.VERIFIABLE_LOG, "1 of the 2 required signatures");
    }

    @Test
    void catchesADivergentReplica() {
        run.otherReplicas.add(new ReplicaLog("east", "replica-1", run.getBlocks("west")));
        assertViolation(Check.VERIFIABLE_LOG, "east/replica-1 diverges at height 1");
    }

    @Test
    void catchesAnEventThatAReplayDoesNotReproduce() {
        run.editEvent(
                "east",
                event -> event.getEscrow().hasRecorded(),
                event -> event.getEscrowBuilder().getRecordedBuilder().setSubject("somebody-else"));
        assertThat(run.createChecker()
                        .withReplay(LogReplay::new)
                        .checkBothWays(run.history, run.getLogs())
                        .violationCounts())
                .containsOnlyKeys(Check.VERIFIABLE_LOG);
    }

    @Test
    void catchesARefusedPledgeThatTookEffect() {
        recordLateRefusal("east:a");
        assertViolation(Check.CORRECT_ANSWERS, "east:a was refused");
    }

    @Test
    void catchesALockReleasedOnATimeout() {
        run.replaceEvent("east", matchLock("first", LockState.LOCK_STATE_LOCKED), locked -> {
            Event.Builder unlocked = locked.toBuilder();
            unlocked.getEscrowBuilder().getLockChangedBuilder().setState(LockState.LOCK_STATE_UNLOCKED);
            return List.of(locked, unlocked.build(), locked);
        });
        assertViolation(Check.CORRECT_ANSWERS, "without its home's message");
    }

    @Test
    void catchesACommittedPledgeWhoseConditionIsFalse() {
        run.editEvent(
                "home",
                matchDecision("home:main"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(2, DISPOSITION_COMMITTED));
        assertViolation(Check.DISPOSITIONS, "gave home:unmet the wrong disposition");
    }

    @Test
    void catchesAFixedPointThatIsNotTheGreatest() {
        run.editEvent(
                "home",
                matchDecision("home:main"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(0, DISPOSITION_CONDITION_UNMET)
                        .setDispositions(1, DISPOSITION_CONDITION_UNMET));
        assertViolation(Check.DISPOSITIONS, "gave east:a the wrong disposition");
    }

    @Test
    void catchesAnAvoidableAbort() {
        run.editEvent(
                "home",
                matchDecision("home:first"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .setSummary(OutcomeSummary.newBuilder()
                                .setStatus(ROUND_STATUS_ABORTED)
                                .setAbortReason(AbortReason.ABORT_REASON_TARGET_NOT_MET)
                                .setShortfallKw(40))
                        .getDispositionsBuilder()
                        .setDispositions(0, DISPOSITION_ROUND_ABORTED));
        assertViolation(Check.NO_AVOIDABLE_ABORT, "home:first had no cause to abort");
    }

    @Test
    void catchesATakenVoteForFreeCapacity() {
        run.editEvent(
                "east",
                event -> event.getActorId().equals("east:contended"),
                event -> event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .setCapacityKw(80));
        assertViolation(Check.NO_AVOIDABLE_ABORT, "east:second voted TAKEN");
    }

    @Test
    void catchesAPrecommitThatTheHomeDidNotSend() {
        insertPrecommit();
        assertViolation(Check.CORRECT_ANSWERS, "east:first was precommitted without its home's message");
    }

    @Test
    void catchesAnEffectInTheLogOfAnotherResource() {
        run.editEvent(
                "east", matchEscrow("first", EscrowEvent::hasEffectIssued), event -> event.setActorId("east:other"));
        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "is in the log of east:other");
    }

    @Test
    void catchesAPrecommittedLockThatIsNotCommitted() {
        insertPrecommit();
        run.editEvent(
                "east",
                matchEscrow("first", EscrowEvent::hasResolved),
                event -> event.getEscrowBuilder()
                        .getResolvedBuilder()
                        .setDisposition(DISPOSITION_ROUND_ABORTED)
                        .clearCommittedKw());
        assertViolation(Check.NO_AVOIDABLE_ABORT, "east:first was precommitted, but commits 0 of 40 kW");
    }

    @Test
    void catchesALeakedHold() {
        run.replaceEvent("east", matchEscrow("released", EscrowEvent::hasResolved), _ -> List.of());
        assertViolation(Check.NO_LEAKED_HOLD, "east:released is unresolved");
    }

    @Test
    void catchesAnEffectThatShouldHaveBeenDeferred() {
        run.editEvent(
                "home",
                matchDecision("home:outage"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .clearDetails());
        assertViolation(Check.DEFERRED_EFFECTS, "released the effect of east:waiting");
    }

    @Test
    void catchesADeferredEffectIssuedBeforeActivate() {
        Event effect = run.findEvent("east", matchEscrow("waiting", EscrowEvent::hasEffectIssued));
        run.replaceEvent("east", effect::equals, _ -> List.of());
        run.replaceEvent("east", matchEscrow("waiting", EscrowEvent::hasResolved), event -> List.of(event, effect));
        assertViolation(Check.DEFERRED_EFFECTS, "issued without Activate");
    }

    @Test
    void catchesACallBelowThePledgedMinimum() {
        run.editEvent(
                "home",
                matchDecision("home:capped"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .getDetailsBuilder(0)
                        .setCommittedKw(14));
        assertViolation(Check.CAP, "called 14 kW of number 2");
    }

    @Test
    void catchesASelectionThatIsValidButNotInMeritOrder() {
        run.editEvent(
                "home",
                matchDecision("home:capped"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(0, Disposition.DISPOSITION_SURPLUS)
                        .setDispositions(2, DISPOSITION_COMMITTED));
        assertViolation(Check.CAP, "called 0 kW of number 1, but the merit order calls 40 kW");
    }

    @Test
    void catchesAnIgnoredCap() {
        run.editEvent(
                "home",
                matchDecision("home:capped"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(2, DISPOSITION_COMMITTED));
        assertViolation(Check.CAP, "needlessly above");
    }

    @Test
    void catchesAnExceededEnergyBudget() {
        run.editEvent(
                "east",
                event -> event.getActorId().equals("east:battery"),
                event -> event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getTermsBuilder()
                        .getEnergyBudgetsBuilder(0)
                        .setEnergyKwh(29));
        assertViolation(Check.ENERGY, "east:battery");
    }

    @Test
    void catchesTheReceiptOfAnotherPledge() {
        recordAcknowledgement(run.getRequest("east:a"), run.getReceipt("east:stored"));
        assertViolation(Check.RECEIPTS, "proves another message");
    }

    @Test
    void catchesAnAlteredReceipt() {
        Receipt.Builder receipt = run.getReceipt("east:a").toBuilder();
        receipt.getBatchBuilder().setFirstSequence(receipt.getBatch().getFirstSequence() + 1);
        recordAcknowledgement(run.getRequest("east:a"), receipt.build());
        assertViolation(Check.RECEIPTS, "is invalid");
    }

    @Test
    void catchesARoundThatNeverSettles() {
        run.replaceEvent("home", event -> event.getRound().hasSettled(), _ -> List.of());
        assertViolation(Check.LIVENESS, "is not settled");
    }

    private void insertPrecommit() {
        run.replaceEvent("east", matchLock("first", LockState.LOCK_STATE_LOCKED), locked -> {
            Event.Builder precommitted = locked.toBuilder();
            precommitted.getEscrowBuilder().getLockChangedBuilder().setState(LockState.LOCK_STATE_PRECOMMITTED);
            return List.of(locked, precommitted.build());
        });
    }

    private void recordAcknowledgement(SubmitPledgeRequest request, Receipt receipt) {
        run.history.record(
                new Observation.PledgeReply("east", request, PLEDGE_STATUS_ACCEPTED, ERROR_CODE_UNSPECIFIED, receipt));
    }

    private void recordLateRefusal(String pledgeId) {
        run.history.record(Observation.PledgeReply.of(
                "east", run.getRequest(pledgeId), ApiErrors.create(ERROR_CODE_DEADLINE_PASSED, "late")));
    }

    private void recordOutcomeReport(String roundId) {
        run.history.record(new Observation.OutcomeReport(
                "east",
                RoundOutcome.newBuilder()
                        .setRoundId(roundId)
                        .setSummary(OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_ABORTED))
                        .build()));
    }

    private static Predicate<Event> matchLock(String pledgeName, LockState state) {
        return matchEscrow(pledgeName, event -> event.getLockChanged().getState() == state);
    }
}
