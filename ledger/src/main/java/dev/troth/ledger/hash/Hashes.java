package dev.troth.ledger.hash;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** One-off SHA-256 hashes. */
public final class Hashes {
    public static final int SIZE = 32;

    /** The predecessor of the first element of a hash chain of headers, batches or checkpoints. */
    public static final ByteString ZERO = ByteString.copyFrom(new byte[SIZE]);

    private Hashes() {}

    /** Returns plain SHA-256, with no domain tag. */
    public static ByteString sha256(ByteString data) {
        return Hasher.getThreadInstance().beginUntagged().put(data).finish();
    }

    public static ByteString hashHeader(ByteString headerBytes) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.BLOCK_HEADER)
                .put(headerBytes)
                .finish();
    }

    public static ByteString hashInputs(ByteString blockBytes) {
        return Hasher.getThreadInstance()
                .begin(HashDomain.BLOCK_INPUTS)
                .put(blockBytes)
                .finish();
    }

    public static String toHex(ByteString bytes) {
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
