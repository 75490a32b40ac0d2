package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerPoolTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final WorkerPool pool = new WorkerPool(failure::complete);
    private final SerialExecutor first = pool.createExecutor("first");
    private final SerialExecutor second = pool.createExecutor("second");

    @AfterEach
    @Timeout(10)
    void closePool() {
        pool.close();
    }

    @Test
    void runsTasksInOrderSkipsCancelledOnesAndReportsFailures() {
        List<String> completed = new ArrayList<>();

        first.execute(() -> {
            first.execute(() -> completed.add("first"));
            first.schedule(Duration.ZERO, () -> completed.add("cancelled")).cancel();
            first.execute(() -> completed.add("second"));
            first.schedule(Duration.ofMillis(1), () -> {
                throw new IllegalStateException("broken invariant");
            });
        });

        assertThat(failure.join()).hasMessage("broken invariant");
        assertThat(completed).containsExactly("first", "second");
    }

    @Test
    void aTaskThatBlocksUnexpectedlyDoesNotStopTheExecutorThatItActivated() {
        CompletableFuture<String> threadName = CompletableFuture.supplyAsync(
                () -> CompletableFuture.supplyAsync(WorkerPoolTest::getThreadName, second)
                        .join(),
                first);

        assertThat(threadName.join()).isEqualTo("troth-second");
    }

    @Test
    void anExecutorContinuesWhileAnotherBlocksItsPreferredThread() {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        first.execute(() -> second.execute(() -> pool.runBlocking(() -> {
            started.complete(null);
            released.join();
        })));
        started.join();

        assertThat(CompletableFuture.supplyAsync(() -> released.complete(null), first)
                        .join())
                .isTrue();
    }

    @Test
    void anExecutorWithShortTasksRunsOnTheThreadThatRanLast() {
        Thread lastThread =
                CompletableFuture.supplyAsync(Thread::currentThread, first).join();
        while (LockSupport.getBlocker(lastThread) == null) {
            Thread.onSpinWait();
        }

        assertThat(CompletableFuture.supplyAsync(Thread::currentThread, second).join())
                .isSameAs(lastThread);
    }

    @Test
    void anExecutorWithLongTasksRunsOnItsOwnThread() {
        for (int count = 0; count < 8; count++) {
            CompletableFuture.runAsync(WorkerPoolTest::waitFiveMillis, second).join();
            CompletableFuture.runAsync(WorkerPoolTest::waitFiveMillis, first).join();
        }

        CompletableFuture<String> threadName = CompletableFuture.runAsync(WorkerPoolTest::waitFiveMillis, first)
                .thenApplyAsync(_ -> getThreadName(), second);

        assertThat(threadName.join()).isEqualTo("troth-second");
    }

    @Test
    void concurrentChainsOfHandOffsLoseNoTaskAndNeverOverlapOnOneExecutor() throws InterruptedException {
        int chainCount = 16;
        int hopCount = 20_000;
        List<SerialExecutor> executors = IntStream.range(0, 5)
                .mapToObj(index -> pool.createExecutor("stage-" + index))
                .toList();
        int[] unsynchronizedCounts = new int[executors.size()];
        CountDownLatch finished = new CountDownLatch(chainCount);
        class Chain {
            void submitHop(int hop) {
                int index = hop % executors.size();
                executors.get(index).execute(() -> {
                    unsynchronizedCounts[index]++;
                    if (hop + 1 < hopCount) {
                        submitHop(hop + 1);
                    } else {
                        finished.countDown();
                    }
                    if (hop % 7 == 0) {
                        pool.runBlocking(Thread::yield);
                    }
                });
            }
        }

        IntStream.range(0, chainCount).forEach(_ -> new Chain().submitHop(0));
        finished.await();

        assertThat(unsynchronizedCounts).containsOnly(chainCount * hopCount / executors.size());
        assertThat(failure).isNotDone();
    }

    private static String getThreadName() {
        return Thread.currentThread().getName();
    }

    private static void waitFiveMillis() {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, 5, TimeUnit.MILLISECONDS)
                .join();
    }
}
