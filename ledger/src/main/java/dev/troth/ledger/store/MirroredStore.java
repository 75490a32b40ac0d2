package dev.troth.ledger.store;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of each object in every one of several stores, and trusts none of them. Thread-safe. */
public final class MirroredStore {
    public static final int MIN_STORE_COUNT = 2;
    public static final int MAX_OBJECT_BYTES = 4 << 20;

    private final List<ObjectStore> stores;
    private final String keyPrefix;
    private final AtomicLong errorCount = new AtomicLong();

    /** The store that served the last read. */
    private volatile int preferredIndex;

    /** {@code keyPrefix} separates one organization's objects from those of others. */
    public MirroredStore(List<ObjectStore> stores, String keyPrefix) {
        if (stores.size() < MIN_STORE_COUNT) {
            throw new IllegalArgumentException(
                    "store_count=" + stores.size() + ", expected at least " + MIN_STORE_COUNT);
        }
        this.stores = List.copyOf(stores);
        this.keyPrefix = keyPrefix + "/";
    }

    /** Counts the failed calls, and the copies that were missing or wrong. */
    public long getErrorCount() {
        return errorCount.get();
    }

    /** Counts an error that only the caller can detect. */
    public void countError() {
        errorCount.incrementAndGet();
    }

    /** Throws if two stores are the same storage under different names. {@code writerId} is unique to the caller. */
    public void requireDistinctStores(String writerId) {
        String key = "probe-" + writerId;
        for (int index = 0; index < stores.size(); index++) {
            putCopy(stores.get(index), key, createProbe(index));
        }
        for (int index = 0; index < stores.size(); index++) {
            if (!createProbe(index).equals(getCopy(stores.get(index), key))) {
                throw countError(new StoreException("store=" + stores.get(index).getLocation()
                        + " did not return key=" + keyPrefix + key
                        + " as written; it is faulty, or the same storage as another configured store"));
            }
        }
    }

    public void putCopies(String key, ByteString content) {
        stores.forEach(store -> putCopy(store, key, content));
    }

    /** Writes every copy, and reads each one back. */
    public void putVerifiedCopies(String key, ByteString content) {
        stores.forEach(store -> putVerifiedCopy(store, key, content));
    }

    /** Returns the copies that exist, unverified. Throws unless every store answers. */
    public List<ByteString> listCopies(String key) {
        return stores.stream()
                .map(store -> getCopy(store, key))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the unverified copies in the stores that answer. */
    public List<ByteString> listReachableCopies(String key) {
        List<ByteString> copies = new ArrayList<>();
        for (ObjectStore store : stores) {
            try {
                Optional.ofNullable(getCopy(store, key)).ifPresent(copies::add);
            } catch (StoreException expected) {
                // callStore has counted the error.
            }
        }
        return copies;
    }

    /** Returns the first copy whose SHA-256 is {@code hash}. */
    public ByteString readObject(String key, ByteString hash) {
        List<String> causes = new ArrayList<>();
        int firstIndex = preferredIndex;
        for (int offset = 0; offset < stores.size(); offset++) {
            int index = (firstIndex + offset) % stores.size();
            try {
                ByteString copy = getCopy(stores.get(index), key);
                if (copy != null && Hashes.sha256(copy).equals(hash)) {
                    preferredIndex = index;
                    return copy;
                }
                errorCount.incrementAndGet();
                causes.add("store=" + stores.get(index).getLocation() + ": the copy "
                        + (copy == null ? "is missing" : "fails its SHA-256"));
            } catch (StoreException e) {
                causes.add(String.valueOf(e.getMessage()));
            }
        }
        throw new StoreException("cannot read key=" + keyPrefix + key + ": " + String.join("; ", causes));
    }

    /** Returns the object once every store has returned a copy whose SHA-256 is {@code hash}. Replaces the other copies. */
    public ByteString verifyCopies(String key, ByteString hash) {
        return repairCopies(key, copy -> Hashes.sha256(copy).equals(hash), null);
    }

    /**
     * Replaces each copy that is missing, unreadable or rejected by {@code isIntact}, and returns what it is replaced with:
     * an intact copy, or else {@code fallback}. A store that is down fails the write too.
     */
    public ByteString repairCopies(String key, Predicate<ByteString> isIntact, @Nullable ByteString fallback) {
        ByteString content = fallback;
        List<ObjectStore> damagedStores = new ArrayList<>();
        StoreException readError = null;
        for (ObjectStore store : stores) {
            try {
                ByteString copy = getCopy(store, key);
                if (copy != null && isIntact.test(copy)) {
                    content = copy;
                    continue;
                }
                errorCount.incrementAndGet();
            } catch (StoreException e) {
                readError = e;
            }
            damagedStores.add(store);
        }
        if (content == null) {
            throw readError != null
                    ? readError
                    : new LostObjectException("key=" + keyPrefix + key + " is missing or damaged in every store");
        }
        for (ObjectStore store : damagedStores) {
            putVerifiedCopy(store, key, content);
        }
        return content;
    }

    private void putVerifiedCopy(ObjectStore store, String key, ByteString content) {
        putCopy(store, key, content);
        if (!content.equals(getCopy(store, key))) {
            throw countError(new StoreException(
                    "store=" + store.getLocation() + " did not return key=" + keyPrefix + key + " as written"));
        }
    }

    private void putCopy(ObjectStore store, String key, ByteString content) {
        callStore(store, () -> {
            store.putObject(keyPrefix + key, content);
            return null;
        });
    }

    private @Nullable ByteString getCopy(ObjectStore store, String key) {
        return callStore(store, () -> store.getObject(keyPrefix + key, MAX_OBJECT_BYTES));
    }

    private @Nullable ByteString callStore(ObjectStore store, Supplier<@Nullable ByteString> call) {
        try {
            return call.get();
        } catch (StoreException e) {
            throw countError(new StoreException("store=" + store.getLocation() + ": " + e.getMessage(), e));
        }
    }

    private StoreException countError(StoreException error) {
        errorCount.incrementAndGet();
        return error;
    }

    private static ByteString createProbe(int index) {
        return ByteString.copyFromUtf8("store_index=" + index + "\n");
    }
}
