package dev.troth.core.probe;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.PeerProbesRow;
import dev.troth.proto.ProbeRefreshRow;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps a round's owners fresh while it awaits a slower one, so that no further probe delays its decision. */
public final class ProbeRefresher {
    /** All refreshes happen at its multiples, so they share blocks. */
    private static final long INTERVAL_MILLIS = Freshness.MIN_AGE_LIMIT_MILLIS / 2;

    private final PeerProbes probes;

    /** By awaited peer, then by refreshed peer: the time of the probe whose answer ends the refresh. */
    private final Map<String, Map<String, Long>> refreshesByAwaitedPeer = new TreeMap<>();

    ProbeRefresher(PeerProbes probes, List<PeerProbesRow> rows) {
        this.probes = probes;
        for (PeerProbesRow row : rows) {
            row.getRefreshesList()
                    .forEach(refresh -> refreshUntilAnswer(
                            List.of(refresh.getPeerId()), row.getPeerId(), refresh.getSinceMillis()));
        }
    }

    /** Refreshes {@code peerIds} until {@code awaitedId} answers a probe from {@code sinceMillis} or later, or is overdue. */
    public void refreshUntilAnswer(List<String> peerIds, String awaitedId, long sinceMillis) {
        for (String peerId : peerIds) {
            if (!peerId.equals(awaitedId)) {
                refreshesByAwaitedPeer
                        .computeIfAbsent(awaitedId, _ -> new TreeMap<>())
                        .merge(peerId, sinceMillis, Math::max);
            }
        }
    }

    /** Probes each refreshed peer that would be stale before a probe of the next interval is answered. */
    public void sendDueProbes() {
        refreshesByAwaitedPeer.entrySet().removeIf(entry -> {
            long answeredMillis = probes.getAnsweredRequestMillis(entry.getKey());
            entry.getValue().values().removeIf(sinceMillis -> sinceMillis <= answeredMillis);
            return entry.getValue().isEmpty() || !probes.isAwaited(entry.getKey(), probes.getTimeMillis());
        });
        long intervalStartMillis = getIntervalStartMillis(probes.getTimeMillis());
        for (Map<String, Long> refreshes : refreshesByAwaitedPeer.values()) {
            for (String peerId : refreshes.keySet()) {
                long slackMillis = Math.max(0, probes.getRoundTripMillis(peerId) - INTERVAL_MILLIS);
                probes.requestProbeSince(peerId, intervalStartMillis - slackMillis);
            }
        }
    }

    public long getNextTimerMillis(long lastBlockMillis) {
        return refreshesByAwaitedPeer.isEmpty()
                ? TimerQueue.NEVER
                : getIntervalStartMillis(lastBlockMillis) + INTERVAL_MILLIS;
    }

    List<ProbeRefreshRow> toRows(String awaitedId) {
        return refreshesByAwaitedPeer.getOrDefault(awaitedId, Map.of()).entrySet().stream()
                .map(entry -> ProbeRefreshRow.newBuilder()
                        .setPeerId(entry.getKey())
                        .setSinceMillis(entry.getValue())
                        .build())
                .toList();
    }

    private static long getIntervalStartMillis(long timeMillis) {
        return timeMillis - timeMillis % INTERVAL_MILLIS;
    }
}
