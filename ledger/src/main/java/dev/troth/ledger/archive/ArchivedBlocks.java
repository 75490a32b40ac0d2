package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.LeafHasher;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Batches;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import org.jspecify.annotations.Nullable;

/** Checks an archived block against its header without executing it. */
public final class ArchivedBlocks {
    private ArchivedBlocks() {}

    /**
     * Checks that {@code header} covers the block's inputs, events and outgoing messages. No header covers {@code urgent},
     * {@code shared_number} or {@code rejected_slice_indexes}; a replay checks those.
     *
     * @param header the result of verifying the block's certificate
     */
    public static void verifyContent(ArchivedBlock archived, BlockHeader header) throws VerificationException {
        checkHash(Hashes.hashInputs(archived.getBlock()), header.getInputsHash(), "inputs_hash", header);
        Block block = Protobufs.parse(Block.parser(), archived.getBlock(), "the block");
        checkHash(
                computeEventsRoot(archived, header, block.getSaltSeed()),
                header.getEventsRoot(),
                "events_root",
                header);
        SharedBatchCopies copies = new SharedBatchCopies();
        for (OutgoingBatch outgoing : archived.getOutgoingList()) {
            if (!copies.isCopy(outgoing)) {
                checkHash(
                        computeMessagesRoot(outgoing.getBatch()), outgoing.getMessagesRoot(), "messages_root", header);
            }
        }
        checkHash(
                new StreamHeads(archived.getOutgoingList()).getRoot(), header.getStreamsRoot(), "streams_root", header);
    }

    /** Returns whether both blocks are known, and the {@code previous_hash} of {@code next} is not that of {@code previous}. */
    static boolean isLinkBroken(@Nullable ArchivedBlock previous, @Nullable ArchivedBlock next) {
        return previous != null
                && next != null
                && !Certificates.getTrustedHeader(next.getCertificate())
                        .getPreviousHash()
                        .equals(Hashes.hashHeader(previous.getCertificate().getHeader()));
    }

    static ByteString computeEventsRoot(ArchivedBlock archived, BlockHeader header, ByteString saltSeed)
            throws VerificationException {
        BlockEvents events = new BlockEvents(archived.getEvents(), header.getHeight(), header.getTimeMillis());
        events.checkLayout();
        return events.buildTree(saltSeed).getRoot();
    }

    static ByteString computeMessagesRoot(MessageBatch batch) throws VerificationException {
        Batches.validate(batch);
        return new LeafHasher(batch.getSaltSeed())
                .buildTree(Batches.getMessages(batch))
                .getRoot();
    }

    private static void checkHash(ByteString computed, ByteString expected, String field, BlockHeader header)
            throws VerificationException {
        if (!computed.equals(expected)) {
            throw new VerificationException(
                    "the block at height " + header.getHeight() + " does not match its " + field);
        }
    }
}
