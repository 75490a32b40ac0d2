package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ArchivedBlock;
import java.io.IOException;
import java.util.List;

/**
 * The uncompressed content of a record: one length-delimited field per block, whose number says whether the block is
 * whole or lacks its {@link DerivedHashes}. Either kind lacks its {@link SharedBatchCopies}.
 */
final class RecordPayload {
    private static final int WHOLE_BLOCK_FIELD = 1;
    private static final int STRIPPED_BLOCK_FIELD = 2;
    /** A larger block would save few of its bytes, and hashing it for each read would be slow. */
    private static final int MAX_STRIPPED_BLOCK_SIZE = 8 << 10;
    /** A tag and a length. */
    private static final int MAX_FIELD_OVERHEAD = 6;

    private RecordPayload() {}

    static int getMaxSize(List<ArchivedBlock> blocks) {
        return blocks.stream()
                .mapToInt(block -> block.getSerializedSize() + MAX_FIELD_OVERHEAD)
                .sum();
    }

    /** Returns the number of bytes written to {@code output}, which has at least {@link #getMaxSize}. */
    static int encode(List<ArchivedBlock> blocks, byte[] output) {
        CodedOutputStream fields = CodedOutputStream.newInstance(output);
        try {
            for (ArchivedBlock block : blocks) {
                ArchivedBlock stripped =
                        block.getSerializedSize() <= MAX_STRIPPED_BLOCK_SIZE ? DerivedHashes.strip(block) : null;
                if (stripped == null) {
                    fields.writeMessage(WHOLE_BLOCK_FIELD, SharedBatchCopies.strip(block));
                } else {
                    fields.writeMessage(STRIPPED_BLOCK_FIELD, SharedBatchCopies.strip(stripped));
                }
            }
        } catch (IOException e) {
            throw new InvariantViolation("the blocks do not fit in output.length=" + output.length, e);
        }
        return fields.getTotalBytesWritten();
    }

    static ArchivedBlock decodeBlock(ByteString payload, int index) throws VerificationException {
        CodedInputStream fields = payload.newCodedInput();
        // A block that shares its record is copied, so that keeping it does not keep the others.
        fields.enableAliasing(index == 0);
        try {
            for (int skipped = 0; skipped < index; skipped++) {
                fields.skipField(fields.readTag());
            }
            int field = WireFormat.getTagFieldNumber(fields.readTag());
            ArchivedBlock block =
                    SharedBatchCopies.restore(Protobufs.parse(ArchivedBlock.parser(), fields.readBytes(), "the block"));
            return field == STRIPPED_BLOCK_FIELD ? DerivedHashes.restore(block) : block;
        } catch (IOException e) {
            throw new VerificationException("the record has no block at index " + index, e);
        }
    }
}
