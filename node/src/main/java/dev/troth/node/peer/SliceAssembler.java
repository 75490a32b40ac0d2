package dev.troth.node.peer;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.ImportSliceRequest;
import dev.troth.proto.Slice;
import org.jspecify.annotations.Nullable;

/** Joins the parts of the slice that an admin is importing. A part may be repeated. */
final class SliceAssembler {
    private ByteString bytes = ByteString.EMPTY;

    /** Returns the slice if {@code part} completes it. */
    @Nullable
    Slice addPart(ImportSliceRequest part) throws VerificationException {
        long endOffset =
                Integer.toUnsignedLong(part.getOffset()) + part.getData().size();
        if (endOffset > part.getSize() || part.getSize() > Subscription.MAX_SLICE_BYTES) {
            throw new VerificationException("size=" + Integer.toUnsignedString(part.getSize()) + " is not from "
                    + endOffset + " to " + Subscription.MAX_SLICE_BYTES);
        }
        if (part.getOffset() > bytes.size()) {
            throw new VerificationException(
                    "this leader lacks the parts before offset=" + part.getOffset() + "; repeat the import");
        }
        bytes = bytes.substring(0, part.getOffset()).concat(part.getData());
        return endOffset < part.getSize() ? null : Subscription.parseSlice(bytes);
    }
}
