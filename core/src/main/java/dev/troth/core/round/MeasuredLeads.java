package dev.troth.core.round;

import java.util.HashMap;
import java.util.Map;

/** The leads that follow from a home's round trips, and from the number of its undecided rounds at each deadline. */
final class MeasuredLeads implements Leads {
    /** Deadlines in one interval of this length count as one. */
    private static final long INTERVAL_MILLIS = 16;

    /** Fewer rounds get no margin, so that their Prepare shares a block and a slice with the Confirm. */
    private static final int MIN_BURST_ROUND_COUNT = 4;

    /** In a burst, the lead of the home itself, and of every organization if no round trip was measured. */
    private static final int DEFAULT_LEAD_MILLIS = 72;

    private final String homeId;
    private final RoundTrips roundTrips;
    private final Map<Long, Integer> roundCountByInterval = new HashMap<>();

    MeasuredLeads(String homeId, RoundTrips roundTrips) {
        this.homeId = homeId;
        this.roundTrips = roundTrips;
    }

    void addRound(long deadlineMillis) {
        roundCountByInterval.merge(deadlineMillis / INTERVAL_MILLIS, 1, Integer::sum);
    }

    void removeRound(long deadlineMillis) {
        roundCountByInterval.computeIfPresent(
                deadlineMillis / INTERVAL_MILLIS, (_, count) -> count == 1 ? null : count - 1);
    }

    int countRounds(long deadlineMillis) {
        return roundCountByInterval.getOrDefault(deadlineMillis / INTERVAL_MILLIS, 0);
    }

    /** The home's own pledges answer within a block, so it asks them early only to take work out of a burst. */
    @Override
    public int getLeadMillis(String organizationId, long deadlineMillis) {
        int leadMillis = organizationId.equals(homeId) ? 0 : roundTrips.getLeadMillis(organizationId);
        return leadMillis == 0 && getMarginMillis(deadlineMillis) > 0 ? DEFAULT_LEAD_MILLIS : leadMillis;
    }

    /** One millisecond for each round, which is several times the work of its requests and votes. */
    @Override
    public int getMarginMillis(long deadlineMillis) {
        int roundCount = countRounds(deadlineMillis);
        return roundCount < MIN_BURST_ROUND_COUNT ? 0 : Math.min(roundCount, MAX_MILLIS);
    }
}
