package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.InvariantViolation;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** One-off SHA-256 hashes. */
public final class Hashes {
    public static final int SIZE = 32;

    /** The predecessor of the first element of a hash chain of headers, batches or checkpoints. */
    public static final ByteString ZERO = ByteString.copyFrom(new byte[SIZE]);

    private Hashes() {}

    /** Returns plain SHA-256, with no domain tag. */
    public static ByteString sha256(ByteString data) {
        MessageDigest digest = createDigest();
        data.asReadOnlyByteBufferList().forEach(digest::update);
        return UnsafeByteOperations.unsafeWrap(digest.digest());
    }

    public static ByteString hashHeader(ByteString headerBytes) {
        return new Hasher().begin(HashDomain.BLOCK_HEADER).put(headerBytes).finish();
    }

    public static ByteString hashInputs(ByteString blockBytes) {
        return new Hasher().begin(HashDomain.BLOCK_INPUTS).put(blockBytes).finish();
    }

    public static String toHex(ByteString bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }

    static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new InvariantViolation("the JDK has no SHA-256", e);
        }
    }
}
