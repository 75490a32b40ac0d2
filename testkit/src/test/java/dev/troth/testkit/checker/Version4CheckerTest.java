package dev.troth.testkit.checker;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.checker.history.Observation;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.GraceElapsed;
import dev.troth.proto.GrantReport;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.Precommit;
import dev.troth.proto.Round;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundParked;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Warning;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each test plants one violation of a rule that version 4 added, and expects the check that exists for it to fail. */
class Version4CheckerTest extends CheckerScenario {
    Version4CheckerTest() {
        super(Rules.VERSION_4);
    }

    @Test
    void passesACorrectRun() {
        List.of("home", "east", "west").forEach(id -> run.recordFeed(id, List::of));

        CheckReport report = run.createChecker().withReplay(LogReplay::new).checkBothWays(run.history, run.getLogs());

        assertThat(report.violations()).isEmpty();
        assertThat(report.finalizedRoundCount()).isEqualTo(5);
        assertThat(report.abortedRoundCount()).isEqualTo(2);
    }

    @Test
    void catchesAGrantAboveTheCapacity() {
        editOwnerReports("home:siblings", report -> report.setGrantedKw(80));

        assertViolation(Check.NO_DOUBLE_COUNT, "east:divided exceeds its capacity");
    }

    @Test
    void catchesACommitmentAboveTheOwnersGrant() {
        editOwnerReports("home:siblings", report -> report.setGrantedKw(45));

        assertViolation(Check.NO_DOUBLE_COUNT, "committed 10 kW with 5 kW in escrow");
    }

    @Test
    void catchesASelectionAboveTheReportedGrant() {
        editHomeReports("home:siblings", report -> report.setGrantedKw(45));

        assertViolation(Check.NO_DOUBLE_COUNT, "beyond its grant");
    }

    @Test
    void catchesASelectionOnAReportThatCrossedALaterRequest() {
        editHomeReports("home:first", report -> report.setSequence(0));

        assertViolation(Check.NO_DOUBLE_COUNT, "selected east:first beyond its grant");
    }

    @Test
    void catchesAReportThatTheOwnerDidNotSend() {
        editHomeReports("home:first", report -> report.addTakenBy("home:main"));

        assertViolation(Check.GRANTS, "logged reports that east did not send");
    }

    @Test
    void catchesAReportThatTheOwnerDidNotLog() {
        editOwnerReports("home:first", report -> report.addTakenBy("home:main"));

        assertViolation(Check.GRANTS, "sent a report that it did not log");
    }

    @Test
    void catchesAReportForAnotherRequest() {
        editOwnerReports("home:first", report -> report.setSequence(9));

        assertViolation(Check.GRANTS, "east:contended answered");
    }

    @Test
    void catchesARequestThatKeepsMoreThanTheGrant() {
        editRound(
                "home:first",
                RoundEvent::hasGrantsRequested,
                event -> event.getGrantsRequestedBuilder().getRequestsBuilder(0).setKeepKw(40));

        assertViolation(Check.GRANTS, "with granted_kw=0");
    }

    @Test
    void catchesARequestThatTheHomeDidNotLog() {
        run.replaceEvent("home", matchRound("home:first", RoundEvent::hasGrantsRequested), _ -> List.of());

        assertViolation(Check.GRANTS, "a request that it did not log");
    }

    @Test
    void catchesAWrongEarlyFlag() {
        editRound(
                "home:first",
                RoundEvent::hasGrantsRequested,
                event -> event.getGrantsRequestedBuilder()
                        .getRequestsBuilderList()
                        .forEach(request -> request.setEarly(!request.getEarly())));

        assertViolation(Check.EARLY_REQUESTS, "sent a request with early=");
    }

    @Test
    void catchesAGrantThatChangesWithoutARequest() {
        run.editEvent(
                "east",
                matchGrant("home:first", EscrowEvent::hasGrantRequested),
                event -> event.getEscrowBuilder()
                        .getGrantRequestedBuilder()
                        .getRequestBuilder()
                        .setRequestedKw(0));

        assertViolation(Check.CORRECT_ANSWERS, "changed without its home's request");
    }

    @Test
    void catchesAGrantThatFallsWithoutAMessage() {
        run.replaceEvent("east", matchGrant("home:first", EscrowEvent::hasGrantReported), event -> {
            Event.Builder lowered = event.toBuilder();
            lowered.getEscrowBuilder().getGrantReportedBuilder().clearGrantedKw();
            return List.of(event, lowered.build());
        });

        assertViolation(Check.CORRECT_ANSWERS, "fell without its home's message");
    }

    @Test
    void catchesAGrantThatOutlastsTheOutcome() {
        run.replaceEvent("east", matchGrant("home:second", EscrowEvent::hasGrantEnded), _ -> List.of());

        assertViolation(Check.NO_LEAKED_HOLD, "remains after the outcome");
    }

    @Test
    void catchesConsumptionWithoutADecline() {
        run.editEvent(
                "east",
                matchGrant("home:second", EscrowEvent::hasGrantEnded),
                event -> event.getEscrowBuilder().getGrantEndedBuilder().setConsumedKw(5));

        assertViolation(Check.DECLINES, "consumed_kw=5, expected 0");
    }

