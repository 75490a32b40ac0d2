package dev.troth.core.machine;

import static dev.troth.proto.StreamControl.STREAM_CONTROL_ACKNOWLEDGE;
import static dev.troth.proto.StreamMessage.KindCase.ACTIVATE;
import static dev.troth.proto.StreamMessage.KindCase.APPLIED;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRM;
import static dev.troth.proto.StreamMessage.KindCase.CONFIRMED;
import static dev.troth.proto.StreamMessage.KindCase.PREPARE;
import static dev.troth.proto.StreamMessage.KindCase.VOTES;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.PlainPledgeScanner;
import dev.troth.core.clearing.ConditionReferences;
import dev.troth.core.owner.effect.ClosureReader;
import dev.troth.core.owner.effect.DeliveryScanner;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WireSchema;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.core.validation.Defaults;
import dev.troth.core.validation.Validation;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.ApiError;
import dev.troth.proto.Block;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeNameRow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The work on one block that needs no actor state, and therefore runs off the fold thread. */
final class InputPreparer {
    private static final Parser<StreamMessage> PARSER = DiscardUnknownFieldsParser.wrap(StreamMessage.parser());

    private static final Function<Rules, WireSchema> SCHEMAS = WireSchema.createAll(StreamMessage.getDescriptor());

    private final String organizationId;
    private final WireSchema schema;
    /** Null if the rules know no {@code terms_hash}, which each plain message has. */
    private final @Nullable PlainPledgeScanner scanner;

    private final boolean scansApplied;
    private final boolean scansOutcomes;
    private final List<String> pledgeNames = new ArrayList<>();
    private final List<String> newRoundIds = new ArrayList<>();

    private InputPreparer(String organizationId, Rules rules) {
        this.schema = SCHEMAS.apply(rules);
        this.organizationId = organizationId;
        scansApplied = rules.has(Feature.HASHED_APPLIED);
        scansOutcomes = rules.has(Feature.POSTPONED_SUMMARIES);
        scanner = rules.has(Feature.CERTIFIED_TERMS) ? new PlainPledgeScanner(organizationId) : null;
    }

    static PreparedInput prepare(
            String organizationId,
            StateReader store,
            long height,
            Block block,
            List<Delivery> deliveries,
            InboxState inbox,
            long storedHeight) {
        InputPreparer preparer = new InputPreparer(organizationId, Rules.decode(block.getRulesVersion()));
        List<PreparedInput.Messages> messages =
                deliveries.stream().map(preparer::prepareDelivery).toList();
        List<PreparedInput.Commands> batches = block.getCommandBatchesList().stream()
                .map(preparer::prepareBatch)
                .toList();
        return new PreparedInput(
                height,
                block,
                inbox,
                storedHeight,
                messages,
                batches,
                Table.PLEDGE_NAME.findRows(
                        store,
                        PledgeNameRow.parser(),
                        preparer.pledgeNames,
                        new RefusedTerms(batches)::shareOrDropTerms),
                // A home's participation retires no later than its round actor, so this table covers both.
                Table.RETIRED_PARTICIPATION.findExistingIds(store, preparer.newRoundIds));
    }

    static boolean isAddressedToHome(StreamMessage message) {
        return switch (message.getKindCase()) {
            case OFFER,
                    WITHDRAW,
                    VOTES,
                    RECALL,
                    APPLIED,
                    EFFECT_REPORT,
                    EFFECTS_ACKNOWLEDGED,
                    CONFIRMED,
                    ACTIVATED,
                    GRANT_REPORTS,
                    DELIVERY_REPORT,
                    VALIDITY_REPORT,
                    PARTICIPANT_RETIRED,
                    STAND_DOWN_CONFIRMED -> true;
            case ANNOUNCE,
                    PLEDGE_ANSWER,
                    WITHDRAW_ANSWER,
                    PREPARE,
                    RELEASE_LOCKS,
                    CONDITION_INPUTS,
                    PRECOMMIT,
                    OUTCOME,
                    CLOSURE_ENTRY,
                    ACTIVATE,
                    CONFIRM,
                    NOTICE,
                    WARNING,
                    CONDITIONAL_KW,
                    STANDBY_CALL,
                    STANDBY_RELEASE,
                    STAND_DOWN,
                    ACKNOWLEDGEMENT_TIMEOUT,
                    ABANDONED,
                    LOSS_REPORT,
                    OUTCOME_REQUEST,
                    FORWARDED_OUTCOME,
                    RETIREMENT_DECLINES,
                    ADMITTED,
                    REGISTRY,
                    GRANT_REQUESTS,
                    POOL_REQUESTS,
                    POOL_REPORTS,
                    CONTROL,
                    PROBE,
                    PROBE_ANSWER,
                    KIND_NOT_SET -> false;
        };
    }

