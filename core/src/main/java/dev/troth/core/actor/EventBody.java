package dev.troth.core.actor;

import dev.troth.proto.Event;

/** The content of an event. It is converted on another thread than the fold, so it must read only immutable values. */
@FunctionalInterface
public interface EventBody {
    /** Sets the {@code kind} of {@code event}. */
    void setKind(Event.Builder event);
}