    @Test
    void catchesAnAttainableAmountThatIsTooLow() {
        editOwnerReports("home:siblings", report -> report.setAttainableKw(40));

        assertViolation(Check.NO_AVOIDABLE_ABORT, "attainable_kw=40, but 41 kW fit");
    }

    @Test
    void catchesAnExpectedAmountThatIsTooLow() {
        editOwnerReports("home:siblings", report -> report.setExpectedKw(0));

        assertViolation(Check.NO_AVOIDABLE_ABORT, "expected_kw=0, but 10 kW fit");
    }

    @Test
    void catchesAnAbortBesideAWitnessAmongSiblings() {
        editRound(
                "home:siblings",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder()
                        .getSummaryBuilder()
                        .setStatus(ROUND_STATUS_ABORTED)
                        .setAbortReason(AbortReason.ABORT_REASON_TARGET_NOT_MET)
                        .setShortfallKw(20));

        assertViolation(Check.NO_AVOIDABLE_ABORT, "home:siblings had no cause to abort");
    }

    @Test
    void catchesASelectionThatIsNotMaximal() {
        editRound(
                "home:siblings",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(2, Disposition.DISPOSITION_CAPACITY_TAKEN));

        assertViolation(Check.DISPOSITIONS, "left out a pledge that holds and fits");
    }

    @Test
    void catchesATakenPledgeThatIsCalledUnconfirmed() {
        editRound(
                "home:siblings",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(1, Disposition.DISPOSITION_UNCONFIRMED));

        assertViolation(Check.DISPOSITIONS, "gave east:medium the wrong disposition");
    }

    @Test
    void catchesATrueConditionThatIsCalledUnmet() {
        editRound(
                "home:siblings",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(1, Disposition.DISPOSITION_CONDITION_UNMET));

        assertViolation(Check.DISPOSITIONS, "gave east:medium the wrong disposition");
    }

    @Test
    void catchesALimitedSearchWithoutContestedPledges() {
        editRound(
                "home:first",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder().setSearchLimited(true));

        assertViolation(Check.DISPOSITIONS, "search_limited=true");
    }

    @Test
    void catchesADecisionWithinGraceWithoutAnExpectedGrant() {
        editHomeReports("home:siblings", report -> report.setExpectedKw(80).setAttainableKw(80));

        assertViolation(Check.DISPOSITIONS, "finalized within grace");
    }

    @Test
    void catchesAShortenedGrace() {
        insertBeforeDecision("home:first", RoundEvent.newBuilder().setGraceElapsed(GraceElapsed.getDefaultInstance()));

        assertViolation(Check.DISPOSITIONS, "ended its grace after running for 0 ms");
    }

    @Test
    void catchesParkingWithoutACause() {
        insertBeforeDecision("home:siblings", RoundEvent.newBuilder().setParked(RoundParked.getDefaultInstance()));

        assertViolation(Check.NO_AVOIDABLE_ABORT, "parked although it could expect its target");
    }

    @Test
    void catchesAnEventOfVersion3() {
        insertBeforeDecision("home:first", RoundEvent.newBuilder().setPrecommitted(Precommit.getDefaultInstance()));

        assertViolation(Check.RULES_VERSION, "version 4 round home:first logged PRECOMMITTED");
    }

    @Test
    void catchesAnInventedProbeAnswer() {
        editRound(
                "home:outage",
                RoundEvent::hasDecided,
                event -> event.getFreshnessBuilder(1).setRequestTimeMillis(RecordedRun.OUTAGE_DEADLINE_MILLIS));

        assertViolation(Check.FRESH_CONFIRMATION, "but the streams show");
    }

    @Test
    void catchesAnInflatedRoundTrip() {
        editRound(
                "home:outage",
                RoundEvent::hasDecided,
                event -> event.getFreshnessBuilder(1).setRoundTripMillis(60_000));

        assertViolation(Check.FRESH_CONFIRMATION, "but the streams show");
    }

    @Test
    void catchesAHealthyOwnerThatIsCalledOverdue() {
        editRound(
                "home:main",
                RoundEvent::hasDecided,
                event -> event.getFreshnessBuilder(0).setOverdue(true));

        assertViolation(Check.FRESH_CONFIRMATION, "but the streams show");
    }

    @Test
    void catchesATargetThatRestsOnAStaleOwner() {
        editRound(
                "home:outage",
                RoundEvent::hasOpened,
                event -> event.getOpenedBuilder().getTermsBuilder().setTargetKw(60));

        assertViolation(Check.FRESH_CONFIRMATION, "finalized with 50 kW confirmed");
    }

    @Test
    void catchesAnEffectThatRestsOnAStaleOwner() {
        editRound(
                "home:outage",
                RoundEvent::hasDecided,
                event -> event.getDecidedBuilder().getDispositionsBuilder().clearDetails());

        assertViolation(Check.DEFERRED_EFFECTS, "released the effect of east:waiting");
    }

