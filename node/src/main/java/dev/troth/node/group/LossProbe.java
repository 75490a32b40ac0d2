package dev.troth.node.group;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.LossMessage;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a leader whose heartbeats are often late whether only its own links lose packets. For one {@link LossMeasurement},
 * all members send each other timestamps, and then report to the leader. Runs on the mesh's executor, except where noted.
 */
public final class LossProbe {
    private static final int SAMPLE_COUNT = 200;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(20);
    private static final Duration MEASUREMENT_INTERVAL = Duration.ofSeconds(15);
    private static final Duration RESULT_LIFETIME = Duration.ofSeconds(2);
    private static final int MIN_DELAY_COUNT = 3;

    /** Delays that are closer together, such as those of one pause, count once. */
    private static final Duration MIN_DELAY_INTERVAL = Duration.ofMillis(400);

    private final GroupMesh mesh;
    private final SerialExecutor executor;
    private final LongSupplier nanoClock;
    private final String replicaId;
    private @Nullable LossMeasurement measurement;
    private int nextSampleIndex = SAMPLE_COUNT;
    private long lastDelayNanos;
    private int delayCount;
    private long nextStartNanos;
    private volatile long suspicionExpiryNanos;
    private volatile long resultExpiryNanos;

    LossProbe(GroupMesh mesh, SerialExecutor executor, LongSupplier nanoClock, String replicaId) {
        this.mesh = mesh;
        this.executor = executor;
        this.nanoClock = nanoClock;
        this.replicaId = replicaId;
        nextStartNanos = nanoClock.getAsLong();
        lastDelayNanos = nextStartNanos;
        suspicionExpiryNanos = nextStartNanos;
        resultExpiryNanos = nextStartNanos;
    }

    /**
     * Returns whether a measurement has just shown loss on this replica's links alone, and starts one if it suspects that.
     * Call it at least once a second while this replica leads. Thread-safe.
     */
    public boolean pollLoss(long nowNanos) {
        if (nowNanos - suspicionExpiryNanos < 0) {
            suspicionExpiryNanos = nowNanos;
            executor.execute(() -> startMeasurement(replicaId, nowNanos));
        }
        return nowNanos - resultExpiryNanos < 0;
    }

    void onHeartbeatDelayed() {
        long nowNanos = nanoClock.getAsLong();
        long intervalNanos = nowNanos - lastDelayNanos;
        if (intervalNanos < MIN_DELAY_INTERVAL.toNanos()) {
            return;
        }
        lastDelayNanos = nowNanos;
        delayCount = intervalNanos < MEASUREMENT_INTERVAL.toNanos() ? Math.min(delayCount + 1, MIN_DELAY_COUNT) : 1;
        if (delayCount == MIN_DELAY_COUNT && nowNanos - nextStartNanos >= 0) {
            suspicionExpiryNanos = nowNanos + RESULT_LIFETIME.toNanos();
        }
    }

    /** Thread-safe. */
    void receiveMessage(String senderId, ByteString bytes) {
        long arrivalNanos = nanoClock.getAsLong();
        LossMessage message = GroupMessages.parse(LossMessage.parser(), senderId, bytes);
        if (message != null && mesh.isMember(senderId)) {
            executor.execute(() -> handleMessage(senderId, message, arrivalNanos));
        }
    }

    private void handleMessage(String senderId, LossMessage message, long arrivalNanos) {
        if (senderId.equals(message.getInitiatorId()) && (measurement == null || !measurement.ownsMessage(message))) {
            startMeasurement(senderId, message.getMeasurementId());
        }
        LossMeasurement current = measurement;
        if (current == null || !current.ownsMessage(message)) {
            return;
        }
        if (message.hasSample()) {
            current.recordSample(
                    senderId, message.getSample(), arrivalNanos, nextSampleIndex, mesh.getFrameCount(senderId));
        } else if (current.addReport(senderId, message.getReport())) {
            resultExpiryNanos = nanoClock.getAsLong() + RESULT_LIFETIME.toNanos();
        }
    }

    private void startMeasurement(String initiatorId, long measurementId) {
        if (nextSampleIndex < SAMPLE_COUNT) {
            return;
        }
        nextSampleIndex = 0;
        delayCount = 0;
        nextStartNanos = nanoClock.getAsLong() + MEASUREMENT_INTERVAL.toNanos();
        measurement = new LossMeasurement(initiatorId, measurementId, SAMPLE_COUNT * 3 / 4, mesh::isMajority);
        sendSample(measurement);
    }

    private void sendSample(LossMeasurement current) {
        LossMessage.Builder message = current.createMessage();
        message.getSampleBuilder().setIndex(nextSampleIndex++).setSentNanos(nanoClock.getAsLong());
        mesh.broadcast(GroupChannel.LOSS_PROBE, message.build().toByteString());
        if (nextSampleIndex < SAMPLE_COUNT) {
            executor.schedule(SAMPLE_INTERVAL, () -> sendSample(current));
        } else if (!message.getInitiatorId().equals(replicaId)) {
            mesh.send(
                    message.getInitiatorId(),
                    GroupChannel.LOSS_PROBE,
                    message.setReport(current.createReport()).build().toByteString());
        }
    }
}
