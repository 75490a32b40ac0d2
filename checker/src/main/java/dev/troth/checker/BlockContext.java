package dev.troth.checker;

import dev.troth.checker.DecodedBlock.Batch;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.GrantRequest;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The block that holds the event under check. */
final class BlockContext {
    private static final long DEFAULT_TIMER_WORK = 10_000;

    /** {@code peerId} is the sender of a received message, and the receiver of a sent one. */
    record Message(String peerId, long sequence, StreamMessage body) {}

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
    private final List<Message> received;
    private final List<Message> sent;
    private @Nullable Set<Instruction> instructions;
    private @Nullable Set<Request> requests;
    private @Nullable Set<String> decidedRoundIds;

    /** Advances {@code receivedCounts}, the cursor of each sender's stream, past the messages that the block delivers. */
    BlockContext(DecodedBlock block, Map<String, Long> receivedCounts, RetirementModel retirements) {
        this.header = block.header();
        this.retirements = retirements;
        Block inputs = block.inputs();
        leaderTerm = inputs.getLeaderTerm();
        commandBatches = inputs.getCommandBatchesList();
        behindStall = inputs.getBehindStall();
        timerWork = inputs.getTimerWork() == 0 ? DEFAULT_TIMER_WORK : Integer.toUnsignedLong(inputs.getTimerWork());
        for (Batch batch : block.incoming()) {
            if (batch.endSequence() > receivedCounts.getOrDefault(batch.peerId(), 0L)) {
                receivedCounts.put(batch.peerId(), batch.endSequence());
                receivedBatches.add(batch);
            }
        }
        receivedBatches.removeIf(batch -> retirements.retiredMillis.containsKey(batch.peerId()));
        block.outgoing().stream()
                .filter(batch -> batch.peerId().equals(header.getOrganizationId()))
                .forEach(receivedBatches::add);
        received = DecodedBlock.listMessages(receivedBatches);
        sent = block.listSent();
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
    List<Message> listReceived() {
        return received;
    }

    List<Message> listSent() {
        return sent;
    }

    /** Returns whether this block delivered a ReleaseLocks, Precommit or Activate message that names {@code pledge}. */
    boolean delivers(StreamMessage.KindCase kind, LocalPledge pledge) {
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

    boolean deliversRequest(String roundId, GrantRequest request) {
        if (requests == null) {
            requests = listReceived().stream()
                    .flatMap(message -> message.body().getGrantRequests().getRequestsList().stream()
                            .map(body -> new Request(getPeerRoundId(message), body)))
                    .collect(Collectors.toSet());
        }
        return requests.contains(new Request(roundId, request));
    }

    boolean deliversOutcome(String roundId) {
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
