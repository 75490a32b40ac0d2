package dev.troth.core.day;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * A signed 128-bit integer, which the limits of {@link MarketDay} keep from overflowing. Unlike {@link BigInteger} it has
 * no array, so the sums of a relaxation allocate little.
 */
record Int128(long high, long low) {
    static final Int128 ZERO = new Int128(0, 0);

    static Int128 multiply(long first, long second) {
        return new Int128(Math.multiplyHigh(first, second), first * second);
    }

    Int128 add(Int128 other) {
        long sum = low + other.low;
        return new Int128(high + other.high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0), sum);
    }

    Int128 subtract(Int128 other) {
        return new Int128(high - other.high - (Long.compareUnsigned(low, other.low) < 0 ? 1 : 0), low - other.low);
    }

    boolean isNegative() {
        return high < 0;
    }

    boolean isLessThan(Int128 other) {
        return subtract(other).isNegative();
    }

    BigInteger toBigInteger() {
        return new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
    }
}
