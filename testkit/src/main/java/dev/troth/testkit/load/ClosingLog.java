package dev.troth.testkit.load;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.probe.CitedFreshness;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Event;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.PeerFreshness;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Collects the closing messages of selected rounds from certified blocks. Thread-safe. */
final class ClosingLog {
    /** A message, with the time of the block that sent it. */
    record SentMessage(StreamMessage.KindCase kind, String sender, String receiver, long timeMillis) {}

    private record SentProbe(String home, String owner, long timeMillis) {}

    private record Participation(String roundId, String organizationId) {}

    /** At a common deadline, Applied leaves later than the block that applied the outcome. It is listed with this time. */
    private final Map<Participation, Long> appliedMillis = new ConcurrentHashMap<>();

    private final Map<String, List<SentMessage>> messagesByRound = new HashMap<>();
    /** A probe names no round, so it belongs to each round whose decision logged its answer. */
    private final Map<String, List<SentProbe>> probesByRound = new HashMap<>();

    private final Map<SentProbe, SentMessage> answerByProbe = new HashMap<>();

    ClosingLog(Collection<String> roundIds) {
        roundIds.forEach(roundId -> messagesByRound.put(roundId, new ArrayList<>()));
    }

    void addBlock(ArchivedBlock block) {
        BlockHeader header = Certificates.getTrustedHeader(block.getCertificate());
        BlockEvents events = BlockEvents.fromArchive(block);
        for (Event event : events.list(Event.KindCase.PARTICIPATION)) {
            if (event.getParticipation().hasOutcomeApplied() && messagesByRound.containsKey(event.getActorId())) {
                appliedMillis.put(
                        new Participation(event.getActorId(), header.getOrganizationId()), header.getTimeMillis());
            }
        }
        StreamMessage statement = StreamMessage.getDefaultInstance();
        for (OutgoingBatch outgoing : block.getOutgoingList()) {
            int offset = 0;
            for (int size : outgoing.getBatch().getMessageSizesList()) {
                StreamMessage message = parseMessage(outgoing, offset, size);
                statement = message.getFreshnessCount() > 0 ? message : statement;
                addMessage(header, outgoing.getReceiver(), message);
                offset += size;
            }
        }
        for (Event event : events.list(Event.KindCase.ROUND)) {
            if (event.getRound().hasDecided() && messagesByRound.containsKey(event.getActorId())) {
                addDecision(header.getOrganizationId(), event, statement);
            }
        }
    }

    synchronized List<SentMessage> getMessages(String roundId) {
        List<SentMessage> messages = new ArrayList<>(messagesByRound.getOrDefault(roundId, List.of()));
        for (SentProbe probe : probesByRound.getOrDefault(roundId, List.of())) {
            SentMessage answer = answerByProbe.get(probe);
            if (answer != null) {
                messages.add(
                        new SentMessage(StreamMessage.KindCase.PROBE, probe.home(), probe.owner(), probe.timeMillis()));
                messages.add(answer);
            }
        }
        return messages;
    }

    private synchronized void addDecision(String home, Event event, StreamMessage statement) {
        RoundEvent decided = event.getRound();
        List<PeerFreshness> evidence = decided.hasCitedFreshness()
                ? Objects.requireNonNull(CitedFreshness.findCited(decided.getCitedFreshness(), statement))
                : decided.getFreshnessList();
        probesByRound.put(
                event.getActorId(),
                evidence.stream()
                        .map(owner -> new SentProbe(home, owner.getOrganizationId(), owner.getRequestTimeMillis()))
                        .toList());
    }

    private synchronized void addProbeAnswer(BlockHeader header, String home, long requestTimeMillis) {
        answerByProbe.put(
                new SentProbe(home, header.getOrganizationId(), requestTimeMillis),
                new SentMessage(
                        StreamMessage.KindCase.PROBE_ANSWER, header.getOrganizationId(), home, header.getTimeMillis()));
    }

    private void addMessage(BlockHeader header, String receiver, StreamMessage message) {
        if (message.hasProbeAnswer()) {
            addProbeAnswer(header, receiver, message.getProbeAnswer().getRequestTimeMillis());
        }
        String home = switch (message.getKindCase()) {
            case PREPARE, CONFIRM, GRANT_REQUESTS, ACTIVATE -> header.getOrganizationId();
            case VOTES, CONFIRMED, GRANT_REPORTS, APPLIED -> receiver;
            default -> null;
        };
        if (home == null) {
            return;
        }
        String roundId = Identifiers.join(home, message.getRoundName());
        List<SentMessage> messages = messagesByRound.get(roundId);
        if (messages != null) {
            long timeMillis = message.hasApplied()
                    ? appliedMillis.getOrDefault(
                            new Participation(roundId, header.getOrganizationId()), header.getTimeMillis())
                    : header.getTimeMillis();
            synchronized (this) {
                messages.add(new SentMessage(message.getKindCase(), header.getOrganizationId(), receiver, timeMillis));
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
