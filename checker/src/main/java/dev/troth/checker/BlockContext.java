package dev.troth.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.stream.Batches;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The block that holds the event under check. It parses the block's messages only if a check asks for them. */
final class BlockContext {
    private static final long DEFAULT_TIMER_WORK = 10_000;

    /** {@code peerId} is the sender of a received message, and the receiver of a sent one. */
    record Message(String peerId, long sequence, StreamMessage body) {}

    private record Batch(String peerId, long firstSequence, List<ByteString> messages) {}

    private record Instruction(String roundId, StreamMessage.KindCase kind, int number) {}

    private record Request(String roundId, GrantRequest body) {}

    final long leaderTerm;
    final boolean behindStall;

    /** Bounds the work of each kind of timer in this block, in pledges. */
    final long timerWork;

    final RetirementModel retirements;

    final List<CommandBatch> commandBatches;

    private final BlockHeader header;
    private final List<Batch> receivedBatches = new ArrayList<>();
    private final List<Batch> sentBatches = new ArrayList<>();
    private @Nullable List<Message> received;
    private @Nullable List<Message> sent;
    private @Nullable Set<Instruction> instructions;
    private @Nullable Set<Request> requests;
    private @Nullable Set<String> decidedRoundIds;

    /** Advances {@code receivedCounts}, the cursor of each sender's stream, past the messages that the block delivers. */
    BlockContext(BlockHeader header, ArchivedBlock block, Map<String, Long> receivedCounts, RetirementModel retirements)
            throws InvalidProtocolBufferException {
        this.header = header;
        this.retirements = retirements;
        Block inputs = Block.parseFrom(block.getBlock());
        leaderTerm = inputs.getLeaderTerm();
        commandBatches = inputs.getCommandBatchesList();
        behindStall = inputs.getBehindStall();
        timerWork = inputs.getTimerWork() == 0 ? DEFAULT_TIMER_WORK : Integer.toUnsignedLong(inputs.getTimerWork());
        List<Slice> slices = inputs.getSlicesList();
        for (int index = 0; index < slices.size(); index++) {
            if (!block.getRejectedSliceIndexesList().contains(index)) {
                addSlice(slices.get(index), receivedCounts);
            }
        }
        receivedBatches.removeIf(batch -> retirements.retiredMillis.containsKey(batch.peerId()));
        for (OutgoingBatch outgoing : block.getOutgoingList()) {
            sentBatches.add(new Batch(
                    outgoing.getReceiver(), outgoing.getFirstSequence(), Batches.getMessages(outgoing.getBatch())));
            if (outgoing.getReceiver().equals(header.getOrganizationId())) {
                receivedBatches.add(sentBatches.getLast());
            }
        }
    }

    long getTimeMillis() {
        return header.getTimeMillis();
    }

    long getHeight() {
        return header.getHeight();
    }

    RulesVersion getVersion() {
        return RulesVersion.decode(header.getRulesVersion());
    }

    List<String> listSenderIds() {
        return receivedBatches.stream().map(Batch::peerId).toList();
    }

    /** Lists the delivered messages, each stream in its order. */
    List<Message> listReceived() throws InvalidProtocolBufferException {
        if (received == null) {
            received = parseBatches(receivedBatches, /* ownMessages= */ false);
        }
        return received;
    }

    List<Message> listSent() throws InvalidProtocolBufferException {
        if (sent == null) {
            sent = parseBatches(sentBatches, /* ownMessages= */ true);
        }
        return sent;
    }

    /** Returns whether this block delivered a ReleaseLocks, Precommit or Activate message that names {@code pledge}. */
    boolean delivers(StreamMessage.KindCase kind, LocalPledge pledge) throws InvalidProtocolBufferException {
        if (instructions == null) {
            instructions = new HashSet<>();
            for (Message message : listReceived()) {
                StreamMessage body = message.body();
                for (int number : listInstructedNumbers(body)) {
                    instructions.add(new Instruction(getPeerRoundId(message), body.getKindCase(), number));
                }
            }
        }
        return instructions.contains(new Instruction(pledge.roundId, kind, pledge.number));
    }

    boolean deliversRequest(String roundId, GrantRequest request) throws InvalidProtocolBufferException {
        if (requests == null) {
            requests = listReceived().stream()
                    .flatMap(message -> message.body().getGrantRequests().getRequestsList().stream()
                            .map(body -> new Request(getPeerRoundId(message), body)))
                    .collect(Collectors.toSet());
        }
        return requests.contains(new Request(roundId, request));
    }

    boolean deliversOutcome(String roundId) throws InvalidProtocolBufferException {
        if (decidedRoundIds == null) {
            decidedRoundIds = listReceived().stream()
                    .filter(message -> message.body().hasOutcome())
                    .map(BlockContext::getPeerRoundId)
                    .collect(Collectors.toSet());
        }
        return decidedRoundIds.contains(roundId);
    }

    private static String getPeerRoundId(Message message) {
        return Identifiers.join(message.peerId(), message.body().getRoundName());
    }

    private void addSlice(Slice slice, Map<String, Long> receivedCounts) {
        long sequence = slice.getFirstSequence();
        for (MessageBatch batch : slice.getBatchesList()) {
            sequence += batch.getMessageSizesCount();
            if (sequence > receivedCounts.getOrDefault(slice.getSender(), 0L)) {
                receivedCounts.put(slice.getSender(), sequence);
                receivedBatches.add(new Batch(
                        slice.getSender(), sequence - batch.getMessageSizesCount(), Batches.getMessages(batch)));
            }
        }
    }

    private List<Message> parseBatches(List<Batch> batches, boolean ownMessages) throws InvalidProtocolBufferException {
        List<Message> messages = new ArrayList<>();
        for (Batch batch : batches) {
            long sequence = batch.firstSequence();
            for (ByteString bytes : batch.messages()) {
                try {
                    messages.add(new Message(batch.peerId(), sequence++, StreamMessage.parseFrom(bytes)));
                } catch (InvalidProtocolBufferException exception) {
                    // A peer's InvalidMessage event is a violation unless that peer is a faulty one.
                    if (ownMessages || batch.peerId().equals(header.getOrganizationId())) {
                        throw exception;
                    }
                }
            }
        }
        return messages;
    }

    private static List<Integer> listInstructedNumbers(StreamMessage message) {
        return switch (message.getKindCase()) {
            case RELEASE_LOCKS -> message.getReleaseLocks().getNumbersList();
            case PRECOMMIT -> message.getPrecommit().getNumbersList();
            case STANDBY_CALL -> message.getStandbyCall().getNumbersList();
            case STANDBY_RELEASE -> message.getStandbyRelease().getNumbersList();
            case ACKNOWLEDGEMENT_TIMEOUT -> message.getAcknowledgementTimeout().getNumbersList();
            case RETIREMENT_DECLINES -> message.getRetirementDeclines().getNumbersList();
            case ACTIVATE -> message.getActivate().getNumbersList();
            default -> List.of();
        };
    }
}
