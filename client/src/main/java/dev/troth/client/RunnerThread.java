package dev.troth.client;

import static java.lang.System.Logger.Level.ERROR;

/** A thread of an {@link EffectRunner} that repeats one step until the run ends. No failure of it stops the timers. */
final class RunnerThread {
    private static final System.Logger LOGGER = System.getLogger(EffectRunner.class.getName());
    private static final long RETRY_INTERVAL_MILLIS = 1_000;

    private final RunnerHost host;
    private final EffectSchedule schedule;
    private final String name;
    private final Runnable step;

    private volatile boolean isRunning;
    private long nextStartMillis;

    RunnerThread(RunnerHost host, EffectSchedule schedule, String name, Runnable step) {
        this.host = host;
        this.schedule = schedule;
        this.name = name;
        this.step = step;
    }

    /** Call it from the timers' thread, repeatedly: the process may be at its limit on threads. */
    void ensureStarted() {
        if (isRunning || host.getMonotonicMillis() < nextStartMillis) {
            return;
        }
        nextStartMillis = host.getMonotonicMillis() + RETRY_INTERVAL_MILLIS;
        isRunning = true;
        try {
            host.startThread(name, this::repeatStep);
        } catch (OutOfMemoryError e) {
            isRunning = false;
            LOGGER.log(ERROR, "cannot start thread " + name + "; the device follows its schedule: " + e);
        }
    }

    private void repeatStep() {
        try {
            while (true) {
                runStep();
            }
        } catch (EffectSchedule.RunEnded ignored) {
            // The run has ended.
        } finally {
            isRunning = false;
        }
    }

    private void runStep() {
        schedule.requireOpen();
        try {
            step.run();
        } catch (Throwable e) {
            schedule.requireOpen();
            LOGGER.log(ERROR, "thread " + name + " failed, and retries; the device follows its schedule", e);
            host.sleep(RETRY_INTERVAL_MILLIS);
        }
    }
}
