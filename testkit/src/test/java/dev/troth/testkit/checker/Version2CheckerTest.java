package dev.troth.testkit.checker;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.NoticeReason.NOTICE_REASON_EXPIRED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.checker.Check;
import dev.troth.checker.CheckReport;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Role;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test plants one violation of a rule that version 2 added, and expects the check that exists for it to fail. */
class Version2CheckerTest extends CheckerScenario {
    Version2CheckerTest() {
        super(Rules.VERSION_2);
    }

    @Test
    void passesACorrectRun() {
        List.of("home", "east", "west").forEach(id -> run.recordFeed(id, List::of));

        CheckReport report = run.createChecker().withReplay(LogReplay::new).checkBothWays(run.history, run.getLogs());

        assertThat(report.violations()).isEmpty();
        assertThat(report.finalizedRoundCount()).isEqualTo(6);
        assertThat(report.abortedRoundCount()).isEqualTo(3);
    }

    @Test
    void catchesADecisionOnTheVoteOfASilentOrganization() {
        run.replaceEvent(
                "home",
                matchRound(
                        "home:stale",
                        event -> event.hasConfirmed()
                                && event.getCause().getSender().equals("east")),
                _ -> List.of());
        assertViolation(Check.FRESH_CONFIRMATION, "finalized with 10 kW of fresh votes");
    }

    @Test
    void catchesAnEchoOfNoPrepare() {
        run.editEvent(
                "home",
                matchRound("home:main", RoundEvent::hasVotesReceived),
                event -> event.getRoundBuilder().getVotesReceivedBuilder().setRequestTimeMillis(1));
        assertViolation(Check.FRESH_CONFIRMATION, "answers no Prepare");
    }

    @Test
    void catchesAnEarlyConfirmationTimeout() {
        run.editEvent(
                "home",
                matchRound("home:stale", RoundEvent::hasOpened),
                event -> event.getRoundBuilder()
                        .getOpenedBuilder()
                        .getTermsBuilder()
                        .setGraceMillis(10_000));
        assertViolation(Check.FRESH_CONFIRMATION, "as silent before its grace");
    }

    @Test
    void catchesARoundThatParksWhileItAwaitsAConfirmation() {
        run.replaceEvent("home", matchRound("home:stale", RoundEvent::hasConfirmationTimedOut), _ -> List.of());
        assertViolation(Check.FRESH_CONFIRMATION, "parked while it awaited");
    }

    @Test
    void catchesAPrepareThatIsNotEchoed() {
        run.editMessages(
                "east",
                StreamMessage::hasVotes,
                message -> message.getVotesBuilder().clearRequestTimeMillis());
        assertViolation(Check.FRESH_CONFIRMATION, "did not echo a Prepare");
    }

    @Test
    void catchesAnEarlyPrepareAfterTheDeadline() {
        run.editMessages(
                "home",
                StreamMessage::hasPrepare,
                message -> message.getPrepareBuilder().setEarly(true));
        assertViolation(Check.EARLY_REQUESTS, "early flag is wrong");
    }

    @Test
    void catchesAStepOfClosingBeforeTheDeadline() {
        run.editEvent(
                "home",
                matchRound("home:main", RoundEvent::hasWithdrawAnswered),
                event -> event.getRoundBuilder().getParkedBuilder());
        assertViolation(Check.EARLY_REQUESTS, "logged PARKED before its deadline");
    }

    @Test
    void catchesAnEarlyRequestForAFirmPledge() {
        run.editEvent(
                "home",
                matchRound("home:main", RoundEvent::hasWithdrawAnswered),
                event -> event.getRoundBuilder()
                        .getAskedEarlyBuilder()
                        .addOrganizationIds("east")
                        .addNumbers(1));
        assertViolation(Check.EARLY_REQUESTS, "not an idle shared pledge");
    }

    @Test
    void catchesAConfirmThatIsNotAnswered() {
        run.editMessages("east", StreamMessage::hasConfirmed, message -> message.clearKind());
        assertViolation(Check.FRESH_CONFIRMATION, "did not send");
    }

    @Test
    void catchesAnActivationOnAStaleAnswer() {
        run.replaceEvent("home", matchRound("home:outage", RoundEvent::hasConfirmed), _ -> List.of());
        assertViolation(Check.DEFERRED_EFFECTS, "released the effect of east:waiting");
    }

