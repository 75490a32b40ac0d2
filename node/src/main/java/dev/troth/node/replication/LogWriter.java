package dev.troth.node.replication;

import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Runs the log's writes in order on an executor of their own, so that a slow disk delays no message that does not depend on
 * it. Writes that are submitted during a sync share the next one. They are numbered from 1, and the durable ones are a prefix.
 * Call its methods on the log's executor.
 */
final class LogWriter {
    private static final int SYNC_SAMPLE_COUNT = 4;
    private static final long MAX_PENDING_BYTES = 32 << 20;
    private static final int MAX_CALLBACK_COUNT = 4096;

    private final Environment environment;
    private final SerialExecutor logExecutor;
    private final SerialExecutor diskExecutor;
    private final List<Runnable> stagedWrites = new ArrayList<>();
    private final NavigableMap<Long, List<Runnable>> callbacksBySequence = new TreeMap<>();
    private final long[] recentSyncNanos = new long[SYNC_SAMPLE_COUNT];
    private long[] sortedSyncNanos = new long[SYNC_SAMPLE_COUNT];
    private long syncCount;
    private long lastSequence;
    private long barrierSequence;
    private long durableSequence;
    private long submittedBytes;
    private long durableBytes;
    private int callbackCount;

    // Guarded by this.
    private Batch queuedBatch = new Batch();
    private boolean writing;

    private static final class Batch {
        final List<Runnable> writes = new ArrayList<>();
        long lastSequence;
        long submittedBytes;
    }

    LogWriter(Environment environment, SerialExecutor logExecutor) {
        this.environment = environment;
        this.logExecutor = logExecutor;
        this.diskExecutor = environment.createExecutor("raft-disk");
    }

    /** {@code write} runs on the disk executor after the next {@link #startWrites}. */
    void submitWrite(long byteCount, Runnable write) {
        stagedWrites.add(write);
        submittedBytes += byteCount;
        lastSequence++;
    }

    /** Submits a write that every later message must wait for. */
    void submitBarrier(Runnable write) {
        submitWrite(0, write);
        barrierSequence = lastSequence;
    }

    /** Passes the submitted writes to the disk executor, which runs {@code sync} after them. Call it after every task. */
    void startWrites(Runnable sync) {
        if (!stagedWrites.isEmpty() && enqueueStagedWrites()) {
            diskExecutor.execute(() -> writeBatch(sync));
        }
    }

    /** Runs {@code callback} once the writes up to {@code sequence} are durable, which may be before this returns. */
    void runWhenDurable(long sequence, Runnable callback) {
        if (sequence <= durableSequence) {
            callback.run();
        } else {
            callbacksBySequence
                    .computeIfAbsent(sequence, _ -> new ArrayList<>())
                    .add(callback);
            callbackCount++;
        }
    }

    long getLastSequence() {
        return lastSequence;
    }

    long getBarrierSequence() {
        return barrierSequence;
    }

    long getDurableSequence() {
        return durableSequence;
    }

    /** Returns whether the caller must refuse further work, because too much of it waits for the disk. */
    boolean isBacklogged() {
        return submittedBytes - durableBytes > MAX_PENDING_BYTES || callbackCount > MAX_CALLBACK_COUNT;
    }

    /** Returns the shortest of the last few syncs, which one pause of the process does not affect. */
    long getMinSyncMicros() {
        return TimeUnit.NANOSECONDS.toMicros(sortedSyncNanos[0]);
    }

    /** Returns the longest of the last few syncs, which shows at once that a disk has become slow. */
    long getMaxSyncMicros() {
        return TimeUnit.NANOSECONDS.toMicros(sortedSyncNanos[SYNC_SAMPLE_COUNT - 1]);
    }

    /** Returns whether the disk executor was idle. */
    private synchronized boolean enqueueStagedWrites() {
        queuedBatch.writes.addAll(stagedWrites);
        queuedBatch.lastSequence = lastSequence;
        queuedBatch.submittedBytes = submittedBytes;
        stagedWrites.clear();
        boolean wasIdle = !writing;
        writing = true;
        return wasIdle;
    }

    private synchronized Batch takeBatch() {
        Batch batch = queuedBatch;
        queuedBatch = new Batch();
        return batch;
    }

    private synchronized boolean continueWriting() {
        writing = !queuedBatch.writes.isEmpty();
        return writing;
    }

    private void writeBatch(Runnable sync) {
        Batch batch = takeBatch();
        long startNanos = environment.getMonotonicNanos();
        batch.writes.forEach(Runnable::run);
        sync.run();
        // A separate task, because a simulated sync takes its time between the tasks of its executor.
        diskExecutor.execute(() -> {
            long elapsedNanos = environment.getMonotonicNanos() - startNanos;
            logExecutor.execute(() -> onDurable(batch, elapsedNanos));
            if (continueWriting()) {
                writeBatch(sync);
            }
        });
    }

    private void onDurable(Batch batch, long elapsedNanos) {
        recentSyncNanos[(int) (syncCount++ % SYNC_SAMPLE_COUNT)] = elapsedNanos;
        sortedSyncNanos = recentSyncNanos.clone();
        Arrays.sort(sortedSyncNanos);
        durableSequence = batch.lastSequence;
        durableBytes = batch.submittedBytes;
        while (!callbacksBySequence.isEmpty() && callbacksBySequence.firstKey() <= durableSequence) {
            List<Runnable> callbacks = callbacksBySequence.pollFirstEntry().getValue();
            callbackCount -= callbacks.size();
            callbacks.forEach(Runnable::run);
        }
    }
}
