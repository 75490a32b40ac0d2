package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_NOT_FOUND;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.Streams;
import dev.troth.core.rules.Feature;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.UnforwardedOutcome;
import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.InboxState;
import dev.troth.ledger.stream.Receipts;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.ForwardOutcome;
import dev.troth.proto.ForwardedOutcome;
import dev.troth.proto.LearnedOutcome;
import dev.troth.proto.OutcomeRequest;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.Receipt;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a member that has abandoned a round the home's certified outcome, from any member that has it. That outcome
 * lists only its receiver's pledges, so it changes what the round reports, and no pledge or hold.
 */
public final class OutcomeForwarding {
    private static final int MAX_LISTED_COUNT = 64;

    private final String organizationId;
    private final EventLog log;
    private final Streams streams;
    private final ParticipationHost participations;

    public OutcomeForwarding(String organizationId, EventLog log, Streams streams, ParticipationHost participations) {
        this.organizationId = organizationId;
        this.log = log;
        this.streams = streams;
        this.participations = participations;
    }

    /** Call it when this organization abandons {@code round} without its outcome. */
    public void requestOutcome(Participation round, List<String> peerIds) {
        sendMessage(
                round,
                peerIds,
                StreamMessage.newBuilder()
                        .setOutcomeRequest(OutcomeRequest.newBuilder().setHomeId(round.getHomeId())));
    }

    /** Stores the request until this organization has the outcome. It ignores a round that was not announced here. */
    public void handleRequest(InboundMessage inbound) throws InvalidMessageException {
        Participation round = participations.getTable().find(inbound.roundId());
        if (round == null || round.getOutcomeRequestedBy().contains(inbound.sender())) {
            return;
        }
        AudienceMessages.checkSender(round, inbound);
        participations.recordEvent(
                round,
                HomeMessages.createEvent(inbound)
                        .setOutcomeRequestedBy(inbound.sender())
                        .build());
    }

    /** Returns the oldest few outcomes for which {@link #forwardOutcome} is due. */
    public List<UnforwardedOutcome> listUnforwarded() {
        return participations.listUnforwardedIds(MAX_LISTED_COUNT).stream()
                .map(roundId -> Objects.requireNonNull(participations.getTable().peek(roundId)))
                .map(round -> new UnforwardedOutcome(
                        round.getId(),
                        Objects.requireNonNull(round.getOutcomeLocation(organizationId)),
                        round.hasLearnedOutcome()))
                .toList();
    }

    /** Answers the round's requests, and returns null or a refusal. A repetition does nothing. */
    public @Nullable CommandResult forwardOutcome(Caller caller, ForwardOutcome command, Federation federation) {
        if (!caller.getSubject().isEmpty()) {
            return Refusals.denyPermission(caller, "forward an outcome");
        }
        Participation round = Identifiers.isValidId(command.getRoundId())
                ? participations.getTable().find(command.getRoundId())
                : null;
        if (round == null || !round.knowsOutcome()) {
            return Refusals.refuse(ERROR_CODE_NOT_FOUND, "round_id names no round that has an outcome here");
        }
        if (round.getOutcomeRequestedBy().isEmpty()) {
            return null;
        }
        if (!command.getReceipt().isEmpty()) {
            try {
                verifyOutcome(round, parseReceipt(command.getReceipt()), federation);
            } catch (InvalidMessageException e) {
                return Refusals.refuse(ERROR_CODE_INVALID_ARGUMENT, e.getReason());
            }
            sendMessage(
                    round,
                    round.getOutcomeRequestedBy(),
                    StreamMessage.newBuilder()
                            .setForwardedOutcome(ForwardedOutcome.newBuilder()
                                    .setHomeId(round.getHomeId())
                                    .setReceipt(command.getReceipt())));
        }
        participations.recordEvent(
                round, ParticipationEvent.newBuilder().setOutcomeForwarded(true).build());
        return null;
    }

    /** Takes the first valid answer. The others cost no verification. */
    public void handleOutcome(InboundMessage inbound, InboxState inbox) throws InvalidMessageException {
        Participation round = participations.getTable().find(inbound.roundId());
        if (round == null || !round.isAbandoned()) {
            throw new InvalidMessageException("the outcome of round " + inbound.roundId() + " was not requested");
        }
        AudienceMessages.checkSender(round, inbound);
        if (round.hasLearnedOutcome()) {
            return;
        }
        Receipt receipt = parseReceipt(inbound.message().getForwardedOutcome().getReceipt());
        OutcomeSummary summary = verifyOutcome(round, receipt, inbox.getFederation());
        checkKeyHistory(round.getHomeId(), receipt.getBatch().getKeyHistoryList(), inbox);
        Resolutions.checkSummary(summary);
        if (summary.getUnknownFields().getSerializedSize() > 0) {
            throw new InvalidMessageException("the summary in receipt has an unknown field");
        }
        participations.recordEvent(
                round,
                HomeMessages.createEvent(inbound)
                        .setOutcomeLearned(LearnedOutcome.newBuilder()
                                .setSummary(summary)
                                .setLocation(inbound.getLocation().toBuilder().setHeight(log.getHeight())))
                        .build());
    }

    private void sendMessage(Participation round, List<String> peerIds, StreamMessage.Builder message) {
        AudienceMessages.sendToParticipants(
                streams, log.getRules(), Feature.OUTCOME_FORWARDING, round, peerIds, message);
    }

    /**
     * Rejects a receipt that the home's retired keys could have forged. The home sends an outcome to its whole audience, so
     * an epoch that had ended here without one has none. Its later epochs can have one that was discarded here.
     */
    private void checkKeyHistory(String homeId, List<Certificate> keyHistory, InboxState inbox)
            throws InvalidMessageException {
        long minEpoch = streams.getRetirementKeyEpoch(homeId);
        if (keyHistory.size() < minEpoch) {
            throw new InvalidMessageException("receipt has key_epoch=" + keyHistory.size() + ", but " + homeId
                    + " had reached key_epoch=" + minEpoch + " without that outcome");
        }
        List<Certificate> knownHistory = inbox.getKeyHistory(homeId);
        for (int epoch = 0; epoch < Math.min(keyHistory.size(), knownHistory.size()); epoch++) {
            if (!keyHistory
                    .get(epoch)
                    .getHeader()
                    .equals(knownHistory.get(epoch).getHeader())) {
                throw new InvalidMessageException(
                        "receipt has another end of key_epoch=" + epoch + " than the stream from " + homeId);
            }
        }
    }

    private static Receipt parseReceipt(ByteString receipt) throws InvalidMessageException {
        try {
            return Protobufs.parse(Receipt.parser(), receipt, "receipt");
        } catch (VerificationException _) {
            throw new InvalidMessageException("receipt does not parse as a Receipt");
        }
    }

    /** Checks only the certificate. A forwarder that refused a summary from its own archive would retry indefinitely. */
    private static OutcomeSummary verifyOutcome(Participation round, Receipt receipt, Federation federation)
            throws InvalidMessageException {
        VerifiedMessage verified;
        try {
            verified = Receipts.verify(federation, receipt);
        } catch (VerificationException _) {
            // The exception's text is not part of the rules, so it stays out of the log.
            throw new InvalidMessageException("receipt does not verify with the keys of its signer");
        }
        StreamMessage message = verified.message();
        if (!verified.sender().equals(round.getHomeId())
                || !message.getRoundName().equals(round.getName())
                || !message.hasOutcome()) {
            throw new InvalidMessageException("receipt does not certify the outcome of round " + round.getId());
        }
        return message.getOutcome().getSummary();
    }
}
