package dev.troth.ledger.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.StreamHashes;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.OutgoingBatch;
import org.jspecify.annotations.Nullable;

/**
 * Removes from an archived block the hashes that its content determines, and computes them again. They do not compress,
 * and are a third of a block with one input.
 */
final class DerivedHashes {
    private DerivedHashes() {}

    /** Returns null unless {@link #restore} gives exactly {@code block} again. */
    static @Nullable ArchivedBlock strip(ArchivedBlock block) {
        ArchivedBlock.Builder builder = block.toBuilder();
        for (OutgoingBatch.Builder outgoing : builder.getOutgoingBuilderList()) {
            outgoing.clearMessagesRoot().getBatchBuilder().clearSaltSeed();
        }
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate()).toBuilder()
                .clearInputsHash()
                .clearEventsRoot()
                .clearStreamsRoot()
                .build();
        builder.getCertificateBuilder().setHeader(header.toByteString());
        ArchivedBlock stripped = builder.build();
        try {
            return restore(stripped).equals(block) ? stripped : null;
        } catch (VerificationException ignored) {
            return null;
        }
    }

    static ArchivedBlock restore(ArchivedBlock stripped) throws VerificationException {
        ByteString saltSeed = Protobufs.parse(Block.parser(), stripped.getBlock(), "the block")
                .getSaltSeed();
        ArchivedBlock.Builder block = stripped.toBuilder();
        String receiver = null;
        int index = 0;
        for (OutgoingBatch.Builder outgoing : block.getOutgoingBuilderList()) {
            index = outgoing.getReceiver().equals(receiver) ? index + 1 : 0;
            receiver = outgoing.getReceiver();
            outgoing.getBatchBuilder()
                    .setSaltSeed(
                            outgoing.getSharedNumber() == 0
                                    ? StreamHashes.derivePrivateSeed(saltSeed, receiver, index)
                                    : StreamHashes.deriveSharedSeed(saltSeed, outgoing.getSharedNumber()));
            outgoing.setMessagesRoot(ArchivedBlocks.computeMessagesRoot(outgoing.getBatch()));
        }
        BlockHeader header = Certificates.parseHeader(stripped.getCertificate());
        header = header.toBuilder()
                .setInputsHash(Hashes.hashInputs(stripped.getBlock()))
                .setEventsRoot(ArchivedBlocks.computeEventsRoot(stripped, header, saltSeed))
                .setStreamsRoot(new StreamHeads(block.getOutgoingList()).getRoot())
                .build();
        block.getCertificateBuilder().setHeader(header.toByteString());
        return block.build();
    }
}
