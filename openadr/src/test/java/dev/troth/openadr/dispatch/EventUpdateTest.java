package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of an event that the VEN has accepted. Its effect {@code a} has the minutes from 60 to 120. */
class EventUpdateTest {
    private InMemoryEffectLog log = new InMemoryEffectLog();
    private Path stateDirectory;
    private VenSession session;

    @BeforeEach
    void acceptFirstEvent(@TempDir Path directory) {
        stateDirectory = directory;
        log.time = toInstant(10);
        session = createSession();
        session.completePendingWork();
        log.addEffect("a", 40, 60, 120);
        answerEvent(pollCurrentEvent(), true);
    }

    @Test
    void sendsAWarningAndItsClearanceUnderHigherNumbers() {
        log.addWarning("a", WarningReason.WARNING_REASON_HOME_UNREACHABLE);
        Event warned = pollCurrentEvent();

        assertThat(warned.modificationNumber()).isPositive();
        assertThat(session.formatWarnings(warned)).containsExactly("warning=HOME_UNREACHABLE effect=a");
        assertThat(session.pollEvents()).isEmpty();

        log.addWarning("a", WarningReason.WARNING_REASON_CLEARED);
        Event cleared = pollCurrentEvent();

        assertThat(cleared.modificationNumber()).isGreaterThan(warned.modificationNumber());
        assertThat(session.formatWarnings(cleared)).isEmpty();
        pollUntil(toInstant(70));
        assertThat(pollCurrentEvent()).isEqualTo(cleared);
        assertThat(log.responses).containsEntry("a", EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @Test
    void sendsAClearanceThatWasLoggedDuringARestart() {
        log.addWarning("a", WarningReason.WARNING_REASON_TARGET_AT_RISK);
        Event warned = pollCurrentEvent();
        log.addWarning("a", WarningReason.WARNING_REASON_STAND_DOWN);
        session = createSession();

        Event cleared = pollCurrentEvent();

        assertThat(cleared.modificationNumber()).isGreaterThan(warned.modificationNumber());
        assertThat(session.formatWarnings(cleared)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheNumberAtARestartIfTheWarningIsUnchanged(boolean isCleared) {
        log.addWarning("a", WarningReason.WARNING_REASON_TARGET_AT_RISK);
        Event sent = pollCurrentEvent();
        if (isCleared) {
            log.addWarning("a", WarningReason.WARNING_REASON_CLEARED);
            sent = pollCurrentEvent();
        }
        log.time = toInstant(70);
        session = createSession();

        assertThat(pollCurrentEvent()).isEqualTo(sent);
        assertThat(session.formatWarnings(sent)).hasSize(isCleared ? 0 : 1);
    }

    @Test
    void keepsTheNumberIfAWarningIsClearedBeforeItIsSent() {
        log.addWarning("a", WarningReason.WARNING_REASON_TARGET_AT_RISK);
        log.addWarning("a", WarningReason.WARNING_REASON_CLEARED);

        assertThat(session.distributeEvents().getFirst().modificationNumber()).isZero();
    }

    @Test
    void keepsTheNumberIfTheOnlyWarningIsUnacknowledged() {
        log.addWarning("a", WarningReason.WARNING_REASON_UNACKNOWLEDGED);
        assertThat(session.pollEvents()).isEmpty();

        log.addWarning("a", WarningReason.WARNING_REASON_CLEARED);
        assertThat(session.pollEvents()).isEmpty();
    }

    @Test
    void logsAnOptOutToTheNumberBeforeAWarning() {
        Event first = session.distributeEvents().getFirst();
        log.addWarning("a", WarningReason.WARNING_REASON_CONDITION_AT_RISK);
        assertThat(pollCurrentEvent().modificationNumber()).isPositive();

        answerEvent(first, false);

        assertThat(log.isDeclined("a")).isTrue();
    }

    @Test
    void sendsADueStandDownAlthoughAnotherEffectIsWithheld() {
        acceptLaterEffect();
        log.scheduleStandDown("a", 90);
        restartWithWithheldEffect(1);
        log.time = toInstant(80);
        assertThatThrownBy(session::pollEvents).isInstanceOf(ApiException.class);

        log.time = toInstant(86);

        assertThat(pollCurrentEvent().computeIntervals())
                .extracting(Event.Interval::kw)
                .containsExactly(40L, 0L);
        assertThat(log.isDeclined("later")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAWithheldEffectOnlyIfTheVenHasAnsweredTheStandDown(boolean isAnswered) {
        acceptLaterEffect();
        log.scheduleStandDown("a", 90);
        Event modified = session.distributeEvents().getFirst();
        if (isAnswered) {
            answerEvent(modified, true);
        }
        restartWithWithheldEffect(1);
        log.time = toInstant(86);

        if (isAnswered) {
            assertThatThrownBy(session::pollEvents).isInstanceOf(ApiException.class);
        } else {
            assertThat(pollCurrentEvent().effects()).isEqualTo(modified.effects());
        }
        assertThat(log.isDeclined("later")).isEqualTo(!isAnswered);
    }

    @Test
    void cancelsAWithheldEffectThatIsStoodDownBeforeItsStart() {
        log.scheduleStandDown("a", 60);
        restartWithWithheldEffect(0);
        log.time = toInstant(56);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true));
    }

    @Test
    void keepsAWithheldEffectInDeliveryUntilItsOwnStandDown() {
        log.scheduleStandDown("a", 90);
        restartWithWithheldEffect(0);
        log.time = toInstant(89);
        assertThatThrownBy(session::pollEvents).isInstanceOf(ApiException.class);
        assertThat(log.isDeclined("a")).isFalse();

        log.time = toInstant(90);
        log.declineEffect("a");

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsAnUnansweredReplacementUnderAHigherNumber(boolean isRestarted) {
        Event replacement = replaceEvent();
        if (isRestarted) {
            session = createSession();
        }
        pollUntil(log.time.plusSeconds(30));
        Event repeat = pollCurrentEvent();

        assertThat(repeat.modificationNumber()).isGreaterThan(replacement.modificationNumber());
        answerEvent(repeat, false);
        assertThat(log.isDeclined("a")).isTrue();
    }

    @Test
    void repeatsAnUnansweredStandDownAndDeclinesNothing() {
        log.scheduleStandDown("a", 90);
        Event modified = pollCurrentEvent();
        session = createSession();

        pollUntil(toInstant(70));

        assertThat(pollCurrentEvent().modificationNumber()).isGreaterThan(modified.modificationNumber());
        assertThat(log.isDeclined("a")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesAMovedEffectAtItsStartUnlessTheReplacementIsAnswered(boolean isAnswered) {
        log.supportsExpiry = false;
        Event replacement = replaceEvent();
        if (isAnswered) {
            answerEvent(replacement, true);
        }
        session = createSession();
        pollUntil(toInstant(59));
        assertThat(log.isDeclined("a")).isFalse();
        assertThat(pollCurrentEvent().equals(replacement)).isEqualTo(isAnswered);

        pollUntil(toInstant(61));

        assertThat(log.isDeclined("a")).isEqualTo(!isAnswered);
    }

    @Test
    void keepsAMovedEffectWhoseFirstNumberIsAnsweredAfterARestart() {
        Event replacement = replaceEvent();
        pollUntil(log.time.plusSeconds(45));
        session = createSession();
        assertThat(pollCurrentEvent().modificationNumber()).isGreaterThan(replacement.modificationNumber());

        answerEvent(replacement, true);
        pollUntil(toInstant(70));

        assertThat(log.isDeclined("a")).isFalse();
    }

    @Test
    void keepsTheAcknowledgementOfAMovedEffectThatEndsBeforeTheTimeout() {
        log.time = toInstant(118);
        replaceEvent();

        pollUntil(toInstant(130));

        assertThat(log.isDeclined("a")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 600})
    void reportsAWarningWithoutModifyingAnActiveEvent(int secondsAfterStart) {
        log.time = toInstant(60).plusSeconds(secondsAfterStart);
        Event accepted = pollCurrentEvent();

        log.addWarning("a", WarningReason.WARNING_REASON_TARGET_AT_RISK);

        assertThat(session.pollEvents()).isEmpty();
        assertThat(session.formatWarningUpdates()).containsExactly("warning=TARGET_AT_RISK effect=a");
        session = createSession();
        assertThat(pollCurrentEvent()).isEqualTo(accepted);
        assertThat(session.formatWarnings(accepted)).isEmpty();
        assertThat(session.formatWarningUpdates()).containsExactly("warning=TARGET_AT_RISK effect=a");
    }

    @Test
    void reportsAClearanceUntilTheNextModificationOfAnActiveEvent() {
        log.addWarning("a", WarningReason.WARNING_REASON_TARGET_AT_RISK);
        Event warned = pollCurrentEvent();
        assertThat(session.formatWarningUpdates()).isEmpty();
        log.time = toInstant(70);

        log.addWarning("a", WarningReason.WARNING_REASON_CLEARED);

        assertThat(pollCurrentEvent()).isEqualTo(warned);
        assertThat(session.formatWarnings(warned)).containsExactly("warning=TARGET_AT_RISK effect=a");
        assertThat(session.formatWarningUpdates()).containsExactly("warning=CLEARED effect=a");
        log.addEffect("b", 10, 90, 150);
        assertThat(session.formatWarnings(pollCurrentEvent())).isEmpty();
        assertThat(session.formatWarningUpdates()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void modifiesARunningEventThatIsExtendedOverAnEarlierDecline(boolean isFileLost) throws IOException {
        extendOverDecline();

        List<Event> events = session.distributeEvents();

        assertThat(events)
                .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                .containsExactly(tuple("a", 1L, false));
        answerEvent(events.getFirst(), true);
        if (isFileLost) {
            Files.delete(stateDirectory.resolve("pump.json"));
        }
        session = createSession();
        assertThat(pollCurrentEvent().id()).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheIdThatRelease040GaveAnExtensionOverADecline(boolean isFileLost) throws IOException {
        extendOverDecline();
        // That release hashed the id of every overlapped decline.
        String releasedId = "a~"
                + Hashes.toHex(
                        Hashes.sha256(ByteString.copyFromUtf8("declined")).substring(0, 8));
        Path file = stateDirectory.resolve("pump.json");
        if (isFileLost) {
            Files.delete(file);
            log.recordResponse(
                    "b", EFFECT_RESPONSE_ACKNOWLEDGED, ResponseReasons.formatOpt(new Opt(releasedId, 0, true)));
        } else {
            Files.writeString(file, Files.readString(file).replaceFirst("\"a\"", '"' + releasedId + '"'));
        }
        session = createSession();
        assertThat(pollCurrentEvent().id()).isEqualTo(releasedId);

        log.addEffect("declined-later", 5, 200, 260);
        log.declineEffect("declined-later");
        log.addEffect("c", 10, 140, 220);

        assertThat(pollCurrentEvent().id()).isEqualTo(releasedId);
    }

    @Test
    void expiresTheAcknowledgementOfAnEffectInDoubtUntilTheVenAnswers() throws IOException {
        restartWithEffectInDoubt();
        assertThat(log.expiredAcknowledgementIds).isEmpty();

        pollUntil(toInstant(140));

        assertThat(log.isDeclined("b")).isFalse();
        assertThat(log.expiredAcknowledgementIds).containsExactly("b");
        answerEvent(pollCurrentEvent(), true);
        pollUntil(toInstant(160));
        assertThat(log.isDeclined("b")).isFalse();
        assertThat(log.expiredAcknowledgementIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresTheAcknowledgementOfAMovedEffectAtItsStart(boolean isVenOffline) {
        replaceEvent();
        pollUntil(toInstant(isVenOffline ? 11 : 59));
        assertThat(log.expiredAcknowledgementIds).isEmpty();

        log.time = toInstant(60);
        for (int count = 0; count < VenSession.MAX_IDLE_CALL_COUNT; count++) {
            session.completePendingWork();
        }

        assertThat(log.expiredAcknowledgementIds).containsExactly("a");
        pollUntil(toInstant(130));
        assertThat(log.isDeclined("a")).isFalse();
    }

    @Test
    void repeatsAnEventWithAnExpiredAcknowledgementAfterARestart() {
        log.expireAcknowledgement(log.effects.getFirst());
        session = createSession();

        pollUntil(toInstant(11));

        assertThat(pollCurrentEvent().modificationNumber()).isPositive();
    }

    @Test
    void acknowledgesAnEffectOfARecoveredSiteOnlyWithItsNewPower() {
        Event lost = session.distributeEvents().getFirst();
        log = new InMemoryEffectLog();
        log.time = toInstant(20);
        log.addEffect("a", 400, 60, 120);
        session = createSession();

        Reply reply = session.recordOpts(session.receiveOpts(List.of(new Opt("a", lost.modificationNumber(), true))));

        assertThat(reply.code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(log.responses).isEmpty();
        Event current = pollCurrentEvent();
        assertThat(current.modificationNumber()).isGreaterThan(lost.modificationNumber());
        assertThat(current.computeIntervals()).extracting(Event.Interval::kw).containsExactly(400L);
        answerEvent(current, true);
        assertThat(log.responses).containsEntry("a", EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void logsAnOptOutAfterASiteRecoveryOnlyIfItsEffectSurvived(boolean isStored, boolean hasSurvived) {
        List<Opt> optOuts = List.of(new Opt("a", 0, false));
        if (isStored) {
            var _ = session.receiveOpts(optOuts);
        }
        restartAfterRecovery(hasSurvived ? 60 : 300);

        if (!isStored) {
            Reply reply = session.recordOpts(session.receiveOpts(optOuts));
            assertThat(reply.isOk()).isEqualTo(hasSurvived);
        }
        pollUntil(toInstant(21));

        assertThat(log.isDeclined("a")).isEqualTo(hasSurvived);
        assertThat(session.distributeEvents().stream().anyMatch(event -> !event.cancelled()))
                .isEqualTo(!hasSurvived);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesAnEffectInDoubtAfterASiteRecoveryOnlyIfItSurvived(boolean hasSurvived) {
        log.addEffect("b", 10, 90, 150);
        answerEvent(pollCurrentEvent(), true);
        session = createSession();
        var _ = session.recordOpts(session.receiveOpts(List.of(new Opt("a", 0, false))));
        assertThat(log.isDeclined("a")).isFalse();
        restartAfterRecovery(hasSurvived ? 60 : 300);
        log.supportsExpiry = false;

        pollUntil(toInstant(62));

        assertThat(log.isDeclined("a")).isEqualTo(hasSurvived);
    }

    private void restartAfterRecovery(long effectStartMinute) {
        log = new InMemoryEffectLog();
        log.recoveryCount = 1;
        log.time = toInstant(10);
        log.addEffect("a", 40, effectStartMinute, effectStartMinute + 60);
        log.time = toInstant(20);
        session = createSession();
    }

    @ParameterizedTest
    @CsvSource({"false,false,false", "true,false,false", "true,true,false", "true,false,true"})
    void requiresAnAnswerForACancelledIdThatASiteRecoveryRestores(
            boolean isCancellationAnswered, boolean isFileLost, boolean isLastEffectReissued) throws IOException {
        log.declineEffect("a");
        Event cancellation = session.distributeEvents().getFirst();
        if (isCancellationAnswered) {
            answerEvent(cancellation, true);
        }
        if (isLastEffectReissued) {
            log.addEffect("later", 10, 1000, 1060);
            answerEvent(pollCurrentEvent(), true);
        }
        if (isFileLost) {
            Files.delete(stateDirectory.resolve("pump.json"));
        }
        log = new InMemoryEffectLog();
        log.recoveryCount = 1;
        log.time = toInstant(10);
        log.addEffect("a", 40, 60, 120);
        log.recordResponse("a", EFFECT_RESPONSE_ACKNOWLEDGED, ResponseReasons.formatOpt(new Opt("a", 0, true)));
        if (isLastEffectReissued) {
            log.addEffect("later", 10, 1000, 1060);
        }
        log.time = toInstant(20);
        session = createSession();
        assertThat(pollCurrentEvent().modificationNumber()).isGreaterThan(cancellation.modificationNumber());
        session = createSession();

        pollUntil(toInstant(61));

        assertThat(log.expiredAcknowledgementIds).containsExactly("a");
        answerEvent(pollCurrentEvent(), true);
        session = createSession();
        pollUntil(toInstant(70));
        assertThat(log.expiredAcknowledgementIds).isEmpty();
    }

    /** Without the file and an answer, the log does not show whether release 0.4.0 has cancelled the id. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requiresAnAnswerForAnIdThatRelease040MayHaveReplaced(boolean isExtensionAnswered) throws IOException {
        extendOverDecline();
        if (isExtensionAnswered) {
            answerEvent(pollCurrentEvent(), true);
        }
        Files.delete(stateDirectory.resolve("pump.json"));
        session = createSession();

        pollUntil(toInstant(72));

        assertThat(log.expiredAcknowledgementIds).isEqualTo(isExtensionAnswered ? Set.of() : Set.of("a"));
    }

    /** The owner or the home has rules version 4. The VEN delivers both effects, and stops answering. Expected: {@code b} is not declined. */
    @Test
    @Tag("known-issue")
    void declinesAnEffectInDeliveryIfItsRoundHasNoExpiry() throws IOException {
        log.supportsExpiry = false;
        restartWithEffectInDoubt();

        pollUntil(toInstant(132));

        assertThat(log.isDeclined("b")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresTheAcknowledgementOfAnEffectInDoubtThatEndsWithinTheTimeout(boolean isVenOffline) {
        log.addEffect("b", 10, 110, 121);
        log.recordResponse("b", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        log.time = toInstant(120).plusSeconds(20);
        pollUntil(toInstant(120).plusSeconds(21));
        assertThat(log.expiredAcknowledgementIds).isEmpty();

        if (isVenOffline) {
            for (; log.time.isBefore(toInstant(121)); log.time = log.time.plusSeconds(1)) {
                session.completePendingWork();
            }
        } else {
            pollUntil(toInstant(121));
        }

        assertThat(log.expiredAcknowledgementIds).containsExactly("b");
        pollUntil(toInstant(130));
        assertThat(log.isDeclined("b")).isFalse();
    }

    @Test
    void expiresAnAcknowledgementWithTheDistributionThatPutsItInDoubt() {
        log.addEffect("b", 10, 110, 121);
        log.recordResponse("b", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        log.time = toInstant(121).minusSeconds(2);

        var _ = session.distributeEvents();

        assertThat(log.expiredAcknowledgementIds).containsExactly("b");
    }

    /** The VEN has accepted the extension, and an optOut to the earlier version arrives late. */
    @ParameterizedTest
    @ValueSource(ints = {1_200, 2})
    void expiresAnEffectInDeliveryThatAnOptOutMayHaveCovered(int remainingSeconds) {
        log.addEffect("b", 10, 90, 150);
        answerEvent(pollCurrentEvent(), true);
        log.time = toInstant(120).minusSeconds(remainingSeconds);

        Reply reply = session.recordOpts(session.receiveOpts(List.of(new Opt("a", 0, false))));

        assertThat(reply.code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        if (remainingSeconds > Confirmations.ANSWER_TIMEOUT.toSeconds()) {
            assertThat(log.expiredAcknowledgementIds).isEmpty();
            pollUntil(log.time.plusSeconds(60));
        }
        assertThat(log.expiredAcknowledgementIds).contains("a");
        pollUntil(toInstant(160));
        assertThat(log.responses.values()).containsOnly(EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @ParameterizedTest
    @CsvSource({"false, 160", "true, 160", "false, 4500", "true, 4500"})
    void declinesAnEndedEffectAfterARestartOnlyIfItsAcknowledgementHadNotExpired(
            boolean hasExpired, long restartMinute) {
        log.addEffect("b", 10, 90, 150);
        answerEvent(pollCurrentEvent(), true);
        log.time = toInstant(100);
        var _ = session.recordOpts(session.receiveOpts(List.of(new Opt("a", 0, false))));
        if (hasExpired) {
            pollUntil(toInstant(102));
        }
        assertThat(log.hasExpiredAcknowledgement("a")).isEqualTo(hasExpired);

        log.time = toInstant(restartMinute);
        log.expireEffects(EffectSnapshot.computeExpiryThreshold(log.time).getEpochSecond() / 60);
        log.hasSnapshot = false;
        session = createSession();
        pollUntil(toInstant(restartMinute + 1));

        assertThat(log.isDeclined("a")).isEqualTo(!hasExpired);
    }

    @Test
    void servesTheVenWhileThePledgeOfAnEndedEffectIsUnreadable() {
        log.addEffect("b", 10, 90, 150);
        answerEvent(pollCurrentEvent(), true);
        log.time = toInstant(100);
        var _ = session.recordOpts(session.receiveOpts(List.of(new Opt("a", 0, false))));
        log.time = toInstant(160);
        log.unreadablePledgeIds.add("a");
        log.addEffect("c", 10, 200, 260);

        assertThat(session.distributeEvents()).extracting(Event::id).contains("c");
        assertThat(log.isDeclined("a")).isFalse();

        log.unreadablePledgeIds.clear();
        pollUntil(toInstant(161));
        assertThat(log.isDeclined("a")).isTrue();
    }

    private void restartWithEffectInDoubt() throws IOException {
        log.addEffect("b", 10, 90, 150);
        Event extended = pollCurrentEvent();
        // Another client logs the acknowledgement, so its reason names no version of the event.
        log.recordResponse("b", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        Files.delete(stateDirectory.resolve("pump.json"));
        log.time = toInstant(130);
        session = createSession();
        assertThat(pollCurrentEvent().effects()).isEqualTo(extended.effects());
    }

    private void extendOverDecline() {
        log.addEffect("declined", 5, 135, 180);
        log.declineEffect("declined");
        log.time = toInstant(70);
        assertThat(pollCurrentEvent().id()).isEqualTo("a");
        log.addEffect("b", 10, 90, 150);
    }

    private void acceptLaterEffect() {
        log.addEffect("later", 10, 1000, 1060);
        answerEvent(session.distributeEvents().getLast(), true);
    }

    private void restartWithWithheldEffect(int effectIndex) {
        log.withheldEffects.put(log.effects.get(effectIndex), "the federation file lacks its home");
        session = createSession();
    }

    /** The VEN accepts a merged event and answers its cancellation. Returns the replacement, which has only {@code a}. */
    private Event replaceEvent() {
        log.addEffect("b", 10, 90, 150);
        answerEvent(pollCurrentEvent(), true);
        log.declineEffect("b");
        List<Event> events = session.distributeEvents();
        assertThat(events).extracting(Event::cancelled).containsExactly(true, false);
        answerEvent(events.getFirst(), true);
        return events.getLast();
    }

    /** The next poll is due when this returns. */
    private void pollUntil(Instant endTime) {
        for (; log.time.isBefore(endTime); log.time = log.time.plus(VenSession.RESEND_INTERVAL)) {
            var _ = session.pollEvents();
        }
    }

    private Event pollCurrentEvent() {
        return session.pollEvents().orElseThrow().stream()
                .filter(event -> !event.cancelled())
                .findFirst()
                .orElseThrow();
    }

    private void answerEvent(Event event, boolean optIn) {
        var received = session.receiveOpts(List.of(new Opt(event.id(), event.modificationNumber(), optIn)));
        assertThat(session.recordOpts(received)).isEqualTo(Reply.OK);
    }

    private VenSession createSession() {
        return new VenSession(
                log,
                new DistributionFile(stateDirectory, "org-01:pump"),
                new SignalFormat("shed", "negative", Set.of("first")));
    }
}
