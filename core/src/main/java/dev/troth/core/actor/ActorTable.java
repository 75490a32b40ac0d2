package dev.troth.core.actor;

import dev.troth.core.state.Prefetcher;
import dev.troth.core.store.RowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one kind. Memory holds the live ones, and the retired ones that the store may still lack or that are
 * {@linkplain RetainedActors retained}; the rest are read on demand. Callers cannot observe the difference, so a replica behaves the same whenever it last restarted.
 */
public final class ActorTable<T extends Actor> {
    private static final int MIN_SLOTS_PER_ACTOR = 8;

    private final Function<String, @Nullable T> retiredLoader;
    private final Map<String, T> resident = new HashMap<>();
    private final List<T> changed = new ArrayList<>();
    private final Set<T> evictionCandidates = new LinkedHashSet<>();
    private final RetainedActors<T> retained = new RetainedActors<>();

    /**
     * A direct-mapped cache of {@link #resident}, whose length is a power of two. A lookup in the map is a chain of five
     * cache misses, which {@link #prefetchActors} could not split into steps.
     */
    private @Nullable Actor[] slots = new Actor[MIN_SLOTS_PER_ACTOR];

    /** The last actor that {@link #peek} loaded, because one request peeks several times. It is never resident. */
    private @Nullable T lastPeeked;

    /** Stored actors that are not resident, so they cannot change. Loading one removes it. */
    private Map<String, T> preloaded = new HashMap<>();

    private long preloadedBytes;

    public ActorTable(Function<String, @Nullable T> retiredLoader) {
        this.retiredLoader = retiredLoader;
    }

    public void add(T actor) {
        if (lastPeeked != null && lastPeeked.getId().equals(actor.getId())) {
            lastPeeked = null;
        }
        resident.put(actor.getId(), actor);
        if (slots.length < resident.size() * MIN_SLOTS_PER_ACTOR) {
            slots = new Actor[2 * slots.length];
        }
        slots[getSlotIndex(actor.getId())] = actor;
    }

    /** Never reads the store, and therefore may miss a retired actor. */
    public boolean isResident(String id) {
        return resident.containsKey(id);
    }

    /** Returns whether the actor exists and has not retired. Never reads the store. */
    public boolean isLive(String id) {
        T actor = findResident(id);
        return actor != null && !actor.isRetired();
    }

    /**
     * Prefetches the actors that have {@code ids}, and what finding them reads. Each loop follows one level of references,
     * so that the processor overlaps its cache misses.
     *
     * @return for each id, probably its actor, but possibly null or another one
     */
    @SuppressWarnings("unchecked") // Only actors of type T are stored.
    public List<@Nullable T> prefetchActors(@Nullable String[] ids, Prefetcher prefetcher) {
        @Nullable Actor[] actors = new Actor[ids.length];
        for (int index = 0; index < ids.length; index++) {
            String id = ids[index];
            actors[index] = id == null ? null : slots[getSlotIndex(id)];
        }
        for (Actor actor : actors) {
            prefetcher.touch(actor == null ? 0 : actor.lastSequence);
        }
        for (Actor actor : actors) {
            prefetcher.touch(actor == null ? "" : actor.getId());
        }
        return (List<@Nullable T>) Arrays.asList(actors);
    }

    /** Returns the actor, which stays in memory at least until the end of this block. */
    public @Nullable T find(String id) {
        T actor = findResident(id);
        if (actor == null) {
            actor = loadRetired(id);
            if (actor != null) {
                add(actor);
                evictionCandidates.add(actor);
            }
        }
        return actor;
    }

    /** Returns the actor for reading only, without making it resident. */
    public @Nullable T peek(String id) {
        T actor = findResident(id);
        if (actor != null) {
            return actor;
        }
        if (lastPeeked == null || !lastPeeked.getId().equals(id)) {
            lastPeeked = loadRetired(id);
        }
        return lastPeeked;
    }

    /** Returns the actors that have not retired, ascending by id. */
    public List<T> listLive() {
        return listLive(_ -> true);
    }

    public List<T> listLive(Predicate<T> filter) {
        return resident.values().stream()
                .filter(actor -> !actor.isRetired() && filter.test(actor))
                .sorted(Comparator.comparing(Actor::getId))
                .toList();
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
            retained.removeActor(actor);
            if (actor.isRetired()) {
                actor.retiredHeight = Math.min(actor.retiredHeight, height);
                evictionCandidates.add(actor);
            }
        }
        changed.clear();
    }

    /** Evicts the stored retired actors, but for {@code maxRetainedBytes} of those that are expected to be used again. */
    public void evictStored(long storedHeight, long nowMillis, long maxRetainedBytes) {
        retained.releaseActors(nowMillis, maxRetainedBytes, evictionCandidates::add);
        for (Iterator<T> candidates = evictionCandidates.iterator(); candidates.hasNext(); ) {
            T actor = candidates.next();
            if (actor.isRetired() && !actor.changed && actor.capturedHeight <= storedHeight) {
                if (!retained.tryAddActor(actor, nowMillis, maxRetainedBytes)) {
                    resident.remove(actor.getId());
                    slots[getSlotIndex(actor.getId())] = null;
                }
                candidates.remove();
                continue;
            }
            // One change in each checkpoint keeps an actor resident for any length of time.
            if (actor.retiredHeight <= storedHeight) {
                actor.releaseStoredBytes();
            }
            if (!actor.isRetired()) {
                candidates.remove();
            }
        }
    }

    /** Reads a retired actor ahead of its use. Returns false, and reads nothing, once the preloaded ones have {@code maxBytes}. */
    public boolean preloadRetired(String id, long maxBytes) {
        if (preloadedBytes >= maxBytes) {
            return false;
        }
        T actor = isResident(id) || preloaded.containsKey(id) ? null : readRetired(id);
        if (actor != null) {
            preloaded.put(id, actor);
            preloadedBytes += actor.estimateRetiredBytes();
        }
        return true;
    }

    public void clearPreloaded() {
        if (preloadedBytes > 0) {
            preloaded = new HashMap<>();
            preloadedBytes = 0;
        }
    }

    private @Nullable T loadRetired(String id) {
        T actor = preloaded.remove(id);
        return actor != null ? actor : readRetired(id);
    }

    private @Nullable T readRetired(String id) {
        T actor = retiredLoader.apply(id);
        if (actor != null) {
            actor.mayHaveLiveRow = false;
            actor.releaseStoredBytes();
        }
        return actor;
    }

    /** Never reads the store, and therefore may miss a retired actor. */
    @SuppressWarnings("unchecked") // Only actors of type T are stored.
    public @Nullable T findResident(String id) {
        int slotIndex = getSlotIndex(id);
        Actor cached = slots[slotIndex];
        if (cached != null && cached.getId().equals(id)) {
            return (T) cached;
        }
        T actor = resident.get(id);
        if (actor != null) {
            slots[slotIndex] = actor;
        }
        return actor;
    }

    /** Fibonacci hashing: consecutive names, which are common, get distinct slots. */
    private int getSlotIndex(String id) {
        return (id.hashCode() * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slots.length - 1);
    }
}
