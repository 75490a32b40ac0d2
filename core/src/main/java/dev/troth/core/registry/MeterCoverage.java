package dev.troth.core.registry;

import dev.troth.proto.MeterCoverageRow;
import dev.troth.proto.Window;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;

/** How many meters one resource has leased at each time, so that the test of a pledge reads no meter. Immutable. */
final class MeterCoverage {
    static final MeterCoverage EMPTY = new MeterCoverage(new long[0], new int[0]);

    /** Steps that ended this long ago are merged into one. No lease can be released for the past. */
    private static final long EXACT_HISTORY_MILLIS = Duration.ofHours(1).toMillis();

    private static final int BYTES = 200;
    private static final int BYTES_PER_STEP = 20;

    private final long[] timesMillis;
    private final int[] counts;
    /** The starts and ends of the periods with a meter, alternately. */
    private final long[] boundsMillis;

    private MeterCoverage(long[] timesMillis, int[] counts) {
        this.timesMillis = timesMillis;
        this.counts = counts;
        boundsMillis = IntStream.range(0, counts.length)
                .filter(index -> (counts[index] > 0) != (index > 0 && counts[index - 1] > 0))
                .mapToLong(index -> timesMillis[index])
                .toArray();
    }

    static MeterCoverage fromRow(MeterCoverageRow row) {
        return new MeterCoverage(
                row.getTimesMillisList().stream().mapToLong(Long::longValue).toArray(),
                row.getCountsList().stream().mapToInt(Integer::intValue).toArray());
    }

    MeterCoverageRow toRow(String resourceId) {
        MeterCoverageRow.Builder row = MeterCoverageRow.newBuilder().setResource(resourceId);
        Arrays.stream(timesMillis).forEach(row::addTimesMillis);
        Arrays.stream(counts).forEach(row::addCounts);
        return row.build();
    }

    /** Returns the longest period around {@code millis} in which the resource always has a meter. It may be empty. */
    Window findCoveredPeriod(long millis) {
        int index = findStep(boundsMillis, millis);
        return index % 2 == 0
                ? Leases.createPeriod(boundsMillis[index], boundsMillis[index + 1])
                : Leases.createPeriod(millis, millis);
    }

    int getCount(long millis) {
        int index = findStep(timesMillis, millis);
        return index < 0 ? 0 : counts[index];
    }

    int getMaxCount(long fromMillis) {
        return Arrays.stream(counts, Math.max(0, findStep(timesMillis, fromMillis)), counts.length)
                .max()
                .orElse(0);
    }

    int getStepCount() {
        return counts.length;
    }

    long getChargedBytes() {
        return BYTES + (long) BYTES_PER_STEP * counts.length;
    }

    /** Returns the coverage whose count also changes by each value of {@code deltasByMillis}, from its key on. */
    MeterCoverage addDeltas(NavigableMap<Long, Integer> deltasByMillis, long nowMillis) {
        long[] newTimesMillis = new long[counts.length + deltasByMillis.size()];
        int[] newCounts = new int[newTimesMillis.length];
        int size = 0;
        int index = 0;
        int addedCount = 0;
        Map.Entry<Long, Integer> delta = deltasByMillis.firstEntry();
        while (index < counts.length || delta != null) {
            long millis = Math.min(
                    index < counts.length ? timesMillis[index] : Long.MAX_VALUE,
                    delta != null ? delta.getKey() : Long.MAX_VALUE);
            if (index < counts.length && timesMillis[index] == millis) {
                index++;
            }
            if (delta != null && delta.getKey() == millis) {
                addedCount += delta.getValue();
                delta = deltasByMillis.higherEntry(millis);
            }
            int count = (index == 0 ? 0 : counts[index - 1]) + addedCount;
            int previousCount = size == 0 ? 0 : newCounts[size - 1];
            if (millis < nowMillis - EXACT_HISTORY_MILLIS && count > 0 && previousCount > 0) {
                newCounts[size - 1] = count;
            } else if (count != previousCount) {
                newTimesMillis[size] = millis;
                newCounts[size++] = count;
            }
        }
        // The gaps before the retained leases are dropped, together with the periods between them.
        int first = 0;
        while (first + 1 < size && newTimesMillis[first + 1] < nowMillis - Leases.RETENTION_MILLIS) {
            first++;
        }
        return new MeterCoverage(
                Arrays.copyOfRange(newTimesMillis, first, size), Arrays.copyOfRange(newCounts, first, size));
    }

    /** Returns the index of the last of {@code ascending} that is at most {@code millis}, or -1. */
    private static int findStep(long[] ascending, long millis) {
        int index = Arrays.binarySearch(ascending, millis);
        return index >= 0 ? index : -index - 2;
    }
}
