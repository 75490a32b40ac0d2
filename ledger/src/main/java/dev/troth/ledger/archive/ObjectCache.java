package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/** The most recently used objects, by their SHA-256. Thread-safe, and no lock is held while an object loads. */
final class ObjectCache {
    private final int maxObjectCount;
    private final LinkedHashMap<ByteString, ByteString> objects = new LinkedHashMap<>();

    ObjectCache(int maxObjectCount) {
        this.maxObjectCount = maxObjectCount;
    }

    ByteString getObject(ByteString hash, Supplier<ByteString> loader) {
        ByteString object;
        synchronized (this) {
            object = objects.get(hash);
        }
        if (object == null) {
            object = loader.get();
        }
        synchronized (this) {
            objects.putLast(hash, object);
            if (objects.size() > maxObjectCount) {
                objects.pollFirstEntry();
            }
        }
        return object;
    }
}
