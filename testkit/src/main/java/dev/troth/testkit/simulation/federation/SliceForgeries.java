package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.Certificate;
import dev.troth.proto.ReplicaSignature;
import dev.troth.proto.Slice;
import dev.troth.proto.SliceFragment;
import dev.troth.proto.StreamResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Alterations of a valid slice that its receiver must reject. */
final class SliceForgeries {
    private SliceForgeries() {}

    static Slice forgeSlice(Slice slice, Choices choices) {
        Slice.Builder forged = slice.toBuilder();
        Certificate.Builder certificate = forged.getCertificateBuilder();
        ReplicaSignature first = certificate.getSignatures(0);
        List<ByteString> messages = new ArrayList<>(Batches.getMessages(slice.getBatches(0)));
        switch (choices.drawInt(0, 5)) {
            case 0 -> certificate.clearSignatures().addSignatures(first);
            case 1 -> certificate.clearSignatures().addAllSignatures(Collections.nCopies(3, first));
            case 2 ->
                certificate
                        .getSignaturesBuilderList()
                        .forEach(signature -> signature.setSignature(choices.drawBytes(64)));
            case 3 -> messages.set(0, choices.drawBytes(choices.drawInt(8, 40)));
            case 4 -> messages.add(messages.getFirst());
            default -> forged.setFirstSequence(slice.getFirstSequence() + 1);
        }
        Batches.setMessages(forged.getBatchesBuilder(0), PackedBytes.copyOf(messages));
        return forged.build();
    }

    /** Returns the frame that carries {@code slice} as a single fragment. */
    static ByteString encodeFrame(long subscriptionId, Slice slice) {
        return StreamResponse.newBuilder()
                .setSubscriptionId(subscriptionId)
                .setFragment(
                        SliceFragment.newBuilder().setData(slice.toByteString()).setLast(true))
                .build()
                .toByteString();
    }
}
