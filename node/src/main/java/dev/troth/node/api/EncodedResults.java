package dev.troth.node.api;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.PledgeResultBatch;
import java.nio.ByteBuffer;

/**
 * A serialized {@link PledgeResultBatch}. Nothing may change the contents or the position of {@code bytes}.
 *
 * @param unchargedBytes how far the buffer exceeds the admission charges that its pledges hold until it is written
 */
public record EncodedResults(ByteBuffer bytes, int resultCount, long unchargedBytes) {
    /** For a reader in this process. */
    public PledgeResultBatch parseBatch() {
        try {
            return PledgeResultBatch.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new InvariantViolation("a batch of " + resultCount + " results is malformed", e);
        }
    }
}
