package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class VenSessionTest {
    private static final Instant NOW = toInstant(10);

    private final InMemoryEffectLog log = new InMemoryEffectLog();
    private SignalFormat format = new SignalFormat("shed", "negative", Set.of("first"));
    private Path stateDirectory;
    private VenSession session;

    @BeforeEach
    void distributeFirstEvent(@TempDir Path directory) {
        stateDirectory = directory;
        log.time = NOW;
        session = createSession();
        session.completePendingWork();
        log.addEffect("a", 40, 60, 120);
        assertThat(session.pollEvents().orElseThrow()).hasSize(1);
    }

    @Test
    void listsAllEventsWhenOneIsAdded() {
        assertThat(session.pollEvents()).isEmpty();
        log.addEffect("b", 10, 200, 260);

        assertThat(session.pollEvents().orElseThrow()).extracting(Event::id).containsExactly("a", "b");
    }

    @Test
    void repeatsDistributionThatMayHaveBeenLost() {
        assertThat(advanceTime(VenSession.RESEND_INTERVAL).pollEvents().orElseThrow())
                .hasSize(1);
    }

    @Test
    void cancelsAbsorbedEventAndLogsNoAnswerToIt() {
        log.addEffect("b", 10, 200, 260);
        assertThat(session.pollEvents()).isPresent();
        log.addEffect("c", 5, 100, 210);

        assertThat(session.pollEvents().orElseThrow())
                .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                .containsExactly(tuple("b", 1L, true), tuple("a", 1L, false));
        assertThat(recordOpt(session, "b", 1, false)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEmpty();
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
    }

    @Test
    void appliesAnswerOnlyToEffectsThatVenWasSent() {
        log.addEffect("b", 10, 90, 150);

        assertThat(recordOpt(session, "a", 0, false)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void keepsAcknowledgementOfEndedEffectAfterOptOut() {
        log.addEffect("b", 10, 90, 150);
        assertThat(session.pollEvents()).isPresent();
        recordOpt(session, "a", 1, true);

        log.time = toInstant(130);
        recordOpt(session, "a", 1, false);

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_ACKNOWLEDGED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void acceptsOnlyCurrentVersionAfterFileIsLost() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        log.addEffect("b", 10, 90, 150);
        VenSession restarted = createSession();

        assertThat(recordOpt(restarted, "a", 0, true).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(recordOpt(restarted, "other", 0, false).code()).isEqualTo(ResponseCode.INVALID_ID);
        assertThat(log.responses).isEmpty();
        assertThat(recordOpt(restarted, "a", 1, true)).isEqualTo(Reply.OK);
        assertThat(log.responses).containsOnlyKeys("a", "b");
    }

    @Test
    void appliesAnswerToSentVersionAfterRestart() {
        log.addEffect("b", 10, 90, 150);

        assertThat(recordOpt(createSession(), "a", 0, false)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void refusesOptInAfterDecline() {
        log.declineEffect("a");

        assertThat(recordOpt(session, "a", 0, true).code()).isEqualTo(ResponseCode.NOT_ALLOWED);
    }

    @Test
    void repeatsCancellationWithNewNumberUntilAnswered() {
        log.declineEffect("a");
        Event lost = session.pollEvents().orElseThrow().getFirst();

        Event repeated = session.pollEvents().orElseThrow().getFirst();

        assertThat(repeated.cancelled()).isTrue();
        assertThat(repeated.modificationNumber()).isGreaterThan(lost.modificationNumber());
        assertThat(recordOpt(session, "a", repeated.modificationNumber(), true)).isEqualTo(Reply.OK);
        assertThat(session.pollEvents()).isEmpty();
        assertThat(createSession().distributeEvents()).isEmpty();
    }

    @Test
    void cancelsEventThatWasReplacedDuringDowntime() {
        log.addEffect("b", 10, 90, 150);
        assertThat(session.pollEvents()).isPresent();
        log.declineEffect("a");

        List<Event> events = createSession().distributeEvents();

        assertThat(events).extracting(Event::cancelled).containsExactly(true, false);
        assertThat(recordOpt(createSession(), "a", events.getFirst().modificationNumber(), false))
                .isEqualTo(Reply.OK);
        assertThat(log.responses).containsOnlyKeys("a");
    }

    @Test
    void usesNewCancellationNumberAfterOldFileIsRestored() throws IOException {
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        log.declineEffect("a");
        Event first = session.distributeEvents().getFirst();
        Files.write(file, backup);

        log.time = NOW.plusSeconds(1);
        Event second = createSession().distributeEvents().getFirst();

        assertThat(second.modificationNumber()).isGreaterThan(first.modificationNumber());
    }

    @Test
    void distributesEventsWhenFileIsCorruptAndUnwritable() throws IOException {
        Files.writeString(stateDirectory.resolve("pump.json"), "{\"events\": [");
        Files.createDirectory(stateDirectory.resolve("pump.json.tmp"));

        assertThat(createSession().distributeEvents()).extracting(Event::id).containsExactly("a");
    }

    @Test
    void cancelsEventThatIsDeclinedBeforeTheFirstPollAfterFileIsLost() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        VenSession restarted = createSession();

        recordOpt(restarted, "a", 0, false);

        assertThat(restarted.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true));
    }

    /** The VEN keeps an event until it is told that it is cancelled, and some of its answers are lost. */
    @RepeatedTest(100)
    void leavesTheVenOnlyCurrentEventsWhateverHappensToTheFile(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Set<String> heldIds = new HashSet<>(Set.of("a"));
        for (int step = 0; step < 30; step++) {
            int start = 60 + random.nextInt(200);
            switch (random.nextInt(6)) {
                case 0, 1 -> log.addEffect("e" + step, 1, start, start + random.nextInt(60));
                case 2 ->
                    log.declineEffect(
                            log.effects.get(random.nextInt(log.effects.size())).id());
                case 3 -> {
                    Files.write(file, random.nextBoolean() ? backup : new byte[0]);
                    session = createSession();
                }
                default -> {
                    List<Event> distribution = session.distributeEvents();
                    backup = random.nextBoolean() ? backup : Files.readAllBytes(file);
                    for (Event event : distribution) {
                        if (!event.cancelled()) {
                            heldIds.add(event.id());
                        } else {
                            heldIds.remove(event.id());
                            if (random.nextBoolean()) {
                                recordOpt(session, event.id(), event.modificationNumber(), true);
                            }
                        }
                    }
                    assertThat(EventSchedule.computeEvents(log.readSnapshot(NOW), NOW))
                            .extracting(Event::id)
                            .containsExactlyInAnyOrderElementsOf(heldIds);
                }
            }
        }
    }

    @Test
    void raisesTheNumberOfAnEventUntilAnAnswerIsLogged() {
        long second = advanceTime(VenSession.RESEND_INTERVAL)
                .pollEvents()
                .orElseThrow()
                .getFirst()
                .modificationNumber();
        long third = advanceTime(VenSession.RESEND_INTERVAL)
                .pollEvents()
                .orElseThrow()
                .getFirst()
                .modificationNumber();

        assertThat(second).isStrictlyBetween(0L, third);
        assertThat(recordOpt(session, "a", 1, true).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(recordOpt(session, "a", second, true)).isEqualTo(Reply.OK);
        assertThat(advanceTime(VenSession.RESEND_INTERVAL).distributeEvents())
                .extracting(Event::modificationNumber)
                .containsExactly(third);
    }

    @Test
    void logsAnOptOutThatFailedWithoutAnotherRequestEvenAfterRestart() {
        recordOpt(session, "a", 0, true);
        log.available = false;
        assertThatThrownBy(() -> recordOpt(session, "a", 0, false)).hasMessage("no quorum");
        log.available = true;

        createSession().completePendingWork();

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheNumberOnceWhenTheSignalSettingsChange(boolean isFileLost) throws IOException {
        recordOpt(session, "a", 0, true);
        if (isFileLost) {
            Files.delete(stateDirectory.resolve("pump.json"));
        }
        format = new SignalFormat("shed", "positive", Set.of("first"));

        List<Event> changed = createSession().distributeEvents();
        advanceTime(Duration.ofMinutes(1));

        assertThat(changed.getFirst().modificationNumber()).isPositive();
        assertThat(createSession().distributeEvents()).isEqualTo(changed);
    }

    @Test
    void refusesAnotherProductUntilTheSentEventsHaveEnded() {
        format = new SignalFormat("absorb", "positive", Set.of("first"));

        assertThatThrownBy(this::createSession).hasMessageContaining("eventID=a of product=shed");
        log.time = toInstant(120);
        assertThat(createSession().distributeEvents()).isEmpty();
    }

    @Test
    void sendsTheOtherEventsAndDeclinesAWithheldEffectWhenItIsDue() {
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");

        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
        assertThat(log.responses).isEmpty();
        log.time = toInstant(20);
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
        assertThat(log.responses).isEqualTo(Map.of("w", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void neverOmitsAWithheldEffectThatTheVenHas() {
        log.withheldEffects.put(log.effects.getFirst(), "unknown home");

        assertThatThrownBy(createSession()::distributeEvents).hasMessageContainingAll("effect_id=a", "unknown home");
    }

    @Test
    void omitsAnEventThatEndsDuringTheRead() {
        log.time = toInstant(119);
        log.readDuration = Duration.ofMinutes(2);

        assertThat(session.distributeEvents()).isEmpty();
    }

    @Test
    void countsVersionsFromZeroAndListsAnActiveEventFirst() {
        recordOpt(session, "a", 0, true);
        log.time = toInstant(70);
        log.addEffect("b", 1, 200, 260);
        log.addEffect("c", 1, 210, 270);
        assertThat(session.distributeEvents())
                .extracting(Event::modificationNumber)
                .containsExactly(0L, 0L);
        log.declineEffect("b");
        log.declineEffect("c");

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                .containsExactly(tuple("a", 0L, false), tuple("b", 1L, true));
    }

    @Test
    void takesNoAnswerForThatOfACancellationThatWasNeverSent() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        log.declineEffect("a");
        VenSession restarted = createSession();
        restarted.completePendingWork();

        recordOpt(restarted, "a", 0, true);

        assertThat(restarted.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true));
    }

    @Test
    void cancelsTheEventsOfTheResourceThatTheVenHadBefore() throws IOException {
        var otherLog = new InMemoryEffectLog();
        otherLog.time = NOW;
        var unrelatedFormat = new SignalFormat("shed", "negative", Set.of("second"));
        var unrelated = new VenSession(otherLog, new DistributionFile(stateDirectory, "org-01:kiln"), unrelatedFormat);
        var _ = new VenSession(otherLog, new DistributionFile(stateDirectory, "org-01:mill"), format);
        Files.delete(stateDirectory.resolve("pump.json"));

        var moved = new VenSession(otherLog, new DistributionFile(stateDirectory, "org-01:mill"), format);

        assertThat(moved.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true));
        assertThat(unrelated.distributeEvents()).isEmpty();
    }

    @Test
    void restoresTheEventsOfAResourceThatTheVenReturnsTo() {
        VenSession moved = createSessionWithEffect("mill");
        Event cancellation = moved.distributeEvents().getFirst();
        recordOpt(moved, "a", cancellation.modificationNumber(), true);
        log.time = NOW.plusSeconds(5);

        List<Event> events = createSession().distributeEvents();

        assertThat(events)
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("mill", true), tuple("a", false));
        assertThat(events.getLast().modificationNumber()).isGreaterThan(cancellation.modificationNumber());
    }

    @Test
    void cancelsTheEventsOfTheFirstResourceAfterTwoChangesWithoutAPoll() {
        var _ = createSessionWithEffect("mill");

        assertThat(createSessionWithEffect("kiln").distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true), tuple("kiln", false));
    }

    @Test
    void sendsTheOtherEventsWhenAnotherClientAcknowledgesAWithheldEffect() {
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");
        log.recordResponse("w", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        log.time = toInstant(20);

        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
        assertThat(log.responses).isEqualTo(Map.of("w", EFFECT_RESPONSE_ACKNOWLEDGED));
    }

    @Test
    void neverOmitsAnAcknowledgedWithheldEffectAfterFileIsLost() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");
        log.recordResponse("w", EFFECT_RESPONSE_ACKNOWLEDGED, "");

        assertThatThrownBy(createSession()::distributeEvents).hasMessageContaining("effect_id=w");
    }

    @Test
    void neverRevivesAnEndedEventForALateEffect() {
        log.addEffect("b", 10, 120, 180);
        log.time = toInstant(130);
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("b");

        log.addEffect("late", 5, 110, 180);

        assertThat(session.distributeEvents()).singleElement().satisfies(event -> {
            assertThat(event.id()).isEqualTo("b");
            assertThat(event.computeIntervals().getLast()).isEqualTo(new Event.Interval(Duration.ofHours(1), 15));
        });
    }

    /** The VEN ignores a number that is not higher than the one that it has, and answers each number at most once. */
    @RepeatedTest(200)
    void convergesOnTheLogAndNeverGivesOneNumberTwoContents(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Map<String, Event> heldEvents = new HashMap<>();
        Map<String, Event> sentVersions = new HashMap<>();
        for (int step = 0; step < 43; step++) {
            boolean hasFaults = step < 40;
            advanceTime(hasFaults ? Duration.ofSeconds(1 + random.nextInt(12)) : VenSession.RESEND_INTERVAL);
            int start = 60 + random.nextInt(200);
            switch (hasFaults ? random.nextInt(8) : -1) {
                case 0, 1 -> log.addEffect("e" + step, 1, start, start + 1 + random.nextInt(60));
                case 2 ->
                    log.declineEffect(
                            log.effects.get(random.nextInt(log.effects.size())).id());
                case 3 -> {
                    Files.write(file, random.nextBoolean() ? backup : new byte[0]);
                    session = createSession();
                }
                default -> {
                    List<Event> distribution = session.distributeEvents();
                    backup = random.nextBoolean() ? backup : Files.readAllBytes(file);
                    for (Event event : distribution) {
                        Event sameVersion = sentVersions.put(event.id() + " " + event.modificationNumber(), event);
                        assertThat(sameVersion).isIn(null, event.cancelled() ? null : event);
                        Event held = heldEvents.get(event.id());
                        if (held == null || held.modificationNumber() < event.modificationNumber()) {
                            heldEvents.put(event.id(), event);
                            if (!hasFaults || random.nextBoolean()) {
                                recordOpt(session, event.id(), event.modificationNumber(), true);
                            }
                        }
                    }
                }
            }
        }

        assertThat(heldEvents.values().stream()
                        .filter(event -> !event.cancelled())
                        .flatMap(event -> event.effects().stream()))
                .containsExactlyInAnyOrderElementsOf(log.effects.stream()
                        .filter(effect -> !log.isDeclined(effect.id()))
                        .toList());
        assertThat(log.effects).allMatch(effect -> log.isAnswered(effect.id()));
    }

    @Test
    void cancelsTheEarlierIdOfAChainAfterFileIsLost() throws IOException {
        log.addEffect("b", 10, 90, 9000);
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
        Files.delete(stateDirectory.resolve("pump.json"));
        log.time = toInstant(3000);
        log.expireEffects(1440);

        List<Event> events = createSession().distributeEvents();

        assertThat(events).extracting(Event::cancelled).containsExactly(true, false);
        assertThat(events.getFirst().id()).isEqualTo("a");
        assertThat(events.getLast().id()).startsWith("b~");
    }

    @RepeatedTest(50)
    void cancelsEveryEarlierIdAcrossDaysAndUnorderedDeclines(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Map<String, Event> heldEvents = new HashMap<>();
        for (int step = 0, minute = 10; step < 50; step++, minute += random.nextInt(600)) {
            log.time = toInstant(minute);
            log.expireEffects((minute / 1440 - 1) * 1440L);
            int start = minute + random.nextInt(600);
            switch (log.effects.isEmpty() ? 0 : random.nextInt(6)) {
                case 0, 1 -> log.addEffect("e" + step, 1, start, start + 1 + random.nextInt(9000));
                case 2 -> {
                    String id =
                            log.effects.get(random.nextInt(log.effects.size())).id();
                    if (random.nextBoolean()) {
                        log.declineEffectUnderVersion1(id);
                    } else {
                        log.declineEffect(id);
                    }
                }
                case 3 -> {
                    Files.write(file, random.nextBoolean() ? backup : new byte[0]);
                    session = createSession();
                }
                default -> {
                    applyDistribution(heldEvents);
                    backup = random.nextBoolean() ? backup : Files.readAllBytes(file);
                    assertThat(EventSchedule.computeEvents(log.readSnapshot(log.time), log.time))
                            .extracting(Event::id)
                            .containsExactlyInAnyOrderElementsOf(heldEvents.keySet());
                    session = createSession();
                    assertThat(session.distributeEvents()).noneMatch(Event::cancelled);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 40})
    void cancelsTheEarlierIdOfAChainWithManyUnorderedDeclinesAfterFileIsLost(int declineCount) throws IOException {
        Map<String, Event> heldEvents = new HashMap<>();
        for (int index = 0; index < declineCount; index++) {
            log.addEffect("e" + index, 1, 60, 120);
        }
        for (int index = declineCount - 1; index >= 0; index--) {
            applyDistribution(heldEvents);
            log.declineEffectUnderVersion1("e" + index);
        }
        Files.delete(stateDirectory.resolve("pump.json"));
        session = createSession();

        applyDistribution(heldEvents);

        assertThat(heldEvents.values()).flatExtracting(Event::effects).containsExactly(log.effects.getFirst());
    }

    /** Release 0.2.0 had sent the state before the last decline. */
    @ParameterizedTest
    @ValueSource(ints = {8, 9, 40})
    void cancelsTheIdOfAnEarlierReleaseAfterFileIsLost(int declineCount) throws IOException {
        assertThat(upgradeWithoutFile(declineCount, 120, "e0")).containsExactly("a~" + declineCount);
    }

    /** Release 0.2.0 had not read one decline before its effect ended. */
    @Test
    void cancelsTheIdOfAnEarlierReleaseThatMissedADeclineAfterFileIsLost() throws IOException {
        assertThat(upgradeWithoutFile(PastEvents.MAX_UNORDERED_DECLINE_COUNT, 70, "e3"))
                .containsExactly("a~8");
    }

    @ParameterizedTest
    @ValueSource(ints = {PastEvents.MAX_UNORDERED_DECLINE_COUNT + 1, PastEvents.MAX_SINGLE_MISS_DECLINE_COUNT})
    void cancelsTheIdOfAnEarlierReleaseThatMissedOneOfManyEndedDeclinesAfterFileIsLost(int declineCount)
            throws IOException {
        assertThat(upgradeWithoutFile(declineCount, 70, "e3")).containsExactly("a~" + declineCount);
    }

    /** Expected failure: the VEN should be left with one event. */
    @Test
    @Tag("known-issue")
    void omitsTheIdOfAnEarlierReleaseThatMissedTwoOfManyEndedDeclinesAfterFileIsLost() throws IOException {
        assertThat(upgradeWithoutFile(PastEvents.MAX_UNORDERED_DECLINE_COUNT + 1, 70, "e3", "e6"))
                .hasSize(2)
                .contains("a~9");
    }

    /** Returns the ids that the VEN is left with at minute 80. Its event reflects every decline but {@code unreadIds}. */
    private Set<String> upgradeWithoutFile(int declineCount, int endMinute, String... unreadIds) throws IOException {
        List<String> declinedIds =
                IntStream.range(0, declineCount).mapToObj(index -> "e" + index).toList();
        declinedIds.forEach(id -> log.addEffect(id, 1, 60, endMinute));
        declinedIds.reversed().forEach(log::declineEffectUnderVersion1);
        Set<String> sentDeclinedIds = new HashSet<>(declinedIds);
        sentDeclinedIds.removeAll(Set.of(unreadIds));
        log.time = toInstant(80);
        List<EffectSnapshot.Change> known =
                new ArrayList<>(log.readSnapshot(NOW).history());
        log.effects.stream()
                .filter(effect -> sentDeclinedIds.contains(effect.id()))
                .forEach(effect -> known.add(new EffectSnapshot.Change(effect, true)));
        Event legacy = EventSchedule.listChainEvents(
                        new EffectSnapshot(known, Instant.EPOCH, Set.of(), Set.of()), _ -> true, NOW)
                .getFirst();
        Map<String, Event> heldEvents = new HashMap<>(Map.of(legacy.id(), legacy));
        Files.delete(stateDirectory.resolve("pump.json"));
        session = createSession();
        applyDistribution(heldEvents);
        return heldEvents.keySet();
    }

    @Test
    void cancelsTheEventThatAFormerlyWithheldEffectAbsorbsAfterFileIsLost() throws IOException {
        Map<String, Event> heldEvents = new HashMap<>();
        log.addEffect("w", 1, 200, 260);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.addEffect("b", 1, 210, 270);
        applyDistribution(heldEvents);
        assertThat(heldEvents).containsOnlyKeys("a", "b");
        Files.delete(stateDirectory.resolve("pump.json"));
        log.withheldEffects.clear();
        session = createSession();

        applyDistribution(heldEvents);

        assertThat(heldEvents).containsOnlyKeys("a", "w");
    }

    @Test
    void sendsTheOtherEventsAfterRestartsWhileAnAcknowledgedEffectIsWithheld() {
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");
        log.recordResponse("w", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        assertThat(session.pollEvents()).isEmpty();

        assertThat(createSession().distributeEvents()).extracting(Event::id).containsExactly("a");
        assertThat(createSession().distributeEvents()).extracting(Event::id).containsExactly("a");
    }

    @Test
    void sendsTheOtherEventsWhenAWithheldEffectIsAcknowledgedAfterARestart() {
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");
        session = createSession();
        session.completePendingWork();
        log.recordResponse("w", EFFECT_RESPONSE_ACKNOWLEDGED, "");

        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
    }

    /** The file is intact, but equals an old one from before the VEN's own acknowledgement. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesAWithheldEffectThatTheVenMayHaveOnceAnotherChangeIsDue(boolean isDecline) {
        recordOpt(session, "a", 0, true);
        log.addEffect("w", 1, 20, 300);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.recordResponse("w", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        if (isDecline) {
            log.declineEffect("a");
        } else {
            log.addEffect("b", 1, 60, 90);
            log.recordResponse("b", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        }
        session = createSession();
        log.time = toInstant(55);
        assertThatThrownBy(session::distributeEvents).hasMessageContaining("effect_id=w cannot be sent");
        log.time = toInstant(56);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .contains(tuple("a", true));
        assertThat(log.isDeclined("w")).isTrue();
        assertThat(session.distributeEvents().stream()
                        .filter(event -> !event.cancelled())
                        .flatMap(event -> event.effects().stream()))
                .extracting(CertifiedEffect::id)
                .isEqualTo(isDecline ? List.of() : List.of("a", "b"));
    }

    @Test
    void keepsAWithheldEffectThatTheVenHasWhileNothingElseChanges() {
        log.addEffect("w", 1, 20, 300);
        applyDistribution(new HashMap<>());
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.time = toInstant(70);

        assertThatThrownBy(createSession()::distributeEvents).hasMessageContaining("effect_id=w cannot be sent");
        assertThat(log.isDeclined("w")).isFalse();
    }

    @Test
    void declinesARestoredEventThatTheVenIgnoresOnceItIsDue() {
        log.supportsExpiry = false;
        recordOpt(session, "a", 0, true);
        var _ = createSessionWithEffect("mill").distributeEvents();
        session = createSession();
        Set<Long> sentNumbers = new HashSet<>();
        for (int attempt = 0; attempt < 5; attempt++) {
            sentNumbers.add(advanceTime(VenSession.RESEND_INTERVAL)
                    .distributeEvents()
                    .getLast()
                    .modificationNumber());
        }
        assertThat(sentNumbers).hasSize(5);
        assertThat(log.isDeclined("a")).isFalse();
        log.time = toInstant(60);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("mill", true), tuple("a", true));
        assertThat(log.isDeclined("a")).isTrue();
    }

    @Test
    void cancelsARestoredEventThatWasAnsweredLateAfterFileIsLost() throws IOException {
        Map<String, Event> heldEvents = new HashMap<>();
        var _ = createSessionWithEffect("mill").distributeEvents();
        session = createSession();
        var _ = session.distributeEvents();
        advanceTime(VenSession.RESEND_INTERVAL);
        applyDistribution(heldEvents);
        assertThat(heldEvents).hasSize(1);
        Files.delete(stateDirectory.resolve("pump.json"));
        log.declineEffect("a");
        session = createSession();

        applyDistribution(heldEvents);

        assertThat(heldEvents).isEmpty();
    }

    @Test
    void declinesAWithheldEffectWithoutAPoll() {
        log.withheldEffects.put(
                new CertifiedEffect("w", "new:round", 1, toInstant(20), toInstant(30), NOW, ""), "unknown home");
        var _ = session.distributeEvents();
        log.time = toInstant(25);

        for (int second = 0; second < VenSession.MAX_IDLE_CALL_COUNT; second++) {
            session.completePendingWork();
        }

        assertThat(log.responses).isEqualTo(Map.of("w", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void keepsARestoredIdThatTheVenAnswers() {
        var _ = createSessionWithEffect("mill").distributeEvents();
        session = createSession();
        applyDistribution(new HashMap<>());

        assertThat(advanceTime(VenSession.RESEND_INTERVAL).distributeEvents())
                .extracting(Event::id)
                .containsExactly("a");
    }

    @Test
    void sendsADeferredEffectThatExtendsAnEndedEventUnderANewIdAtOnce() throws IOException {
        log.addEffect("deferred", 5, 110, 180);
        log.deferredIds.add("deferred");
        log.time = toInstant(131);
        Map<String, Event> heldEvents = new HashMap<>();

        applyDistribution(heldEvents);

        assertThat(heldEvents).containsOnlyKeys("a~1");
        Files.delete(stateDirectory.resolve("pump.json"));
        log.declineEffect("deferred");
        session = createSession();
        applyDistribution(heldEvents);
        assertThat(heldEvents).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void raisesTheNumberOfAnEndedEventThatIsExtendedAndDeclinesItWithoutAnAnswer(boolean isAnswered) {
        log.supportsExpiry = false;
        long lastNumber = advanceTime(VenSession.RESEND_INTERVAL)
                .distributeEvents()
                .getFirst()
                .modificationNumber();
        Instant decisionTime = log.time;
        log.time = toInstant(130);
        assertThat(session.distributeEvents()).isEmpty();
        log.time = decisionTime;
        log.addEffect("b", 5, 110, 180);
        log.time = toInstant(131);

        for (int attempt = 0; attempt < Confirmations.MAX_ATTEMPT_COUNT; attempt++) {
            Event event =
                    advanceTime(VenSession.RESEND_INTERVAL).distributeEvents().getFirst();
            assertThat(event.cancelled()).isFalse();
            assertThat(event.modificationNumber()).isGreaterThan(lastNumber);
            lastNumber = event.modificationNumber();
        }
        if (isAnswered) {
            recordOpt(session, "a", lastNumber, true);
        }

        assertThat(advanceTime(VenSession.RESEND_INTERVAL).distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", !isAnswered));
        assertThat(log.isDeclined("b")).isEqualTo(!isAnswered);
    }

    @Test
    void storesAnOptOutThatArrivesWhileAPollWaitsForTheLog() {
        log.readListener = () -> {
            CompletableFuture.runAsync(() -> session.receiveOpts(List.of(new Opt("a", 0, false))))
                    .join();
            throw new IllegalStateException("crash");
        };
        assertThatThrownBy(session::pollEvents).hasMessage("crash");
        log.readListener = () -> {};

        createSession().completePendingWork();

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numbersAChangeAboveARepeatThatAnOldFileLacks(boolean isEventInFile) throws IOException {
        log.addEffect("b", 10, 200, 260);
        if (isEventInFile) {
            var _ = session.distributeEvents();
        }
        Event held = answerRepeatAndRestoreFile("b");
        log.addEffect("c", 10, 200, 260);
        log.recordResponse("c", EFFECT_RESPONSE_ACKNOWLEDGED, "");

        Event changed = session.distributeEvents().getLast();

        assertThat(changed.effects()).hasSize(2);
        assertThat(changed.modificationNumber()).isGreaterThan(held.modificationNumber());
    }

    @Test
    void logsAnOptOutToARepeatThatAnOldFileLacks() throws IOException {
        Event held = answerRepeatAndRestoreFile("a");

        assertThat(recordOpt(session, "a", 7, false).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(recordOpt(session, "a", held.modificationNumber(), false)).isEqualTo(Reply.OK);
        assertThat(log.isDeclined("a")).isTrue();
    }

    @Test
    void requestsAnotherAnswerIfAnOptOutToAnUnstoredRepeatFails() throws IOException {
        long heldNumber = answerRepeatAndRestoreFile("a").modificationNumber();
        log.available = false;
        assertThatThrownBy(() -> recordOpt(session, "a", heldNumber, false)).hasMessage("no quorum");
        log.available = true;

        assertThat(session.distributeEvents().getFirst().modificationNumber()).isGreaterThan(heldNumber);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logsAStoredOptOutForTheEffectsThatHadNotEndedOnArrival(boolean isRestarted) {
        log.addEffect("b", 10, 90, 150);
        applyDistribution(new HashMap<>());
        log.available = false;
        log.time = toInstant(130);
        assertThatThrownBy(() -> recordOpt(session, "a", 1, false)).hasMessage("no quorum");
        log.time = toInstant(200);
        log.available = true;

        (isRestarted ? createSession() : session).completePendingWork();

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_ACKNOWLEDGED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @ParameterizedTest
    @ValueSource(ints = {70, 125})
    void cancelsAnEventWhoseWithheldFirstEffectHasEndedAfterFileIsLost(int restartMinute) throws IOException {
        Map<String, Event> heldEvents = new HashMap<>();
        log.addEffect("b", 10, 90, 150);
        applyDistribution(heldEvents);
        Files.delete(stateDirectory.resolve("pump.json"));
        log.withheldEffects.put(log.effects.getFirst(), "unknown home");
        log.time = toInstant(restartMinute);
        session = createSession();
        session.completePendingWork();
        log.time = toInstant(130);

        applyDistribution(heldEvents);

        assertThat(heldEvents).containsOnlyKeys("b");
    }

    @Test
    void declinesAnIgnoredExtensionThatAnotherClientHasAcknowledged() {
        log.supportsExpiry = false;
        recordOpt(session, "a", 0, true);
        log.addEffect("b", 5, 110, 180);
        log.recordResponse("b", EFFECT_RESPONSE_ACKNOWLEDGED, "");
        log.time = toInstant(121);

        for (int attempt = 0; attempt <= Confirmations.MAX_ATTEMPT_COUNT; attempt++) {
            var _ = advanceTime(VenSession.RESEND_INTERVAL).distributeEvents();
        }

        assertThat(log.isDeclined("b")).isTrue();
    }

    @Test
    void raisesTheNumberOfAnIdThatReturnsOnceADeclinedEffectsProductIsKnown() {
        log.addEffect("w", 1, 60, 90);
        log.declineEffect("w");
        applyDistribution(new HashMap<>());
        log.otherProductIds.add("w");

        assertThat(session.distributeEvents().getLast())
                .extracting(Event::id, Event::modificationNumber)
                .containsExactly("a", NOW.getEpochSecond());
    }

    @ParameterizedTest
    @CsvSource({"false,false,20", "false,true,20", "true,false,20", "true,true,20", "false,false,200", "true,true,200"})
    void logsAnOptOutToAnUnstoredNumberAfterAnOutage(boolean isFileLost, boolean isRestarted, int recoveryMinute)
            throws IOException {
        long heldNumber = answerRepeatAndRestoreFile("a").modificationNumber();
        if (isFileLost) {
            Files.delete(stateDirectory.resolve("pump.json"));
            session = createSession();
        }
        sendOptOutDuringOutage("a", heldNumber);
        log.time = toInstant(recoveryMinute);

        (isRestarted ? createSession() : session).completePendingWork();

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void appliesAnUnmatchedOptOutOnlyToTheEffectsThatHadNotEndedOnArrival() throws IOException {
        log.addEffect("b", 10, 90, 150);
        applyDistribution(new HashMap<>());
        Files.delete(stateDirectory.resolve("pump.json"));
        session = createSession();
        log.time = toInstant(130);
        sendOptOutDuringOutage("a", 1);

        createSession().completePendingWork();

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_ACKNOWLEDGED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void discardsAStoredOptOutThatDenotesNoEvent() {
        session = createSession();
        sendOptOutDuringOutage("a", 7);
        sendOptOutDuringOutage("b", 0);
        session.completePendingWork();
        log.addEffect("b", 10, 200, 260);

        createSession().completePendingWork();

        assertThat(log.responses).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,20", "true,20", "false,200", "true,200"})
    void logsAnOptOutToAnExtendedEventAfterFileIsLost(boolean isRepeat, int recoveryMinute) throws IOException {
        long heldNumber = isRepeat ? answerRepeatAndRestoreFile("a").modificationNumber() : 0;
        log.addEffect("b", 10, 90, 150);
        restartWithoutFile();
        sendOptOutDuringOutage("a", heldNumber);
        log.time = toInstant(recoveryMinute);

        createSession().completePendingWork();

        assertThat(log.isDeclined("a")).isTrue();
        // Number 0 may have had b. After its window, b is undelivered in either case.
        assertThat(log.isAnswered("b")).isEqualTo(!isRepeat && recoveryMinute == 200);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false"})
    void logsNoAnswerForAnUnsentEffectAfterASecondStart(boolean optIn, boolean isOutage) throws IOException {
        long heldNumber = answerRepeatAndRestoreFile("a").modificationNumber();
        // The round was decided before the repeat, and its effect is issued after it.
        log.time = NOW;
        log.addEffect("b", 10, 90, 150);
        log.time = toInstant(11);
        restartWithoutFile();
        session.completePendingWork();
        session = createSession();

        if (isOutage) {
            sendOptOutDuringOutage("a", heldNumber);
            session.completePendingWork();
        } else {
            recordOpt(session, "a", heldNumber, optIn);
        }

        assertThat(log.isDeclined("a")).isEqualTo(!optIn);
        assertThat(log.isAnswered("b")).isFalse();
    }

    /** The VEN ignores number 1, which is below the one that it holds. */
    @Test
    void logsNoAnswerForAnEffectThatWasSentUnderALowerNumber() throws IOException {
        long heldNumber = advanceTime(VenSession.RESEND_INTERVAL)
                .distributeEvents()
                .getFirst()
                .modificationNumber();
        log.addEffect("b", 10, 90, 150);
        restartWithoutFile();
        assertThat(session.distributeEvents())
                .extracting(Event::modificationNumber)
                .containsExactly(1L);

        recordOpt(createSession(), "a", heldNumber, false);

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void logsAnOptOutForEveryEffectThatAnOldFileHadBeforeTheRepeat() throws IOException {
        log.addEffect("b", 10, 90, 150);
        var _ = session.distributeEvents();
        long heldNumber = answerRepeatAndRestoreFile("a").modificationNumber();
        log.addEffect("c", 10, 90, 150);

        assertThat(recordOpt(session, "a", heldNumber, false)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void logsNoOptOutToASupersededVersionAfterARestart() {
        log.addEffect("b", 10, 90, 150);
        var _ = session.distributeEvents();

        assertThat(recordOpt(createSession(), "a", 0, false).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(log.responses).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsAnotherAnswerForAnEffectThatAnOptOutMayHaveCovered(boolean optIn) throws IOException {
        sendOptOutToTwoEffectsWithoutFile();
        Event first = session.distributeEvents().getLast();
        Event repeat =
                advanceTime(VenSession.RESEND_INTERVAL).distributeEvents().getLast();
        assertThat(repeat.effects()).extracting(CertifiedEffect::id).containsExactly("c");
        assertThat(repeat.modificationNumber()).isGreaterThan(first.modificationNumber());

        assertThat(recordOpt(session, repeat.id(), repeat.modificationNumber(), optIn))
                .isEqualTo(Reply.OK);
        runWithoutPollUntil(toInstant(215));

        assertThat(log.isDeclined("c")).isEqualTo(!optIn);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresOrDeclinesAnEffectThatAnOptOutMayHaveCoveredIfItBeginsWithoutAnAnswer(boolean supportsExpiry)
            throws IOException {
        log.supportsExpiry = supportsExpiry;
        sendOptOutToTwoEffectsWithoutFile();
        session = createSession();

        runWithoutPollUntil(toInstant(209));
        assertThat(log.isDeclined("c")).isFalse();
        assertThat(log.hasExpiredAcknowledgement("c")).isFalse();
        runWithoutPollUntil(toInstant(210).plusSeconds(VenSession.MAX_IDLE_CALL_COUNT));
        assertThat(log.isDeclined("c")).isEqualTo(!supportsExpiry);
        assertThat(log.hasExpiredAcknowledgement("c")).isEqualTo(supportsExpiry);
    }

    @ParameterizedTest
    @CsvSource({"a,b", "b,a"})
    void declinesOnlyTheNamedOneOfTwoEventsThatWereJoinedAfterFileIsLost(String declinedId, String deliveredId)
            throws IOException {
        log.addEffect("b", 10, 200, 260);
        applyDistribution(new HashMap<>());
        log.addEffect("c", 5, 100, 210);
        restartWithoutFile();
        sendOptOutDuringOutage(declinedId, 0);
        log.time = toInstant(300);

        session.completePendingWork();

        assertThat(log.isDeclined(declinedId)).isTrue();
        assertThat(log.isDeclined(deliveredId)).isFalse();
    }

    @Test
    void declinesEveryEffectOfAJoinedEventIfAnOutageOutlastsItAfterFileIsLost() throws IOException {
        log.addEffect("first", 10, 200, 260);
        log.addEffect("b", 10, 300, 360);
        log.addEffect("c", 5, 250, 310);
        applyDistribution(new HashMap<>());
        restartWithoutFile();
        sendOptOutDuringOutage("first", 0);
        log.time = toInstant(400);

        session.completePendingWork();

        assertThat(log.responses)
                .containsEntry("a", EFFECT_RESPONSE_ACKNOWLEDGED)
                .containsEntry("first", EFFECT_RESPONSE_DECLINED)
                .containsEntry("b", EFFECT_RESPONSE_DECLINED)
                .containsEntry("c", EFFECT_RESPONSE_DECLINED);
    }

    @Test
    void logsAnOptOutToARepeatOfAReplacedEventAfterFileIsLost() throws IOException {
        log.addEffect("b", 10, 90, 150);
        var _ = session.distributeEvents();
        long heldNumber = answerRepeatAndRestoreFile("a").modificationNumber();
        log.declineEffect("b");
        restartWithoutFile();
        sendOptOutDuringOutage("a", heldNumber);
        log.time = toInstant(400);

        session.completePendingWork();

        assertThat(log.responses).containsEntry("a", EFFECT_RESPONSE_DECLINED);
    }

    /** Distributions, answers and files are lost. Then the VEN opts out of one of its events, and never polls again. */
    @RepeatedTest(300)
    void declinesEveryEffectOfAnOptOutWhateverHappensToTheFile(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Map<String, Event> heldEvents = new TreeMap<>();
        for (int step = 0; step < 30 || heldEvents.values().stream().allMatch(Event::cancelled); step++) {
            advanceTime(Duration.ofSeconds(1 + random.nextInt(20)));
            int start = 60 + random.nextInt(200);
            String effectId =
                    log.effects.get(random.nextInt(log.effects.size())).id();
            switch (random.nextInt(9)) {
                case 0, 1, 2 -> log.addEffect("e" + step, 1, start, start + 1 + random.nextInt(60));
                case 3 -> log.declineEffect(effectId);
                case 4 ->
                    log.recordResponse(
                            effectId, log.responses.getOrDefault(effectId, EFFECT_RESPONSE_ACKNOWLEDGED), "");
                case 5 -> {
                    Files.write(file, random.nextBoolean() ? backup : new byte[0]);
                    session = createSession();
                }
                default -> {
                    List<Event> distribution = session.distributeEvents();
                    backup = random.nextBoolean() ? backup : Files.readAllBytes(file);
                    if (random.nextInt(4) > 0) {
                        receiveDistribution(distribution, heldEvents, random.nextBoolean());
                    }
                }
            }
        }
        List<Event> runningEvents =
                heldEvents.values().stream().filter(event -> !event.cancelled()).toList();
        Event refused = runningEvents.get(random.nextInt(runningEvents.size()));
        if (random.nextInt(4) > 0) {
            Files.write(file, random.nextBoolean() ? backup : new byte[0]);
            session = createSession();
        }

        sendOptOutDuringOutage(refused.id(), refused.modificationNumber());
        log.time = toInstant(400);
        runWithoutPollUntil(toInstant(402));

        assertThat(refused.effects())
                .as("seed=%d event=%s", repetition.getCurrentRepetition(), refused)
                .allMatch(effect -> log.isDeclined(effect.id()));
    }

    /** The VEN holds effects b and c as number 0, which can also denote b alone. It opts out after a second start. */
    private void sendOptOutToTwoEffectsWithoutFile() throws IOException {
        log.addEffect("b", 10, 200, 260);
        log.addEffect("c", 10, 210, 270);
        var _ = session.distributeEvents();
        // Another client's acknowledgements do not name the version.
        log.effects.forEach(effect -> log.recordResponse(effect.id(), EFFECT_RESPONSE_ACKNOWLEDGED, ""));
        restartWithoutFile();
        session.completePendingWork();
        session = createSession();

        assertThat(recordOpt(session, "b", 0, false).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(log.isDeclined("b")).isTrue();
        assertThat(log.isDeclined("c")).isFalse();
    }

    private void runWithoutPollUntil(Instant endTime) {
        while (log.time.isBefore(endTime)) {
            advanceTime(Duration.ofSeconds(1)).completePendingWork();
        }
    }

    private void restartWithoutFile() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        session = createSession();
    }

    /** The VEN has event a, whose answer was lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAnUnansweredWithheldEffectThatIsDeclinedAfterFileIsLost(boolean isRestartedAgain) throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        log.withheldEffects.put(log.effects.getFirst(), "unknown home");
        log.addEffect("b", 10, 200, 260);
        session = createSession();
        applyDistribution(new HashMap<>());
        if (isRestartedAgain) {
            session = createSession();
        }
        log.time = toInstant(60);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", true), tuple("b", false));
        assertThat(log.isDeclined("a")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAnUnansweredEventWithAWithheldEffectBeforeItsOtherEffectBegins(boolean isDeclined) throws IOException {
        Map<String, Event> heldEvents = withholdFirstEffectWithoutFile();
        if (isDeclined) {
            log.declineEffect("b");
        }
        log.time = toInstant(26);

        applyDistribution(heldEvents);

        assertThat(heldEvents.keySet()).isEqualTo(isDeclined ? Set.of() : Set.of("b"));
        assertThat(log.isAnswered("a")).isFalse();
    }

    @Test
    void declinesAnIgnoredEventThatWasCancelledWhileItsEffectWasWithheld() throws IOException {
        log.supportsExpiry = false;
        Map<String, Event> heldEvents = withholdFirstEffectWithoutFile();
        log.time = toInstant(30);
        applyDistribution(heldEvents);
        log.withheldEffects.clear();
        session = createSession();

        for (int attempt = 0; attempt <= Confirmations.MAX_ATTEMPT_COUNT; attempt++) {
            assertThat(advanceTime(VenSession.RESEND_INTERVAL).distributeEvents())
                    .allMatch(event -> event.modificationNumber() >= log.time.getEpochSecond());
        }

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void cancelsAnUnansweredEventOfTheFormerProductAfterFileIsLost() throws IOException {
        log.addEffect("w", 1, 70, 90);
        log.withheldEffects.put(log.effects.getLast(), "another product");
        log.otherProductIds.add("w");
        restartWithoutFile();
        applyDistribution(new HashMap<>());
        log.time = toInstant(70);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("w", true), tuple("a", false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cancelsAnEventThatWasSentWithoutOneHomeAfterFileIsLost(boolean isAcknowledgedByAgent) throws IOException {
        log.addEffect("w", "new:round", 1, 200, 260);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.addEffect("b", 1, 210, 270);
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a", "b");
        if (isAcknowledgedByAgent) {
            log.effects.forEach(effect -> log.recordResponse(effect.id(), EFFECT_RESPONSE_ACKNOWLEDGED, ""));
        }
        log.withheldEffects.clear();
        restartWithoutFile();

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .contains(tuple("b", true));
    }

    @Test
    void raisesTheNumberOfAnIdThatAProcessWithEveryHomeMayHaveCancelled() throws IOException {
        log.addEffect("w", "new:round", 1, 200, 260);
        log.withheldEffects.put(log.effects.get(1), "unknown home");
        log.addEffect("b", 1, 210, 270);
        applyDistribution(new HashMap<>());
        byte[] backup = Files.readAllBytes(stateDirectory.resolve("pump.json"));
        log.withheldEffects.clear();
        Event cancellation = createSession().distributeEvents().getFirst();
        assertThat(cancellation.id()).isEqualTo("b");
        Files.write(stateDirectory.resolve("pump.json"), backup);
        log.withheldEffects.put(log.effects.get(1), "unknown home");
        advanceTime(Duration.ofSeconds(1));

        Event restored = createSession().distributeEvents().getLast();

        assertThat(restored.id()).isEqualTo("b");
        assertThat(restored.modificationNumber()).isGreaterThan(cancellation.modificationNumber());
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
    void keepsASentEventThatOverlapsAWithheldEffectWithoutAnAnswerAfterRestart(
            boolean hasOtherProduct, int restartCount) {
        log.addEffect("w", "new:round", 1, 230, 270);
        log.withheldEffects.put(log.effects.getLast(), hasOtherProduct ? "another product" : "unknown home");
        if (hasOtherProduct) {
            log.otherProductIds.add("w");
            log.declineEffect("w");
        }
        log.addEffect("b", 1, 210, 270);
        applyDistribution(new HashMap<>());
        log.time = toInstant(211);
        for (int restart = 0; restart < restartCount; restart++) {
            session = createSession();
            assertThat(session.pollEvents()).isPresent();
        }

        assertThat(exhaustAttempts()).extracting(Event::id, Event::cancelled).contains(tuple("b", false));
        assertThat(log.responses).containsEntry("b", EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @Test
    void logsAnOptOutToTheNumberBeforeARestartIfTheEventOverlapsAWithheldEffect() {
        log.addEffect("w", "new:round", 1, 230, 270);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.addEffect("b", 1, 210, 270);
        applyDistribution(new HashMap<>());
        log.time = toInstant(211);
        session = createSession();
        long heldNumber = session.distributeEvents().getLast().modificationNumber();
        recordOpt(session, "b", heldNumber, true);
        log.time = toInstant(212);
        session = createSession();
        assertThat(session.distributeEvents().getLast().modificationNumber()).isGreaterThan(heldNumber);

        recordOpt(session, "b", heldNumber, false);

        assertThat(log.isDeclined("b")).isTrue();
    }

    @Test
    void declinesAnIgnoredIdThatAProcessWithEveryHomeCancelledAfterFileIsLost() throws IOException {
        log.supportsExpiry = false;
        var _ = cancelEventAndRestoreBothFiles();
        restartWithoutFile();

        assertThat(exhaustAttempts()).allMatch(Event::cancelled);
        assertThat(log.isDeclined("b")).isTrue();
    }

    /** The VEN ignores id b after its cancellation. */
    @Test
    void declinesAnIgnoredIdIfOldStateAndFederationFilesAreRestored() throws IOException {
        log.supportsExpiry = false;
        var _ = cancelEventAndRestoreBothFiles();
        var _ = exhaustAttempts();

        assertThat(advanceTime(Confirmations.SLOW_ANSWER_TIMEOUT).distributeEvents())
                .allMatch(Event::cancelled);
        assertThat(log.isDeclined("b")).isTrue();
    }

    @Test
    void logsNoOptOutToACancellationIfOldStateAndFederationFilesAreRestored() throws IOException {
        Event cancellation = cancelEventAndRestoreBothFiles();

        recordOpt(session, "b", cancellation.modificationNumber(), false);

        assertThat(log.responses).containsEntry("b", EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    /** Returns the cancellation of the acknowledged event b, which the restored state file lists as sent. */
    private Event cancelEventAndRestoreBothFiles() throws IOException {
        log.addEffect("w", "new:round", 1, 230, 270);
        log.withheldEffects.put(log.effects.get(1), "unknown home");
        log.addEffect("b", 1, 210, 270);
        applyDistribution(new HashMap<>());
        byte[] backup = Files.readAllBytes(stateDirectory.resolve("pump.json"));
        log.withheldEffects.clear();
        Event cancellation = createSession().distributeEvents().getFirst();
        assertThat(cancellation).extracting(Event::id, Event::cancelled).containsExactly("b", true);
        Files.write(stateDirectory.resolve("pump.json"), backup);
        log.withheldEffects.put(log.effects.get(1), "unknown home");
        log.time = toInstant(211);
        session = createSession();
        return cancellation;
    }

    /** Polls without answering until every attempt for a restored id has expired. Returns the next distribution. */
    private List<Event> exhaustAttempts() {
        for (int attempt = 0; attempt < Confirmations.MAX_ATTEMPT_COUNT; attempt++) {
            assertThat(session.distributeEvents()).isNotEmpty();
            advanceTime(VenSession.RESEND_INTERVAL);
        }
        return session.distributeEvents();
    }

    @Test
    void cancelsADeclinedWithheldEffectInTheSamePollIfAnotherOneBlocksDistributions() {
        log.addEffect("w", 1, 90, 150);
        log.effects.forEach(effect -> log.withheldEffects.put(effect, "unknown home"));
        log.time = toInstant(90);

        assertThat(createSession().distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .contains(tuple("a", true));
    }

    @Test
    void cancelsNothingForAWithheldEffectThatWasIssuedAfterTheStart() {
        log.addEffect("w", 1, 20, 30);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.time = toInstant(20);

        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("a");
        assertThat(log.isDeclined("w")).isTrue();
    }

    /** Before the first window, every answer is lost, and each start may lack the file or one home's keys. */
    @RepeatedTest(100)
    void dispatchesTheUndeclinedEffectsWhateverEarlierProcessesWithheld(RepetitionInfo repetition) throws IOException {
        Random random = new Random(repetition.getCurrentRepetition());
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Map<String, Event> heldEvents = new HashMap<>();
        boolean isHomeUnknown = false;
        for (int minute = 11; minute < 200; minute += minute < 50 ? 1 : 5) {
            log.time = toInstant(minute);
            int start = 60 + 5 * random.nextInt(24);
            switch (minute < 50 ? random.nextInt(7) : -1) {
                case 0, 1 ->
                    log.addEffect(
                            "e" + minute,
                            random.nextBoolean() ? "new:round" : "home:round",
                            1,
                            start,
                            start + 5 + 5 * random.nextInt(6));
                case 2 ->
                    log.declineEffect(
                            log.effects.get(random.nextInt(log.effects.size())).id());
                case 3 -> {
                    if (random.nextBoolean()) {
                        Files.write(file, random.nextBoolean() ? backup : new byte[0]);
                    }
                    isHomeUnknown = random.nextBoolean();
                    session = createSession();
                }
                default -> backup = random.nextInt(4) == 0 ? Files.readAllBytes(file) : backup;
            }
            log.withheldEffects.clear();
            for (CertifiedEffect effect : log.effects) {
                if (isHomeUnknown && effect.roundId().equals("new:round")) {
                    log.withheldEffects.put(effect, "unknown home");
                }
            }
            pollUnlessUnavailable(heldEvents, minute >= 50);

            Instant nextSecond = log.time.plusSeconds(1);
            assertThat(heldEvents.values().stream()
                            .filter(event -> !event.cancelled())
                            .flatMap(event -> event.effects().stream())
                            .filter(effect -> effect.overlaps(log.time, nextSecond))
                            .map(CertifiedEffect::id))
                    .as("seed=%d minute=%d", repetition.getCurrentRepetition(), minute)
                    .containsExactlyInAnyOrderElementsOf(log.effects.stream()
                            .filter(effect -> !log.isDeclined(effect.id()) && effect.overlaps(log.time, nextSecond))
                            .map(CertifiedEffect::id)
                            .toList());
        }
    }

    /** Acts as a VEN that ignores omissions, and any number that is not higher than the one that it has. */
    private void pollUnlessUnavailable(Map<String, Event> heldEvents, boolean isAnswerDelivered) {
        List<Event> distribution;
        try {
            distribution = session.distributeEvents();
        } catch (ApiException e) {
            assertThat(e).hasMessageContaining("cannot be sent");
            return;
        }
        receiveDistribution(distribution, heldEvents, isAnswerDelivered);
    }

    private void receiveDistribution(
            List<Event> distribution, Map<String, Event> heldEvents, boolean isAnswerDelivered) {
        for (Event event : distribution) {
            Event held = heldEvents.get(event.id());
            if (held == null || held.modificationNumber() < event.modificationNumber()) {
                heldEvents.put(event.id(), event);
                if (isAnswerDelivered || event.cancelled()) {
                    recordOpt(session, event.id(), event.modificationNumber(), true);
                }
            }
        }
    }

    /** Returns the VEN's events: a, which has effects a and b and whose answer was lost, and b. */
    private Map<String, Event> withholdFirstEffectWithoutFile() throws IOException {
        log.addEffect("b", 10, 30, 90);
        Map<String, Event> heldEvents =
                new HashMap<>(Map.of("a", session.distributeEvents().getFirst()));
        log.withheldEffects.put(log.effects.getFirst(), "unknown home");
        restartWithoutFile();
        applyDistribution(heldEvents);
        assertThat(heldEvents).containsOnlyKeys("a", "b");
        return heldEvents;
    }

    private void sendOptOutDuringOutage(String eventId, long modificationNumber) {
        log.available = false;
        assertThatThrownBy(() -> recordOpt(session, eventId, modificationNumber, false))
                .hasMessage("no quorum");
        log.available = true;
    }

    @Test
    void keepsAnEventWhenTheAdapterDeclinesAnOverlappingUnverifiedEffect() throws IOException {
        log.addEffect("w", 1, 60, 90);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.time = toInstant(70);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .containsExactly(tuple("a", false));
        assertThat(log.isDeclined("w")).isTrue();

        log.withheldEffects.clear();
        restartWithoutFile();
        assertThat(session.distributeEvents())
                .filteredOn(event -> !event.cancelled())
                .extracting(Event::id)
                .containsExactly("a");
    }

    @Test
    void cancelsAWithheldEventThatOverlapsAnUnsentDeclineAfterFileIsLost() throws IOException {
        log.addEffect("w", "new:round", 1, 200, 300);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.time = toInstant(200);
        var _ = session.distributeEvents();
        log.addEffect("b", "new:round", 1, 250, 300);
        assertThat(session.distributeEvents()).extracting(Event::id).containsExactly("b");

        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        restartWithoutFile();
        log.time = toInstant(250);

        assertThat(session.distributeEvents())
                .extracting(Event::id, Event::cancelled)
                .contains(tuple("b", true));
    }

    @Test
    void keepsAnEventWhenAnotherClientDeclinesOverlappingUnverifiedEffects() {
        for (String effectId : List.of("w", "x")) {
            addDeclinedUnverifiedEffect(effectId);

            assertThat(session.pollEvents()).isEmpty();
            assertThat(session.distributeEvents())
                    .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                    .containsExactly(tuple("a", 0L, false));
        }
        assertThat(recordOpt(session, "a", 0, false)).isEqualTo(Reply.OK);
        assertThat(log.isDeclined("a")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"new effect", "restart", "lost file"})
    void cancelsARetainedIdWhenItIsReplaced(String cause) throws IOException {
        Map<String, Event> heldEvents = new HashMap<>();
        addDeclinedUnverifiedEffect("w");
        applyDistribution(heldEvents);
        assertThat(heldEvents).containsOnlyKeys("a");
        switch (cause) {
            case "new effect" -> log.addEffect("b", 1, 100, 130);
            case "restart" -> session = createSession();
            default -> restartWithoutFile();
        }

        applyDistribution(heldEvents);

        assertThat(heldEvents.keySet()).singleElement().asString().startsWith("a~");
    }

    private void addDeclinedUnverifiedEffect(String effectId) {
        log.addEffect(effectId, 1, 60, 90);
        log.withheldEffects.put(log.effects.getLast(), "unknown home");
        log.declineEffect(effectId);
    }

    /** Restarts on the file from before a repeat. Returns the version of {@code eventId} that the VEN has answered. */
    private Event answerRepeatAndRestoreFile(String eventId) throws IOException {
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        Map<String, Event> heldEvents = new HashMap<>();
        advanceTime(VenSession.RESEND_INTERVAL);
        applyDistribution(heldEvents);
        advanceTime(Duration.ofSeconds(1));
        Files.write(file, backup);
        session = createSession();
        return Objects.requireNonNull(heldEvents.get(eventId));
    }

    /** Acts as a VEN that ignores omissions, and answers every event. */
    private void applyDistribution(Map<String, Event> heldEvents) {
        for (Event event : session.distributeEvents()) {
            heldEvents.put(event.id(), event);
            recordOpt(session, event.id(), event.modificationNumber(), true);
        }
        heldEvents
                .values()
                .removeIf(event -> event.cancelled() || !event.getEnd().isAfter(log.time));
    }

    private VenSession advanceTime(Duration duration) {
        log.time = log.time.plus(duration);
        return session;
    }

    private static Reply recordOpt(VenSession recipient, String eventId, long modificationNumber, boolean optIn) {
        return recipient.recordOpts(recipient.receiveOpts(List.of(new Opt(eventId, modificationNumber, optIn))));
    }

    /** Returns the same VEN's session for another resource, whose only effect has the id {@code resourceName}. */
    private VenSession createSessionWithEffect(String resourceName) {
        var otherLog = new InMemoryEffectLog();
        otherLog.time = log.time;
        otherLog.addEffect(resourceName, 1, 60, 120);
        return new VenSession(otherLog, new DistributionFile(stateDirectory, "org-01:" + resourceName), format);
    }

    private VenSession createSession() {
        return new VenSession(log, new DistributionFile(stateDirectory, "org-01:pump"), format);
    }
}
