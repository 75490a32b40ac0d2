package dev.troth.core.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.store.RowSource;
import dev.troth.proto.LogHead;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
    private static final class TestActor extends Actor {
        TestActor(int number) {
            super("actor-" + number, LogHead.getDefaultInstance());
        }

        @Override
        public void captureChanges(List<RowSource> sources) {}
    }

    @Test
    void firesByDueTimeAndIdAfterAnyReschedulingAndCancellation() {
        RandomGenerator random = new SplittableRandom(1);
        List<TestActor> actors =
                IntStream.range(0, 200).mapToObj(TestActor::new).toList();
        TimerQueue<TestActor> timers = new TimerQueue<>();
        Map<String, Long> dueTimes = new TreeMap<>();
        for (long nowMillis = 0; nowMillis < 1_000; nowMillis++) {
            for (int count = 0; count < 30; count++) {
                TestActor actor = actors.get(random.nextInt(actors.size()));
                long dueMillis = random.nextInt(5) == 0 ? TimerQueue.NEVER : nowMillis + random.nextInt(-3, 20);
                timers.schedule(actor, dueMillis);
                dueTimes.put(actor.getId(), dueMillis);
            }
            for (var expected : dueTimes.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .toList()) {
                assertThat(timers.getNextDueMillis()).isEqualTo(expected.getValue());
                if (expected.getValue() > nowMillis) {
                    break;
                }
                assertThat(timers.pollDue(nowMillis)).extracting(Actor::getId).isEqualTo(expected.getKey());
                expected.setValue(TimerQueue.NEVER);
            }
            assertThat(timers.pollDue(nowMillis)).isNull();
        }
    }
}
