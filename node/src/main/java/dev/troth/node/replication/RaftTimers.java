package dev.troth.node.replication;

import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's executor and clock. Its timeouts are configured in whole seconds, so its time runs ten times as fast as
 * real time. It drops MicroRaft's heartbeat and pre-vote timers, which {@link RaftParticipant} and {@link ElectionTrigger} replace.
 */
final class RaftTimers implements RaftNodeExecutor, InstantSource {
    /** A leader steps down after this long without a majority's responses, and a follower suspects one that sends no append. */
    static final Duration HEARTBEAT_TIMEOUT = Duration.ofMillis(400);

    private static final int TIME_SCALE = 10;
    private static final Duration SCALED_HEARTBEAT_TIMEOUT = HEARTBEAT_TIMEOUT.multipliedBy(TIME_SCALE);

    /** A longer gap between readings is a pause of this process, which is no evidence that another replica failed. */
    private static final long MAX_CLOCK_STEP_NANOS = Duration.ofMillis(150).toNanos();

    /** Syncs delay acknowledgements, so the clock slows in proportion when they take longer than this. */
    private static final long FAST_SYNC_MICROS = 50_000;

    private final Environment environment;
    private final SerialExecutor executor;
    private final LongSupplier syncMicros;
    private long lastReadNanos;
    private @Nullable Runnable backoffTask;

    // MicroRaft takes time 0 for its last heartbeat until it receives one; that must already have timed out.
    private Instant now = Instant.EPOCH.plus(Duration.ofHours(1));

    RaftTimers(Environment environment, SerialExecutor executor, LongSupplier syncMicros) {
        this.environment = environment;
        this.executor = executor;
        this.syncMicros = syncMicros;
        this.lastReadNanos = environment.getMonotonicNanos();
    }

    static RaftConfig createConfig(LogOptions options) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(SCALED_HEARTBEAT_TIMEOUT.toSeconds())
                .setLeaderElectionTimeoutMillis(1000)
                .setCommitCountToTakeSnapshot(options.snapshotInterval())
                .setMaxPendingLogEntryCount(16 * ReplicatedLog.MAX_UNCERTIFIED_BLOCKS)
                .setAppendEntriesRequestBatchSize(64)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .setRaftNodeReportPublishPeriodSecs(3600)
                .build();
    }

    Clock toClock() {
        return withZone(ZoneOffset.UTC);
    }

    /** Call it at least once for each heartbeat period, or idle time is taken for a pause. */
    void advanceClock() {
        long nanos = environment.getMonotonicNanos();
        long stepNanos = TIME_SCALE * Math.min(nanos - lastReadNanos, MAX_CLOCK_STEP_NANOS);
        now = now.plusNanos(stepNanos * FAST_SYNC_MICROS / Math.max(FAST_SYNC_MICROS, syncMicros.getAsLong()));
        lastReadNanos = nanos;
    }

    /** Advances the clock so far that every heartbeat received until now has timed out. */
    void expireHeartbeatTimeout() {
        now = now.plus(SCALED_HEARTBEAT_TIMEOUT);
    }

    /** MicroRaft schedules that task one health tick after each append, so it shares the tick's wake-up. */
    void runBackoffTask() {
        Runnable task = backoffTask;
        backoffTask = null;
        if (task != null) {
            task.run();
        }
    }

    long getSyncNanos() {
        return TimeUnit.MICROSECONDS.toNanos(syncMicros.getAsLong());
    }

    @Override
    public Instant instant() {
        advanceClock();
        return now;
    }

    /** Runs {@code task} at once: MicroRaft's methods are only called on the log's executor. */
    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Drops a {@link FlushTask}, which would take the whole log for durable. {@link AppendPipeline} replaces it. */
    @Override
    public void submit(Runnable task) {
        if (!(task instanceof FlushTask)) {
            executor.execute(task);
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (task instanceof HeartbeatTask || task instanceof PreVoteTimeoutTask) {
            return;
        }
        if (task instanceof LeaderBackoffResetTask) {
            backoffTask = task;
            return;
        }
        long nanos = unit.toNanos(delay) / TIME_SCALE;
        if (task instanceof LeaderElectionTimeoutTask) {
            // A vote takes a sync, so an election on slow disks needs a longer timeout to finish.
            nanos += 2 * getSyncNanos();
            nanos += environment.getRandom().nextLong(nanos);
        }
        executor.schedule(Duration.ofNanos(nanos), task);
    }
}
