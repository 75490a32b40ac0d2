package dev.troth.ledger.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.Block;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Slice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Verifies the signatures of a block's slices on any thread, before the block executes. The {@link Inbox} then finds the
 * valid ones cached, and reaches the same verdicts either way.
 */
public final class SliceSignatures {
    private SliceSignatures() {}

    /** Returns the serialized slices of a block. It skips the commands, which cost more to parse. */
    public static List<ByteString> findSlices(ByteString blockBytes) {
        List<ByteString> slices = new ArrayList<>();
        CodedInputStream input = blockBytes.newCodedInput();
        input.enableAliasing(true);
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == Block.SLICES_FIELD_NUMBER) {
                    slices.add(input.readBytes());
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException exception) {
            throw new InvariantViolation("a block of the log is malformed", exception);
        }
        return slices;
    }

    /** {@code recentState} may be that of an earlier block. Keys that have changed since then only waste the work. */
    public static void verifyAhead(ByteString sliceBytes, InboxState recentState) {
        Slice slice = Protobufs.parseTrusted(Slice.parser(), sliceBytes, "slice");
        KeySet keySet = recentState.getKeySet(slice.getSender());
        Certificate certificate = slice.getCertificate();
        for (ReplicaSignature signature : certificate.getSignaturesList()) {
            Certificates.isValidSignature(keySet, certificate.getHeader(), signature);
        }
    }
}
