package dev.troth.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A seeded hash function for packed keys. Clients choose those keys, so each store has a secret seed, and no result may
 * depend on a hash. It is not cryptographic: a collision costs one more comparison of keys.
 */
public final class KeyHasher {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final long seed;
    private final long multiplier;

    public KeyHasher(long seed) {
        this.seed = seed;
        multiplier = multiplyFolded(seed ^ GOLDEN_RATIO, GOLDEN_RATIO) | 1;
    }

    /** Returns a non-negative value with 63 evenly distributed bits. */
    public long hashKey(byte[] key) {
        return hashKey(key, 0, key.length);
    }

    long hashKey(byte[] bytes, int offset, int length) {
        int end = offset + length;
        int position = offset;
        long state = seed;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            state = multiplyFolded(state ^ (long) LONG_VIEW.get(bytes, position), multiplier);
        }
        long tail = length;
        for (; position < end; position++) {
            tail = tail << Byte.SIZE | Byte.toUnsignedLong(bytes[position]);
        }
        return multiplyFolded(multiplyFolded(state ^ tail, multiplier), GOLDEN_RATIO) >>> 1;
    }

    private static long multiplyFolded(long left, long right) {
        return left * right ^ Math.unsignedMultiplyHigh(left, right);
    }
}
