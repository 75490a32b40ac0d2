package dev.troth.node.runtime;

import org.jspecify.annotations.Nullable;

/** Stored data failed its checksum, and the next start recomputes or fetches it. The replica halts and may be restarted. */
public final class RecoverableCorruptionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public RecoverableCorruptionException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
