package dev.troth.core.probe;

import dev.troth.core.actor.TimerQueue;
import dev.troth.proto.PeerProbesRow;
import dev.troth.proto.ProbeRefreshRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Keeps a round's owners fresh while it awaits a slower one, so that no further probe delays its decision. */
public final class ProbeRefresher {
    public static final long NOT_AWAITED = 0;

    /** All refreshes happen at its multiples, so they share blocks. */
    private static final long INTERVAL_MILLIS = Freshness.MIN_AGE_LIMIT_MILLIS / 2;

    private final PeerProbes probes;

    private final List<String> peerIds = new ArrayList<>();
    private final Map<String, Integer> indexByPeer = new HashMap<>();

    /**
     * By the index of the awaited peer, then of the refreshed peer: the time of the probe whose answer ends the refresh, or
     * {@link #NOT_AWAITED}. A round with n owners sets up to n * n of them. No output depends on the indexes.
     */
    private long[][] sinceMillis = {};

    private final BitSet awaitedIndexes = new BitSet();

    ProbeRefresher(PeerProbes probes, List<PeerProbesRow> rows) {
        this.probes = probes;
        for (PeerProbesRow row : rows) {
            row.getRefreshesList()
                    .forEach(refresh -> refreshUntilAnswers(
                            List.of(row.getPeerId(), refresh.getPeerId()),
                            new long[] {refresh.getSinceMillis(), NOT_AWAITED}));
        }
    }

    /**
     * Refreshes the other {@code ownerIds} until each one answers a probe from its element of {@code awaitedSinceMillis} or
     * later, or is overdue.
     */
    public void refreshUntilAnswers(List<String> ownerIds, long[] awaitedSinceMillis) {
        int[] indexes = new int[ownerIds.size()];
        Arrays.setAll(indexes, position -> getIndex(ownerIds.get(position)));
        for (int position = 0; position < indexes.length && indexes.length > 1; position++) {
            if (awaitedSinceMillis[position] != NOT_AWAITED) {
                int awaitedIndex = indexes[position];
                long[] row = sinceMillis[awaitedIndex];
                for (int index : indexes) {
                    row[index] = Math.max(row[index], awaitedSinceMillis[position]);
                }
                row[awaitedIndex] = NOT_AWAITED;
                awaitedIndexes.set(awaitedIndex);
            }
        }
    }

    /** Probes each refreshed peer that would be stale before a probe of the next interval is answered. */
    public void sendDueProbes() {
        if (awaitedIndexes.isEmpty()) {
            return;
        }
        BitSet refreshed = new BitSet();
        for (int index = awaitedIndexes.nextSetBit(0); index >= 0; index = awaitedIndexes.nextSetBit(index + 1)) {
            awaitedIndexes.set(index, pruneRefreshes(index, refreshed));
        }
        long intervalStartMillis = getIntervalStartMillis(probes.getTimeMillis());
        refreshed.stream().mapToObj(peerIds::get).forEach(peerId -> {
            long slackMillis = Math.max(0, probes.getRoundTripMillis(peerId) - INTERVAL_MILLIS);
            probes.requestProbeSince(peerId, intervalStartMillis - slackMillis);
        });
    }

    public long getNextTimerMillis(long lastBlockMillis) {
        return awaitedIndexes.isEmpty() ? TimerQueue.NEVER : getIntervalStartMillis(lastBlockMillis) + INTERVAL_MILLIS;
    }

    List<ProbeRefreshRow> toRows(String awaitedId) {
        Integer awaitedIndex = indexByPeer.get(awaitedId);
        if (awaitedIndex == null) {
            return List.of();
        }
        long[] row = sinceMillis[awaitedIndex];
        return IntStream.range(0, row.length)
                .filter(index -> row[index] != NOT_AWAITED)
                .mapToObj(index -> ProbeRefreshRow.newBuilder()
                        .setPeerId(peerIds.get(index))
                        .setSinceMillis(row[index])
                        .build())
                .sorted(Comparator.comparing(ProbeRefreshRow::getPeerId))
                .toList();
    }

    /** Ends the refreshes that no longer await this peer, adds the others to {@code refreshed}, and returns whether any remains. */
    private boolean pruneRefreshes(int awaitedIndex, BitSet refreshed) {
        String awaitedId = peerIds.get(awaitedIndex);
        long endedMillis = probes.isAwaited(awaitedId, probes.getTimeMillis())
                ? probes.getAnsweredRequestMillis(awaitedId)
                : Long.MAX_VALUE;
        long[] row = sinceMillis[awaitedIndex];
        boolean hasRefresh = false;
        for (int index = 0; index < row.length; index++) {
            if (row[index] > endedMillis) {
                refreshed.set(index);
                hasRefresh = true;
            } else {
                row[index] = NOT_AWAITED;
            }
        }
        return hasRefresh;
    }

    private int getIndex(String peerId) {
        return indexByPeer.computeIfAbsent(peerId, _ -> {
            peerIds.add(peerId);
            int peerCount = peerIds.size();
            if (peerCount > sinceMillis.length) {
                long[][] grown = new long[2 * peerCount][2 * peerCount];
                for (int index = 0; index < sinceMillis.length; index++) {
                    System.arraycopy(sinceMillis[index], 0, grown[index], 0, sinceMillis.length);
                }
                sinceMillis = grown;
            }
            return peerCount - 1;
        });
    }

    private static long getIntervalStartMillis(long timeMillis) {
        return timeMillis - timeMillis % INTERVAL_MILLIS;
    }
}
