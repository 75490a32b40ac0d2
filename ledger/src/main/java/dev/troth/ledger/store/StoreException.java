package dev.troth.ledger.store;

import org.jspecify.annotations.Nullable;

/** An object store has failed. It says nothing about the local archive, and never halts a replica. */
public sealed class StoreException extends RuntimeException permits LostObjectException {
    private static final long serialVersionUID = 1L;

    public StoreException(String message) {
        this(message, null);
    }

    public StoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
