package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/**
 * An Ed25519 public key with a table of its multiples. It checks what the providers check: {@code S < L}, and that
 * {@code R} is byte for byte the encoding of {@code [S]B - [k]A}. Immutable.
 */
final class PrecomputedKey {
    static final BigInteger GROUP_ORDER =
            BigInteger.ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));

    /** 96 KiB for each key. */
    private static final int KEY_WINDOW_BITS = 5;

    /** 480 KiB, shared by all keys. */
    private static final PointTable BASE_TABLE = new PointTable(HexFormat.of().parseHex("58" + "66".repeat(31)), 8);

    private static final int POINT_SIZE = FieldElements.ENCODED_SIZE;
    private static final ThreadLocal<MessageDigest> DIGESTS = ThreadLocal.withInitial(PrecomputedKey::createDigest);

    private final byte[] publicKey;
    private final PointTable table;

    private PrecomputedKey(byte[] publicKey) {
        this.publicKey = publicKey;
        table = new PointTable(publicKey, KEY_WINDOW_BITS);
    }

    /** Returns null unless {@code publicKey}, which has 32 bytes, is the canonical encoding of a point of prime order. */
    static @Nullable PrecomputedKey create(ByteString publicKey) {
        byte[] encoding = publicKey.toByteArray();
        return Ed25519.validatePublicKeyFull(encoding, 0) ? new PrecomputedKey(encoding) : null;
    }

    /** {@code signature} has 64 bytes. */
    boolean isValid(byte[] message, byte[] signature) {
        BigInteger response = readLittleEndian(Arrays.copyOfRange(signature, POINT_SIZE, 2 * POINT_SIZE));
        if (response.compareTo(GROUP_ORDER) >= 0) {
            return false;
        }
        MessageDigest digest = DIGESTS.get();
        digest.update(signature, 0, POINT_SIZE);
        digest.update(publicKey);
        BigInteger challenge = readLittleEndian(digest.digest(message)).mod(GROUP_ORDER);
        var commitment = new EdwardsPoint();
        BASE_TABLE.addMultiple(commitment, response, false);
        table.addMultiple(commitment, challenge, true);
        return Arrays.equals(commitment.encode(), 0, POINT_SIZE, signature, 0, POINT_SIZE);
    }

    private static BigInteger readLittleEndian(byte[] bytes) {
        return new BigInteger(1, org.bouncycastle.util.Arrays.reverse(bytes));
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-512");
        } catch (NoSuchAlgorithmException e) {
            throw new InvariantViolation("the JDK has no SHA-512", e);
        }
    }
}
