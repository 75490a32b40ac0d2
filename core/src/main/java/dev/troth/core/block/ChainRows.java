package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.Federation;
import dev.troth.proto.StoredChainState;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The block executor's own rows in the state store. */
final class ChainRows {
    private static final byte CHAIN_STATE_KEY = 0x40;
    private static final byte FEDERATION_KEY = 0x41;
    private static final byte CHAINED_DIGEST_KEY = 0x42;

    private ChainRows() {}

    static EncodedRow encodeChainState(ChainState state) {
        return new EncodedRow(new byte[] {CHAIN_STATE_KEY}, state.toProto().toByteArray());
    }

    static EncodedRow encodeFederation(Federation federation) {
        return new EncodedRow(new byte[] {FEDERATION_KEY}, federation.toByteArray());
    }

    /** This row sorts after every row that the digest covers. */
    static EncodedRow encodeChainedDigest(ByteString digest) {
        return new EncodedRow(new byte[] {CHAINED_DIGEST_KEY}, digest.toByteArray());
    }

    /**
     * Release 0.1.0 does not load a store without this row. It knows no version of a store, and could otherwise be elected
     * before it meets a newer block, and append a version 1 block.
     */
    static EncodedRow deleteChainedDigest() {
        return new EncodedRow(new byte[] {CHAINED_DIGEST_KEY}, null);
    }

    /** Returns null if the store has no checkpoint. */
    static @Nullable ChainState readChainState(StateReader store) {
        if (store.get(new byte[] {CHAIN_STATE_KEY}) == null) {
            return null;
        }
        return ChainState.fromProto(
                Protobufs.parseTrusted(StoredChainState.parser(), readValue(store, CHAIN_STATE_KEY), "chain state"),
                Protobufs.parseTrusted(Federation.parser(), readValue(store, FEDERATION_KEY), "federation"));
    }

    /** Requires a checkpoint in the store whose rules have that digest. */
    static ByteString readChainedDigest(StateReader store) {
        return readValue(store, CHAINED_DIGEST_KEY);
    }

    private static ByteString readValue(StateReader store, byte key) {
        byte[] value = store.get(new byte[] {key});
        if (value == null) {
            throw new InvariantViolation("the stored checkpoint has no row with key=0x"
                    + HexFormat.of().toHexDigits(key));
        }
        return ByteString.copyFrom(value);
    }
}
