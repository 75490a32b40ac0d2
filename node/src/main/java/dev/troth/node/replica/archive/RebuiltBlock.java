package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaSignature;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A block that was executed again, and the new signatures of its header. Only one thread may add signatures. */
final class RebuiltBlock {
    private final ArchivedBlock content;
    private final KeySet keySet;
    private final SortedMap<Integer, ReplicaSignature> signaturesByIndex = new TreeMap<>();

    RebuiltBlock(SealedBlock sealed) {
        content = sealed.toArchived(
                Certificate.newBuilder().setHeader(sealed.getHeaderBytes()).build());
        keySet = sealed.getSigningKeySet();
    }

    ByteString getHeaderBytes() {
        return content.getCertificate().getHeader();
    }

    KeySet getKeySet() {
        return keySet;
    }

    int getSerializedSize() {
        return content.getSerializedSize();
    }

    boolean isEpochEnd() {
        return Certificates.getTrustedHeader(content.getCertificate()).hasNextKeySet();
    }

    /** Ignores an invalid {@code signature}. Returns the certified block once a majority has signed, and null before. */
    @Nullable
    ArchivedBlock addSignature(ReplicaSignature signature) {
        if (Certificates.isValidSignature(keySet, getHeaderBytes(), signature)) {
            signaturesByIndex.put(signature.getMemberIndex(), signature);
        }
        return signaturesByIndex.size() < KeySets.getQuorum(keySet)
                ? null
                : attachCertificate(content.getCertificate().toBuilder()
                        .addAllSignatures(signaturesByIndex.values())
                        .build());
    }

    /** Returns the block with a certificate that relies on {@code next}, the following block's. */
    ArchivedBlock linkToCertificate(Certificate next) {
        return attachCertificate(Certificates.linkHeader(getHeaderBytes(), next));
    }

    private ArchivedBlock attachCertificate(Certificate certificate) {
        return content.toBuilder().setCertificate(certificate).build();
    }
}
