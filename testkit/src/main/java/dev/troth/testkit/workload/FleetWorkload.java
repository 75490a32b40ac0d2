package dev.troth.testkit.workload;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** One round of the first organization, with one firm pledge of each device of the second. */
public final class FleetWorkload {
    private static final int DEVICE_KW = 10;
    private static final Duration CLOSING_LEAD = Duration.ofSeconds(4);

    private FleetWorkload() {}

    /** Returns a workload that ends {@code tail} after the deadline. */
    public static Workload create(int deviceCount, int pledgesPerSecond, Duration tail) {
        long intervalNanos = Duration.ofSeconds(1).toNanos() / pledgesPerSecond;
        long deadlineNanos = Duration.ofSeconds(deviceCount / pledgesPerSecond)
                .plus(CLOSING_LEAD)
                .toNanos();
        return new Workload(
                "fleet",
                IntStream.range(0, deviceCount)
                        .mapToObj(device -> new PlannedResource(
                                1, "device-" + device, "zone-" + device % 16, DEVICE_KW, Collections.emptySortedMap()))
                        .toList(),
                List.of(new PlannedRound(0, deadlineNanos, 0, 1, PlannedRound.Group.ALIGNED)),
                IntStream.range(0, deviceCount)
                        .mapToObj(device -> new PlannedPledge(
                                device * intervalNanos,
                                0,
                                device,
                                1 + device % DEVICE_KW,
                                /* shared= */ false,
                                PlannedPledge.NO_NEIGHBOR))
                        .toList(),
                List.of(),
                deadlineNanos,
                deadlineNanos + tail.toNanos(),
                PlannedRound.Group.ALIGNED);
    }
}
