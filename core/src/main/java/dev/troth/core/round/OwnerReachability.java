package dev.troth.core.round;

import static dev.troth.core.probe.ProbeSchedule.FAILOVER_MILLIS;
import static dev.troth.core.probe.ProbeSchedule.MAX_TIMEOUT_MILLIS;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.probe.ProbeSchedule;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.MonitoredOwnerRow;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Probes the owners of a home's effects, and decides which are unreachable. All rounds share one row for each owner. */
final class OwnerReachability {
    private final PeerProbes probes;
    /** By index. */
    private final List<MonitoredOwnerRow> owners = new ArrayList<>();

    private final Map<String, Integer> indexesById = new HashMap<>();
    private final BitSet changedIndexes = new BitSet();

    OwnerReachability(StateReader store, PeerProbes probes) {
        this.probes = probes;
        Table.MONITORED_OWNER.scanRows(store, MonitoredOwnerRow.parser(), owners::add);
        owners.sort(Comparator.comparingInt(MonitoredOwnerRow::getIndex));
        owners.forEach(owner -> indexesById.put(owner.getOwnerId(), owner.getIndex()));
    }

    /** Returns the owner's index, which is new if it had none. */
    int addOwner(String ownerId) {
        return indexesById.computeIfAbsent(ownerId, _ -> {
            int index = owners.size();
            owners.add(MonitoredOwnerRow.newBuilder()
                    .setOwnerId(ownerId)
                    .setIndex(index)
                    .build());
            changedIndexes.set(index);
            return index;
        });
    }

    MonitoredOwnerRow getOwner(int index) {
        return owners.get(index);
    }

    /** Probes the owner from now until {@code window} ends, or longer. */
    void extendProbing(int index, Window window) {
        MonitoredOwnerRow owner = owners.get(index);
        if (window.getStartMillis() > owner.getLastStartMillis() || window.getEndMillis() > owner.getLastEndMillis()) {
            putOwner(owner.toBuilder()
                    .setLastStartMillis(Math.max(owner.getLastStartMillis(), window.getStartMillis()))
                    .setLastEndMillis(Math.max(owner.getLastEndMillis(), window.getEndMillis()))
                    .build());
        }
    }

    /** Applies the answers, timeouts and retirements so far, and returns the indexes of the owners that they changed. */
    BitSet updateOwners(long nowMillis) {
        BitSet updatedIndexes = new BitSet();
        for (int index = 0; index < owners.size(); index++) {
            MonitoredOwnerRow owner = owners.get(index);
            if (getUpdateMillis(owner, nowMillis) <= nowMillis) {
                boolean isUnreachable = !owner.getUnreachable() || !hasRecovered(owner, nowMillis);
                putOwner(owner.toBuilder()
                        .setRetired(probes.isRetired(owner.getOwnerId()))
                        .setUnreachable(isUnreachable)
                        .setAnsweredMillis(isUnreachable ? probes.getAnsweredRequestMillis(owner.getOwnerId()) : 0)
                        .build());
                updatedIndexes.set(index);
            }
        }
        return updatedIndexes;
    }

    /** Returns the indexes of the owners that become unreachable unless they answer within the time of a failover. */
    BitSet findOverdueOwners(long nowMillis) {
        BitSet indexes = new BitSet();
        for (MonitoredOwnerRow owner : owners) {
            if (!owner.getUnreachable() && getUpdateMillis(owner, nowMillis) <= nowMillis + FAILOVER_MILLIS) {
                indexes.set(owner.getIndex());
            }
        }
        return indexes;
    }

    void sendDueProbes(long nowMillis) {
        for (MonitoredOwnerRow owner : owners) {
            if (getProbeMillis(owner, nowMillis) <= nowMillis) {
                probes.requestProbe(owner.getOwnerId());
            }
        }
    }

    long getNextTimerMillis(long nowMillis) {
        long nextMillis = TimerQueue.NEVER;
        for (MonitoredOwnerRow owner : owners) {
            nextMillis =
                    Math.min(nextMillis, Math.min(getUpdateMillis(owner, nowMillis), getProbeMillis(owner, nowMillis)));
        }
        return nextMillis;
    }

    void captureChanges(List<RowSource> sources) {
        changedIndexes.stream()
                .mapToObj(owners::get)
                .forEach(owner -> sources.add(
                        output -> output.accept(Table.MONITORED_OWNER.encodeRow(owner, owner.getOwnerId()))));
        changedIndexes.clear();
    }

    /** Returns when the owner's row changes without further input, which is {@code nowMillis} or later. */
    private long getUpdateMillis(MonitoredOwnerRow owner, long nowMillis) {
        String ownerId = owner.getOwnerId();
        if (probes.isRetired(ownerId)) {
            return owner.getRetired() ? TimerQueue.NEVER : nowMillis;
        }
        if (owner.getUnreachable()) {
            return probes.getAnsweredRequestMillis(ownerId) == owner.getAnsweredMillis() ? TimerQueue.NEVER : nowMillis;
        }
        long overdueMillis = probes.getOverdueMillis(ownerId, MAX_TIMEOUT_MILLIS);
        long timeoutMillis = overdueMillis == TimerQueue.NEVER
                ? overdueMillis
                : Math.max(nowMillis, overdueMillis + FAILOVER_MILLIS);
        return timeoutMillis < owner.getLastEndMillis() ? timeoutMillis : TimerQueue.NEVER;
    }

    /** A late answer counts only after the last window, so that neither a slow link nor repeated outages make a warning alternate. */
    private boolean hasRecovered(MonitoredOwnerRow owner, long nowMillis) {
        String ownerId = owner.getOwnerId();
        return !probes.isRetired(ownerId)
                && (probes.getAnsweredRequestMillis(ownerId) >= owner.getLastEndMillis()
                        || (probes.getLastRoundTripMillis(ownerId) <= MAX_TIMEOUT_MILLIS
                                && nowMillis < probes.getOverdueMillis(ownerId, MAX_TIMEOUT_MILLIS)));
    }

    private long getProbeMillis(MonitoredOwnerRow owner, long nowMillis) {
        String ownerId = owner.getOwnerId();
        if (probes.isRetired(ownerId) || probes.getOverdueMillis(ownerId) != TimerQueue.NEVER) {
            return TimerQueue.NEVER;
        }
        long lastMillis = probes.getAnsweredRequestMillis(ownerId);
        if (owner.getUnreachable()) {
            return ProbeSchedule.getNextProbeMillis(lastMillis, /* maxIntervalMillis= */ 0);
        }
        long probeMillis = ProbeSchedule.getNextProbeMillis(
                lastMillis,
                ProbeSchedule.getWindowIntervalMillis(
                        lastMillis - owner.getLastStartMillis(), probes.getRoundTripMillis(ownerId)));
        return Math.max(nowMillis, probeMillis) < owner.getLastEndMillis() ? probeMillis : TimerQueue.NEVER;
    }

    private void putOwner(MonitoredOwnerRow owner) {
        owners.set(owner.getIndex(), owner);
        changedIndexes.set(owner.getIndex());
    }
}
