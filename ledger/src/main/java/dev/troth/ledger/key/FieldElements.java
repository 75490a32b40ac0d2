package dev.troth.ledger.key;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.bouncycastle.math.ec.rfc7748.X25519Field;

/**
 * Arithmetic modulo {@code 2^255 - 19} on five signed limbs of radix {@code 2^51}. It is not constant-time, so it must
 * never see a secret. A <em>reduced</em> element has limbs of magnitude below {@code 2^51 + 2^17}. Sums are not carried,
 * and an operand may be the sum or difference of up to three reduced elements.
 */
final class FieldElements {
    static final int LIMB_COUNT = 5;
    static final int ENCODED_SIZE = 32;

    private static final int LIMB_BITS = 51;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

    /** The shifts total {@code 64 - LIMB_BITS}, so the high word of a product is its part above the limb. */
    private static final int LEFT_SHIFT = 9;

    private static final int RIGHT_SHIFT = 4;

    private FieldElements() {}

    static long[] create(long smallValue) {
        return new long[] {smallValue, 0, 0, 0, 0};
    }

    static void add(long[] left, long[] right, long[] result) {
        for (int index = 0; index < LIMB_COUNT; index++) {
            result[index] = left[index] + right[index];
        }
    }

    static void subtract(long[] left, long[] right, long[] result) {
        for (int index = 0; index < LIMB_COUNT; index++) {
            result[index] = left[index] - right[index];
        }
    }

    static void multiply(long[] left, long[] right, long[] result) {
        multiply(left, right, 0, result);
    }

    /** Multiplies by the element at {@code rightOffset}. {@code result} is reduced, and may be an operand. */
    static void multiply(long[] left, long[] right, int rightOffset, long[] result) {
        long a0 = left[0] << LEFT_SHIFT;
        long a1 = left[1] << LEFT_SHIFT;
        long a2 = left[2] << LEFT_SHIFT;
        long a3 = left[3] << LEFT_SHIFT;
        long a4 = left[4] << LEFT_SHIFT;
        long b0 = right[rightOffset] << RIGHT_SHIFT;
        long b1 = right[rightOffset + 1] << RIGHT_SHIFT;
        long b2 = right[rightOffset + 2] << RIGHT_SHIFT;
        long b3 = right[rightOffset + 3] << RIGHT_SHIFT;
        long b4 = right[rightOffset + 4] << RIGHT_SHIFT;

        // A column's terms above 2^255 wrap around with a factor of 19.
        long c4 = mulLow(a0, b4) + mulLow(a1, b3) + mulLow(a2, b2) + mulLow(a3, b1) + mulLow(a4, b0);
        long c0 = 19 * (mulHigh(a0, b4) + mulHigh(a1, b3) + mulHigh(a2, b2) + mulHigh(a3, b1) + mulHigh(a4, b0));
        b4 *= 19;
        long c3 = mulLow(a0, b3) + mulLow(a1, b2) + mulLow(a2, b1) + mulLow(a3, b0) + mulLow(a4, b4);
        c4 += mulHigh(a0, b3) + mulHigh(a1, b2) + mulHigh(a2, b1) + mulHigh(a3, b0) + mulHigh(a4, b4);
        b3 *= 19;
        long c2 = mulLow(a0, b2) + mulLow(a1, b1) + mulLow(a2, b0) + mulLow(a3, b4) + mulLow(a4, b3);
        c3 += mulHigh(a0, b2) + mulHigh(a1, b1) + mulHigh(a2, b0) + mulHigh(a3, b4) + mulHigh(a4, b3);
        b2 *= 19;
        long c1 = mulLow(a0, b1) + mulLow(a1, b0) + mulLow(a2, b4) + mulLow(a3, b3) + mulLow(a4, b2);
        c2 += mulHigh(a0, b1) + mulHigh(a1, b0) + mulHigh(a2, b4) + mulHigh(a3, b3) + mulHigh(a4, b2);
        b1 *= 19;
        c0 += mulLow(a0, b0) + mulLow(a1, b4) + mulLow(a2, b3) + mulLow(a3, b2) + mulLow(a4, b1);
        c1 += mulHigh(a0, b0) + mulHigh(a1, b4) + mulHigh(a2, b3) + mulHigh(a3, b2) + mulHigh(a4, b1);

        result[0] = (c0 & LIMB_MASK) + 19 * (c4 >> LIMB_BITS);
        result[1] = (c1 & LIMB_MASK) + (c0 >> LIMB_BITS);
        result[2] = (c2 & LIMB_MASK) + (c1 >> LIMB_BITS);
        result[3] = (c3 & LIMB_MASK) + (c2 >> LIMB_BITS);
        result[4] = (c4 & LIMB_MASK) + (c3 >> LIMB_BITS);
    }

