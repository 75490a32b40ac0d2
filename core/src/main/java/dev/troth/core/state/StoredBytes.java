package dev.troth.core.state;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A large immutable part of a stored row, which is read again when it is needed. A small command can name a row with
 * megabytes of conditions, and no limit charges a retired round, so such bytes must not stay on the heap. Thread-safe.
 */
public final class StoredBytes {
    /** Shorter parts stay on the heap. Pledges without a condition, or with a short one, never reach this length. */
    public static final int MIN_LENGTH = 16 << 10;

    private final Supplier<ByteString> reader;
    /** Consecutive uses share one read, unless a garbage collection separates them. */
    private volatile WeakReference<@Nullable ByteString> cached = new WeakReference<>(null);

    /** @param reader returns equal bytes from the current checkpoint and from every later one */
    public StoredBytes(Supplier<ByteString> reader) {
        this.reader = reader;
    }

    /** May read the store. */
    public ByteString getBytes() {
        ByteString bytes = cached.get();
        if (bytes == null) {
            bytes = reader.get();
            cached = new WeakReference<>(bytes);
        }
        return bytes;
    }
}
