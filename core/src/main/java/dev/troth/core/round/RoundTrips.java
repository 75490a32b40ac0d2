package dev.troth.core.round;

import dev.troth.proto.RoundTripsRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A home's recent round trips to each organization, from block to block by its own clock. They give the lead: how long
 * before a deadline the home asks, so that the answer arrives before the deadline. What exceeds the round trip absorbs
 * jitter. An answer is fresh for two round trips, so a longer lead leaves less time for a late block at the deadline.
 */
final class RoundTrips {
    static final int MAX_LEAD_MILLIS = 1_000;
    private static final int SAMPLE_COUNT = 16;

    /** Organizations at about the same distance are asked in one block. */
    private static final int LEAD_STEP_MILLIS = 4;

    private static final class Samples {
        /** The latest first. */
        final int[] millis = new int[SAMPLE_COUNT];

        int count;
        int leadMillis;
    }

    private final Map<String, Samples> samplesByPeer = new HashMap<>();
    private long leadSumMillis;

    RoundTrips(List<RoundTripsRow> rows) {
        rows.forEach(row -> row.getMillisList().reversed().forEach(millis -> addSample(row.getPeerId(), millis)));
    }

    void addSample(String peerId, long roundTripMillis) {
        Samples samples = samplesByPeer.computeIfAbsent(peerId, _ -> new Samples());
        System.arraycopy(samples.millis, 0, samples.millis, 1, SAMPLE_COUNT - 1);
        samples.millis[0] = Math.clamp(roundTripMillis, 0, MAX_LEAD_MILLIS);
        samples.count = Math.min(samples.count + 1, SAMPLE_COUNT);
        int smallestMillis = MAX_LEAD_MILLIS;
        for (int index = 0; index < samples.count; index++) {
            smallestMillis = Math.min(smallestMillis, samples.millis[index]);
        }
        int leadMillis = roundUp(smallestMillis * 11 / 8);
        leadSumMillis += leadMillis - samples.leadMillis;
        samples.leadMillis = leadMillis;
    }

    /** An organization without a sample gets the mean of the others. Returns 0 if no organization has one. */
    int getLeadMillis(String peerId) {
        Samples samples = samplesByPeer.get(peerId);
        if (samples != null) {
            return samples.leadMillis;
        }
        return samplesByPeer.isEmpty() ? 0 : roundUp((int) (leadSumMillis / samplesByPeer.size()));
    }

    List<RoundTripsRow> toRows() {
        return samplesByPeer.entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> {
                    RoundTripsRow.Builder row = RoundTripsRow.newBuilder().setPeerId(entry.getKey());
                    for (int index = 0; index < entry.getValue().count; index++) {
                        row.addMillis(entry.getValue().millis[index]);
                    }
                    return row.build();
                })
                .toList();
    }

    private static int roundUp(int millis) {
        return Math.min(Math.ceilDiv(millis, LEAD_STEP_MILLIS) * LEAD_STEP_MILLIS, MAX_LEAD_MILLIS);
    }
}
