package dev.troth.node.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class QuerySchedulerTest {
    private final Queue<Runnable> foldTasks = new ArrayDeque<>();
    private final List<String> executed = new ArrayList<>();
    private long nowNanos;

    @Test
    void executesABlockBeforeABacklogOfSlowQueriesAndThenSharesTheTime() {
        var scheduler = new QueryScheduler(foldTasks::add, () -> nowNanos);
        for (int index = 0; index < 1_000; index++) {
            scheduler.execute(createTask("query " + index, 5));
        }
        foldTasks.add(createTask("block 1", 10));
        foldTasks.remove().run();
        foldTasks.add(createTask("block 2", 10));
        while (!foldTasks.isEmpty()) {
            foldTasks.remove().run();
        }

        assertThat(executed)
                .hasSize(1_002)
                .startsWith("query 0", "block 1", "query 1", "query 2", "block 2", "query 3");
        scheduler.execute(createTask("later query", 0));
        assertThat(foldTasks).hasSize(1);
    }

    private Runnable createTask(String name, long durationMillis) {
        return () -> {
            executed.add(name);
            nowNanos += durationMillis * 1_000_000;
        };
    }
}
