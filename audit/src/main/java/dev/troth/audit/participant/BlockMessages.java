package dev.troth.audit.participant;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Batches;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Lists the messages that one block exchanged with the homes of other organizations' rounds, and those to itself about them. */
public final class BlockMessages {
    /** {@code location} has the sender and the sequence number. */
    public record Entry(String roundId, MessageLocation location, StreamMessage message) {}

    /** Two homes can use one round name, so only the kind tells whose round a message is about. */
    enum Direction {
        FROM_HOME,
        TO_HOME,
        /** From the participant to itself. */
        TO_SELF,
        NO_ROUND;

        static Direction of(StreamMessage message) {
            return switch (message.getKindCase()) {
                case ANNOUNCE,
                        CONFIRM,
                        CONDITION_INPUTS,
                        WARNING,
                        CONDITIONAL_KW,
                        GRANT_REQUESTS,
                        STANDBY_CALL,
                        STANDBY_RELEASE,
                        STAND_DOWN,
                        ACKNOWLEDGEMENT_TIMEOUT,
                        RETIREMENT_DECLINES,
                        PLEDGE_ANSWER,
                        WITHDRAW_ANSWER,
                        PREPARE,
                        RELEASE_LOCKS,
                        PRECOMMIT,
                        OUTCOME,
                        CLOSURE_ENTRY,
                        ACTIVATE,
                        NOTICE -> FROM_HOME;
                case OFFER,
                        WITHDRAW,
                        VOTES,
                        RECALL,
                        EFFECT_REPORT,
                        EFFECTS_ACKNOWLEDGED,
                        ACTIVATED,
                        CONFIRMED,
                        GRANT_REPORTS,
                        STAND_DOWN_CONFIRMED,
                        VALIDITY_REPORT,
                        DELIVERY_REPORT -> TO_HOME;
                case ABANDONED -> TO_SELF;
                case APPLIED -> message.getApplied().getHomeId().isEmpty() ? TO_HOME : TO_SELF;
                case CONTROL,
                        REGISTRY,
                        PROBE,
                        PROBE_ANSWER,
                        POOL_REQUESTS,
                        POOL_REPORTS,
                        PARTICIPANT_RETIRED,
                        ADMITTED,
                        LOSS_REPORT,
                        OUTCOME_REQUEST,
                        FORWARDED_OUTCOME,
                        KIND_NOT_SET -> NO_ROUND;
            };
        }
    }

    private final List<Entry> entries = new ArrayList<>();

    private BlockMessages() {}

    /** Returns the received messages, then the sent ones. A slice can repeat messages that an earlier one delivered. */
    public static List<Entry> listEntries(ArchivedBlock block, Predicate<String> homeFilter) {
        BlockMessages messages = new BlockMessages();
        for (Slice slice : Slices.listAccepted(block)) {
            if (homeFilter.test(slice.getSender())) {
                long sequence = slice.getFirstSequence();
                for (MessageBatch batch : slice.getBatchesList()) {
                    messages.addBatch(slice.getSender(), slice.getSender(), sequence, batch);
                    sequence += batch.getMessageSizesCount();
                }
            }
        }
        String ownId = Certificates.getTrustedHeader(block.getCertificate()).getOrganizationId();
        for (OutgoingBatch sent : block.getOutgoingList()) {
            if (sent.getReceiver().equals(ownId)) {
                messages.addOwnMessages(ownId, sent, homeFilter);
            } else if (homeFilter.test(sent.getReceiver())) {
                messages.addBatch(sent.getReceiver(), ownId, sent.getFirstSequence(), sent.getBatch());
            }
        }
        return messages.entries;
    }

    /** Requires a message of {@link Direction#TO_SELF}. */
    static String getNamedHomeId(StreamMessage message) {
        return message.hasAbandoned()
                ? message.getAbandoned().getHomeId()
                : message.getApplied().getHomeId();
    }

    private void addBatch(String homeId, String sender, long firstSequence, MessageBatch batch) {
        Direction direction = sender.equals(homeId) ? Direction.FROM_HOME : Direction.TO_HOME;
        PackedBytes messages = Batches.getMessages(batch);
        for (int index = 0; index < messages.size(); index++) {
            StreamMessage message = parseMessage(messages.get(index));
            if (Direction.of(message) == direction && Identifiers.isValidName(message.getRoundName())) {
                addEntry(homeId, sender, firstSequence + index, message);
            }
        }
    }

    private void addOwnMessages(String ownId, OutgoingBatch sent, Predicate<String> homeFilter) {
        PackedBytes messages = Batches.getMessages(sent.getBatch());
        for (int index = 0; index < messages.size(); index++) {
            StreamMessage message = parseMessage(messages.get(index));
            if (Direction.of(message) == Direction.TO_SELF && homeFilter.test(getNamedHomeId(message))) {
                addEntry(getNamedHomeId(message), ownId, sent.getFirstSequence() + index, message);
            }
        }
    }

    private void addEntry(String homeId, String sender, long sequence, StreamMessage message) {
        MessageLocation location = MessageLocation.newBuilder()
                .setSender(sender)
                .setSequence(sequence)
                .build();
        entries.add(new Entry(Identifiers.join(homeId, message.getRoundName()), location, message));
    }

    /** A faulty peer can certify malformed bytes, which belong to no round. */
    private static StreamMessage parseMessage(ByteString bytes) {
        try {
            return StreamMessage.parseFrom(bytes);
        } catch (InvalidProtocolBufferException _) {
            return StreamMessage.getDefaultInstance();
        }
    }
}
