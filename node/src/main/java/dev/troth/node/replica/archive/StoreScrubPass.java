package dev.troth.node.replica.archive;

import dev.troth.ledger.archive.StoreScrub;
import dev.troth.ledger.store.LostObjectException;
import dev.troth.ledger.store.StoreException;
import dev.troth.node.runtime.SerialExecutor;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a scrub that reads the history stores. It runs on an executor that may block on them. Thread-safe. */
final class StoreScrubPass {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreScrubPass.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    record Progress(long verifiedBytes, long lostBlockCount, String error, boolean complete) {}

    private final StoreScrub scrub;
    private final SerialExecutor executor;
    private final Supplier<Duration> stepInterval;
    private volatile Progress progress = new Progress(0, 0, "", /* complete= */ false);
    private volatile boolean cancelled;
    private String lossError = "";

    StoreScrubPass(StoreScrub scrub, SerialExecutor executor, Supplier<Duration> stepInterval) {
        this.scrub = scrub;
        this.executor = executor;
        this.stepInterval = stepInterval;
    }

    void start() {
        executor.execute(this::runStep);
    }

    void cancel() {
        cancelled = true;
    }

    Progress getProgress() {
        return progress;
    }

    private void runStep() {
        if (cancelled) {
            return;
        }
        boolean complete = false;
        String outageError = "";
        try {
            complete = !scrub.verifyNextObject();
        } catch (LostObjectException exception) {
            lossError = String.valueOf(exception.getMessage());
        } catch (StoreException exception) {
            outageError = String.valueOf(exception.getMessage());
        }
        String error = outageError.isEmpty() ? lossError : outageError;
        if (!error.isEmpty() && !error.equals(progress.error())) {
            LOGGER.warn("Cannot scrub the history stores: {}", error);
        }
        progress = new Progress(scrub.getVerifiedBytes(), scrub.getLostBlockCount(), error, complete);
        if (!complete) {
            executor.schedule(outageError.isEmpty() ? stepInterval.get() : RETRY_INTERVAL, this::runStep);
        }
    }
}
