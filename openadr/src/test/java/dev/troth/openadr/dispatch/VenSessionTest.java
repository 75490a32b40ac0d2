package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VenSessionTest {
    private static final Instant NOW = toInstant(10);

    private final InMemoryEffectLog log = new InMemoryEffectLog();
    private Path stateDirectory;
    private VenSession session;

    @BeforeEach
    void distributeFirstEvent(@TempDir Path directory) {
        stateDirectory = directory;
        session = createSession();
        log.addEffect("a", 40, 60, 120);
        assertThat(session.pollEvents(NOW).orElseThrow()).hasSize(1);
    }

    @Test
    void listsAllEventsWhenOneIsAdded() {
        assertThat(session.pollEvents(NOW)).isEmpty();
        log.addEffect("b", 10, 200, 260);

        assertThat(session.pollEvents(NOW).orElseThrow()).extracting(Event::id).containsExactly("a", "b");
    }

    @Test
    void repeatsDistributionThatMayHaveBeenLost() {
        assertThat(session.pollEvents(NOW.plus(VenSession.RESEND_INTERVAL)).orElseThrow())
                .hasSize(1);
    }

    @Test
    void cancelsAbsorbedEventAndLogsNoAnswerToIt() {
        log.addEffect("b", 10, 200, 260);
        assertThat(session.pollEvents(NOW)).isPresent();
        log.addEffect("c", 5, 100, 210);

        assertThat(session.pollEvents(NOW).orElseThrow())
                .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                .containsExactly(tuple("b", NOW.getEpochSecond(), true), tuple("a", 2L, false));
        assertThat(session.recordOpt("b", NOW.getEpochSecond(), false, NOW)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEmpty();
        assertThat(session.distributeEvents(NOW)).extracting(Event::id).containsExactly("a");
    }

    @Test
    void appliesAnswerOnlyToEffectsThatVenWasSent() {
        log.addEffect("b", 10, 90, 150);

        assertThat(session.recordOpt("a", 0, false, NOW)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void keepsAcknowledgementOfEndedEffectAfterOptOut() {
        log.addEffect("b", 10, 90, 150);
        assertThat(session.pollEvents(NOW)).isPresent();
        session.recordOpt("a", 1, true, NOW);

        session.recordOpt("a", 1, false, toInstant(130));

        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_ACKNOWLEDGED, "b", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void acceptsOnlyCurrentVersionAfterFileIsLost() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        log.addEffect("b", 10, 90, 150);
        VenSession restarted = createSession();

        assertThat(restarted.recordOpt("a", 0, false, NOW).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(restarted.recordOpt("other", 0, false, NOW).code()).isEqualTo(ResponseCode.INVALID_ID);
        assertThat(log.responses).isEmpty();
        assertThat(restarted.recordOpt("a", 1, true, NOW)).isEqualTo(Reply.OK);
        assertThat(log.responses).containsOnlyKeys("a", "b");
    }

    @Test
    void appliesAnswerToSentVersionAfterRestart() {
        log.addEffect("b", 10, 90, 150);

        assertThat(createSession().recordOpt("a", 0, false, NOW)).isEqualTo(Reply.OK);
        assertThat(log.responses).isEqualTo(Map.of("a", EFFECT_RESPONSE_DECLINED));
    }

    @Test
    void refusesOptInAfterDecline() {
        log.declineEffect("a");

        assertThat(session.recordOpt("a", 0, true, NOW).code()).isEqualTo(ResponseCode.NOT_ALLOWED);
    }

    @Test
    void repeatsCancellationWithNewNumberUntilAnswered() {
        log.declineEffect("a");
        Event lost = session.pollEvents(NOW).orElseThrow().getFirst();

        Event repeated = session.pollEvents(NOW).orElseThrow().getFirst();

        assertThat(repeated.cancelled()).isTrue();
        assertThat(repeated.modificationNumber()).isGreaterThan(lost.modificationNumber());
        assertThat(session.recordOpt("a", repeated.modificationNumber(), true, NOW))
                .isEqualTo(Reply.OK);
        assertThat(session.pollEvents(NOW)).isEmpty();
        assertThat(createSession().distributeEvents(NOW)).isEmpty();
    }

    @Test
    void cancelsEventThatWasReplacedDuringDowntime() {
        log.addEffect("b", 10, 90, 150);
        assertThat(session.pollEvents(NOW)).isPresent();
        log.declineEffect("a");

        List<Event> events = createSession().distributeEvents(NOW);

        assertThat(events).extracting(Event::cancelled).containsExactly(true, false);
        assertThat(createSession().recordOpt("a", events.getFirst().modificationNumber(), false, NOW))
                .isEqualTo(Reply.OK);
        assertThat(log.responses).containsOnlyKeys("a");
    }

    @Test
    void usesNewCancellationNumberAfterOldFileIsRestored() throws IOException {
        Path file = stateDirectory.resolve("pump.json");
        byte[] backup = Files.readAllBytes(file);
        log.declineEffect("a");
        Event first = session.distributeEvents(NOW).getFirst();
        Files.write(file, backup);

        Event second = createSession().distributeEvents(NOW.plusSeconds(1)).getFirst();

        assertThat(second.modificationNumber()).isGreaterThan(first.modificationNumber());
    }

    @Test
    void distributesEventsWhenFileIsCorruptAndUnwritable() throws IOException {
        Files.writeString(stateDirectory.resolve("pump.json"), "{\"events\": [");
        Files.createDirectory(stateDirectory.resolve("pump.json.tmp"));

        assertThat(createSession().distributeEvents(NOW)).extracting(Event::id).containsExactly("a");
    }

    @Test
    void cancelsEventThatIsDeclinedBeforeTheFirstPollAfterFileIsLost() throws IOException {
        Files.delete(stateDirectory.resolve("pump.json"));
        VenSession restarted = createSession();

        restarted.recordOpt("a", 0, false, NOW);

        assertThat(restarted.distributeEvents(NOW))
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
                    List<Event> distribution = session.distributeEvents(NOW);
                    backup = random.nextBoolean() ? backup : Files.readAllBytes(file);
                    for (Event event : distribution) {
                        if (!event.cancelled()) {
                            heldIds.add(event.id());
                        } else {
                            heldIds.remove(event.id());
                            if (random.nextBoolean()) {
                                session.recordOpt(event.id(), event.modificationNumber(), true, NOW);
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

    private VenSession createSession() {
        return new VenSession(log, new DistributionFile(stateDirectory, "org-01:pump"));
    }
}
