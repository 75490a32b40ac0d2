package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PledgeLimiterTest {
    private static final String HOME = "home";

    private final List<String> events = new ArrayList<>();
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long nowNanos = -5_000_000_000L;
    private final PledgeLimiter limiter = new PledgeLimiter(() -> nowNanos, new SerialExecutor() {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public ScheduledTask schedule(Duration delay, Runnable task) {
            timers.add(task);
            return () -> timers.remove(task);
        }
    });

    @BeforeEach
    void reachLimit() {
        for (int index = 0; index < PledgeLimiter.MIN_LIMIT; index++) {
            startCall(HOME, "gateway", "first");
        }
        assertThat(events).hasSize(PledgeLimiter.MIN_LIMIT);
        events.clear();
    }

    @Test
    void tokensAlternateNewestFirstAndOtherHomesDoNotWait() {
        List.of("g1", "g2", "g3").forEach(name -> startCall(HOME, "gateway", name));
        startCall(HOME, "agent", "a1");
        startCall("other", "gateway", "other");
        assertThat(events).containsExactly("other");

        IntStream.range(0, 3).forEach(_ -> limiter.finishCall(HOME));

        assertThat(events).containsExactly("other", "g3", "a1", "g2");
    }

    @Test
    void abandonedCallLeavesItsCapacityToTheNext() {
        startCall(HOME, "agent", "waiting");
        limiter.startCall(HOME, "agent", () -> false, _ -> {});

        limiter.finishCall(HOME);

        assertThat(events).containsExactly("waiting");
    }

    @Test
    void refusesOnlyAfterMaxWait() {
        startCall(HOME, "agent", "old");
        nowNanos += PledgeLimiter.MAX_WAIT.toNanos() - 1;
        startCall(HOME, "agent", "new");
        timers.remove().run();
        assertThat(events).isEmpty();

        nowNanos++;
        timers.remove().run();
        limiter.finishCall(HOME);
        limiter.finishCall(HOME);

        assertThat(events).containsExactly("old ERROR_CODE_OVERLOADED", "new");
        assertThat(limiter.getRefusedCount()).isOne();
    }

    @Test
    void limitFollowsTheRateOfAnswers() {
        IntStream.range(0, 10_000).forEach(_ -> startCall(HOME, "gateway", "next"));
        IntStream.range(0, 2_000).forEach(_ -> limiter.finishCall(HOME));
        assertThat(PledgeLimiter.MIN_LIMIT + events.size() - 2_000).isEqualTo(2_000);

        events.clear();
        nowNanos += Duration.ofSeconds(1).toNanos();
        IntStream.range(0, 500).forEach(_ -> limiter.finishCall(HOME));
        assertThat(events).isEmpty();
    }

    private void startCall(String homeId, String tokenName, String name) {
        limiter.startCall(homeId, tokenName, () -> events.add(name), error -> events.add(name + " " + error.getCode()));
    }
}
