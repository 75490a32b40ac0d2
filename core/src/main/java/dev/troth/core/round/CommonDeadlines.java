package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.proto.CommonDeadlineRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** The imminent and recent deadlines of this home's rounds that many rounds share. Such rounds also share their last probes. */
public final class CommonDeadlines {
    /** A deadline stays common for this long, and then until it has no pending round. */
    private static final long RETENTION_MILLIS = 2_000;

    /** Leaves the deadline's block some time within the shortest age limit. */
    private static final int MIN_PROBE_LEAD_MILLIS = 72;

    private static final int PROBE_LEAD_STEP_MILLIS = 8;
    private static final long NOT_STARTED = 0;

    private final LongPredicate isSharedByManyRounds;
    private final RoundTrips roundTrips;

    /** By deadline: the time of the first block that could evaluate its rounds. */
    private final NavigableMap<Long, Long> startMillisByDeadline = new TreeMap<>();

    /** For each deadline, common or not: this home's rounds of version 4 that are neither decided nor parked. */
    private final Map<Long, Integer> pendingCountByDeadline = new HashMap<>();

    CommonDeadlines(List<CommonDeadlineRow> rows, LongPredicate isSharedByManyRounds, RoundTrips roundTrips) {
        this.isSharedByManyRounds = isSharedByManyRounds;
        this.roundTrips = roundTrips;
        rows.forEach(row -> startMillisByDeadline.put(row.getDeadlineMillis(), row.getStartMillis()));
    }

    /** Takes the deadline of a round that plans its early requests. */
    void addIfCommon(long deadlineMillis) {
        if (!contains(deadlineMillis) && isSharedByManyRounds.test(deadlineMillis)) {
            startMillisByDeadline.put(deadlineMillis, NOT_STARTED);
        }
    }

    /** Counts {@code round} as pending, if it is, when {@code sign} is 1, and stops counting it when -1. */
    void countRound(RoundActor round, int sign) {
        if (round.getRules().has(Feature.GRANT_CLOSING)
                && round.getOutcome() == null
                && (round.isOpen() || !round.getClosingState().isParked())) {
            pendingCountByDeadline.merge(
                    round.getDeadlineMillis(), sign, (count, change) -> count + change == 0 ? null : count + change);
        }
    }

    /** Returns whether a round with a common deadline is neither decided nor parked. */
    public boolean hasPendingRounds() {
        return startMillisByDeadline.keySet().stream().anyMatch(pendingCountByDeadline::containsKey);
    }

    boolean contains(long deadlineMillis) {
        return !startMillisByDeadline.isEmpty() && startMillisByDeadline.containsKey(deadlineMillis);
    }

    boolean hasPassedDeadline(long nowMillis) {
        return startMillisByDeadline.floorKey(nowMillis) != null;
    }

    /** Returns for how long a round with this deadline has waited behind others for its first evaluation. */
    long getBacklogMillis(long deadlineMillis, long nowMillis) {
        long startMillis = startMillisByDeadline.getOrDefault(deadlineMillis, NOT_STARTED);
        return startMillis == NOT_STARTED ? 0 : nowMillis - startMillis;
    }

    /** Call it before the round timers of each block that fires them. */
    public void advanceTime(long nowMillis, PeerProbes probes) {
        if (startMillisByDeadline.isEmpty()) {
            return;
        }
        startMillisByDeadline
                .headMap(nowMillis - RETENTION_MILLIS)
                .keySet()
                .removeIf(deadlineMillis -> !pendingCountByDeadline.containsKey(deadlineMillis));
        startMillisByDeadline
                .headMap(nowMillis, /* inclusive= */ true)
                .replaceAll((_, startMillis) -> startMillis == NOT_STARTED ? nowMillis : startMillis);
        Long deadlineMillis = startMillisByDeadline.higherKey(nowMillis);
        if (deadlineMillis != null) {
            for (String peerId : probes.listProbedPeers()) {
                long probeMillis = getProbeMillis(deadlineMillis, peerId);
                if (probeMillis <= nowMillis) {
                    probes.requestProbeSince(peerId, probeMillis);
                }
            }
        }
    }

    public long getNextTimerMillis(long lastBlockMillis, PeerProbes probes) {
        Long deadlineMillis = startMillisByDeadline.higherKey(lastBlockMillis);
        return deadlineMillis == null
                ? TimerQueue.NEVER
                : probes.listProbedPeers().stream()
                        .mapToLong(peerId -> getProbeMillis(deadlineMillis, peerId))
                        .filter(probeMillis -> probeMillis > lastBlockMillis)
                        .min()
                        .orElse(TimerQueue.NEVER);
    }

    public List<CommonDeadlineRow> toRows() {
        return startMillisByDeadline.entrySet().stream()
                .map(entry -> CommonDeadlineRow.newBuilder()
                        .setDeadlineMillis(entry.getKey())
                        .setStartMillis(entry.getValue())
                        .build())
                .toList();
    }

    /** The lead is longer than one round's, because an answer that misses the deadline delays all of the rounds. */
    private long getProbeMillis(long deadlineMillis, String peerId) {
        int leadMillis = roundTrips.getLeadMillis(peerId, RoundTrips.Lead.GRANTS) * 6 / 5;
        return deadlineMillis - Math.max(MIN_PROBE_LEAD_MILLIS, leadMillis - leadMillis % PROBE_LEAD_STEP_MILLIS);
    }
}
