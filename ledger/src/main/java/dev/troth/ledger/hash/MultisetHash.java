package dev.troth.ledger.hash;

import dev.troth.ledger.InvariantViolation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * LtHash16: a hash of a set that can add and remove elements in any order. It is the sum, in each of 1,024 lanes of 16
 * bits, of the elements' expansions. An element is a SHA-256 hash, and its expansion is the AES-256-CTR key stream of
 * that key. Adding one element 65,536 times cancels it, so the elements must be distinct. Not thread-safe.
 */
public final class MultisetHash {
    public static final int BYTE_COUNT = 2_048;

    private static final int LANE_COUNT = BYTE_COUNT / Short.BYTES;
    private static final byte[] ZEROS = new byte[BYTE_COUNT];
    private static final IvParameterSpec FIRST_COUNTER = new IvParameterSpec(new byte[16]);

    private final short[] lanes = new short[LANE_COUNT];
    private final Cipher cipher = createCipher();
    private final byte[] keyStream = new byte[BYTE_COUNT];
    private final ShortBuffer keyStreamLanes = viewLanes(ByteBuffer.wrap(keyStream));
    private final short[] expansion = new short[LANE_COUNT];

    /** {@code bytes} is a result of {@link #toBytes}. */
    public static MultisetHash fromBytes(ByteBuffer bytes) {
        var hash = new MultisetHash();
        viewLanes(bytes.slice()).get(hash.lanes);
        return hash;
    }

    /** Adds the element that starts at {@code offset}. */
    public void add(byte[] elements, int offset) {
        addLanes(expand(elements, offset));
    }

    public void addAll(MultisetHash other) {
        addLanes(other.lanes);
    }

    /** Requires that the element that starts at {@code offset} was added. */
    public void remove(byte[] elements, int offset) {
        subtractLanes(expand(elements, offset));
    }

    /** Requires that the elements of {@code other} were added. */
    public void removeAll(MultisetHash other) {
        subtractLanes(other.lanes);
    }

    private void subtractLanes(short[] removed) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            lanes[lane] = (short) (lanes[lane] - removed[lane]);
        }
    }

    /** Returns the lanes, little-endian. */
    public byte[] toBytes() {
        byte[] bytes = new byte[BYTE_COUNT];
        viewLanes(ByteBuffer.wrap(bytes)).put(lanes);
        return bytes;
    }

    private void addLanes(short[] added) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            lanes[lane] = (short) (lanes[lane] + added[lane]);
        }
    }

    private short[] expand(byte[] elements, int offset) {
        try {
            cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(elements, offset, Hashes.SIZE, "AES"), FIRST_COUNTER);
            cipher.doFinal(ZEROS, 0, BYTE_COUNT, keyStream, 0);
        } catch (GeneralSecurityException exception) {
            throw new InvariantViolation("cannot expand the element at offset=" + offset, exception);
        }
        keyStreamLanes.get(0, expansion);
        return expansion;
    }

    private static ShortBuffer viewLanes(ByteBuffer bytes) {
        return bytes.order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/CTR/NoPadding");
        } catch (GeneralSecurityException exception) {
            throw new InvariantViolation("the JDK has no AES/CTR/NoPadding", exception);
        }
    }
}
