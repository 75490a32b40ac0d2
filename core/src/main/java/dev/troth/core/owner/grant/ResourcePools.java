package dev.troth.core.owner.grant;

import dev.troth.core.pool.Profile;
import dev.troth.core.store.RowSource;
import dev.troth.proto.PoolChanged;
import dev.troth.proto.PoolRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The pools of one resource, by priority. */
public final class ResourcePools {
    /**
     * What an event changes of the resource's capacity.
     *
     * @param addedKw negative where the pool occupies less than before
     * @param consumed becomes a declined commitment of {@code roundId}
     */
    public record Change(Profile addedKw, Profile consumed, String roundId) {}

    /** Shared by the resources that have no pool, and never changed. */
    public static final ResourcePools NONE = new ResourcePools();

    private final NavigableMap<PoolKey, Pool> pools = new TreeMap<>();
    private final NavigableSet<PoolKey> unsatisfiedKeys = new TreeSet<>();
    private final List<Pool> changed = new ArrayList<>(1);
    private int blockedCount;

    public @Nullable Pool find(PoolKey key) {
        return pools.get(key);
    }

    /** The caller must not change the collection. */
    public Collection<Pool> listByPriority() {
        return pools.values();
    }

    public int size() {
        return pools.size();
    }

    public boolean isEmpty() {
        return pools.isEmpty();
    }

    /** Returns false if no change of the resource needs a {@link PoolPass}. */
    public boolean hasUnsatisfiedPool() {
        return !unsatisfiedKeys.isEmpty();
    }

    /** Returns what the pool occupies. */
    public Profile restoreRow(PoolRow row) {
        Pool pool =
                new Pool(new PoolKey(row.getDeadlineMillis(), row.getHomeId().intern()));
        pool.restoreRow(row);
        pools.put(pool.getKey(), pool);
        updateIndex(pool);
        return pool.getOccupied();
    }

    /** Takes the {@code roundId} of the event, which is empty if it has none. */
    public Change applyEvent(PoolChanged event, String roundId) {
        Pool pool = pools.computeIfAbsent(PoolKey.of(event), Pool::new);
        Profile previous = pool.getOccupied();
        Profile consumed = pool.applyEvent(event);
        if (pool.hasEnded()) {
            pools.remove(pool.getKey());
        }
        updateIndex(pool);
        markChanged(pool);
        return new Change(
                pool.getOccupied().subtract(previous),
                consumed,
                event.hasAbandoned() ? roundId : pool.getDeclinedRoundId());
    }

    /** Takes a shared pledge that has become both accepted and declined before its outcome. */
    public void addDecline(PoolKey key, String roundId, Profile pledge) {
        Pool pool = pools.get(key);
        if (pool != null) {
            pool.addDecline(roundId, pledge);
            markChanged(pool);
        }
    }

    public void captureChanges(String resourceId, List<RowSource> sources) {
        for (Pool pool : changed) {
            pool.isChanged = false;
            // Only a faulty home requests again after `complete`. The new pool's row then replaces the old one's.
            Pool successor = pool.hasEnded() ? pools.get(pool.getKey()) : null;
            if (!pool.hasEnded() || (pool.hasRow && successor == null)) {
                pool.captureRow(resourceId, sources);
            }
        }
        changed.clear();
    }

    List<Pool> listUnsatisfied() {
        List<Pool> unsatisfied = new ArrayList<>(unsatisfiedKeys.size());
        unsatisfiedKeys.forEach(key -> unsatisfied.add(pools.get(key)));
        return unsatisfied;
    }

    boolean hasBlockedPool() {
        return blockedCount > 0;
    }

    private void updateIndex(Pool pool) {
        blockedCount -= pool.isCountedAsBlocked ? 1 : 0;
        pool.isCountedAsBlocked = pool.isBlocked();
        blockedCount += pool.isCountedAsBlocked ? 1 : 0;
        if (pool.isSatisfied()) {
            unsatisfiedKeys.remove(pool.getKey());
        } else {
            unsatisfiedKeys.add(pool.getKey());
        }
    }

    private void markChanged(Pool pool) {
        if (!pool.isChanged) {
            pool.isChanged = true;
            changed.add(pool);
        }
    }
}
