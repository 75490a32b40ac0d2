package dev.troth.core.store;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A key with its value. A null value deletes the key. Compare the arrays, not the rows. */
public final class EncodedRow {
    /** The store's order. */
    public static final Comparator<EncodedRow> KEY_ORDER = (left, right) -> Arrays.compareUnsigned(left.key, right.key);

    private final byte[] key;
    private final byte @Nullable [] value;
    private final @Nullable Supplier<byte[]> encoder;
    private final boolean isNewKey;

    public EncodedRow(byte[] key, byte @Nullable [] value) {
        this(key, value, null, false);
    }

    private EncodedRow(byte[] key, byte @Nullable [] value, @Nullable Supplier<byte[]> encoder, boolean isNewKey) {
        this.key = key;
        this.value = value;
        this.encoder = encoder;
        this.isNewKey = isNewKey;
    }

    /** Returns a row that does not retain its value, so that a checkpoint can be larger than the heap. */
    public static EncodedRow createLazy(byte[] key, Supplier<byte[]> encoder) {
        return new EncodedRow(key, null, encoder, false);
    }

    /** Returns an equal row with the given {@link #isNewKey}. */
    public EncodedRow withNewKey(boolean isNew) {
        return isNew == isNewKey ? this : new EncodedRow(key, value, encoder, isNew);
    }

    /** Returns whether the previous checkpoint is known to lack the key, so that the digest need not look it up. */
    public boolean isNewKey() {
        return isNewKey;
    }

    public boolean isLazy() {
        return encoder != null;
    }

    public byte[] key() {
        return key;
    }

    /** A lazy row reads the store that it came from, and encodes its value, in each call. */
    public byte @Nullable [] value() {
        return encoder == null ? value : encoder.get();
    }

    /** Returns an equal row that retains its value. */
    public EncodedRow toEager() {
        return encoder == null ? this : new EncodedRow(key, encoder.get(), null, isNewKey);
    }
}
