package dev.troth.client;

import java.time.Duration;
import java.util.concurrent.Future;

/** The clock and the timer of retries and failure detection. Tests replace it with simulated time. */
interface Scheduler {
    Scheduler SYSTEM = new Scheduler() {
        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public Future<?> scheduleTask(Runnable task, Duration delay) {
            return ReplicaPool.schedule(task, delay.toMillis());
        }
    };

    long getNanos();

    Future<?> scheduleTask(Runnable task, Duration delay);

    default void runLater(Runnable task, Duration delay) {
        var unused = scheduleTask(task, delay);
    }
}
