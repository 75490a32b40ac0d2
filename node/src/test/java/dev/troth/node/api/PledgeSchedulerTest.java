package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.api.PledgeCall.Submission;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.SubmitPledgeRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the scheduler against a model of a home that answers 10 pledges each millisecond, in order. */
class PledgeSchedulerTest {
    private static final int ANSWERS_PER_MILLI = 10;

    private record StartedCall(PledgeCall call, long startMillis) {}

    private final Deque<StartedCall> pipeline = new ArrayDeque<>();
    private final Map<Long, Runnable> timersByMillis = new HashMap<>();
    private final Map<String, List<Long>> latenciesByToken = new HashMap<>();
    private final SerialExecutor executor = new SerialExecutor() {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public ScheduledTask schedule(Duration delay, Runnable task) {
            timersByMillis.put(nowMillis + delay.toMillis(), task);
            return () -> {};
        }
    };
    private final PledgeScheduler scheduler = new PledgeScheduler(
            () -> this.nowMillis * 1_000_000,
            executor,
            started -> started.forEach(submission -> pipeline.add(new StartedCall(submission.call(), this.nowMillis))),
            expired -> this.expiredCount += expired.size());
    private long nowMillis;
    private long roundTripMillis = 20;
    private int expiredCount;

    @Test
    void answersAtCapacityAndInTimeUnderTripleLoad() {
        runLoad(5_000, 3 * ANSWERS_PER_MILLI, ANSWERS_PER_MILLI);
        latenciesByToken.clear();

        runLoad(5_000, 3 * ANSWERS_PER_MILLI, ANSWERS_PER_MILLI);

        assertThat(getLatencies("bulk").stream()
                        .filter(millis -> millis < 1_000)
                        .count())
                .isGreaterThan(45_000);
        assertThat(getLatencies("plant")).hasSizeBetween(48, 52).allMatch(millis -> millis < 750);
        assertThat(expiredCount).isPositive();
    }

    @Test
    void refusesNothingAfterAPauseOfTheHome() {
        runLoad(1_000, 5, ANSWERS_PER_MILLI);
        runLoad(1_000, 5, 0);
        runLoad(2_000, 5, ANSWERS_PER_MILLI);

        assertThat(expiredCount).isZero();
        assertThat(getLatencies("bulk").getLast()).isEqualTo(roundTripMillis);
    }

    @Test
    void learnsALongerRoundTrip() {
        runLoad(1_000, 2, ANSWERS_PER_MILLI);
        roundTripMillis = 1_000;
        runLoad(30_000, 2, ANSWERS_PER_MILLI);
        latenciesByToken.clear();

        runLoad(2_000, 2, ANSWERS_PER_MILLI);

        assertThat(getLatencies("bulk")).hasSize(4_000).containsOnly(1_000L);
    }

    @Test
    void startsThePledgesOfAnotherHomeOrTokenBesideAFullWindow() {
        submitPledges("bulk", "paused", 10_000);
        int startedCount = pipeline.size();

        submitPledges("bulk", "home", 1);
        submitPledges("plant", "paused", 1);

        assertThat(startedCount).isLessThan(10_000);
        assertThat(pipeline).hasSize(startedCount + 2);
    }

    private void runLoad(int durationMillis, int pledgesPerMilli, int answersPerMilli) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            submitPledges("bulk", "home", pledgesPerMilli);
            submitPledges("plant", "home", nowMillis % 100 == 0 ? 1 : 0);
            for (int count = 0;
                    count < answersPerMilli
                            && !pipeline.isEmpty()
                            && pipeline.getFirst().startMillis() + roundTripMillis <= nowMillis;
                    count++) {
                PledgeCall call = pipeline.removeFirst().call();
                getLatencies(call.group.caller.getTokenName()).add(nowMillis - call.index);
                scheduler.finishCall(call, /* isAnswered= */ true);
            }
            scheduler.flushFinishedCalls();
            timersByMillis.getOrDefault(nowMillis, () -> {}).run();
        }
    }

    /** A call's index is its time of arrival. */
    private void submitPledges(String tokenName, String homeId, int count) {
        var group = new PledgeCall.Group(
                Caller.newBuilder().setTokenName(tokenName).build(), new UnaryPledgeSink(new PledgeDecoder(executor)));
        Command command = Command.newBuilder()
                .setSubmitPledge(SubmitPledgeRequest.newBuilder().setRoundId(homeId + ":peak"))
                .build();
        List<Submission> submissions = Stream.generate(() -> group.add(command, nowMillis, 0))
                .limit(count)
                .toList();
        scheduler.schedulePledges(submissions);
    }

    private List<Long> getLatencies(String tokenName) {
        return latenciesByToken.computeIfAbsent(tokenName, _ -> new ArrayList<>());
    }
}