    private static boolean isPoolMessage(StreamMessage message) {
        return message.hasPoolRequests() || message.hasPoolReports();
    }

    private PreparedInput.Messages prepareDelivery(Delivery delivery) {
        List<PreparedInput.Message> messages =
                new ArrayList<>(delivery.messages().size());
        // Each accepted pledge refers to its sender, and one instance per organization makes comparing them cheap.
        String sender = delivery.sender().intern();
        boolean needsAcknowledgement = false;
        ClosureReader closures = new ClosureReader(sender);
        DeliveryScanner outcomes = scansOutcomes
                ? new DeliveryScanner(
                        sender,
                        delivery.firstSequence(),
                        delivery.messages(),
                        closures,
                        outcome -> messages.add(new PreparedInput.Message(outcome, null)))
                : null;
        for (int index = 0; index < delivery.messages().size(); index++) {
            if (outcomes != null && outcomes.tryRead(index)) {
                needsAcknowledgement = true;
                continue;
            }
            long sequence = delivery.firstSequence() + index;
            Inbound plain =
                    scanner == null ? null : scanner.scanMessage(sender, sequence, null, delivery.messages(), index);
            if (plain == null && scanner != null && scansApplied) {
                plain = scanner.scanApplied(sender, sequence, null, delivery.messages(), index);
                plain = plain != null
                        ? plain
                        : scanner.scanAcknowledgements(sender, sequence, delivery.messages(), index);
            }
            PreparedInput.Message message = plain != null
                    ? new PreparedInput.Message(plain, null)
                    : prepareMessage(sender, sequence, delivery.messages(), index);
            needsAcknowledgement |= !(message.inbound() instanceof InboundMessage parsed
                    && parsed.message().getControl() == STREAM_CONTROL_ACKNOWLEDGE);
            cacheHashCode(message.inbound().roundId());
            PreparedInput.Message paired = message.pairWithEntry(closures);
            if (paired != null) {
                messages.add(paired);
            }
        }
        for (InboundMessage entry : closures.listUnpairedEntries()) {
            messages.add(new PreparedInput.Message(entry, "no summary follows the closure entry in its delivery"));
        }
        return new PreparedInput.Messages(delivery, messages, needsAcknowledgement);
    }

    private PreparedInput.Message prepareMessage(String sender, long sequence, PackedBytes batch, int index) {
        StreamMessage message;
        try {
            message = schema.canHideContent()
                    ? PARSER.parseFrom(schema.hideNewerContent(batch.get(index)))
                    : PARSER.parseFrom(batch.getArray(), batch.getOffset(index), batch.getLength(index));
        } catch (InvalidProtocolBufferException _) {
            // The library's text is not part of the rules, so it stays out of the log.
            InboundMessage empty = new InboundMessage(sender, sequence, "", StreamMessage.getDefaultInstance());
            return new PreparedInput.Message(empty, "the bytes are not a StreamMessage");
        }
        String roundId = resolveRoundId(sender, message);
        InboundMessage inbound = new InboundMessage(sender, sequence, roundId, message);
        String defect = findDefect(inbound, batch.getLength(index));
        if (defect == null && message.hasAnnounce()) {
            newRoundIds.add(roundId);
        }
        cacheHashCode(message.getOffer().getName());
        return new PreparedInput.Message(inbound, defect);
    }

    private static @Nullable String findDefect(InboundMessage inbound, int byteCount) {
        StreamMessage message = inbound.message();
        // Parts of a message are copied into events and rows, which must not carry content that no rule has checked.
        if (message.getSerializedSize() != byteCount) {
            return "the message has an unknown field or a non-minimal encoding";
        }
        if (message.hasParticipantRetired() || message.hasAdmitted()) {
            return "an organization sends kind=" + message.getKindCase() + " only to itself";
        }
        if (message.hasRegistry()) {
            ApiError error = Validation.validateRegistryMessage(message.getRegistry(), inbound.sender());
            return error == null ? null : error.getMessage();
        }
        if (message.getFreshnessCount() > 0 || !message.getApplied().getHomeId().isEmpty()) {
            return "an organization sends freshness and applied.home_id only to itself";
        }
        if (inbound.roundId().isEmpty()
                && !message.hasControl()
                && !message.hasProbe()
                && !message.hasProbeAnswer()
                && !isPoolMessage(message)) {
            return "round_name is not a valid name";
        }
        ApiError error = switch (message.getKindCase()) {
            case OFFER -> Validation.validateOffer(message.getOffer(), inbound.sender());
            case ANNOUNCE -> Validation.validateRoundTerms(message.getAnnounce().getTerms());
            default -> null;
        };
        return error == null ? null : error.getMessage();
    }