    @Test
    void catchesANeedlessDeferral() {
        run.editEvent(
                "home",
                matchDecision("home:first"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .addDetailsBuilder()
                        .setNumber(1)
                        .setDeferred(true));
        assertViolation(Check.DEFERRED_EFFECTS, "needlessly deferred east:first");
    }

    @Test
    void catchesASettlementBeforeActivated() {
        run.replaceEvent("home", matchRound("home:outage", RoundEvent::hasActivationApplied), _ -> List.of());
        assertViolation(Check.SETTLEMENT, "before the effect or release of east:waiting");
    }

    @Test
    void catchesAnActivatedWithoutItsEffect() {
        run.replaceEvent("east", matchEscrow("waiting", EscrowEvent::hasEffectIssued), _ -> List.of());
        assertViolation(Check.SETTLEMENT, "acknowledged as activated, but has no effect");
    }

    @Test
    void catchesARoundThatFinalizesAfterItsWindow() {
        run.editEvent(
                "home",
                matchRound("home:stale", RoundEvent::hasOpened),
                event -> event.getRoundBuilder()
                        .getOpenedBuilder()
                        .getTermsBuilder()
                        .getWindowBuilder()
                        .setEndMillis(RecordedRun.OUTAGE_DEADLINE_MILLIS));
        assertViolation(Check.EXPIRY, "home:stale finalized");
    }

    @Test
    void catchesARoundThatExpiresEarly() {
        run.editEvent(
                "home",
                matchRound("home:expired", RoundEvent::hasOpened),
                event -> event.getRoundBuilder()
                        .getOpenedBuilder()
                        .getTermsBuilder()
                        .setWindow(RecordedRun.WINDOW));
        assertViolation(Check.NO_AVOIDABLE_ABORT, "ABORT_REASON_EXPIRED");
    }

    @Test
    void catchesAnEffectAfterItsWindow() {
        run.editEvent(
                "west",
                matchEscrow("expired", EscrowEvent::hasEffectResponded),
                event -> event.getEscrowBuilder()
                        .getEffectIssuedBuilder()
                        .setKw(10)
                        .setLate(true));
        assertViolation(Check.EXPIRY, "issued after its window had ended");
    }

    @Test
    void catchesAnEffectThatExpiresEarly() {
        run.editEvent(
                "west",
                matchEscrow("slow", EscrowEvent::hasEffectIssued),
                event -> event.getEscrowBuilder().getEffectRespondedBuilder().setResponse(EFFECT_RESPONSE_EXPIRED));
        assertViolation(Check.EXPIRY, "was not due after its window");
    }

    @Test
    void catchesADeclineThatTheHomeCounts() {
        run.editEvent(
                "home",
                matchDecision("home:stale"),
                event -> event.getRoundBuilder()
                        .getDecidedBuilder()
                        .getDispositionsBuilder()
                        .setDispositions(2, DISPOSITION_COMMITTED));
        assertViolation(Check.DISPOSITIONS, "east:tripped the wrong disposition");
    }

    @Test
    void catchesADeclineThatNoOwnerMade() {
        run.replaceEvent("east", matchEscrow("tripped", EscrowEvent::hasEffectResponded), _ -> List.of());
        assertViolation(Check.DECLINES, "has east:tripped as declined");
    }

    @Test
    void catchesADeclineInAnOpenRound() {
        run.editEvent(
                "east",
                matchEscrow("withdrawn", EscrowEvent::hasWithdrawRequested),
                event -> event.getEscrowBuilder().getEffectRespondedBuilder().setResponse(EFFECT_RESPONSE_DECLINED));
        assertViolation(Check.DECLINES, "in a state that does not allow it");
    }

    @Test
    void catchesAnEffectAfterItsDecline() {
        run.editEvent(
                "west",
                matchEscrow("b", EscrowEvent::hasNoticeIssued),
                event -> event.getEscrowBuilder().getEffectIssuedBuilder().setKw(50));
        assertViolation(Check.DECLINES, "issued after it was cancelled");
    }

    @Test
    void catchesADeclineWithoutANotice() {
        run.replaceEvent("home", matchRound("home:main", RoundEvent::hasNoticeSent), _ -> List.of());
        assertViolation(Check.NOTICES, "without a notice");
    }

    @Test
    void catchesAWrongRemainder() {
        run.editEvent(
                "home",
                matchRound("home:main", RoundEvent::hasNoticeSent),
                event -> event.getRoundBuilder().getNoticeSentBuilder().setRemainingKw(110));
        assertViolation(Check.NOTICES, "expected 50 and [1]");
    }

    @Test
    void catchesANoticeMessageWithoutItsLostNumbers() {
        run.editMessages(
                "home",
                StreamMessage::hasNotice,
                message -> message.getNoticeBuilder().clearLostNumbers());
        assertViolation(Check.NOTICES, "did not send");
    }

    @Test
    void catchesAFeedThatSkipsANotice() {
        run.recordFeed("west", notice -> List.of());
        assertViolation(Check.NOTICES, "lacks NOTICE_REASON_TARGET_LOST");
    }

    @Test
    void catchesAFeedThatRepeatsANotice() {
        run.recordFeed("east", notice -> List.of(notice, notice));
        assertViolation(Check.EXACTLY_ONCE, "twice");
    }

    @Test
    void catchesANoticeWithoutACause() {
        run.recordFeed(
                "east",
                notice -> List.of(
                        notice.toBuilder().setReason(NOTICE_REASON_EXPIRED).build()));
        assertViolation(Check.NOTICES, "has no cause");
    }

    @Test
    void catchesANoticeThatDeniesItsEffect() {
        run.recordFeed(
                "east", notice -> List.of(notice.toBuilder().setIssued(false).build()));
        assertViolation(Check.NOTICES, "differs from the log");
    }

    @Test
    void catchesAnAgentThatActsWithoutItsCondition() {
        run.recordFeed("east", notice -> List.of());
        assertViolation(Check.MISSION, "east:a was told to act and got no notice");
    }

    @Test
    void catchesAConditionBelowItsAmount() {
        run.editEvent(
                "home",
                event ->
                        event.getRound().getOfferAnswered().getOffer().getName().equals("a"),
                event -> event.getRoundBuilder()
                        .getOfferAnsweredBuilder()
                        .getOfferBuilder()
                        .getTermsBuilder()
                        .getConditionBuilder()
                        .setMinKw(51));
        assertViolation(Check.DISPOSITIONS, "east:a the wrong disposition");
    }

    @Test
    void catchesAnOmittedEvent() {
        run.replaceEvent("home", matchRound("home:main", RoundEvent::hasAttemptStarted), _ -> List.of());
        assertViolation(Check.CERTIFIED_TERMS, "wrong previous_hash");
    }

    @Test
    void catchesAnotherOutcomeHash() {
        run.editEvent(
                "home",
                matchRound("home:main", RoundEvent::hasApplied),
                event -> event.getRoundBuilder().getAppliedBuilder().setOutcomeHash(Hashes.ZERO));
        assertViolation(Check.CERTIFIED_TERMS, "another outcome_hash");
    }

    @Test
    void catchesAnOfferForOtherTerms() {
        run.editMessages("east", StreamMessage::hasOffer, message -> message.setTermsHash(Hashes.ZERO));
        assertViolation(Check.CERTIFIED_TERMS, "an Offer with a wrong hash");
    }

    @Test
    void catchesAnOutcomeForAnotherLog() {
        run.editMessages(
                "home",
                StreamMessage::hasOutcome,
                message -> message.getOutcomeBuilder().setLogHash(Hashes.ZERO));
        assertViolation(Check.CERTIFIED_TERMS, "an Outcome with a wrong hash");
    }

    @Test
    void catchesAParticipantWithAnotherVersion() {
        run.editEvent(
                "east",
                event -> event.getParticipation().hasAnnounced(),
                event -> event.getParticipationBuilder().clearRulesVersion());
        assertViolation(Check.RULES_VERSION, "another version than its home");
    }

    @Test
    void catchesAnAgentThatMovesTheCeiling() {
        run.editEvent(
                "east",
                event -> event.getEscrow().hasResourcePut(),
                event -> event.getEscrowBuilder()
                        .getResourcePutBuilder()
                        .getCallerBuilder()
                        .setRole(Role.ROLE_AGENT));
        assertViolation(Check.CEILING, "exceeds or moves its ceiling");
    }
}
