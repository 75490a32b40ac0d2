package dev.troth.node.api;

/** Bytes that one token holds in one pool. Thread-safe. */
public final class Charge {
    private final AdmissionControl pool;
    private final String tokenName;
    private long heldBytes;

    /** Throws {@link ApiException} with OVERLOADED if the token would exceed its share. */
    Charge(AdmissionControl pool, String tokenName, long bytes) {
        this(pool, tokenName, bytes, 0);
    }

    /** Charges a pool that is smaller by {@code reservedBytes}. */
    Charge(AdmissionControl pool, String tokenName, long bytes, long reservedBytes) {
        this.pool = pool;
        this.tokenName = tokenName;
        pool.acquire(tokenName, bytes, reservedBytes);
        heldBytes = bytes;
    }

    /** Releases what is held beyond {@code bytes}. */
    public synchronized void reduceTo(long bytes) {
        if (bytes < heldBytes) {
            pool.release(tokenName, heldBytes - bytes);
            heldBytes = bytes;
        }
    }

    /** Later calls have no effect. */
    public void release() {
        reduceTo(0);
    }
}
