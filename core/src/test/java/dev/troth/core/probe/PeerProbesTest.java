package dev.troth.core.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Rules;
import dev.troth.proto.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerProbesTest {
    private static final long START_MILLIS = 1_000_000;

    private final EventLog log = new EventLog();
    private final Streams streams = new Streams("home", Rules.VERSION_4, List.of());
    private PeerProbes probes = new PeerProbes("home", log, streams, List.of());

    @Test
    void sendsOneProbePerBlockAndNoneToAnOverduePeer() {
        probe(0);
        probe(0);
        probe(1_500);
        assertThat(probes.isOverdue("east")).isFalse();
        probe(1_501);
        probes.requestProbe("home");

        assertThat(probes.isOverdue("east")).isTrue();
        assertThat(streams.endBlock(log.getTimeMillis()))
                .singleElement()
                .matches(batch -> batch.messages().size() == 2);
    }

    @Test
    void answerIsFreshForALimitedTime() throws InvalidMessageException {
        probe(0);
        assertThat(probes.isFresh("east", START_MILLIS)).isFalse();
        answer(0, 80);

        assertThat(probes.isFresh("east", START_MILLIS + 160)).isTrue();
        assertThat(probes.isFresh("east", START_MILLIS + 161)).isFalse();
        beginBlock(1_080);
        assertThat(probes.isFresh("east", START_MILLIS)).isTrue();
        beginBlock(1_081);
        assertThat(probes.isFresh("east", START_MILLIS)).isFalse();
        assertThat(probes.isFresh("home", START_MILLIS)).isTrue();
    }

    @Test
    void oneOutageDoesNotLengthenTheRoundTripButASlowLinkDoes() throws InvalidMessageException {
        probe(0);
        probe(500);
        answer(0, 4_000);
        answer(500, 4_000);
        assertThat(probes.isFresh("east", START_MILLIS)).isFalse();

        probe(4_000);
        answer(4_000, 8_000);

        assertThat(probes.isFresh("east", START_MILLIS + 8_000)).isTrue();
    }

    @Test
    void ownOutageNeitherMakesAPeerOverdueNorUndoesThat() {
        probe(0);
        beginBlock(5_000);
        probes.skipOutage(START_MILLIS, 4_750);
        beginBlock(6_250);
        assertThat(probes.isOverdue("east")).isFalse();

        beginBlock(20_000);
        probes.skipOutage(START_MILLIS + 6_251, 13_000);

        assertThat(probes.getOverdueMillis("east")).isEqualTo(START_MILLIS + 6_251);
    }

    @Test
    void excludesOwnOutageFromTheAgeOfEachEarlierProbe() throws InvalidMessageException {
        probe(0);
        probe(1_000);
        beginBlock(5_000);
        probes.skipOutage(START_MILLIS + 1_000, 3_750);
        probe(5_000);

        answer(0, 5_000);
        assertThat(probes.getOverdueMillis("east")).isEqualTo(START_MILLIS + 6_251);
        answer(1_000, 5_100);
        assertThat(probes.getOverdueMillis("east")).isEqualTo(START_MILLIS + 6_501);
    }

    @Test
    void rejectsAnAnswerWithoutAnUnansweredProbe() throws InvalidMessageException {
        assertThatThrownBy(() -> answer(0, 0)).isInstanceOf(InvalidMessageException.class);
        probe(0);
        assertThatThrownBy(() -> answer(1, 10)).isInstanceOf(InvalidMessageException.class);
        answer(0, 10);
        assertThatThrownBy(() -> answer(0, 20)).isInstanceOf(InvalidMessageException.class);
    }

    /** Also restores the probes from their rows. */
    private void beginBlock(long offsetMillis) {
        log.beginBlock(log.getHeight() + 1, START_MILLIS + offsetMillis, Rules.VERSION_4, ByteString.EMPTY);
        probes = new PeerProbes("home", log, streams, probes.toRows());
    }

    private void probe(long offsetMillis) {
        beginBlock(offsetMillis);
        probes.requestProbe("east");
    }

    private void answer(long requestOffsetMillis, long offsetMillis) throws InvalidMessageException {
        beginBlock(offsetMillis);
        StreamMessage.Builder message = StreamMessage.newBuilder();
        message.getProbeAnswerBuilder().setRequestTimeMillis(START_MILLIS + requestOffsetMillis);
        probes.recordAnswer(new InboundMessage("east", 0, "", message.build()));
    }
}
