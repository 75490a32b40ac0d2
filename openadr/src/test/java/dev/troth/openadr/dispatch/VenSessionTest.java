package dev.troth.openadr.dispatch;

import static dev.troth.openadr.dispatch.InMemoryEffectLog.toInstant;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VenSessionTest {
    private static final Instant NOW = toInstant(10);

    private final InMemoryEffectLog log = new InMemoryEffectLog();
    private final VenSession session = new VenSession(log);

    @BeforeEach
    void distributeFirstEvent() {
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
    void cancelsAbsorbedEventOnceAndLogsNoAnswerToIt() {
        log.addEffect("b", 10, 200, 260);
        assertThat(session.pollEvents(NOW)).isPresent();
        log.addEffect("c", 5, 100, 210);

        assertThat(session.pollEvents(NOW).orElseThrow())
                .extracting(Event::id, Event::modificationNumber, Event::cancelled)
                .containsExactly(tuple("b", 1L, true), tuple("a", 2L, false));
        assertThat(session.recordOpt("b", 1, false, NOW)).isEqualTo(Reply.OK);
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
    void acceptsOnlyCurrentVersionAfterRestart() {
        log.addEffect("b", 10, 90, 150);
        VenSession restarted = new VenSession(log);

        assertThat(restarted.recordOpt("a", 0, false, NOW).code()).isEqualTo(ResponseCode.OUT_OF_SEQUENCE);
        assertThat(restarted.recordOpt("other", 0, false, NOW).code()).isEqualTo(ResponseCode.INVALID_ID);
        assertThat(log.responses).isEmpty();
        assertThat(restarted.recordOpt("a", 1, true, NOW)).isEqualTo(Reply.OK);
        assertThat(log.responses).containsOnlyKeys("a", "b");
    }

    @Test
    void refusesOptInAfterDecline() {
        log.declineEffect("a");

        assertThat(session.recordOpt("a", 0, true, NOW).code()).isEqualTo(ResponseCode.NOT_ALLOWED);
    }
}
