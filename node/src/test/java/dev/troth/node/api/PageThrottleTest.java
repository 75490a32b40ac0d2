package dev.troth.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PageThrottleTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<String> sentPages = new ArrayList<>();
    private int freePageCount;

    private final PageThrottle throttle = new PageThrottle(
            new SerialExecutor() {
                @Override
                public void execute(Runnable task) {
                    task.run();
                }

                @Override
                public ScheduledTask schedule(Duration delay, Runnable task) {
                    timers.add(task);
                    return () -> timers.remove(task);
                }
            },
            () -> freePageCount > 0);

    @Test
    void sendsPagesInTurnsAsCapacityReturnsAndOneWithoutAny() {
        assertThat(throttle.admitsPage()).isFalse();
        for (String page : List.of("a1", "a2", "a3", "b1", "b2")) {
            throttle.enqueuePage(page.substring(0, 1), () -> {
                sentPages.add(page);
                freePageCount--;
            });
        }

        timers.remove().run();
        assertThat(sentPages).containsExactly("a1");

        freePageCount = 2;
        assertThat(throttle.admitsPage()).isFalse();
        timers.remove().run();
        assertThat(sentPages).containsExactly("a1", "b1", "a2");

        freePageCount = 10;
        timers.remove().run();
        assertThat(sentPages).hasSize(5);
        assertThat(timers).isEmpty();
        assertThat(throttle.admitsPage()).isTrue();
    }
}
