package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The serialized command batches of a leader's uncertified blocks. Only a query parses them. Not thread-safe. */
final class UncertifiedCommands {
    private record ProposedBlock(long height, List<ByteString> batches) {}

    private final Deque<ProposedBlock> blocks = new ArrayDeque<>();

    void addBlock(long height, List<ByteString> batches) {
        blocks.add(new ProposedBlock(height, batches));
    }

    void removeCertifiedBlocks(long certifiedHeight) {
        while (!blocks.isEmpty() && blocks.getFirst().height() <= certifiedHeight) {
            blocks.removeFirst();
        }
    }

    boolean hasKeySetChange() {
        return blocks.stream()
                .flatMap(block -> block.batches().stream())
                .flatMap(batch -> parseBatch(batch).getCommandsList().stream())
                .anyMatch(Command::hasChangeKeySet);
    }

    private static CommandBatch parseBatch(ByteString batch) {
        try {
            return CommandBatch.parseFrom(batch);
        } catch (InvalidProtocolBufferException exception) {
            throw new InvariantViolation(
                    "A proposed command batch of size=" + batch.size() + " is malformed", exception);
        }
    }
}
