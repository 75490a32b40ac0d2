package dev.troth.core.round;

import dev.troth.core.closing.EarlyRequests;
import dev.troth.proto.RoundTripsRow;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A home's recent round trips to each organization, from block to block by its own clock. They give the lead: how long
 * before a deadline the home asks, so that the answer arrives before the deadline. What exceeds the round trip absorbs
 * jitter. An answer is fresh for two round trips, so a longer lead leaves less time for a late block at the deadline.
 */
final class RoundTrips {
    private static final int SAMPLE_COUNT = 16;

    /** Organizations at about the same distance are asked in one block. */
    private static final int LEAD_STEP_MILLIS = 4;

    /** How a round closes. Its factor is a rule, so that of {@link #VOTES} never changes. */
    enum Lead {
        VOTES(9),
        GRANTS(11);

        private final int eighthCount;

        Lead(int eighthCount) {
            this.eighthCount = eighthCount;
        }

        private int computeMillis(int roundTripMillis) {
            return roundUp(roundTripMillis * eighthCount / 8);
        }
    }

    private static final class Samples {
        /** The latest first. */
        final int[] millis = new int[SAMPLE_COUNT];

        int count;
        int smallestMillis;
    }

    private final Map<String, Samples> samplesByPeer = new HashMap<>();
    private final Map<Lead, Integer> leadSumsMillis = new EnumMap<>(Lead.class);

    RoundTrips(List<RoundTripsRow> rows) {
        rows.forEach(row -> row.getMillisList().reversed().forEach(millis -> addSample(row.getPeerId(), millis)));
    }

    void addSample(String peerId, long roundTripMillis) {
        Samples samples = samplesByPeer.computeIfAbsent(peerId, _ -> new Samples());
        System.arraycopy(samples.millis, 0, samples.millis, 1, SAMPLE_COUNT - 1);
        samples.millis[0] = Math.clamp(roundTripMillis, 0, EarlyRequests.MAX_LEAD_MILLIS);
        samples.count = Math.min(samples.count + 1, SAMPLE_COUNT);
        int smallestMillis = EarlyRequests.MAX_LEAD_MILLIS;
        for (int index = 0; index < samples.count; index++) {
            smallestMillis = Math.min(smallestMillis, samples.millis[index]);
        }
        for (Lead lead : Lead.values()) {
            int changeMillis = lead.computeMillis(smallestMillis) - lead.computeMillis(samples.smallestMillis);
            leadSumsMillis.merge(lead, changeMillis, Integer::sum);
        }
        samples.smallestMillis = smallestMillis;
    }

    /** An organization without a sample gets the mean of the others. Returns 0 if no organization has one. */
    int getLeadMillis(String peerId, Lead lead) {
        Samples samples = samplesByPeer.get(peerId);
        if (samples != null) {
            return lead.computeMillis(samples.smallestMillis);
        }
        return samplesByPeer.isEmpty() ? 0 : roundUp(leadSumsMillis.getOrDefault(lead, 0) / samplesByPeer.size());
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
        return Math.min(Math.ceilDiv(millis, LEAD_STEP_MILLIS) * LEAD_STEP_MILLIS, EarlyRequests.MAX_LEAD_MILLIS);
    }
}
