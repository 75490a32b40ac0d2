package dev.troth.core.store;

import org.jspecify.annotations.Nullable;

/** A key with its value. A null value deletes the key. Compare the arrays, not the rows. */
@SuppressWarnings("ArrayRecordComponent") // The store takes arrays, and a copy per row would be wasted.
public record EncodedRow(byte[] key, byte @Nullable [] value) {}
