package dev.troth.core.actor;

import dev.troth.core.state.Prefetcher;
import dev.troth.proto.Event;

/** The content of an event. It is converted on another thread than the fold, so it must read only immutable values. */
@FunctionalInterface
public interface EventBody {
    /** Sets the {@code kind} of {@code event}. */
    void setKind(Event.Builder event);

    /** Prefetches what serializing the event reads. It is worthwhile only for frequent kinds. */
    default void prefetch(Prefetcher prefetcher) {}
}
