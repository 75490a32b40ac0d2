package dev.troth.node.group;

import com.google.protobuf.ByteString;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.BandwidthMessage;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a replica whose link is saturated whether the other members have faster ones. Each of them sends padding to the
 * rest. It reports success if a majority takes {@link #CHUNK_COUNT} chunks before the saturated link has carried one, and
 * otherwise stops then, so equally narrow links carry little padding. Runs on the mesh's executor, except where noted.
 */
public final class BandwidthProbe {
    private static final ByteString CHUNK = ByteString.copyFrom(new byte[16 << 10]);
    private static final int CHUNK_COUNT = 8;
    private static final Duration MIN_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_DURATION = Duration.ofSeconds(3);
    private static final Duration REPORT_LIFETIME = Duration.ofSeconds(2);
    /** The interval after a measurement, as a multiple of its duration. */
    private static final int INTERVAL_FACTOR = 10;

    private final GroupMesh mesh;
    private final SerialExecutor executor;
    private final LongSupplier nanoClock;
    private @Nullable Measurement measurement;
    private long nextStartNanos;
    private volatile long reportExpiryNanos;

    /** {@code carriedBytes} counts the saturated link's bytes since {@code startNanos}, which is also the ID. */
    private record Measurement(
            long startNanos, String saturatedId, LongSupplier carriedBytes, Map<String, Integer> acknowledgedCounts) {}

    BandwidthProbe(GroupMesh mesh, SerialExecutor executor, LongSupplier nanoClock) {
        this.mesh = mesh;
        this.executor = executor;
        this.nanoClock = nanoClock;
        nextStartNanos = nanoClock.getAsLong();
        reportExpiryNanos = nextStartNanos;
    }

    /** Returns whether a member has recently reported links that are much faster than this replica's. Thread-safe. */
    public boolean hasFasterMajority() {
        return nanoClock.getAsLong() - reportExpiryNanos < 0;
    }

    /** For a saturated downlink. The members notice a saturated uplink without a request. Thread-safe. */
    public void requestMeasurement(long saturatedBytesPerSecond) {
        mesh.broadcast(
                GroupChannel.BANDWIDTH_PROBE,
                BandwidthMessage.newBuilder()
                        .setSaturatedBytesPerSecond(saturatedBytesPerSecond)
                        .build()
                        .toByteString());
    }

    /** Does nothing during a measurement and the interval after it. */
    void startMeasurement(String saturatedId, LongSupplier carriedBytes) {
        long nowNanos = nanoClock.getAsLong();
        if (measurement == null && nowNanos - nextStartNanos >= 0) {
            measurement = new Measurement(nowNanos, saturatedId, carriedBytes, new TreeMap<>());
            mesh.listOtherMemberIds(saturatedId).forEach(targetId -> sendChunk(targetId, nowNanos));
        }
    }

    /** Ends a measurement that can no longer succeed. Call it periodically. */
    void expireMeasurement() {
        if (measurement != null
                && (measurement.carriedBytes().getAsLong() >= CHUNK.size()
                        || nanoClock.getAsLong() - measurement.startNanos() > MAX_DURATION.toNanos())) {
            endMeasurement(measurement);
        }
    }

    /** Thread-safe. */
    void receiveMessage(String senderId, ByteString bytes) {
        BandwidthMessage message = GroupMessages.parse(BandwidthMessage.parser(), senderId, bytes);
        if (message != null) {
            executor.execute(() -> handleMessage(senderId, message));
        }
    }

    private void handleMessage(String senderId, BandwidthMessage message) {
        long nowNanos = nanoClock.getAsLong();
        switch (message.getKindCase()) {
            case SATURATED_BYTES_PER_SECOND ->
                startMeasurement(
                        senderId,
                        () -> message.getSaturatedBytesPerSecond()
                                * TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - nowNanos)
                                / 1_000);
            case PADDING -> sendMessage(senderId, message.toBuilder().setAcknowledgement(true));
            case ACKNOWLEDGEMENT -> onAcknowledgement(senderId, message.getMeasurementId());
            case FASTER_MAJORITY -> reportExpiryNanos = nowNanos + REPORT_LIFETIME.toNanos();
            case KIND_NOT_SET -> {}
        }
    }

    private void onAcknowledgement(String senderId, long measurementId) {
        expireMeasurement();
        Measurement current = measurement;
        if (current == null || current.startNanos() != measurementId) {
            return;
        }
        int acknowledgedCount = current.acknowledgedCounts().merge(senderId, 1, Integer::sum);
        // As in TCP's slow start, each acknowledgement releases two chunks.
        for (int index = 2 * acknowledgedCount - 1; index <= 2 * acknowledgedCount && index < CHUNK_COUNT; index++) {
            sendChunk(senderId, measurementId);
        }
        long fastCount = current.acknowledgedCounts().values().stream()
                .filter(count -> count >= CHUNK_COUNT)
                .count();
        if (mesh.isMajority(1 + fastCount)) {
            sendMessage(current.saturatedId(), BandwidthMessage.newBuilder().setFasterMajority(true));
            endMeasurement(current);
        }
    }

    private void endMeasurement(Measurement ended) {
        long nowNanos = nanoClock.getAsLong();
        long durationNanos = Math.min(nowNanos - ended.startNanos(), MAX_DURATION.toNanos());
        nextStartNanos = nowNanos + Math.max(MIN_INTERVAL.toNanos(), INTERVAL_FACTOR * durationNanos);
        measurement = null;
    }

    private void sendChunk(String targetId, long measurementId) {
        sendMessage(
                targetId,
                BandwidthMessage.newBuilder().setMeasurementId(measurementId).setPadding(CHUNK));
    }

    private void sendMessage(String targetId, BandwidthMessage.Builder message) {
        mesh.send(targetId, GroupChannel.BANDWIDTH_PROBE, message.build().toByteString());
    }
}
