package dev.troth.node.replica.health;

import dev.troth.node.clock.GroupClock;
import dev.troth.node.replication.Eligibility;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.Stages;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Judges whether this replica makes progress, on an executor of its own that never waits for a disk. {@link Readiness}
 * reports the result, and the log uses it to choose a leader. Thread-safe.
 */
public final class ProgressMonitor {
    /** By then the other replicas have given up on this one, and a linearizable read would have timed out. */
    private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);

    /** Longer than any request waits, so a replica is taken out of service only once it fails all of them. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(5);

    /** A replica that lags or has stalled for this long is given no leadership. */
    private static final Duration MAX_FIT_DELAY = Duration.ofSeconds(1);

    /** A replica whose clock samples are all slow would delay every block. */
    private static final Duration MAX_FIT_UNCONFIRMED_DURATION = Duration.ofSeconds(3);

    /** By then, a follower that shares this replica's slow link has reported that it is ineligible too. */
    private static final Duration TIME_CONFIRMATION_TIMEOUT = Duration.ofSeconds(7);

    /** It is fit again after prompt samples for this long. A leader that shared its slow link has recovered by then. */
    private static final Duration SAMPLE_RECOVERY_DURATION = Duration.ofSeconds(3);

    private final SerialExecutor executor;
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final LongSupplier certifiedHeight;
    private final Watchdog logWatchdog;
    private final Watchdog pipelineWatchdog;
    private final Watchdog storageWatchdog;
    private volatile boolean readFailed;
    private volatile String failureReason = "";

    // Confined to the executor.
    private long previousHeight;
    private long lagTargetHeight;
    private Duration lag = Duration.ZERO;
    private Duration certificationStall = Duration.ZERO;
    private Duration readOutage = Duration.ZERO;
    private Duration promptSampleDuration = SAMPLE_RECOVERY_DURATION;

    public ProgressMonitor(
            Environment environment,
            String replicaId,
            Stages stages,
            ReplicatedLog log,
            GroupClock clock,
            LongSupplier certifiedHeight) {
        this.executor = environment.createExecutor("progress");
        this.log = log;
        this.clock = clock;
        this.certifiedHeight = certifiedHeight;
        logWatchdog = new Watchdog(replicaId, LOG_TIMEOUT).addExecutor("Raft log", log.getExecutor());
        pipelineWatchdog = new Watchdog(replicaId, PROGRESS_TIMEOUT)
                .addExecutor("fold thread", stages.fold())
                .addExecutor("publish thread", stages.publish());
        storageWatchdog = new Watchdog(replicaId, PROGRESS_TIMEOUT)
                .addExecutor("archive", stages.archive())
                .addExecutor("state store", stages.checkpoint());
    }

    public void start() {
        executor.repeat(Watchdog.TICK_INTERVAL, this::checkProgress);
    }

    /** Returns the watchdog of the threads that every read and command needs. */
    public Watchdog getPipelineWatchdog() {
        return pipelineWatchdog;
    }

    /** As {@link ReplicatedLog#getReadHeight}, but the future also completes while the log's disk is stalled. */
    public CompletableFuture<Long> requestReadHeight() {
        return logWatchdog.guardRequest(log::getReadHeight).whenComplete((_, failure) -> readFailed = failure != null);
    }

    /** Returns whether the last {@link #requestReadHeight} failed. */
    boolean hasReadFailed() {
        return readFailed;
    }

    /** While this is true, the log's status is out of date. */
    boolean isLogStalled() {
        return !logWatchdog.getStallReason().isEmpty();
    }

    /** Returns why a thread that requests need is stalled, or an empty string. */
    public String getStallReason() {
        String reason = logWatchdog.getStallReason();
        return reason.isEmpty() ? pipelineWatchdog.getStallReason() : reason;
    }

    /** Returns why a store is stalled, or an empty string. The replica serves until its pipeline has filled up. */
    String getStorageStallReason() {
        return storageWatchdog.getStallReason();
    }

    /** Returns why requests fail although the threads that they need run, or an empty string. */
    String getFailureReason() {
        return failureReason;
    }

    private void checkProgress() {
        long height = certifiedHeight.getAsLong();
        long committedHeight = log.getStatus().committedHeight();
        certificationStall = extendDuration(certificationStall, height == previousHeight && height < committedHeight);
        previousHeight = height;
        lag = extendDuration(lag, height < lagTargetHeight);
        if (lag.isZero()) {
            lagTargetHeight = committedHeight;
        }
        readOutage = extendDuration(readOutage, readFailed && log.getStatus().leaderId() != null);
        Duration delay = Collections.max(List.of(
                lag,
                logWatchdog.checkExecutors(),
                pipelineWatchdog.checkExecutors(),
                storageWatchdog.checkExecutors()));
        failureReason = describeFailure(height, committedHeight);
        updatePromptSampleDuration();
        if (lag.compareTo(MAX_FIT_DELAY) >= 0
                || committedHeight - height > Readiness.MAX_LAG_BLOCKS
                || clock.getUnconfirmedDuration().compareTo(TIME_CONFIRMATION_TIMEOUT) >= 0
                || clock.isOutlier()
                || clock.isDisputed()) {
            log.setEligibility(Eligibility.UNABLE);
        } else if (delay.compareTo(MAX_FIT_DELAY) >= 0
                || promptSampleDuration.compareTo(SAMPLE_RECOVERY_DURATION) < 0) {
            log.setEligibility(Eligibility.DEGRADED);
        } else {
            log.setEligibility(Eligibility.ELIGIBLE);
        }
    }

    private void updatePromptSampleDuration() {
        Duration unconfirmed = clock.getUnconfirmedDuration();
        if (unconfirmed.compareTo(MAX_FIT_UNCONFIRMED_DURATION) > 0) {
            promptSampleDuration = Duration.ZERO;
        } else if (unconfirmed.compareTo(GroupClock.SAMPLE_INTERVAL) <= 0) {
            promptSampleDuration = promptSampleDuration.plus(Watchdog.TICK_INTERVAL);
        }
    }

    private String describeFailure(long height, long committedHeight) {
        if (certificationStall.compareTo(PROGRESS_TIMEOUT) >= 0) {
            String storageReason = getStorageStallReason();
            return "it has certified no block for " + certificationStall.toSeconds() + " s: certified_height=" + height
                    + " committed_height=" + committedHeight + "; "
                    + (storageReason.isEmpty()
                            ? "check that a majority of the key set's members run and are ready"
                            : storageReason);
        }
        if (readOutage.compareTo(LOG_TIMEOUT) > 0) {
            return "no leader has confirmed a read for " + readOutage.toSeconds() + " s";
        }
        return clock.isDisputed()
                ? "the clocks of the running replicas disagree; correct the wrong one, or start another replica"
                : "";
    }

    /** Returns {@code duration} plus one tick if its condition {@code persists}, and otherwise zero. */
    private static Duration extendDuration(Duration duration, boolean persists) {
        return persists ? duration.plus(Watchdog.TICK_INTERVAL) : Duration.ZERO;
    }
}
