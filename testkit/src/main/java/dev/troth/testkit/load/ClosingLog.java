package dev.troth.testkit.load;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects the closing messages of selected rounds from certified blocks. Thread-safe. */
final class ClosingLog {
    /** A message, with the time of the block that sent it. */
    record SentMessage(StreamMessage.KindCase kind, String sender, String receiver, long timeMillis) {}

    private final Map<String, List<SentMessage>> messagesByRound = new HashMap<>();

    ClosingLog(Collection<String> roundIds) {
        roundIds.forEach(roundId -> messagesByRound.put(roundId, new ArrayList<>()));
    }

    void addBlock(ArchivedBlock block) {
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        for (OutgoingBatch outgoing : block.getOutgoingList()) {
            int offset = 0;
            for (int size : outgoing.getBatch().getMessageSizesList()) {
                addMessage(header, outgoing.getReceiver(), parseMessage(outgoing, offset, size));
                offset += size;
            }
        }
    }

    synchronized List<SentMessage> getMessages(String roundId) {
        return List.copyOf(messagesByRound.getOrDefault(roundId, List.of()));
    }

    private void addMessage(BlockHeader header, String receiver, StreamMessage message) {
        String home = switch (message.getKindCase()) {
            case PREPARE, CONFIRM, GRANT_REQUESTS, ACTIVATE -> header.getOrganizationId();
            case VOTES, CONFIRMED, GRANT_REPORTS, APPLIED -> receiver;
            default -> null;
        };
        List<SentMessage> messages =
                home == null ? null : messagesByRound.get(Identifiers.join(home, message.getRoundName()));
        if (messages != null) {
            synchronized (this) {
                messages.add(new SentMessage(
                        message.getKindCase(), header.getOrganizationId(), receiver, header.getTimeMillis()));
            }
        }
    }

    private static StreamMessage parseMessage(OutgoingBatch outgoing, int offset, int size) {
        try {
            return StreamMessage.parseFrom(outgoing.getBatch().getMessageBytes().substring(offset, offset + size));
        } catch (InvalidProtocolBufferException exception) {
            throw new UncheckedIOException(
                    "the batch for receiver=" + outgoing.getReceiver() + " has an invalid message at offset=" + offset,
                    exception);
        }
    }
}
