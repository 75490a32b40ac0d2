package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.Outbox;
import dev.troth.ledger.stream.SliceVerdict;
import dev.troth.ledger.stream.Slices;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.OutgoingBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An executed block with its header, ready to be signed. Immutable. */
public final class SealedBlock {
    private final ExecutedBlock executed;
    private final BlockHeader header;
    private final ByteString headerBytes;
    private final KeySet signingKeySet;
    private final ChainState chainState;
    private final Outbox.Extension outgoing;
    private final @Nullable Checkpoint checkpoint;

    SealedBlock(
            ExecutedBlock executed,
            BlockHeader header,
            ByteString headerBytes,
            KeySet signingKeySet,
            ChainState chainState,
            Outbox.Extension outgoing,
            @Nullable Checkpoint checkpoint) {
        this.executed = executed;
        this.header = header;
        this.headerBytes = headerBytes;
        this.signingKeySet = signingKeySet;
        this.chainState = chainState;
        this.outgoing = outgoing;
        this.checkpoint = checkpoint;
    }

    public long getHeight() {
        return header.getHeight();
    }

    public Block getBlock() {
        return executed.getBlock();
    }

    public BlockOutput getOutput() {
        return executed.getOutput();
    }

    /** Returns one verdict per slice of the block. */
    public List<SliceVerdict> getSliceVerdicts() {
        return executed.input.verdicts();
    }

    public BlockHeader getHeader() {
        return header;
    }

    public ByteString getHeaderBytes() {
        return headerBytes;
    }

    /** Returns the keys that certify this block. */
    public KeySet getSigningKeySet() {
        return signingKeySet;
    }

    public ChainState getChainState() {
        return chainState;
    }

    /** Returns the batches, ascending by receiver, and those of one receiver in stream order. */
    public List<OutgoingBatch> getOutgoing() {
        return outgoing.getHeads().getBatches();
    }

    /** Returns the argument of {@link Slices#build} for a slice that ends in this block. */
    public StreamHeads getStreamHeads() {
        return outgoing.getHeads();
    }

    /** Returns null unless the leader marked this block as a checkpoint. */
    public @Nullable Checkpoint getCheckpoint() {
        return checkpoint;
    }

    public ArchivedBlock toArchived(Certificate certificate) {
        checkCertificate(certificate);
        return ArchivedBlock.newBuilder()
                .setBlock(executed.input.bytes())
                .setCertificate(certificate)
                .setEvents(getOutput().events().getBytes())
                .addAllOutgoing(getOutgoing())
                .addAllRejectedSliceIndexes(executed.input.listRejectedSliceIndexes())
                .build();
    }

    /** {@code ownKeyHistory} has the certificate that ends each of this organization's earlier key epochs. */
    public BlockProofs createProofs(Certificate certificate, List<Certificate> ownKeyHistory) {
        checkCertificate(certificate);
        InboxState inbox = chainState.getInboxState();
        List<Certificate> ownEpochEnds = List.copyOf(ownKeyHistory);
        return BlockProofs.create(
                executed.input.listAcceptedSlices().stream()
                        .map(SliceVerdict.Accepted::slice)
                        .toList(),
                outgoing,
                certificate,
                id -> id.equals(inbox.getOrganizationId()) ? ownEpochEnds : inbox.getKeyHistory(id));
    }

    private void checkCertificate(Certificate certificate) {
        if (!certificate.getHeader().equals(headerBytes)) {
            throw new InvariantViolation(
                    "the certificate for height=" + getHeight() + " has another header than this replica computed");
        }
    }
}
