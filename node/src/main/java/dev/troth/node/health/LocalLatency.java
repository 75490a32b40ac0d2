package dev.troth.node.health;

import dev.troth.proto.HealthReport;
import java.time.Duration;

/**
 * How long this replica would take for a block as the leader, in two parts. The <em>response</em> is the round trip to a
 * majority and the wait for a CPU. The <em>backlog</em> is the age of the oldest block that waits for execution or for the disk.
 *
 * <p>A replica's sustained latency is compared with another's recent peak. Load reaches all replicas, even if not at the same
 * instant, so it raises both sides of the comparison. journal/replica-health.md has the measurements behind the constants.
 */
final class LocalLatency {
    static final int SUSTAINED_TICKS = 9;

    private static final int PEAK_TICKS = 80;
    private static final int SLOWDOWN_RATIO = 3;
    private static final long RESPONSE_MARGIN_NANOS = Duration.ofMillis(30).toNanos();
    private static final long BACKLOG_MARGIN_NANOS = Duration.ofMillis(75).toNanos();

    /** A starved process has few ticks, so two in a row that wait longer than a young collection count as sustained. */
    private static final long EVIDENT_CPU_WAIT_NANOS = Duration.ofMillis(55).toNanos();

    private final LatencySeries lastCpuWaits = new LatencySeries(2);
    private final BacklogMeter executionMeter = new BacklogMeter();
    private final BacklogMeter diskMeter = new BacklogMeter();
    private final LatencySeries responses = new LatencySeries(SUSTAINED_TICKS);
    private final LatencySeries backlogs = new LatencySeries(SUSTAINED_TICKS);

    /** A peak of the response must last this long, or a garbage collection would hide another replica's fault. */
    private final LatencySeries lastResponses = new LatencySeries(3);

    /** Blocks do not wait for one slow disk, so it counts only when it has been slow for most of a second. */
    private final LatencySeries diskBacklogs = new LatencySeries(41);

    private final LatencySeries responsePeaks = new LatencySeries(PEAK_TICKS);
    private final LatencySeries backlogPeaks = new LatencySeries(PEAK_TICKS);
    private long responseNanos;
    private long backlogNanos;
    private long peakResponseNanos;
    private long peakBacklogNanos;

    void addSample(long roundTripNanos, long cpuWaitNanos, long groupHeight, HealthMonitor.Progress progress) {
        long responseSampleNanos = roundTripNanos + cpuWaitNanos;
        lastCpuWaits.addSample(cpuWaitNanos);
        responses.addSample(responseSampleNanos);
        lastResponses.addSample(responseSampleNanos);
        responsePeaks.addSample(lastResponses.computeMin());
        long executionNanos = executionMeter.measureAgeNanos(groupHeight, progress.executedHeight());
        diskBacklogs.addSample(diskMeter.measureAgeNanos(progress.writeCount(), progress.durableWriteCount()));
        backlogs.addSample(executionNanos + diskBacklogs.computeSustained());
        backlogPeaks.addSample(backlogs.getLast());

        long repeatedWaitNanos = lastCpuWaits.computeMin();
        responseNanos = Math.max(
                responses.computeSustained(), repeatedWaitNanos >= EVIDENT_CPU_WAIT_NANOS ? repeatedWaitNanos : 0);
        backlogNanos = backlogs.computeSustained();
        peakResponseNanos = responsePeaks.computeMax();
        peakBacklogNanos = backlogPeaks.computeMax();
    }

    long getSustainedNanos() {
        return responseNanos + backlogNanos;
    }

    boolean isSlowerThan(HealthReport other) {
        return isSlowResponse(responseNanos, other.getPeakResponseNanos())
                || backlogNanos > BACKLOG_MARGIN_NANOS + SLOWDOWN_RATIO * other.getPeakBacklogNanos();
    }

    /** Returns whether a replica with this sustained round trip is much slower than this one. */
    boolean isFasterThan(long roundTripNanos) {
        return isSlowResponse(roundTripNanos, peakResponseNanos);
    }

    HealthReport.Builder createReport() {
        return HealthReport.newBuilder().setPeakResponseNanos(peakResponseNanos).setPeakBacklogNanos(peakBacklogNanos);
    }

    @Override
    public String toString() {
        return "response_millis=" + Duration.ofNanos(responseNanos).toMillis() + " backlog_millis="
                + Duration.ofNanos(backlogNanos).toMillis();
    }

    private static boolean isSlowResponse(long sustainedNanos, long referenceNanos) {
        return sustainedNanos > RESPONSE_MARGIN_NANOS + SLOWDOWN_RATIO * referenceNanos;
    }
}