    static long[] invert(long[] element) {
        int[] inverse = X25519Field.create();
        X25519Field.invVar(toLibraryElement(element), inverse);
        return fromLibraryElement(inverse);
    }

    /** Returns a square root of {@code numerator / denominator}, which must have one. */
    static long[] computeRatioRoot(long[] numerator, long[] denominator) {
        int[] root = X25519Field.create();
        if (!X25519Field.sqrtRatioVar(toLibraryElement(numerator), toLibraryElement(denominator), root)) {
            throw new IllegalArgumentException("numerator / denominator is not a square");
        }
        return fromLibraryElement(root);
    }

    /** Reads the low 255 bits of a little-endian number. */
    static long[] decode(byte[] bytes) {
        ByteBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        return new long[] {
            words.getLong(0) & LIMB_MASK,
            words.getLong(6) >>> 3 & LIMB_MASK,
            words.getLong(12) >>> 6 & LIMB_MASK,
            words.getLong(19) >>> 1 & LIMB_MASK,
            words.getLong(24) >>> 12 & LIMB_MASK
        };
    }

    /** Returns the least non-negative residue, little-endian. */
    static byte[] encode(long[] element) {
        long[] limbs = element.clone();
        // Two passes leave a value in [0, 2^255). Adding 19 to it overflows exactly if it is at least the modulus.
        for (int pass = 0; pass < 2; pass++) {
            long overflow = propagateCarries(limbs);
            limbs[0] += 19 * overflow;
        }
        long[] wrapped = limbs.clone();
        wrapped[0] += 19;
        if (propagateCarries(wrapped) != 0) {
            limbs = wrapped;
        }
        return ByteBuffer.allocate(ENCODED_SIZE)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(limbs[0] | limbs[1] << 51)
                .putLong(limbs[1] >>> 13 | limbs[2] << 38)
                .putLong(limbs[2] >>> 26 | limbs[3] << 25)
                .putLong(limbs[3] >>> 39 | limbs[4] << 12)
                .array();
    }

    /** Brings each limb into {@code [0, 2^51)}, and returns the multiple of {@code 2^255} that this removed. */
    private static long propagateCarries(long[] limbs) {
        long carry = 0;
        for (int index = 0; index < LIMB_COUNT; index++) {
            carry += limbs[index];
            limbs[index] = carry & LIMB_MASK;
            carry >>= LIMB_BITS;
        }
        return carry;
    }

    private static int[] toLibraryElement(long[] element) {
        int[] converted = X25519Field.create();
        X25519Field.decode(encode(element), 0, converted);
        return converted;
    }

    private static long[] fromLibraryElement(int[] element) {
        byte[] bytes = new byte[ENCODED_SIZE];
        X25519Field.normalize(element);
        X25519Field.encode(element, bytes, 0);
        return decode(bytes);
    }

    private static long mulLow(long shiftedLeft, long shiftedRight) {
        return shiftedLeft * shiftedRight >>> (LEFT_SHIFT + RIGHT_SHIFT);
    }

    private static long mulHigh(long shiftedLeft, long shiftedRight) {
        return Math.multiplyHigh(shiftedLeft, shiftedRight);
    }
}
