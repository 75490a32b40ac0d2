package dev.troth.ledger.key;

import static dev.troth.ledger.key.FieldElements.LIMB_COUNT;
import static dev.troth.ledger.key.FieldElements.add;
import static dev.troth.ledger.key.FieldElements.multiply;
import static dev.troth.ledger.key.FieldElements.subtract;

/**
 * A mutable point of edwards25519 in extended coordinates, initially the identity. The formulas are those of RFC 8032,
 * section 5.1, whose addition is complete: it has no special case for doubling or the identity. Not thread-safe.
 */
final class EdwardsPoint {
    /** An <em>addend</em> is an affine point, stored as {@code y + x}, {@code y - x} and {@code 2dxy}. */
    static final int ADDEND_LENGTH = 3 * LIMB_COUNT;

    private static final long[] CURVE_D = FieldElements.invert(FieldElements.create(121_666));

    static {
        multiply(CURVE_D, FieldElements.create(-121_665), CURVE_D);
    }

    private final long[] x = FieldElements.create(0);
    private final long[] y = FieldElements.create(1);
    private final long[] z = FieldElements.create(1);
    private final long[] t = FieldElements.create(0);

    // Temporaries of an addition.
    private final long[] a = FieldElements.create(0);
    private final long[] b = FieldElements.create(0);
    private final long[] e = FieldElements.create(0);
    private final long[] h = FieldElements.create(0);

    /** {@code encoding} must be the canonical encoding of a point on the curve. */
    static EdwardsPoint decode(byte[] encoding) {
        var point = new EdwardsPoint();
        long[] one = FieldElements.create(1);
        long[] numerator = FieldElements.create(0);
        long[] denominator = FieldElements.create(0);
        multiply(FieldElements.decode(encoding), one, point.y);
        multiply(point.y, point.y, numerator);
        multiply(numerator, CURVE_D, denominator);
        subtract(numerator, one, numerator);
        add(denominator, one, denominator);
        long[] root = FieldElements.computeRatioRoot(numerator, denominator);
        boolean isOdd = (FieldElements.encode(root)[0] & 1) != 0;
        boolean expectsOdd = encoding[FieldElements.ENCODED_SIZE - 1] < 0;
        multiply(root, FieldElements.create(isOdd == expectsOdd ? 1 : -1), point.x);
        multiply(point.x, point.y, point.t);
        return point;
    }

    /** Returns the canonical encoding. */
    byte[] encode() {
        normalizeCoordinates();
        byte[] encoding = FieldElements.encode(y);
        encoding[FieldElements.ENCODED_SIZE - 1] |= (byte) (FieldElements.encode(x)[0] << 7);
        return encoding;
    }

    /** Stores this point as the addend at {@code offset}. */
    void writeAddend(long[] addends, int offset) {
        normalizeCoordinates();
        add(y, x, a);
        System.arraycopy(a, 0, addends, offset, LIMB_COUNT);
        subtract(y, x, a);
        System.arraycopy(a, 0, addends, offset + LIMB_COUNT, LIMB_COUNT);
        add(t, t, a);
        multiply(a, CURVE_D, a);
        System.arraycopy(a, 0, addends, offset + 2 * LIMB_COUNT, LIMB_COUNT);
    }

    /** Adds the addend at {@code offset}, or subtracts it if {@code negated}. */
    void addAddend(long[] addends, int offset, boolean negated) {
        // Negating x exchanges y + x with y - x, and changes the sign of 2dxy.
        int exchange = negated ? LIMB_COUNT : 0;
        long sign = negated ? -1 : 1;
        subtract(y, x, a);
        add(y, x, b);
        multiply(a, addends, offset + LIMB_COUNT - exchange, a);
        multiply(b, addends, offset + exchange, b);
        multiply(t, addends, offset + 2 * LIMB_COUNT, t);
        subtract(b, a, e);
        add(b, a, h);
        for (int index = 0; index < LIMB_COUNT; index++) {
            // F and G of the RFC.
            a[index] = 2 * z[index] - sign * t[index];
            b[index] = 2 * z[index] + sign * t[index];
        }
        multiply(e, a, x);
        multiply(b, h, y);
        multiply(a, b, z);
        multiply(e, h, t);
    }

    /** Scales the coordinates so that {@code z} is 1. */
    private void normalizeCoordinates() {
        long[] inverse = FieldElements.invert(z);
        multiply(x, inverse, x);
        multiply(y, inverse, y);
        multiply(z, inverse, z);
        multiply(t, inverse, t);
    }
}
