package dev.troth.node.replication;

import java.util.Collection;

/**
 * Detects a leader whose links delay every commit, while the other voters could form a majority without it. Durations are
 * counted in the log's ticks of 100 ms, so a pause of this process is no congestion.
 */
final class CongestionDetector {
    private static final int MIN_CONGESTED_TICK_COUNT = 3;

    /** Five minutes. If all links are narrow, the replica that is elected for the second time therefore keeps leading. */
    private static final int BACKOFF_TICK_COUNT = 3_000;

    /** One minute. Congestion that outlasts a change of leader is in all links, and each further change repeats a transfer. */
    private static final int SUCCESSOR_BACKOFF_TICK_COUNT = 600;

    private final PeerHealth peers;
    private int congestedTickCount;
    private int remainingBackoffTickCount;

    CongestionDetector(PeerHealth peers) {
        this.peers = peers;
    }

    /** Call it on every tick while this replica follows another. */
    void onFollowing() {
        remainingBackoffTickCount = Math.max(remainingBackoffTickCount, SUCCESSOR_BACKOFF_TICK_COUNT);
    }

    /** Call it on every tick. Returns whether this replica should stop leading. */
    boolean pollCongestion(boolean leading, Collection<String> otherVoterIds) {
        boolean congested =
                leading && !peers.hasResponsiveMajority(otherVoterIds) && peers.hasLiveMajorityOfOthers(otherVoterIds);
        congestedTickCount = congested ? congestedTickCount + 1 : 0;
        remainingBackoffTickCount = Math.max(0, remainingBackoffTickCount - 1);
        if (congestedTickCount < MIN_CONGESTED_TICK_COUNT || remainingBackoffTickCount > 0) {
            return false;
        }
        remainingBackoffTickCount = BACKOFF_TICK_COUNT;
        return true;
    }
}
