package dev.troth.node.peer;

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
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Verifies the signatures of a block's slices before the block executes, which then finds them cached. Thread-safe. */
final class CertificatePrefetcher {
    /** A replica that is further behind executes each block as soon as it arrives, and gains nothing. */
    private static final int MAX_PENDING_BLOCKS = 4;

    /** Verifying one slice costs about as much as waking a thread for it. */
    private static final int MIN_SLICE_COUNT = 2;

    private final PeerContext context;
    private final Executor executor;
    private final Semaphore permits = new Semaphore(MAX_PENDING_BLOCKS);

    CertificatePrefetcher(PeerContext context, Executor executor) {
        this.context = context;
        this.executor = executor;
    }

    void submitBlock(ByteString blockBytes) {
        List<ByteString> slices = findSlices(blockBytes);
        if (slices.size() >= MIN_SLICE_COUNT && permits.tryAcquire()) {
            executor.execute(() -> {
                // Execution starts at the first slice. If it starts early, the two threads share the work.
                slices.reversed().forEach(this::verifySignatures);
                permits.release();
            });
        }
    }

    private void verifySignatures(ByteString sliceBytes) {
        Slice slice = Protobufs.parseTrusted(Slice.parser(), sliceBytes, "slice");
        KeySet keySet = context.getInboxState().getKeySet(slice.getSender());
        Certificate certificate = slice.getCertificate();
        for (ReplicaSignature signature : certificate.getSignaturesList()) {
            Certificates.isValidSignature(keySet, certificate.getHeader(), signature);
        }
    }

    /** Skips the commands, which cost more to parse than the slices. */
    private static List<ByteString> findSlices(ByteString blockBytes) {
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
            throw new InvariantViolation("A block of the log is malformed", exception);
        }
        return slices;
    }
}
