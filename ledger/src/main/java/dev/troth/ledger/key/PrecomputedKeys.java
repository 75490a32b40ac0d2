package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Builds a {@link PrecomputedKey} in the background for each key that signs often. Thread-safe. */
final class PrecomputedKeys {
    /** A table costs about as much as it saves in this many verifications. */
    private static final int MIN_SIGNATURE_COUNT = 128;

    private static final int MAX_KEY_COUNT = 512;

    private static final class Entry {
        final AtomicInteger signatureCount = new AtomicInteger();
        volatile @Nullable PrecomputedKey key;
    }

    private final Map<ByteString, Entry> entries = new ConcurrentHashMap<>();

    @Nullable
    PrecomputedKey findKey(ByteString publicKey) {
        Entry entry = entries.get(publicKey);
        return entry == null ? null : entry.key;
    }

    void recordValidSignature(ByteString publicKey) {
        if (entries.size() > MAX_KEY_COUNT) {
            entries.clear();
        }
        Entry entry = entries.computeIfAbsent(publicKey, _ -> new Entry());
        if (entry.signatureCount.incrementAndGet() == MIN_SIGNATURE_COUNT) {
            Thread.startVirtualThread(() -> entry.key = PrecomputedKey.create(publicKey));
        }
    }
}
