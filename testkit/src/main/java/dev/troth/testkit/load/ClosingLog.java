package dev.troth.testkit.load;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.SharedAnswers;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Collects the closing messages of selected rounds from certified blocks. Thread-safe. */
final class ClosingLog {
    /** A message, with the time of the block that sent it. */
    record SentMessage(StreamMessage.KindCase kind, String sender, String receiver, long timeMillis) {}

    private record Participation(String roundId, String organizationId) {}

    private final Set<Participation> openParticipations = ConcurrentHashMap.newKeySet();
    private final Map<String, List<SentMessage>> messagesByRound = new HashMap<>();

    ClosingLog(Collection<String> roundIds) {
        roundIds.forEach(roundId -> messagesByRound.put(roundId, new ArrayList<>()));
    }

    void addBlock(ArchivedBlock block) {
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        for (Event event : BlockEvents.fromArchive(block).list()) {
            addAnswers(header.getOrganizationId(), event);
            addParticipation(header.getOrganizationId(), event);
        }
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

    /** Adds each shared Confirm whose answer the round logged. That Confirmed has the time at which it arrived. */
    private void addAnswers(String homeId, Event event) {
        SharedAnswers answers = event.getRound().getConfirmed();
        List<SentMessage> messages = event.hasRound() ? messagesByRound.get(event.getActorId()) : null;
        for (int index = 0; messages != null && index < answers.getOrganizationIdsCount(); index++) {
            String peerId = answers.getOrganizationIds(index);
            long requestMillis = event.getTimeMillis() - answers.getAgeMillis(index);
            synchronized (this) {
                messages.add(new SentMessage(StreamMessage.KindCase.CONFIRM, homeId, peerId, requestMillis));
                messages.add(new SentMessage(
                        StreamMessage.KindCase.CONFIRMED,
                        peerId,
                        homeId,
                        requestMillis + answers.getRoundTripMillis(index)));
            }
        }
    }

    /** In a burst the real Applied is postponed, so this adds one with the time of the block that applied the outcome. */
    private void addParticipation(String organizationId, Event event) {
        String roundId = event.hasEscrow() ? event.getEscrow().getRoundId() : event.getActorId();
        List<SentMessage> messages = messagesByRound.get(roundId);
        if (messages == null) {
            return;
        }
        var participation = new Participation(roundId, organizationId);
        if (event.getEscrow().hasRecorded()) {
            openParticipations.add(participation);
        } else if (event.getParticipation().hasOutcomeApplied() && openParticipations.remove(participation)) {
            synchronized (this) {
                messages.add(new SentMessage(
                        StreamMessage.KindCase.APPLIED,
                        organizationId,
                        Identifiers.getOrganizationId(roundId),
                        event.getTimeMillis()));
            }
        }
    }

    private void addMessage(BlockHeader header, String receiver, StreamMessage message) {
        String home = switch (message.getKindCase()) {
            case PREPARE, ACTIVATE -> header.getOrganizationId();
            case VOTES -> receiver;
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
