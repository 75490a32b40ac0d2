package dev.troth.core.owner.grant;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.proto.PoolHoldersRow;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Probes the homes that hold or request kW which a pool lacks. The requests of an overdue home count for nothing, and its
 * grants are unavailable to every other pool, so their rounds select around them.
 */
final class HolderMonitor {
    private static final long INTERVAL_MILLIS = 250;

    private final PeerProbes probes;

    /** False for a home whose rules precede version 4: it rejects a probe as an invalid message. */
    private final Predicate<String> supportsProbes;

    /** The resources with a blocked pool, by id. It derives from the pools. */
    private final Map<String, PooledResource> contended = new TreeMap<>();

    // As in PoolHoldersRow.
    private final SortedSet<String> overdueIds;
    private boolean isMonitoring;

    private long lastCheckMillis;

    HolderMonitor(PeerProbes probes, Predicate<String> supportsProbes, PoolHoldersRow row) {
        this.probes = probes;
        this.supportsProbes = supportsProbes;
        overdueIds = new TreeSet<>(row.getOverdueIdsList());
        isMonitoring = row.getMonitoring();
        lastCheckMillis = row.getLastCheckMillis();
    }

    boolean isOverdue(String homeId) {
        return overdueIds.contains(homeId);
    }

    /** Call it after each change of a pool. */
    void indexResource(PooledResource resource) {
        if (resource.getPools().hasBlockedPool()) {
            contended.put(resource.getId(), resource);
        } else if (!contended.isEmpty()) {
            contended.remove(resource.getId());
        }
    }

    /** Call it after a pass. A pool that is blocked only until its first pass causes no probe. */
    void monitorIfContended(PooledResource resource) {
        if (!isMonitoring && resource.getPools().hasBlockedPool()) {
            isMonitoring = true;
            lastCheckMillis = probes.getTimeMillis();
        }
    }

    /** Sends the due probes, and returns whether a home has become overdue or has answered again. */
    boolean checkHomes() {
        boolean hasChanged = overdueIds.removeIf(homeId -> !probes.isOverdue(homeId));
        isMonitoring |= hasChanged;
        long nowMillis = probes.getTimeMillis();
        if (getNextTimerMillis() > nowMillis) {
            return hasChanged;
        }
        lastCheckMillis = nowMillis;
        isMonitoring = false;
        for (String homeId : listHolderIds()) {
            if (probes.isOverdue(homeId)) {
                hasChanged |= overdueIds.add(homeId);
            } else if (!homeId.equals(probes.getHomeId())) {
                if (supportsProbes.test(homeId)) {
                    probes.requestProbeSince(homeId, nowMillis - nowMillis % INTERVAL_MILLIS);
                }
                isMonitoring = true;
            }
        }
        return hasChanged;
    }

    long getNextTimerMillis() {
        return isMonitoring ? lastCheckMillis - lastCheckMillis % INTERVAL_MILLIS + INTERVAL_MILLIS : TimerQueue.NEVER;
    }

    PoolHoldersRow toRow() {
        return PoolHoldersRow.newBuilder()
                .setMonitoring(isMonitoring)
                .setLastCheckMillis(lastCheckMillis)
                .addAllOverdueIds(overdueIds)
                .build();
    }

    private SortedSet<String> listHolderIds() {
        SortedSet<String> homeIds = new TreeSet<>();
        for (PooledResource resource : contended.values()) {
            for (Pool pool : resource.getPools().listByPriority()) {
                if (!pool.isComplete()
                        && !(pool.getHeld().isZero() && pool.getDemand().isZero())) {
                    homeIds.add(pool.getKey().homeId());
                }
            }
            resource.listUnpooledClaims().stream()
                    .filter(claim -> claim.demandKw() > 0)
                    .forEach(claim -> homeIds.add(claim.key().homeId()));
        }
        return homeIds;
    }
}
