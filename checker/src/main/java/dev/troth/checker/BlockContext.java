package dev.troth.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The block that holds the event under check. It parses the block's inputs only if a check asks for them. */
final class BlockContext {
    private record Instruction(String roundId, StreamMessage.KindCase kind, int number) {}

    private final BlockHeader header;
    private final ArchivedBlock block;
    private final Set<Instruction> instructions = new HashSet<>();
    private boolean parsed;

    BlockContext(BlockHeader header, ArchivedBlock block) {
        this.header = header;
        this.block = block;
    }

    long getTimeMillis() {
        return header.getTimeMillis();
    }

    /** Returns whether this block delivered a ReleaseLocks, Precommit or Activate message that names {@code pledge}. */
    boolean delivers(StreamMessage.KindCase kind, LocalPledge pledge) throws InvalidProtocolBufferException {
        if (!parsed) {
            parsed = true;
            for (Slice slice : Block.parseFrom(block.getBlock()).getSlicesList()) {
                for (MessageBatch batch : slice.getBatchesList()) {
                    addInstructions(slice.getSender(), batch);
                }
            }
            for (OutgoingBatch outgoing : block.getOutgoingList()) {
                if (outgoing.getReceiver().equals(header.getOrganizationId())) {
                    addInstructions(header.getOrganizationId(), outgoing.getBatch());
                }
            }
        }
        return instructions.contains(new Instruction(pledge.roundId, kind, pledge.number));
    }

    private void addInstructions(String sender, MessageBatch batch) throws InvalidProtocolBufferException {
        for (ByteString bytes : Batches.getMessages(batch)) {
            StreamMessage message;
            try {
                message = StreamMessage.parseFrom(bytes);
            } catch (InvalidProtocolBufferException exception) {
                if (sender.equals(header.getOrganizationId())) {
                    throw exception;
                }
                // It instructs nothing. Its InvalidMessage event is a violation unless the sender is a faulty one.
                continue;
            }
            List<Integer> numbers = switch (message.getKindCase()) {
                case RELEASE_LOCKS -> message.getReleaseLocks().getNumbersList();
                case PRECOMMIT -> message.getPrecommit().getNumbersList();
                case ACTIVATE -> message.getActivate().getNumbersList();
                default -> List.of();
            };
            for (int number : numbers) {
                instructions.add(new Instruction(
                        Identifiers.join(sender, message.getRoundName()), message.getKindCase(), number));
            }
        }
    }
}
