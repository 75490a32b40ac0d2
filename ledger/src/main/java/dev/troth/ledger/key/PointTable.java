package dev.troth.ledger.key;

import static dev.troth.ledger.key.EdwardsPoint.ADDEND_LENGTH;

import java.math.BigInteger;

/**
 * Multiples of one point, with which a scalar multiplication takes one addition per window of the scalar and no doubling.
 * Row {@code i} holds {@code j * 2^(windowBits * i)} times the point, for {@code j} from 1 to half the radix. Immutable.
 */
final class PointTable {
    /** A scalar is below {@code 2^253}, and signed digits need one more bit. */
    private static final int SCALAR_BITS = 254;

    private final int windowBits;
    private final int rowCount;
    private final int columnCount;
    private final long[] addends;

    /** {@code encoding} must be the canonical encoding of a point on the curve. {@code windowBits} is 2 to 8. */
    PointTable(byte[] encoding, int windowBits) {
        this.windowBits = windowBits;
        rowCount = Math.ceilDiv(SCALAR_BITS, windowBits);
        columnCount = 1 << (windowBits - 1);
        addends = new long[rowCount * columnCount * ADDEND_LENGTH];
        EdwardsPoint multiple = EdwardsPoint.decode(encoding);
        for (int row = 0; row < rowCount; row++) {
            for (int factor = 1; factor <= columnCount; factor++) {
                multiple.writeAddend(addends, getOffset(row, factor));
                // Doubling a row's last entry gives the next row's first.
                multiple.addAddend(addends, getOffset(row, factor < columnCount ? 1 : columnCount), false);
            }
        }
    }

    /** Adds {@code scalar} times the point to {@code sum}, or subtracts it. {@code scalar} is in {@code [0, 2^253)}. */
    void addMultiple(EdwardsPoint sum, BigInteger scalar, boolean negated) {
        int[] digits = computeDigits(scalar);
        // The table is rarely in the processor's cache. Copying the entries first overlaps their cache misses.
        long[] selected = new long[rowCount * ADDEND_LENGTH];
        for (int row = 0; row < rowCount; row++) {
            int offset = getOffset(row, Math.max(1, Math.abs(digits[row])));
            System.arraycopy(addends, offset, selected, row * ADDEND_LENGTH, ADDEND_LENGTH);
        }
        for (int row = 0; row < rowCount; row++) {
            if (digits[row] != 0) {
                sum.addAddend(selected, row * ADDEND_LENGTH, (digits[row] < 0) != negated);
            }
        }
    }

    /** Returns the digits of {@code scalar}, least significant first, each of magnitude {@link #columnCount} at most. */
    private int[] computeDigits(BigInteger scalar) {
        byte[] bigEndian = scalar.toByteArray();
        int byteIndex = bigEndian.length;
        int[] digits = new int[rowCount];
        int remainder = 0;
        int bitCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (bitCount < windowBits && byteIndex > 0) {
                remainder += Byte.toUnsignedInt(bigEndian[--byteIndex]) << bitCount;
                bitCount += Byte.SIZE;
            }
            int carry = (remainder + columnCount - 1) >> windowBits;
            digits[row] = remainder - (carry << windowBits);
            remainder = carry;
            bitCount -= windowBits;
        }
        return digits;
    }

    private int getOffset(int row, int factor) {
        return (row * columnCount + factor - 1) * ADDEND_LENGTH;
    }
}