    private PreparedInput.Commands prepareBatch(CommandBatch batch) {
        List<PreparedInput.CheckedCommand> commands = new ArrayList<>(batch.getCommandsCount());
        for (Command command : batch.getCommandsList()) {
            ApiError defect = Validation.validateCommand(command, organizationId);
            if (defect == null) {
                collectKeys(command);
            }
            commands.add(new PreparedInput.CheckedCommand(defect == null ? canonicalize(command) : command, defect));
        }
        return new PreparedInput.Commands(batch.getCaller(), commands);
    }

    private void collectKeys(Command command) {
        switch (command.getKindCase()) {
            case SUBMIT_PLEDGE -> {
                pledgeNames.add(command.getSubmitPledge().getName());
                cacheHashCode(command.getSubmitPledge().getName());
                cacheHashCode(command.getSubmitPledge().getRoundId());
                cacheHashCode(command.getSubmitPledge().getTerms().getResource());
                String replacedId = command.getSubmitPledge().getTerms().getReplaces();
                if (!replacedId.isEmpty()) {
                    pledgeNames.add(Identifiers.getName(replacedId));
                }
                for (String name : ConditionReferences.listOwnPledgeNames(
                        command.getSubmitPledge().getTerms())) {
                    pledgeNames.add(name);
                }
            }
            case WITHDRAW_PLEDGE -> pledgeNames.add(command.getWithdrawPledge().getName());
            case REPORT_DELIVERY ->
                pledgeNames.add(Identifiers.getName(command.getReportDelivery().getEffectId()));
            case RESPOND_TO_EFFECT ->
                pledgeNames.add(Identifiers.getName(command.getRespondToEffect().getEffectId()));
            case OPEN_ROUND ->
                newRoundIds.add(
                        Identifiers.join(organizationId, command.getOpenRound().getName()));
            default -> {}
        }
    }

    /** A string keeps its hash code, so the fold's lookups need not compute it. */
    private static void cacheHashCode(String key) {
        var _ = key.hashCode();
    }

    private static Command canonicalize(Command command) {
        Command.Builder canonical = Command.newBuilder();
        switch (command.getKindCase()) {
            case SUBMIT_PLEDGE -> {
                SubmitPledgeRequest request = command.getSubmitPledge();
                PledgeTerms terms = Defaults.apply(request.getTerms());
                if (terms.equals(request.getTerms())) {
                    return command;
                }
                canonical.setSubmitPledge(request.toBuilder().setTerms(terms));
            }
            case OPEN_ROUND -> {
                OpenRoundRequest request = command.getOpenRound();
                canonical.setOpenRound(request.toBuilder().setTerms(Defaults.apply(request.getTerms())));
            }
            case PUT_RESOURCE -> {
                PutResourceRequest request = command.getPutResource();
                canonical.setPutResource(request.toBuilder().setTerms(Defaults.apply(request.getTerms())));
            }
            default -> {
                return command;
            }
        }
        return canonical.build();
    }

    private String resolveRoundId(String sender, StreamMessage message) {
        String namedHomeId = switch (message.getKindCase()) {
            case ABANDONED -> message.getAbandoned().getHomeId();
            case LOSS_REPORT -> message.getLossReport().getHomeId();
            case OUTCOME_REQUEST -> message.getOutcomeRequest().getHomeId();
            case FORWARDED_OUTCOME -> message.getForwardedOutcome().getHomeId();
            default -> null;
        };
        if (namedHomeId != null && !Identifiers.isValidName(namedHomeId)) {
            return "";
        }
        String homeId = Objects.requireNonNullElse(namedHomeId, isAddressedToHome(message) ? organizationId : sender);
        return Identifiers.isValidName(message.getRoundName()) ? Identifiers.join(homeId, message.getRoundName()) : "";
    }
}
