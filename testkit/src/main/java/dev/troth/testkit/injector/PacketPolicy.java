package dev.troth.testkit.injector;

import dev.troth.testkit.fault.MachineFault;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Decides what happens to each packet of one direction. */
@FunctionalInterface
interface PacketPolicy {
    long DROP = -1;
    Duration MAX_QUEUEING_DELAY = Duration.ofMillis(500);

    /** Returns how long to hold a packet that arrives at {@code nowNanos}, or {@link #DROP}. */
    long decideDelayNanos(int byteCount, long nowNanos);

    static PacketPolicy create(MachineFault.Kind kind, boolean outbound, RandomGenerator random) {
        return switch (kind) {
            case CUT, POWER_LOSS -> (_, _) -> DROP;
            case DROP_INBOUND -> (_, _) -> outbound ? 0 : DROP;
            case DROP_OUTBOUND -> (_, _) -> outbound ? DROP : 0;
            case DELAY -> (_, _) -> outbound ? MachineFault.LINK_DELAY.toNanos() : 0;
            case LOSS -> (_, _) -> outbound && random.nextInt(100) < MachineFault.LOSS_PERCENT ? DROP : 0;
            case NARROW -> new Bottleneck();
            default -> (_, _) -> 0;
        };
    }

    /** A queue in front of a narrow link, which drops new packets while it is full. */
    final class Bottleneck implements PacketPolicy {
        private long busyUntilNanos = Long.MIN_VALUE;

        @Override
        public long decideDelayNanos(int byteCount, long nowNanos) {
            long startNanos = Math.max(busyUntilNanos, nowNanos);
            if (startNanos - nowNanos > MAX_QUEUEING_DELAY.toNanos()) {
                return DROP;
            }
            busyUntilNanos = startNanos
                    + TimeUnit.SECONDS.toNanos((long) Byte.SIZE * byteCount) / MachineFault.NARROW_BITS_PER_SECOND;
            return busyUntilNanos - nowNanos;
        }
    }
}
