package dev.troth.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.checker.BlockContext.Message;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * A block with its events and messages parsed. Decoding needs no other block, so it runs in parallel.
 *
 * @param incoming the batches of the slices that were not rejected, which may repeat earlier ones
 */
record DecodedBlock(BlockHeader header, Block inputs, List<Event> events, List<Batch> incoming, List<Batch> outgoing) {
    /** {@code endSequence} is exclusive. {@code messages} omits a peer's malformed messages. */
    record Batch(String peerId, long firstSequence, long endSequence, List<Message> messages) {}

    static DecodedBlock decode(BlockHeader header, ArchivedBlock block) throws InvalidProtocolBufferException {
        Block inputs = Block.parseFrom(block.getBlock());
        List<Batch> incoming = new ArrayList<>();
        for (int index = 0; index < inputs.getSlicesCount(); index++) {
            if (block.getRejectedSliceIndexesList().contains(index)) {
                continue;
            }
            Slice slice = inputs.getSlices(index);
            long sequence = slice.getFirstSequence();
            for (MessageBatch batch : slice.getBatchesList()) {
                boolean isOwn = slice.getSender().equals(header.getOrganizationId());
                incoming.add(parseBatch(slice.getSender(), sequence, batch, isOwn));
                sequence = incoming.getLast().endSequence();
            }
        }
        List<Batch> outgoing = new ArrayList<>();
        for (OutgoingBatch batch : block.getOutgoingList()) {
            outgoing.add(
                    parseBatch(batch.getReceiver(), batch.getFirstSequence(), batch.getBatch(), /* isOwn= */ true));
        }
        return new DecodedBlock(header, inputs, BlockEvents.fromArchive(block).list(), incoming, outgoing);
    }

    RulesVersion getVersion() {
        return RulesVersion.decode(header.getRulesVersion());
    }

    List<Message> listSent() {
        return listMessages(outgoing);
    }

    static List<Message> listMessages(List<Batch> batches) {
        List<Message> messages = new ArrayList<>();
        batches.forEach(batch -> messages.addAll(batch.messages()));
        return messages;
    }

    private static Batch parseBatch(String peerId, long firstSequence, MessageBatch batch, boolean isOwn)
            throws InvalidProtocolBufferException {
        List<Message> messages = new ArrayList<>(batch.getMessageSizesCount());
        long sequence = firstSequence;
        for (ByteString bytes : Batches.getMessages(batch)) {
            try {
                messages.add(new Message(peerId, sequence, StreamMessage.parseFrom(bytes)));
            } catch (InvalidProtocolBufferException exception) {
                // A peer's InvalidMessage event is a violation unless that peer is a faulty one.
                if (isOwn) {
                    throw exception;
                }
            }
            sequence++;
        }
        return new Batch(peerId, firstSequence, sequence, messages);
    }
}
