package dev.troth.core.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
    private final List<Integer> finished = new ArrayList<>();

    @Test
    void runsTasksInOrderOnAnyNumberOfThreads() {
        try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
            var tasks = new TaskQueue(executor, 2);
            IntStream.range(0, 10_000).forEach(index -> tasks.submitTask(() -> finished.add(index), index % 3));
            tasks.finishTasks();

            assertThat(finished).hasSize(10_000).isSorted();
        }
    }

    @Test
    void givesAFailureToTheSubmitterAndRunsNoLaterTask() {
        var tasks = new TaskQueue(Runnable::run, 0);
        var failure = new IllegalStateException();
        tasks.submitTask(
                () -> {
                    throw failure;
                },
                1);
        tasks.submitTask(() -> finished.add(1), 1);

        assertThatThrownBy(tasks::finishTasks).isSameAs(failure);
        assertThat(finished).isEmpty();
    }
}
