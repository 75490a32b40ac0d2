package dev.troth.core.actor;

import dev.troth.core.store.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one kind. Memory holds the live ones, and the retired ones that the store may still lack; the rest are
 * read on demand. Callers cannot observe the difference, so a replica behaves the same whenever it last restarted.
 */
public final class ActorTable<T extends Actor> {
    private final Function<String, @Nullable T> retiredLoader;
    private final Map<String, T> resident = new HashMap<>();
    private final List<T> changed = new ArrayList<>();
    private final Set<T> evictionCandidates = new LinkedHashSet<>();

    public ActorTable(Function<String, @Nullable T> retiredLoader) {
        this.retiredLoader = retiredLoader;
    }

    public void add(T actor) {
        resident.put(actor.getId(), actor);
    }

    /** Never reads the store, and therefore may miss a retired actor. */
    public boolean isResident(String id) {
        return resident.containsKey(id);
    }

    /** For prefetching only: whether a retired actor is resident differs between replicas. */
    public @Nullable T findResident(String id) {
        return resident.get(id);
    }

    /** Returns the actor, which stays in memory at least until the end of this block. */
    public @Nullable T find(String id) {
        T actor = resident.get(id);
        if (actor == null) {
            actor = retiredLoader.apply(id);
            if (actor != null) {
                add(actor);
                evictionCandidates.add(actor);
            }
        }
        return actor;
    }

    /** Returns the actor for reading only, without retaining it. */
    public @Nullable T peek(String id) {
        T actor = resident.get(id);
        return actor != null ? actor : retiredLoader.apply(id);
    }

    public void markChanged(T actor) {
        if (!actor.changed) {
            actor.changed = true;
            changed.add(actor);
        }
    }

    public void captureChanges(long height, List<RowSource> sources) {
        for (T actor : changed) {
            actor.changed = false;
            actor.capturedHeight = height;
            actor.captureChanges(sources);
            if (actor.isRetired()) {
                evictionCandidates.add(actor);
            }
        }
        changed.clear();
    }

    public void evictStored(long storedHeight) {
        for (Iterator<T> candidates = evictionCandidates.iterator(); candidates.hasNext(); ) {
            T actor = candidates.next();
            if (!actor.changed && actor.capturedHeight <= storedHeight) {
                resident.remove(actor.getId());
                candidates.remove();
            }
        }
    }
}
