package dev.troth.node.peer;

import dev.troth.ledger.key.KeySets;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether this replica is current enough to serve streams. A follower that is cut off from its own group still
 * answers other organizations, and would look like an idle sender if it did not say so. It needs no leader, so an
 * election does not make receivers switch. Runs on the sending executor.
 */
final class GroupMonitor {
    /** Counted in ticks, not time, so that a pause of this replica does not make the others look silent. */
    private static final int MAX_SILENT_TICKS = 3;

    private static final int MAX_LAG_TICKS = 2;

    private final PeerContext context;
    private final Map<String, Long> lastReportTicks = new HashMap<>();
    /** The greatest height that another member had reported, at each of the last ticks. */
    private final ArrayDeque<Long> groupHeights = new ArrayDeque<>();

    private long groupHeight;
    private long tickCount;
    private boolean current;

    GroupMonitor(PeerContext context) {
        this.context = context;
    }

    void onReport(String replicaId, long certifiedHeight) {
        lastReportTicks.put(replicaId, tickCount);
        groupHeight = Math.max(groupHeight, certifiedHeight);
    }

    void onTick() {
        tickCount++;
        groupHeights.addLast(groupHeight);
        long requiredHeight =
                groupHeights.size() > MAX_LAG_TICKS ? groupHeights.removeFirst() : groupHeights.getFirst();
        KeySet keySet = context.getKeySet();
        long heardCount = keySet.getMembersList().stream().filter(this::isHeard).count();
        current = heardCount >= KeySets.getQuorum(keySet) && context.getHeight() >= requiredHeight;
    }

    boolean isCurrent() {
        return current;
    }

    private boolean isHeard(Member member) {
        Long reportTick = lastReportTicks.get(member.getId());
        return member.getId().equals(context.getReplicaId())
                || (reportTick != null && tickCount - reportTick <= MAX_SILENT_TICKS);
    }
}
