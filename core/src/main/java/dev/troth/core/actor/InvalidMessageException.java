package dev.troth.core.actor;

import java.util.Objects;

/** A certified message breaks the protocol. A handler throws this before it records any event for the message. */
public final class InvalidMessageException extends Exception {
    private static final long serialVersionUID = 1L;

    public InvalidMessageException(String reason) {
        // A faulty peer can send these at the full message rate, so they skip the cost of a stack trace.
        super(reason, null, false, false);
    }

    public String getReason() {
        return Objects.requireNonNull(getMessage());
    }
}
