package dev.troth.ledger.store;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Small objects by key, with {@code /} between a key's parts. Thread-safe. A failure throws {@link StoreException}. */
public interface ObjectStore {
    /** Atomically and durably creates or replaces the object. */
    void putObject(String key, ByteString content);

    /** Returns at most {@code maxBytes} of the object, or null if it does not exist. */
    @Nullable
    ByteString getObject(String key, int maxBytes);

    /** Identifies the store in messages, without credentials. */
    String getLocation();
}
