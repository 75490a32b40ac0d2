package dev.troth.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A preempted thread makes the loop dispatch a task that it would have inlined, so these tests repeat until one is inlined. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InliningEventLoopTest {
    private static final String LOOP_NAME = "test-loop";

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final WorkerPool pool = new WorkerPool(failure::complete);
    private final EventLoopExecutor loop = EventLoopExecutor.create(LOOP_NAME, failure::complete);
    private final SerialExecutor first = pool.createExecutor("first");
    private final SerialExecutor second = pool.createExecutor("second");

    @AfterEach
    @Timeout(30)
    void closeThreads() {
        released.complete(null);
        pool.close();
        loop.startShutdown().awaitUninterruptibly();
        assertThat(failure).isNotDone();
    }

    @Test
    void aChainOfShortTasksRunsOnTheLoopsThreadWithoutOwningTheLoop() {
        CompletableFuture<Boolean> ownsLoop = new CompletableFuture<>();

        while (!ownsLoop.isDone()) {
            CompletableFuture<Void> finished = new CompletableFuture<>();
            loop.execute(() -> first.execute(() -> second.execute(() -> {
                if (isLoopThread()) {
                    ownsLoop.complete(loop.isCurrentThread());
                }
                finished.complete(null);
            })));
            finished.join();
        }

        assertThat(ownsLoop.join()).isFalse();
    }

    @Test
    void aBlockedInlinedTaskStopsNeitherTheLoopNorItsTimersNorOtherExecutors() {
        Thread blockedThread = blockInlinedTask();
        CompletableFuture<Thread> timerThread = new CompletableFuture<>();
        CompletableFuture<Boolean> secondIsInlined = new CompletableFuture<>();

        loop.schedule(Duration.ofMillis(1), () -> {
            timerThread.complete(Thread.currentThread());
            second.execute(() -> secondIsInlined.complete(isLoopThread()));
        });

        assertThat(timerThread.join()).isNotSameAs(blockedThread);
        // No thread is left to take over from it.
        assertThat(secondIsInlined.join()).isFalse();
    }

    @Test
    void aBlockedTaskOfTheLoopDoesNotStopTheExecutorThatItActivated() {
        CompletableFuture<String> threadName = CompletableFuture.supplyAsync(
                () -> CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), first)
                        .join(),
                loop);

        assertThat(threadName.join()).startsWith("troth-");
    }

    @Test
    void theShutdownWaitsForAnInlinedTask() {
        blockInlinedTask();

        var shutdown = loop.startShutdown();

        assertThat(shutdown.awaitUninterruptibly(50)).isFalse();
        released.complete(null);
        assertThat(shutdown.awaitUninterruptibly().isSuccess()).isTrue();
    }

    @Test
    void takeoversLoseNoTaskAndNeverOverlapOnTheLoopOrAnExecutor() throws InterruptedException {
        int chainCount = 4;
        int hopCount = 30_000;
        List<SerialExecutor> executors = List.of(loop, first, second);
        int[] unsynchronizedCounts = new int[executors.size()];
        CountDownLatch finished = new CountDownLatch(chainCount);
        class Chain {
            void submitHop(int hop) {
                int index = hop % executors.size();
                executors.get(index).execute(() -> {
                    int count = unsynchronizedCounts[index];
                    if (hop + 1 < hopCount) {
                        submitHop(hop + 1);
                    }
                    // A short wait ends the inlining of no executor, and forces a takeover.
                    InliningEventLoop current = InliningEventLoop.findCurrent();
                    if (hop % 101 == 0 && current != null) {
                        current.prepareToBlock();
                        LockSupport.parkNanos(50_000);
                    }
                    unsynchronizedCounts[index] = count + 1;
                    if (hop + 1 == hopCount) {
                        finished.countDown();
                    }
                });
            }
        }

        for (int index = 0; index < chainCount; index++) {
            new Chain().submitHop(0);
        }
        finished.await();

        for (int index = 0; index < executors.size(); index++) {
            int executorIndex = index;
            assertThat(CompletableFuture.supplyAsync(() -> unsynchronizedCounts[executorIndex], executors.get(index))
                            .join())
                    .isEqualTo(chainCount * hopCount / executors.size());
        }
    }

    /** Returns the loop's thread on which a task of {@link #first} waits for {@link #released}. */
    private Thread blockInlinedTask() {
        while (true) {
            CompletableFuture<Thread> started = new CompletableFuture<>();
            loop.execute(() -> first.execute(() -> {
                started.complete(Thread.currentThread());
                if (isLoopThread()) {
                    released.join();
                }
            }));
            if (started.join().getName().equals(LOOP_NAME)) {
                return started.join();
            }
        }
    }

    private static boolean isLoopThread() {
        return Thread.currentThread().getName().equals(LOOP_NAME);
    }
}
