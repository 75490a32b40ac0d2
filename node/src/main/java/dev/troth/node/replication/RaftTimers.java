package dev.troth.node.replication;

import com.google.common.primitives.Longs;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's executor and clock. Its heartbeats are configured in whole seconds, so its time runs ten times as fast as
 * real time: heartbeats every 100 ms, and an election after 400 ms without one.
 */
final class RaftTimers implements RaftNodeExecutor, InstantSource {
    private static final int TIME_SCALE = 10;
    private static final Duration SCALED_HEARTBEAT_TIMEOUT = Duration.ofSeconds(4);

    /** A longer gap between readings is a pause of this process, which is no evidence that another replica failed. */
    private static final long MAX_CLOCK_STEP_NANOS = Duration.ofMillis(150).toNanos();

    /** Syncs delay heartbeats, so the clock slows in proportion when they take longer than this. */
    private static final long FAST_SYNC_MICROS = 50_000;

    /** A retransmission delays heartbeats by a round trip or more, so the clock slows in proportion above this one. */
    private static final long FAST_ROUND_TRIP_MICROS = 100_000;

    /** The heartbeat timeout exceeds a delay of this length by a heartbeat period and a margin. */
    private static final long DEFAULT_ALLOWED_DELAY_MICROS = 250_000;

    /** However slow the other replicas are, a silent leader is replaced after 2 s. */
    private static final long MAX_ALLOWED_DELAY_MICROS = 5 * DEFAULT_ALLOWED_DELAY_MICROS;

    /** A candidate doubles its timeout this often at most. */
    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final Environment environment;
    private final SerialExecutor executor;
    private final LongSupplier syncMicros;
    private final Supplier<Duration> voterRoundTrip;
    private long heartbeatRoundTripMicros;
    private long allowedDelayMicros = DEFAULT_ALLOWED_DELAY_MICROS;
    private int candidacyCount;
    private SerialExecutor.@Nullable ScheduledTask electionTimeout;
    private long lastReadNanos;
    private long heartbeatTaskResumeNanos;

    // MicroRaft takes time 0 for its last heartbeat until it receives one; that must already have timed out.
    private Instant now = Instant.EPOCH.plus(Duration.ofHours(1));

    RaftTimers(
            Environment environment,
            SerialExecutor executor,
            LongSupplier syncMicros,
            Supplier<Duration> voterRoundTrip) {
        this.voterRoundTrip = voterRoundTrip;
        this.environment = environment;
        this.executor = executor;
        this.syncMicros = syncMicros;
        this.lastReadNanos = environment.getMonotonicNanos();
        this.heartbeatTaskResumeNanos = lastReadNanos;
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

    /** Sets the round trip of the links on which this replica expects heartbeats or their responses. */
    void setRoundTrip(Duration roundTrip) {
        heartbeatRoundTripMicros = TimeUnit.MICROSECONDS.convert(roundTrip);
    }

    /** Slows the clock in proportion while the failure detector allows the leader a long delay. */
    void setAllowedDelay(Duration allowedDelay) {
        allowedDelayMicros = Math.clamp(
                TimeUnit.MICROSECONDS.convert(allowedDelay), DEFAULT_ALLOWED_DELAY_MICROS, MAX_ALLOWED_DELAY_MICROS);
    }

    void resetElectionBackoff() {
        candidacyCount = 0;
    }

    /** Call it after a vote. Starts no pre-vote until the candidate's first append can have arrived. */
    void awaitElectionResult() {
        postponeHeartbeatTask(voterRoundTrip.get().multipliedBy(2));
    }

    /** Call it at least once for each heartbeat period, or idle time is taken for a pause. */
    void advanceClock() {
        long nanos = environment.getMonotonicNanos();
        long stepNanos = TIME_SCALE * Math.min(nanos - lastReadNanos, MAX_CLOCK_STEP_NANOS);
        now = now.plusNanos(Longs.min(
                stepNanos * DEFAULT_ALLOWED_DELAY_MICROS / allowedDelayMicros,
                stepNanos * FAST_SYNC_MICROS / Math.max(FAST_SYNC_MICROS, syncMicros.getAsLong()),
                stepNanos * FAST_ROUND_TRIP_MICROS / Math.max(FAST_ROUND_TRIP_MICROS, heartbeatRoundTripMicros)));
        lastReadNanos = nanos;
    }

    /** Advances the clock so far that every heartbeat received until now has timed out. */
    void expireHeartbeatTimeout() {
        now = now.plus(SCALED_HEARTBEAT_TIMEOUT);
    }

    /** Returns the least real time until a heartbeat that this clock stamped with {@code received} times out. */
    Duration getRemainingTimeout(Instant received) {
        return Duration.between(instant(), received.plus(SCALED_HEARTBEAT_TIMEOUT))
                .dividedBy(TIME_SCALE);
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

    @Override
    public void submit(Runnable task) {
        executor.execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long nanos = unit.toNanos(delay) / TIME_SCALE;
        if (task instanceof HeartbeatTask) {
            // Followers check for a timeout in this task. Without jitter, those that started together split their
            // votes.
            nanos -= environment.getRandom().nextLong(nanos / 4);
            executor.schedule(Duration.ofNanos(nanos), () -> runHeartbeatTask(task));
            return;
        }
        if (task instanceof LeaderElectionTimeoutTask) {
            scheduleElectionTimeout(task, nanos);
        } else if (task instanceof PreVoteTimeoutTask) {
            executor.schedule(drawVoteTimeout(nanos), task);
        } else {
            executor.schedule(Duration.ofNanos(nanos), task);
        }
    }

    /**
     * A vote counts only in its own term. The backoff covers the delays that this replica has not measured, such as a
     * voter's disk. It begins with the third candidacy, because one split vote is normal.
     */
    private void scheduleElectionTimeout(Runnable task, long baseNanos) {
        if (electionTimeout != null) {
            electionTimeout.cancel();
        }
        int exponent = Math.clamp(candidacyCount++ - 1L, 0, MAX_BACKOFF_EXPONENT);
        electionTimeout = executor.schedule(
                drawVoteTimeout(
                        (baseNanos << exponent) + 2 * voterRoundTrip.get().toNanos()),
                task);
    }

    /** A vote takes a sync, so an election on slow disks needs a longer timeout to finish. */
    private Duration drawVoteTimeout(long baseNanos) {
        long nanos = baseNanos + 2 * TimeUnit.MICROSECONDS.toNanos(syncMicros.getAsLong());
        return Duration.ofNanos(nanos + environment.getRandom().nextLong(nanos));
    }

    /** Keeps MicroRaft's periodic check from starting a pre-vote for {@code duration}. */
    void postponeHeartbeatTask(Duration duration) {
        heartbeatTaskResumeNanos = environment.getMonotonicNanos() + duration.toNanos();
    }

    private void runHeartbeatTask(Runnable task) {
        long remainingNanos = heartbeatTaskResumeNanos - environment.getMonotonicNanos();
        if (remainingNanos > 0) {
            executor.schedule(Duration.ofNanos(remainingNanos), task);
        } else {
            task.run();
        }
    }
}
