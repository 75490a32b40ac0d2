package dev.troth.testkit.load;

import static dev.troth.proto.StreamMessage.KindCase.APPLIED;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRM;
import static dev.troth.proto.StreamMessage.KindCase.PREPARE;
import static dev.troth.proto.StreamMessage.KindCase.VOTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.testkit.load.ClosingLog.SentMessage;
import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceReportTest {
    private static final long DEADLINE_MILLIS = 1_000_000;

    @Test
    void splitsARoundsLatencyAtItsDecidingBlockAndItsLastParticipantsBlock() {
        List<SentMessage> messages = List.of(
                new SentMessage(CONFIRM, "home", "fast", DEADLINE_MILLIS - 60),
                new SentMessage(PREPARE, "home", "slow", DEADLINE_MILLIS - 50),
                new SentMessage(PREPARE, "home", "home", DEADLINE_MILLIS + 5),
                new SentMessage(VOTES, "slow", "home", DEADLINE_MILLIS - 20),
                new SentMessage(APPLIED, "fast", "home", DEADLINE_MILLIS + 30),
                new SentMessage(APPLIED, "slow", "home", DEADLINE_MILLIS + 45));

        JsonObject round = new TraceReport(List.of(createTiming("home:r", 70)), _ -> messages)
                .describe()
                .getJsonArray("slowest_rounds")
                .getJsonObject(0);

        assertThat(round.getMap())
                .containsEntry("decision_ms", 5.0)
                .containsEntry("outcome_transit_ms", 40.0)
                .containsEntry("participant_block_ms", 25.0)
                .containsEntry("home_block_ms", 7.0)
                .containsEntry("first_request_ms", -60.0)
                .containsEntry("last_request_ms", -50.0)
                .containsEntry("last_answer_ms", -20.0)
                .containsEntry("last_block_ms", 45.0)
                .containsEntry("feed_ms", 3.0)
                .doesNotContainKey("activation_ms");
    }

    @Test
    void describesTheSlowestPercentSeparately() {
        List<RoundTiming> timings = IntStream.rangeClosed(1, 200)
                .mapToObj(index -> createTiming("home:r" + index, 5 + index))
                .toList();

        JsonObject slowest = new TraceReport(timings, _ -> List.of()).describe().getJsonObject("slowest_percent");

        assertThat(slowest.getInteger("rounds")).isEqualTo(2);
        assertThat(slowest.getJsonObject("participant_block").getDouble("mean_ms"))
                .isEqualTo(199.5);
        assertThat(slowest.getJsonObject("last_participants").getLong("slow")).isEqualTo(2);
    }

    private static RoundTiming createTiming(String roundId, long lastEffectMillis) {
        return new RoundTiming(
                roundId,
                DEADLINE_MILLIS,
                DEADLINE_MILLIS + 5,
                MILLISECONDS.toNanos(12),
                "slow",
                MILLISECONDS.toNanos(lastEffectMillis),
                0,
                OptionalLong.of(MILLISECONDS.toNanos(lastEffectMillis + 3)));
    }
}
