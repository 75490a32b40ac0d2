package dev.troth.core.round;

import dev.troth.proto.RoundTripsRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A home's recent round trips to each organization, from block to block by its own clock. They give the lead: how long
 * before a deadline the home asks, so that the answer arrives with the deadline. A longer lead would only age the answer.
 */
final class RoundTrips {
    private static final int SAMPLE_COUNT = 16;

    /** Organizations at about the same distance are asked in one block. */
    private static final int LEAD_STEP_MILLIS = 4;

    /**
     * A nearby organization's delays come from its blocks and not from the link, so its lead is raised toward the mean, up
     * to this. Its answer is then still fresh at the deadline.
     */
    private static final int MAX_RAISED_LEAD_MILLIS = 56;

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
        samples.millis[0] = Math.clamp(roundTripMillis, 0, Leads.MAX_MILLIS);
        samples.count = Math.min(samples.count + 1, SAMPLE_COUNT);
        int[] ascending = Arrays.copyOf(samples.millis, samples.count);
        Arrays.sort(ascending);
        // It covers all but the slowest eighth, as long as an answer is still fresh at the deadline.
        int leadMillis = roundUp(
                Math.clamp(ascending[(samples.count - 1) * 7 / 8], ascending[0] * 9 / 8, ascending[0] * 13 / 8));
        leadSumMillis += leadMillis - samples.leadMillis;
        samples.leadMillis = leadMillis;
    }

    /** An organization without a sample gets the mean of the others. Returns 0 if no organization has one. */
    int getLeadMillis(String peerId) {
        Samples samples = samplesByPeer.get(peerId);
        int meanMillis = samplesByPeer.isEmpty() ? 0 : (int) (leadSumMillis / samplesByPeer.size());
        return samples == null
                ? roundUp(meanMillis)
                : Math.max(samples.leadMillis, Math.min(roundUp(meanMillis * 3 / 4), MAX_RAISED_LEAD_MILLIS));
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
        return Math.min(Math.ceilDiv(millis, LEAD_STEP_MILLIS) * LEAD_STEP_MILLIS, Leads.MAX_MILLIS);
    }
}
