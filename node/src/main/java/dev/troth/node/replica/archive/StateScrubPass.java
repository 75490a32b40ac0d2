package dev.troth.node.replica.archive;

import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.StateFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a scrub that reads the state store, which a replacement copies whole. Damage does not halt the replica: if two rebuilt
 * their states at once, neither would have two sources. Thread-safe.
 */
final class StateScrubPass {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateScrubPass.class);

    private final StateFiles files;
    private final SerialExecutor executor;
    private final Supplier<Duration> stepInterval;
    private final Consumer<String> resultListener;
    private final AtomicLong verifiedBytes = new AtomicLong();
    private volatile boolean complete;
    private volatile boolean cancelled;

    /** {@code resultListener} gets the first damage, or an empty string, before the pass is complete. */
    StateScrubPass(
            StateFiles files,
            SerialExecutor executor,
            Supplier<Duration> stepInterval,
            Consumer<String> resultListener) {
        this.files = files;
        this.executor = executor;
        this.stepInterval = stepInterval;
        this.resultListener = resultListener;
    }

    void start() {
        executor.execute(() -> verifyNextFile(files.listFileNames().iterator()));
    }

    void cancel() {
        cancelled = true;
    }

    long getVerifiedBytes() {
        return verifiedBytes.get();
    }

    boolean isComplete() {
        return complete;
    }

    private void verifyNextFile(Iterator<String> names) {
        if (cancelled) {
            return;
        }
        if (!names.hasNext()) {
            endPass("");
            return;
        }
        String name = names.next();
        try {
            long fileBytes = files.verifyFile(name);
            verifiedBytes.addAndGet(fileBytes);
            executor.schedule(
                    stepInterval.get().multipliedBy(Math.ceilDiv(fileBytes, ArchiveRepair.VERIFICATION_STEP_BYTES)),
                    () -> verifyNextFile(names));
        } catch (IOException exception) {
            LOGGER.error("The state store is damaged: file={} cause={}", name, exception.getMessage());
            endPass("its state store is damaged in file=" + name);
        }
    }

    private void endPass(String damage) {
        resultListener.accept(damage);
        complete = true;
    }
}
