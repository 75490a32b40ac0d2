package dev.troth.core.actor;

import dev.troth.core.rules.AcknowledgementTimeout;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The retired and stored actors that stay in memory, because their effects will soon be acknowledged or warned of. It is
 * only a cache. A full one admits no actor: each is needed last at the end of its time, so replacing the oldest would make
 * every warning a miss.
 */
final class RetainedActors<T extends Actor> {
    /** For a warning's delivery. */
    private static final long MARGIN_MILLIS = 1_000;

    /** A home states its own decision time, and one in the far future must not keep later entries from expiring. */
    private static final long MAX_RETENTION_MILLIS = AcknowledgementTimeout.MAX_MILLIS + 2 * MARGIN_MILLIS;

    private record Entry(long endMillis, long bytes) {}

    private final SequencedMap<T, Entry> entries = new LinkedHashMap<>();
    private long usedBytes;

    boolean tryAddActor(T actor, long nowMillis, long maxBytes) {
        long endMillis = actor.getExpectedUseEndMillis() + MARGIN_MILLIS;
        if (usedBytes >= maxBytes || endMillis <= nowMillis || endMillis > nowMillis + MAX_RETENTION_MILLIS) {
            return false;
        }
        actor.releaseStoredBytes();
        long bytes = actor.estimateRetiredBytes();
        if (bytes > maxBytes - usedBytes) {
            return false;
        }
        entries.put(actor, new Entry(endMillis, bytes));
        usedBytes += bytes;
        return true;
    }

    void removeActor(T actor) {
        Entry entry = entries.remove(actor);
        if (entry != null) {
            usedBytes -= entry.bytes();
        }
    }

    /** Removes the oldest actors while they have expired or exceed {@code maxBytes}, and passes each to {@code onReleased}. */
    void releaseActors(long nowMillis, long maxBytes, Consumer<T> onReleased) {
        while (!entries.isEmpty()
                && (usedBytes > maxBytes || entries.firstEntry().getValue().endMillis() <= nowMillis)) {
            T actor = entries.firstEntry().getKey();
            removeActor(actor);
            onReleased.accept(actor);
        }
    }
}
