package dev.troth.node.process;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The TCP connect timeout of each address. It is short, because the kernel's SYN backoff would otherwise delay reconnection
 * after a partition heals. An attempt that has timed out goes on as a measurement: if it succeeds, the address is distant
 * and not dead, and later attempts get more time. Thread-safe.
 */
final class ConnectTimeouts {
    /** Equals the timeout of the TLS handshake, which needs a round trip too. */
    static final int MAX_TIMEOUT_MILLIS = 10_000;

    private static final long MIN_TIMEOUT_MILLIS = 2_000;

    private final Map<String, Long> timeoutsByAddress = new ConcurrentHashMap<>();

    long getTimeoutMillis(String address) {
        return timeoutsByAddress.getOrDefault(address, MIN_TIMEOUT_MILLIS);
    }

    void onConnected(String address, long elapsedMillis) {
        timeoutsByAddress.put(address, Math.clamp(2 * elapsedMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS));
    }

    /** Keeps a measurement that is newer than the attempt, which started with {@code timeoutMillis}. */
    void onTimeout(String address, long timeoutMillis) {
        timeoutsByAddress.remove(address, timeoutMillis);
    }
}
