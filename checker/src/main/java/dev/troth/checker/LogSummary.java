package dev.troth.checker;

import dev.troth.checker.DecodedBlock.Batch;
import dev.troth.proto.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one organization's log that concern no round. It is never behind the {@link OrganizationModel}, and it
 * is complete before the first comparison with other logs.
 */
final class LogSummary {
    final String organizationId;

    private final RetirementModel retirements;
    private final Map<String, Long> sentCountsByReceiver = new HashMap<>();
    private final Map<String, Long> receivedCountsBySender = new HashMap<>();
    private final Violations violations;

    /** By height minus 1, ascending. */
    private long[] blockTimesMillis = new long[64];

    private int height;
    private long version5Millis = Long.MAX_VALUE;

    LogSummary(String organizationId, Violations violations) {
        this.organizationId = organizationId;
        this.violations = violations;
        // The model's own copy reports the violations.
        this.retirements = new RetirementModel(organizationId, new Violations());
    }

    void addBlock(DecodedBlock block) {
        long timeMillis = Math.max(getEndMillis(), block.header().getTimeMillis());
        if (height == blockTimesMillis.length) {
            blockTimesMillis = Arrays.copyOf(blockTimesMillis, height + height / 2);
        }
        blockTimesMillis[height++] = timeMillis;
        block.incoming().forEach(batch -> receivedCountsBySender.merge(batch.peerId(), batch.endSequence(), Math::max));
        block.outgoing().forEach(this::addOutgoing);
        for (Event event : block.events()) {
            if (event.getOrganization().hasRetirementChanged()) {
                retirements.applyChange(event.getOrganization().getRetirementChanged(), timeMillis);
            }
        }
        if (block.getVersion().includesVersion4()) {
            retirements.endBlock(block.listSent());
        }
        if (block.getVersion().includesVersion5()) {
            version5Millis = Math.min(version5Millis, timeMillis);
        }
    }

    int getHeight() {
        return height;
    }

    /** Returns the time of the last block. */
    long getEndMillis() {
        return height == 0 ? Long.MIN_VALUE : blockTimesMillis[height - 1];
    }

    /** Returns the time of the first block of rules version 5, or {@link Long#MAX_VALUE}. */
    long getVersion5Millis() {
        return version5Millis;
    }

    /** Returns the time of the first block at or after {@code timeMillis}. */
    @Nullable
    Long findBlockMillisFrom(long timeMillis) {
        int index = countBlocksBefore(timeMillis);
        return index == height ? null : blockTimesMillis[index];
    }

    int countBlocksBefore(long timeMillis) {
        int low = 0;
        for (int high = height; low < high; ) {
            int middle = (low + high) >>> 1;
            if (blockTimesMillis[middle] < timeMillis) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean isDisconnected(String peerId) {
        return retirements.isDisconnected(peerId);
    }

    /** Returns whether this log has received a message that the log of {@code sender} has not sent yet. */
    boolean isAheadOf(LogSummary sender) {
        return receivedCountsBySender.getOrDefault(sender.organizationId, 0L)
                > sender.sentCountsByReceiver.getOrDefault(organizationId, 0L);
    }

    private void addOutgoing(Batch batch) {
        long expected = sentCountsByReceiver.getOrDefault(batch.peerId(), 0L);
        if (batch.firstSequence() != expected) {
            violations.add(
                    Check.EXACTLY_ONCE,
                    "the stream from %s to %s continues at %d, expected %d",
                    organizationId,
                    batch.peerId(),
                    batch.firstSequence(),
                    expected);
        }
        sentCountsByReceiver.put(batch.peerId(), batch.endSequence());
    }
}
