package dev.troth.client;

import static dev.troth.client.TrothClient.await;

import dev.troth.proto.Effect;
import dev.troth.proto.EffectNotice;
import dev.troth.proto.EffectWarning;
import dev.troth.proto.Pledge;
import dev.troth.protocol.Identifiers;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Delivers the effects of one resource, or of a fleet: it verifies and acknowledges each, starts and stops it on time, and obeys notices.
 * The device follows the schedule in the cursor file and the local clock. Requests only edit that schedule.
 * The process can be killed at any moment. The next run repeats callbacks, so they must be idempotent on the effect's id.
 */
public final class EffectRunner {
    /**
     * No two calls of {@link #onStart} and {@link #onStop} overlap. An exception stops no timer: {@link #run} logs it at
     * once, and throws it when its schedule is empty.
     */
    public interface Device {
        /** If three attempts throw, the runner declines the effect. */
        void onStart(Effect effect);

        /** The effect has ended or is cancelled. It may never have started. The call is repeated until it returns. */
        void onStop(String effectId);

        /** Stop any effect that is not in {@code activeIds}. Each run calls it, possibly more than once. */
        default void onResume(Set<String> activeIds) {}

        /** Returns a reason to decline the effect. The runner sends its first 1,024 characters. An exception is retried. */
        default Optional<String> checkEffect(Effect effect, Pledge pledge) {
            return Optional.empty();
        }

        default void onScheduled(Effect effect) {}

        default void onNotice(EffectNotice notice) {}

        /** Gets the feed's warnings, and HOME_UNREACHABLE while the runner cannot read the feed. */
        default void onWarning(EffectWarning warning) {
            EffectFeed.logWarning(warning);
        }
    }

    private static final long OUT_OF_MEMORY_RETRY_MILLIS = 100;

    private final EffectReader.Api api;
    private final String resourceId;
    private final RunnerHost host;
    private final String instance;
    private final Device device;

    /**
     * @param resourceId empty for every resource of the client's token
     * @param instance empty, or a name that differs between redundant processes and stays the same after a restart
     */
    public EffectRunner(TrothClient client, String resourceId, Path cursorFile, String instance, Device device) {
        this(
                new EffectReader.Api(
                        () -> await(client.getStatus()),
                        request -> await(client.listEffects(request)),
                        requests -> client.awaitBatches(BatchMethods.createLookupMethod(client), requests),
                        requests -> client.awaitBatches(BatchMethods.createResponseMethod(client), requests)),
                resourceId,
                new RunnerHost(cursorFile),
                instance,
                device);
    }

    EffectRunner(EffectReader.Api api, String resourceId, RunnerHost host, String instance, Device device) {
        if (!instance.isEmpty() && !Identifiers.isValidName(instance)) {
            throw new IllegalArgumentException("instance=" + instance + " must be empty or match [A-Za-z0-9._-]{1,64}");
        }
        this.api = api;
        this.resourceId = resourceId;
        this.host = host;
        this.instance = instance;
        this.device = device;
    }

    /**
     * Runs the timers on this thread. It throws a refusal of the feed, or what a callback has thrown, only when no effect
     * remains to start or stop. An interrupt ends it at once, and stops no effect.
     */
    public void run() throws InterruptedException {
        var schedule = new EffectSchedule(host, resourceId, instance, device);
        var reader = new EffectReader(api, host, schedule, resourceId, instance, device);
        List<RunnerThread> threads = List.of(
                new RunnerThread(host, schedule, "troth-effects", reader::runStep),
                new RunnerThread(host, schedule, "troth-schedule-writer", host::runBackgroundTask));
        try {
            synchronized (schedule) {
                while (true) {
                    schedule.wait(runTimers(schedule, threads));
                }
            }
        } finally {
            schedule.close();
            // Wakes the writer, which then finds the schedule closed.
            host.runInBackground(() -> {});
        }
    }

    /** Returns the milliseconds until the next call is due. */
    private static long runTimers(EffectSchedule schedule, List<RunnerThread> threads) {
        long delayMillis;
        try {
            threads.forEach(RunnerThread::ensureStarted);
            delayMillis = schedule.runTimers();
        } catch (OutOfMemoryError e) {
            // Logging would allocate.
            return OUT_OF_MEMORY_RETRY_MILLIS;
        }
        RuntimeException failure = schedule.findFinalFailure();
        if (failure != null) {
            throw failure;
        }
        return delayMillis;
    }
}
