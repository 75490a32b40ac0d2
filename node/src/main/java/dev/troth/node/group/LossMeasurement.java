package dev.troth.node.group;

import dev.troth.proto.LossMessage;
import dev.troth.proto.LossMessage.Report;
import dev.troth.proto.LossMessage.ReportOrBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * One replica's observations during a run of {@link LossProbe}. A retransmission timeout shows as a sudden rise of the
 * samples' delay on one connection. A queue or a pause raises it on all of a replica's connections at once, and does not count.
 */
final class LossMeasurement {
    /** Half of Linux's least retransmission timeout. */
    static final Duration MIN_DELAY_INCREASE = Duration.ofMillis(100);

    private static final int MIN_LOSS_COUNT = 2;

    /** The few samples between the other members could not show that they lose fewer frames than one in this many. */
    private static final int MAX_FRAMES_PER_LOSS = 200;

    private final String initiatorId;
    private final long measurementId;
    private final int minSampleCount;
    private final LongPredicate isMajority;
    private final Map<String, InboundSamples> samplesBySender = new TreeMap<>();
    private final Map<String, Report> reportsBySender = new TreeMap<>();

    private static final class InboundSamples {
        final Report.Builder delays = Report.newBuilder();
        int sampleCount;
        long firstFrameCount;
        /** Includes the offset between the two monotonic clocks. */
        long lastDelayNanos;
    }

    /** A link is lossless only with {@code minSampleCount} samples. {@code isMajority} takes a number of members. */
    LossMeasurement(String initiatorId, long measurementId, int minSampleCount, LongPredicate isMajority) {
        this.initiatorId = initiatorId;
        this.measurementId = measurementId;
        this.minSampleCount = minSampleCount;
        this.isMajority = isMajority;
    }

    boolean ownsMessage(LossMessage message) {
        return message.getMeasurementId() == measurementId
                && message.getInitiatorId().equals(initiatorId);
    }

    LossMessage.Builder createMessage() {
        return LossMessage.newBuilder().setInitiatorId(initiatorId).setMeasurementId(measurementId);
    }

    /** {@code ownIndex} is that of this replica's next sample, and {@code frameCount} counts all frames of the connection. */
    void recordSample(String senderId, LossMessage.Sample sample, long arrivalNanos, int ownIndex, long frameCount) {
        InboundSamples samples = getSamples(senderId);
        long delayNanos = arrivalNanos - sample.getSentNanos();
        if (samples.sampleCount++ == 0) {
            samples.firstFrameCount = frameCount;
        } else if (delayNanos - samples.lastDelayNanos >= MIN_DELAY_INCREASE.toNanos()) {
            // The initiator compares the links by its own indexes.
            samples.delays.addDelayedIndexes(senderId.equals(initiatorId) ? sample.getIndex() : ownIndex);
        }
        samples.lastDelayNanos = delayNanos;
        samples.delays.setFrameCount(Math.max(samples.sampleCount, frameCount - samples.firstFrameCount));
    }

    Report createReport() {
        long losslessCount = samplesBySender.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(initiatorId))
                .map(Map.Entry::getValue)
                .filter(samples ->
                        samples.sampleCount >= minSampleCount && samples.delays.getDelayedIndexesCount() == 0)
                .count();
        return getSamples(initiatorId)
                .delays
                .setLosslessMajority(isMajority.test(1 + losslessCount))
                .build();
    }

    /** Returns whether a majority without the initiator is lossless, and loses packets from or to the initiator. */
    boolean addReport(String senderId, Report report) {
        if (!report.getLosslessMajority()) {
            return false;
        }
        reportsBySender.put(senderId, report);
        return hasLossyMajority(List.copyOf(reportsBySender.values()))
                || hasLossyMajority(reportsBySender.keySet().stream()
                        .map(id -> getSamples(id).delays)
                        .toList());
    }

    private boolean hasLossyMajority(List<? extends ReportOrBuilder> links) {
        return isMajority.test(links.stream()
                .filter(link -> countLosses(link, links)
                        >= Math.max(MIN_LOSS_COUNT, link.getFrameCount() / MAX_FRAMES_PER_LOSS))
                .count());
    }

    /** Counts the delays of {@code link} that no other of {@code links} shares. */
    private static long countLosses(ReportOrBuilder link, List<? extends ReportOrBuilder> links) {
        return link.getDelayedIndexesList().stream()
                .filter(index -> links.stream()
                                .filter(other -> hasDelayNear(other, index))
                                .count()
                        == 1)
                .count();
    }

    private static boolean hasDelayNear(ReportOrBuilder link, int index) {
        return link.getDelayedIndexesList().stream().anyMatch(delayed -> Math.abs(delayed - index) <= 1);
    }

    private InboundSamples getSamples(String senderId) {
        return samplesBySender.computeIfAbsent(senderId, _ -> new InboundSamples());
    }
}
