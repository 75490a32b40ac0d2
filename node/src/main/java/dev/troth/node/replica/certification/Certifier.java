package dev.troth.node.replica.certification;

import com.google.protobuf.ByteString;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.BlockSignature;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaSignature;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects a certificate for each sealed block, in height order. Every replica sends its signature to all others and
 * assembles its own certificate, so none depends on the leader. Runs on the publish executor, except where noted.
 */
public final class Certifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(Certifier.class);

    private final Executor executor;
    private final GroupLinks links;
    private final BlockSigner signer;
    private final BiConsumer<SealedBlock, Certificate> output;
    private final Deque<PendingBlock> pendingBlocks = new ConcurrentLinkedDeque<>();
    private final SignatureInbox inbox;
    private final NavigableMap<Long, Certificate> offeredCertificates = new TreeMap<>();

    private static final class PendingBlock {
        final SealedBlock block;
        final SortedMap<Integer, ReplicaSignature> validSignatures = new TreeMap<>();

        @Nullable
        ReplicaSignature ownSignature;

        PendingBlock(SealedBlock block) {
            this.block = block;
        }
    }

    public Certifier(
            Executor executor,
            GroupLinks links,
            BlockSigner signer,
            long certifiedHeight,
            BiConsumer<SealedBlock, Certificate> output) {
        this.executor = executor;
        this.links = links;
        this.signer = signer;
        this.inbox = new SignatureInbox(certifiedHeight);
        this.output = output;
    }

    /** Signs {@code block} and sends the signature to the other replicas. Any thread may call this. */
    public @Nullable ReplicaSignature signAndBroadcast(SealedBlock block) {
        ReplicaSignature signature = signer.sign(block);
        if (signature != null) {
            broadcast(block.getHeight(), signature);
        }
        return signature;
    }

    /** Sends this replica's signature of a header that it has certified before. Any thread may call this. */
    public void signCertifiedHeader(long height, KeySet keySet, ByteString headerBytes) {
        ReplicaSignature signature = signer.signHeader(keySet, headerBytes);
        if (signature != null) {
            broadcast(height, signature);
        }
    }

    /** Returns consecutive headers of the blocks that wait for a certificate. Any thread may call this. */
    public List<ByteString> listPendingHeaders(long firstHeight, int maxCount) {
        List<ByteString> headers = new ArrayList<>();
        for (PendingBlock pending : pendingBlocks) {
            if (headers.size() < maxCount && pending.block.getHeight() == firstHeight + headers.size()) {
                headers.add(pending.block.getHeaderBytes());
            }
        }
        return headers;
    }

    public void onSealed(SealedBlock block, @Nullable ReplicaSignature ownSignature) {
        PendingBlock pending = new PendingBlock(block);
        pending.ownSignature = ownSignature;
        pendingBlocks.add(pending);
        releaseCertifiedBlocks();
    }

    /** Any thread may call this. */
    public void onSignature(BlockSignature message) {
        if (inbox.add(message.getHeight(), message.getSignature())) {
            executor.execute(this::releaseCertifiedBlocks);
        }
    }

    /** Takes a certificate from this replica's archive or from another replica. */
    public void offerCertificate(long height, Certificate certificate) {
        if (inbox.isExpected(height)) {
            // Caches keep a certificate for thousands of blocks.
            offeredCertificates.put(height, Certificates.copy(certificate));
            releaseCertifiedBlocks();
        }
    }

    /** Continues after {@code height}. No block may be waiting. */
    public void skipTo(long height) {
        inbox.skipTo(height);
        offeredCertificates.headMap(height, true).clear();
    }

    /** Returns whether a sealed block waits for its certificate. */
    public boolean isWaiting() {
        return !pendingBlocks.isEmpty();
    }

    /** Returns whether this replica is behind at {@code height}: it has later signatures, but missed that block's. */
    public boolean needsCertificate(long height) {
        return inbox.isExpected(height) && !offeredCertificates.containsKey(height) && inbox.hasGapAt(height);
    }

    /** Repeats this replica's signatures: a link may have dropped them, or the receiver may have restarted since. */
    public void repeatSignatures() {
        for (PendingBlock pending : pendingBlocks) {
            if (pending.ownSignature == null) {
                pending.ownSignature = signAndBroadcast(pending.block);
            } else {
                broadcast(pending.block.getHeight(), pending.ownSignature);
            }
        }
        releaseCertifiedBlocks();
    }

    private void broadcast(long height, ReplicaSignature signature) {
        links.broadcast(
                GroupChannel.CERTIFICATION,
                BlockSignature.newBuilder()
                        .setHeight(height)
                        .setSignature(signature)
                        .build()
                        .toByteString());
    }

    private void releaseCertifiedBlocks() {
        while (!pendingBlocks.isEmpty()) {
            PendingBlock pending = pendingBlocks.getFirst();
            Certificate certificate = takeOfferedCertificate(pending.block);
            if (certificate == null) {
                certificate = assembleCertificate(pending);
            }
            if (certificate == null) {
                return;
            }
            pendingBlocks.removeFirst();
            inbox.onCertified(pending.block.getHeight());
            output.accept(pending.block, certificate);
        }
    }

    private @Nullable Certificate takeOfferedCertificate(SealedBlock block) {
        Certificate certificate = offeredCertificates.remove(block.getHeight());
        if (certificate == null) {
            return null;
        }
        BlockHeader header = block.getHeader();
        try {
            BlockHeader certifiedHeader = Certificates.verify(
                    header.getFederationId(), header.getOrganizationId(), block.getSigningKeySet(), certificate);
            if (!certificate.getHeader().equals(block.getHeaderBytes())) {
                throw new InvariantViolation(
                        "This replica has diverged at height=" + block.getHeight() + ". It computed the header {"
                                + header + "} but a majority certified {" + certifiedHeader + "}");
            }
            return certificate;
        } catch (VerificationException exception) {
            LOGGER.warn(
                    "Ignored an invalid certificate: height={} cause={}", block.getHeight(), exception.getMessage());
            return null;
        }
    }

    private @Nullable Certificate assembleCertificate(PendingBlock pending) {
        SealedBlock block = pending.block;
        int quorum = Mutation.SEND_BEFORE_CERTIFICATION.isActive() ? 1 : KeySets.getQuorum(block.getSigningKeySet());
        if (pending.ownSignature != null) {
            pending.validSignatures.put(pending.ownSignature.getMemberIndex(), pending.ownSignature);
        }
        for (ReplicaSignature signature : inbox.take(block.getHeight())) {
            if (pending.validSignatures.size() >= quorum
                    || pending.validSignatures.containsKey(signature.getMemberIndex())) {
                continue;
            }
            if (Certificates.isValidSignature(block.getSigningKeySet(), block.getHeaderBytes(), signature)) {
                pending.validSignatures.put(signature.getMemberIndex(), signature);
            } else {
                // Either replica may be the wrong one. The one that differs from a majority's certificate halts.
                LOGGER.warn(
                        "A signature does not match this replica's header: height={} member_index={}",
                        block.getHeight(),
                        signature.getMemberIndex());
            }
        }
        if (pending.validSignatures.size() < quorum) {
            return null;
        }
        return Certificate.newBuilder()
                .setHeader(block.getHeaderBytes())
                .addAllSignatures(pending.validSignatures.values())
                .build();
    }
}
