package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaSignature;
import dev.troth.protocol.json.InputErrors;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks a certificate against the keys of one epoch. */
public final class Certificates {
    private Certificates() {}

    /** Loads the native signature library, which the first verification would otherwise wait for. */
    public static void initializeProvider() {
        Signatures.initializeProvider();
    }

    public static boolean isValidSignature(KeySet keySet, ByteString headerBytes, ReplicaSignature signature) {
        int index = signature.getMemberIndex();
        return index >= 0
                && index < keySet.getMembersCount()
                && Signatures.isValid(
                        keySet.getMembers(index).getPublicKey(),
                        Signatures.HEADER_CONTEXT.concat(headerBytes),
                        signature.getSignature());
    }

    /** Returns whether a key of {@code keySet} has signed {@link #getSignedHeader}. A key's index can differ between epochs. */
    public static boolean hasSignerIn(Certificate certificate, KeySet keySet) {
        return certificate.getSignaturesList().stream()
                .limit(KeySets.MAX_MEMBER_COUNT)
                .flatMap(signature -> IntStream.range(0, keySet.getMembersCount())
                        .mapToObj(index ->
                                signature.toBuilder().setMemberIndex(index).build()))
                .anyMatch(signature -> isValidSignature(keySet, getSignedHeader(certificate), signature));
    }

    /** Returns the header without checking any signature. */
    public static BlockHeader parseHeader(Certificate certificate) throws VerificationException {
        return Protobufs.parse(BlockHeader.parser(), certificate.getHeader(), "the certificate's header");
    }

    /** Returns the header of a certificate that was verified earlier. */
    public static BlockHeader getTrustedHeader(Certificate certificate) {
        return Protobufs.parseTrusted(BlockHeader.parser(), certificate.getHeader(), "header");
    }

    /**
     * Returns the header if a majority of {@code keySet} signed it. One invalid or repeated signature fails the
     * certificate even beside a valid majority, so a certificate has no unchecked part.
     */
    public static BlockHeader verify(String federationId, String organizationId, KeySet keySet, Certificate certificate)
            throws VerificationException {
        BlockHeader header = parseHeader(certificate);
        if (!header.getFederationId().equals(federationId)) {
            throw createFailure(
                    organizationId,
                    header,
                    "its federation_id is " + InputErrors.quote(header.getFederationId())
                            + ", but the federation file has " + InputErrors.quote(federationId));
        }
        if (!header.getOrganizationId().equals(organizationId)) {
            throw createFailure(organizationId, header, "its header names another organization");
        }
        if (header.getKeyEpoch() != keySet.getEpoch()) {
            throw createFailure(
                    organizationId, header, "key_epoch is " + header.getKeyEpoch() + ", expected " + keySet.getEpoch());
        }
        int signatureCount = certificate.getSignaturesCount();
        int quorum = KeySets.getQuorum(keySet);
        if (signatureCount < quorum) {
            throw createFailure(
                    organizationId, header, "it has " + signatureCount + " of the " + quorum + " required signatures");
        }
        verifyLink(header, certificate);
        ByteString signedHeader = getSignedHeader(certificate);
        Set<Integer> signers = new HashSet<>();
        for (ReplicaSignature signature : certificate.getSignaturesList()) {
            int index = signature.getMemberIndex();
            if (!signers.add(index)) {
                throw createFailure(organizationId, header, "member_index " + index + " is repeated");
            }
            if (!isValidSignature(keySet, signedHeader, signature)) {
                throw createFailure(
                        organizationId, header, "the signature with member_index " + index + " does not verify");
            }
        }
        return header;
    }

    /** Copies a certificate that may alias a whole block, and drops unknown fields, which no signature covers. */
    public static Certificate copy(Certificate certificate) {
        Certificate.Builder copy = copyWithoutLink(certificate).toBuilder();
        certificate
                .getLaterHeadersList()
                .forEach(header -> copy.addLaterHeaders(ByteString.copyFrom(header.toByteArray())));
        return copy.build();
    }

    /** As {@link #copy}, but a linked certificate becomes invalid. No rules version accepts one in a slice. */
    public static Certificate copyWithoutLink(Certificate certificate) {
        Certificate.Builder copy = Certificate.newBuilder()
                .setHeader(ByteString.copyFrom(certificate.getHeader().toByteArray()));
        for (ReplicaSignature signature : certificate.getSignaturesList()) {
            copy.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(signature.getMemberIndex())
                    .setSignature(ByteString.copyFrom(signature.getSignature().toByteArray())));
        }
        return copy.build();
    }

    /** Returns a certificate for {@code headerBytes} that relies on the signatures of {@code next}, the following block's. */
    public static Certificate linkHeader(ByteString headerBytes, Certificate next) {
        return Certificate.newBuilder()
                .setHeader(headerBytes)
                .addLaterHeaders(next.getHeader())
                .addAllLaterHeaders(next.getLaterHeadersList())
                .addAllSignatures(next.getSignaturesList())
                .build();
    }

    /** Returns the header that the signatures must cover. */
    public static ByteString getSignedHeader(Certificate certificate) {
        return certificate.getLaterHeadersCount() == 0
                ? certificate.getHeader()
                : certificate.getLaterHeadersList().getLast();
    }

    private static void verifyLink(BlockHeader first, Certificate certificate) throws VerificationException {
        ByteString lastBytes = certificate.getHeader();
        BlockHeader last = first;
        for (ByteString bytes : certificate.getLaterHeadersList()) {
            BlockHeader next = Protobufs.parse(BlockHeader.parser(), bytes, "an entry of later_headers");
            if (last.hasNextKeySet()
                    || next.getKeyEpoch() != first.getKeyEpoch()
                    || !next.getPreviousHash().equals(Hashes.hashHeader(lastBytes))) {
                throw createFailure(
                        first.getOrganizationId(), first, "later_headers is no hash chain within its key epoch");
            }
            lastBytes = bytes;
            last = next;
        }
    }

    private static VerificationException createFailure(String organizationId, BlockHeader header, String reason) {
        return new VerificationException(
                "the certificate of " + organizationId + " at height " + header.getHeight() + " is invalid: " + reason);
    }
}
