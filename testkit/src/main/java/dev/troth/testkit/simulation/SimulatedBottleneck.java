package dev.troth.testkit.simulation;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One direction of a link with limited bandwidth. The connections that have bytes for it share it equally. */
final class SimulatedBottleneck {
    private static final long MIN_SEGMENT_BYTES = 1460;
    private static final long MAX_FULL_SEGMENTS_PER_SECOND = 1000;

    private final Simulation simulation;
    private final long bytesPerSecond;
    private final SequencedSet<SimulatedConnection> receivers = new LinkedHashSet<>();

    SimulatedBottleneck(Simulation simulation, long bitsPerSecond) {
        this.simulation = simulation;
        this.bytesPerSecond = bitsPerSecond / Byte.SIZE;
    }

    long getBytesPerSecond() {
        return bytesPerSecond;
    }

    /** Carries the next segment of the first frame in flight toward {@code receiver}, after those of the others. */
    void requestSegment(SimulatedConnection receiver) {
        if (receivers.add(receiver) && receivers.size() == 1) {
            transmitSegment();
        }
    }

    private void transmitSegment() {
        SimulatedConnection receiver = receivers.getFirst();
        long byteCount = Math.min(
                receiver.getMissingFrameBytes(),
                Math.max(MIN_SEGMENT_BYTES, bytesPerSecond / MAX_FULL_SEGMENTS_PER_SECOND));
        simulation.scheduleNanos(byteCount * 1_000_000_000 / bytesPerSecond, () -> {
            receivers.removeFirst();
            if (!receivers.isEmpty()) {
                transmitSegment();
            }
            receiver.receiveSegment(byteCount);
        });
    }
}