    @Test
    void catchesAWrongProbeAnswer() {
        run.editMessages(
                "east",
                StreamMessage::hasProbeAnswer,
                message -> message.getProbeAnswerBuilder().setRequestTimeMillis(1));

        assertViolation(Check.FRESH_CONFIRMATION, "did not send");
    }

    @Test
    void catchesAProbeWithAnotherTime() {
        run.editMessages(
                "home",
                StreamMessage::hasProbe,
                message -> message.getProbeBuilder().setTimeMillis(1));

        assertViolation(Check.FRESH_CONFIRMATION, "with another time than its own");
    }

    @Test
    void catchesAnIssuedEffectThatIsReportedAsUnissued() {
        editRound(
                "home:first",
                RoundEvent::hasApplied,
                event -> event.getAppliedBuilder().addUnissued(1));

        assertViolation(Check.EFFECTS_MATCH_OUTCOME, "east:first wrongly reported unissued=true");
    }

    @Test
    void catchesAMissingWarning() {
        run.replaceEvent("home", matchRound("home:capped", RoundEvent::hasWarningSent), _ -> List.of());

        assertViolation(Check.WARNINGS, "home:capped did not send the warning");
    }

    @Test
    void catchesAWarningThatIsNeverCleared() {
        run.replaceEvent(
                "home", matchRound("home:first", event -> event.getWarningSent().getAssuredKw() > 0), _ -> List.of());

        assertViolation(Check.WARNINGS, "home:first did not send the warning");
    }

    @Test
    void catchesAWrongAssuredAmount() {
        editRound(
                "home:capped",
                RoundEvent::hasWarningSent,
                event -> event.getWarningSentBuilder().setAssuredKw(60));

        assertViolation(Check.WARNINGS, "home:capped sent the warning");
    }

    @Test
    void catchesAWarningBeforeItsTimeout() {
        insertBeforeDecision(
                "home:first",
                RoundEvent.newBuilder().setWarningSent(Warning.newBuilder().addUnconfirmedOrganizations("east")));

        assertViolation(Check.WARNINGS, "before its timeout");
    }

    @Test
    void catchesAWarningThatAnOwnerIgnores() {
        run.replaceEvent("east", event -> event.getParticipation().hasWarningReceived(), _ -> List.of());

        assertViolation(Check.WARNINGS, "east has not logged exactly the warnings");
    }

    @Test
    void catchesAFeedWithoutWarnings() {
        run.recordPages("east", page -> page.toBuilder().clearWarnings().build());

        assertViolation(Check.WARNINGS, "has the warnings []");
    }

    @Test
    void catchesAFeedWithAWrongAssuredAmount() {
        run.recordPages("east", page -> {
            ListEffectsResponse.Builder edited = page.toBuilder();
            edited.getWarningsBuilderList().forEach(warning -> warning.setAssuredKw(1));
            return edited.build();
        });

        assertViolation(Check.WARNINGS, "differs from the log");
    }

    @Test
    void catchesAHomeThatStaysUnreachableAfterItsAnswer() {
        run.editEvent(
                "east",
                event -> event.getParticipation().getHomeReachabilityChanged().getReachable(),
                event -> event.getParticipationBuilder()
                        .getHomeReachabilityChangedBuilder()
                        .setReachable(false));

        assertViolation(Check.WARNINGS, "which its probes contradict");
    }

    @Test
    void catchesAViewThatAssuresAnUnacknowledgedEffect() {
        run.history.record(new Observation.RoundRead(
                "home", Round.newBuilder().setId("home:capped").setAssuredKw(60).build()));

        assertViolation(Check.WARNINGS, "reported an assured_kw");
    }

    @Test
    void catchesANoticeThatStillCountsTheDeclinedPledge() {
        run.recordFeed(
                "west",
                notice -> List.of(
                        notice.getReason() == NoticeReason.NOTICE_REASON_DECLINED
                                ? notice.toBuilder().setRemainingKw(160).build()
                                : notice));

        assertViolation(Check.NOTICES, "differs from the log");
    }

    private void editRound(String roundId, Predicate<RoundEvent> filter, Consumer<RoundEvent.Builder> edit) {
        run.editEvents("home", matchRound(roundId, filter), event -> edit.accept(event.getRoundBuilder()));
    }

    private void editHomeReports(String roundId, Consumer<GrantReport.Builder> edit) {
        editRound(
                roundId,
                RoundEvent::hasGrantsReported,
                event ->
                        event.getGrantsReportedBuilder().getReportsBuilderList().forEach(edit));
    }

    private void editOwnerReports(String roundId, Consumer<GrantReport.Builder> edit) {
        run.editEvents(
                "east",
                matchGrant(roundId, EscrowEvent::hasGrantReported),
                event -> edit.accept(event.getEscrowBuilder().getGrantReportedBuilder()));
    }

    private void insertBeforeDecision(String roundId, RoundEvent.Builder inserted) {
        run.replaceEvent(
                "home",
                matchDecision(roundId),
                event -> List.of(event.toBuilder().setRound(inserted).build(), event));
    }

    private static Predicate<Event> matchGrant(String roundId, Predicate<EscrowEvent> filter) {
        return event -> event.getEscrow().getRoundId().equals(roundId) && filter.test(event.getEscrow());
    }
}
