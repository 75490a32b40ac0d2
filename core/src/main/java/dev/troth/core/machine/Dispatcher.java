package dev.troth.core.machine;

import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_CLOSE;

import dev.troth.core.actor.BystanderSummaries;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.actor.Inbound;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.PlainAcknowledgements;
import dev.troth.core.actor.PlainApplied;
import dev.troth.core.actor.ScannedOutcome;
import dev.troth.core.escrow.Participation;
import dev.troth.core.organization.OrganizationHost;
import dev.troth.core.owner.effect.ClosureReader;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Routes the messages, commands and timers of one block to the actors. */
final class Dispatcher {
    /**
     * For each offer and command. A round is evaluated a few times, so with less than this, large blocks would add timer
     * work faster than they do it. Votes earn none: they come in bursts, which would make the longest blocks longer still.
     */
    private static final long TIMER_WORK_PER_INPUT = 4;

    /** A common deadline's further work ends at this size of a batch, so that the batch stays far below the largest slice. */
    private static final int MAX_EXTENDED_BATCH_BYTES = 4 << 20;

    /** Monitoring and warnings do this part of their work while a common deadline's rounds are due, so neither starves. */
    private static final int CLOSING_WORK_DIVISOR = 10;

    private final Actors actors;
    private final PreparedInput input;
    private final InputPrefetcher prefetcher;
    private final FlowController flow;
    private final ClosureReader localClosures;
    private final boolean usesPlainOutcomes;

    /** Of the local outcomes that are not delivered yet. */
    private int prefetchedOutcomeCount;

    /** Only a mutation point reads it. */
    private boolean hasRejectedOutcome;

    Dispatcher(Actors actors, PreparedInput input, FlowController flow, boolean usesPlainOutcomes) {
        this.usesPlainOutcomes = usesPlainOutcomes;
        localClosures = new ClosureReader(actors.organizationId);
        this.flow = flow;
        this.actors = actors;
        this.input = input;
        prefetcher = new InputPrefetcher(actors);
    }

    void deliverMessages() {
        actors.escrow.beginBlock(input.countOffersAndCommands());
        for (PreparedInput.Messages delivery : input.deliveries) {
            actors.streams.recordReceived(
                    delivery.delivery(),
                    delivery.needsAcknowledgement(),
                    actors.log.getTimeMillis(),
                    actors.log.getRules());
            if (actors.streams.isRetired(delivery.delivery().sender())) {
                continue;
            }
            for (int index = 0; index < delivery.messages().size(); index++) {
                prefetcher.prefetchMessages(Prefetcher.getGroupAt(delivery.messages(), index));
                deliverMessage(delivery.messages().get(index));
                if (Mutation.CLOSURE_DISCARDED_AFTER_DEFECT.isActive() && hasRejectedOutcome) {
                    break;
                }
            }
        }
    }

    List<List<CommandResult>> executeCommands() {
        List<List<CommandResult>> results = new ArrayList<>(input.batches.size());
        for (PreparedInput.Commands batch : input.batches) {
            List<CommandResult> batchResults = new ArrayList<>(batch.commands().size());
            for (PreparedInput.CheckedCommand checked : batch.commands()) {
                prefetcher.prefetchCommands(Prefetcher.getGroupAt(batch.commands(), batchResults.size()));
                ApiError defect = checked.defect();
                batchResults.add(
                        defect == null
                                ? executeCommand(batch.caller(), checked.command())
                                : new CommandResult.Refused(defect));
            }
            results.add(batchResults);
        }
        actors.escrow.sendAcknowledgements();
        deliverLocalMessages();
        return results;
    }

    void fireTimers() {
        if (actors.getNextSummaryMillis() <= actors.log.getTimeMillis()) {
            actors.summaries.applyDue(actors.log.getTimeMillis(), input.getTimerWork(), this::deliverOutcome);
        }
        actors.registry.runPendingSteps(input.inbox.getFederation());
        deliverLocalMessages();
        if (input.block.getCheckpoint() || actors.organization.getRetirements().findRetiringId() != null) {
            actors.summaries.applyAll(this::deliverOutcome);
        }
        if (actors.organization.getRetirements().findRetiringId() != null) {
            if (actors.log.getRules().has(Feature.OUTCOME_FORWARDING)) {
                actors.streams.recordRetirementEpochs(input.inbox);
            }
            RetirementSteps.endWaits(actors, input.getTimerWork());
            deliverLocalMessages();
        }
        if (actors.getNextHoldEndMillis() <= actors.log.getTimeMillis()) {
            actors.escrow.endDueHolds(input.getTimerWork());
        }
        actors.escrow.declineDueEffects(StateMachine.DEFAULT_TIMER_WORK);
        actors.escrow.expireAcknowledgements(StateMachine.DEFAULT_TIMER_WORK);
        actors.escrow.getPools().monitorHolders();
        exchangeLocalMessages();
        long cancelledPledgeCount = actors.rounds.takeCancelledPledgeCount();
        actors.rounds.advanceDeadlines(input.isBehindStall());
        if (input.isBehindStall()) {
            fireSuspendableTimers();
            // The requests of earlier blocks had not left at this block's time, so no closing round may time out.
            actors.rounds.getScheduler().fireNoticeTimers(StateMachine.DEFAULT_TIMER_WORK);
            exchangeLocalMessages();
        } else {
            long remainingWork = fireRoundTimers(cancelledPledgeCount);
            if (actors.rounds.yieldGrants()) {
                exchangeLocalMessages();
                // The reports of the home's own resources have woken rounds.
                fireWaves(remainingWork);
            }
            actors.rounds.getClosures().flushClosures();
            actors.rounds.probeDuringBacklog(actors.organization.getOrganizationIds());
            actors.probes.getRefresher().sendDueProbes();
            long warningWork = actors.rounds.isClosingDue()
                    ? Math.ceilDiv(input.getTimerWork(), CLOSING_WORK_DIVISOR)
                    : input.getTimerWork();
            actors.rounds.getWarnings().fireTimers(warningWork);
            actors.escrow.monitorHomes(warningWork);
        }
        sendPoolMessages();
        actors.escrow.getLossReports().reportLosses(actors.organization.getRetirements()::listActivePeers);
        actors.escrow.pruneCommitments();
    }

    /** The answers that a common deadline awaits are fresh at this block's time, and may no longer be after the stall. */
    private void fireSuspendableTimers() {
        long remainingWork = Integer.toUnsignedLong(input.block.getCommonDeadlineWork());
        for (long deadlineMillis :
                actors.rounds.getCommonDeadlines().listDecidableBehindStall(actors.log.getTimeMillis())) {
            long work = 1;
            while (work > 0 && remainingWork > 0 && mayExtendBatches()) {
                work = actors.rounds
                        .getScheduler()
                        .fireSuspendableTimers(deadlineMillis, Math.min(remainingWork, input.getTimerWork()));
                remainingWork -= work;
                if (work > 0) {
                    exchangeLocalMessages();
                }
            }
        }
    }

    private boolean mayExtendBatches() {
        return actors.streams.getLargestBatchBytes()
                                + actors.rounds.getClosures().getPendingBytes()
                        < MAX_EXTENDED_BATCH_BYTES
                || Mutation.UNBOUNDED_COMMON_DEADLINE.isActive();
    }

    /** Returns the unused work, without that for a common deadline. */
    private long fireRoundTimers(long cancelledPledgeCount) {
        long baseWork = input.getTimerWork();
        long unusedWork =
                fireWaves(baseWork + TIMER_WORK_PER_INPUT * input.countOffersAndCommands() - cancelledPledgeCount);
        long remainingWork = unusedWork + Integer.toUnsignedLong(input.block.getCommonDeadlineWork());
        while (remainingWork > 0
                && hasDueRound()
                && actors.rounds.getCommonDeadlines().hasPendingRounds()
                && mayExtendBatches()) {
            remainingWork -= actors.rounds.getScheduler().fireTimers(Math.min(remainingWork, baseWork));
            exchangeLocalMessages();
        }
        if (hasDueRound() && actors.log.getRules().has(Feature.RECENT_TIMERS)) {
            actors.rounds.getScheduler().fireRecentTimers(baseWork);
            exchangeLocalMessages();
        }
        return unusedWork;
    }

    /** A resource sees all the requests of a wave of timers before it grants any. Returns the unused work. */
    private long fireWaves(long workLimit) {
        long remainingWork = workLimit;
        while (remainingWork > 0 && hasDueRound()) {
            remainingWork -= actors.rounds.getScheduler().fireTimers(remainingWork);
            exchangeLocalMessages();
        }
        return remainingWork;
    }

    private boolean hasDueRound() {
        return actors.rounds.getScheduler().getNextTimerMillis() <= actors.log.getTimeMillis();
    }

    /** Returns whether there was a message. */
    boolean deliverLocalMessages() {
        boolean delivered = false;
        Inbound inbound;
        while ((inbound = actors.streams.pollLocalMessage()) != null) {
            PreparedInput.Message message = new PreparedInput.Message(inbound, null).pairWithEntry(localClosures);
            if (message != null) {
                deliverMessage(message);
            } else if (--prefetchedOutcomeCount <= 0) {
                prefetchedOutcomeCount = prefetcher.prefetchLocalOutcomes(actors.streams.getLocalMessages());
            }
            delivered = true;
        }
        return delivered;
    }

    private void exchangeLocalMessages() {
        deliverLocalMessages();
        do {
            actors.rounds.getPools().exchangeOwnRequests();
            deliverLocalMessages();
            actors.escrow.grantLocks();
        } while (deliverLocalMessages());
    }

    /** Sends each peer at most one request and one report for each deadline. They follow the block's outcomes. */
    private void sendPoolMessages() {
        if (!actors.log.getRules().has(Feature.POOLED_GRANTS)) {
            return;
        }
        actors.rounds.getPools().sendRequests();
        exchangeLocalMessages();
        actors.escrow.getPools().sendReports(/* includesPeers= */ true);
    }

    private void deliverMessage(PreparedInput.Message message) {
        switch (message.inbound()) {
            case Inbound offer when message.defect() == null && RegistrySteps.tryRefuseOffer(actors, offer) -> {}
            case InboundMessage parsed when message.defect() != null -> rejectMessage(parsed, message.defect());
            case InboundMessage parsed -> {
                ClosureEntry entry = message.entry();
                if (entry != null
                        && parsed.sender().equals(actors.organizationId)
                        && tryApplyOutcome(
                                new ScannedOutcome(
                                        parsed.sender(),
                                        parsed.sequence(),
                                        parsed.roundId(),
                                        parsed.message().getOutcome().getSummary(),
                                        entry),
                                actors.log.getHeight())) {
                    return;
                }
                applySummariesBefore(parsed);
                deliverParsedMessage(parsed, entry);
            }
            case ScannedOutcome outcome -> deliverOutcome(outcome, actors.log.getHeight());
            case BystanderSummaries summaries ->
                actors.summaries.addSummaries(
                        summaries, actors.log.getHeight(), actors.log.getTimeMillis(), this::deliverOutcome);
            case PlainApplied applied -> {
                if (!actors.rounds.tryRecordApplied(applied)) {
                    deliverParsedMessage(applied.parseMessage(), null);
                }
            }
            case PlainAcknowledgements acknowledgements -> {
                if (!usesPlainOutcomes || !actors.rounds.tryRecordAcknowledgements(acknowledgements)) {
                    deliverParsedMessage(acknowledgements.parseMessage(), null);
                }
            }
            case FastPathPledgeMessage plain -> {
                if (!(plain.isOffer()
                        ? actors.rounds.tryAcceptOffer(plain)
                        : actors.escrow.tryApplyAcceptance(plain))) {
                    deliverParsedMessage(plain.parseMessage(), null);
                }
            }
        }
    }

    private void deliverOutcome(ScannedOutcome outcome, long receivedHeight) {
        if (tryApplyOutcome(outcome, receivedHeight)) {
            return;
        }
        InboundMessage summary = outcome.parseMessage();
        if (outcome.entry() != null) {
            deliverParsedMessage(summary, outcome.entry());
            return;
        }
        try {
            actors.escrow.handleSummary(summary, receivedHeight);
            flow.onMessageDelivered(summary);
        } catch (InvalidMessageException e) {
            rejectMessage(summary, e.getReason());
        }
    }

    private boolean tryApplyOutcome(ScannedOutcome outcome, long receivedHeight) {
        Participation round = usesPlainOutcomes ? actors.escrow.tryApplyOutcome(outcome, receivedHeight) : null;
        if (round != null) {
            flow.onOutcomeApplied(round);
        }
        return round != null;
    }

    /** Applies the sender's postponed summaries if {@code inbound} may be valid only after one of them. */
    private void applySummariesBefore(InboundMessage inbound) {
        if (actors.summaries.isEmpty() || Mutation.MESSAGE_PASSES_POSTPONED_SUMMARY.isActive()) {
            return;
        }
        StreamMessage message = inbound.message();
        boolean isDependent = switch (message.getKindCase()) {
            case ANNOUNCE ->
                !actors.participations.hasCapacityFor(
                        inbound.sender(),
                        message.getAnnounce().getTerms(),
                        actors.organization.getOrganizationIds().size());
            case NOTICE, WARNING, STAND_DOWN -> {
                Participation round = actors.participations.getTable().findResident(inbound.roundId());
                yield round != null && round.getOutcome() == null;
            }
            default -> false;
        };
        if (isDependent) {
            actors.summaries.applyAllOfHome(inbound.sender(), this::deliverOutcome);
        }
    }

    private void deliverParsedMessage(InboundMessage inbound, @Nullable ClosureEntry entry) {
        StreamMessage message = inbound.message();
        try {
            if (entry != null) {
                actors.escrow.handleClosureEntry(inbound, entry);
            } else if (InputPreparer.isAddressedToHome(message)) {
                actors.rounds.handleMessage(inbound);
            } else if (message.hasPoolRequests()) {
                actors.escrow.getPools().handleRequests(inbound.sender(), message.getPoolRequests());
            } else if (message.hasPoolReports()) {
                actors.rounds.getPools().handleReports(inbound.sender(), message.getPoolReports());
            } else if (message.hasProbe()) {
                actors.probes.answerProbe(inbound);
            } else if (message.hasProbeAnswer()) {
                actors.probes.recordAnswer(inbound);
                actors.rounds.handleProbeAnswer(inbound);
            } else if (message.hasAnnounce()) {
                actors.participations.handleAnnounce(
                        inbound,
                        input.retiredRoundIds,
                        actors.organization.getOrganizationIds().size());
            } else if (message.getControl() == STREAM_CONTROL_CLOSE
                    && actors.log.getRules().has(Feature.RETIREMENT)) {
                actors.organization.getRetirements().handleClose(inbound.sender());
            } else if (message.hasRegistry()) {
                actors.registry.handleMessage(
                        inbound, input.inbox.getFederation().getId());
            } else if (message.hasAbandoned()) {
                actors.escrow.handleAbandonment(inbound, inbound.sender().equals(actors.organizationId));
            } else if (message.hasLossReport()) {
                actors.escrow.getLossReports().handleReport(inbound);
            } else if (message.hasOutcomeRequest()) {
                actors.forwarding.handleRequest(inbound);
            } else if (message.hasForwardedOutcome()) {
                actors.forwarding.handleOutcome(inbound, input.inbox);
            } else if (!message.hasControl() && !message.hasAdmitted()) {
                actors.escrow.handleMessage(inbound);
            }
            flow.onMessageDelivered(inbound);
        } catch (InvalidMessageException e) {
            rejectMessage(inbound, e.getReason());
        }
    }

    private void rejectMessage(InboundMessage inbound, String reason) {
        actors.organization.recordInvalidMessage(inbound, reason);
        hasRejectedOutcome |= inbound.message().hasOutcome();
        if (inbound.message().hasOffer() || inbound.message().hasWithdraw()) {
            actors.rounds.refuseInvalidRequest(inbound, reason);
        }
    }

    private CommandResult executeCommand(Caller caller, Command command) {
        ApiError unauthenticated = actors.organization.checkCaller(caller);
        // The exceptions take effect before the fold sees them, so their events must be logged.
        if (unauthenticated != null
                && (!command.hasAddOrganization() || actors.log.getRules().has(Feature.AUTHENTICATED_ADMISSIONS))
                && !command.hasRecordOperatorAction()) {
            return new CommandResult.Refused(unauthenticated);
        }
        ApiError overload =
                actors.escrow.chargeRetiredRows(caller, command, getNamedRoundId(command), input.storedNames);
        if (overload != null) {
            return new CommandResult.Refused(overload);
        }
        CommandResult result = routeCommand(caller, command);
        if (result instanceof CommandResult.Refused(ApiError error) && belongsInOrganizationLog(error.getCode())) {
            actors.organization.recordRefusal(caller, command, error);
            if (command.hasWithdrawPledge()) {
                result = new CommandResult.Refused(
                        actors.escrow.selectWithdrawalError(command.getWithdrawPledge(), input.storedNames, error));
            }
        }
        deliverLocalMessages();
        return result;
    }

    /** Returns the id of the round that {@code command} looks up, or an empty string. */
    private String getNamedRoundId(Command command) {
        if (command.hasEndRound()) {
            return command.getEndRound().getRoundId();
        }
        if (!command.hasOpenRound()) {
            return command.hasCancelRound()
                    ? command.getCancelRound().getRoundId()
                    : command.getSubmitPledge().getRoundId();
        }
        String roundId =
                Identifiers.join(actors.organizationId, command.getOpenRound().getName());
        return actors.participations.getTable().isResident(roundId) || input.retiredRoundIds.contains(roundId)
                ? roundId
                : "";
    }

    private CommandResult routeCommand(Caller caller, Command command) {
        OrganizationHost organization = actors.organization;
        return switch (command.getKindCase()) {
            case SUBMIT_PLEDGE ->
                actors.escrow.submitPledge(
                        caller,
                        command.getSubmitPledge(),
                        input.storedNames,
                        organization.getOrganizationIds(),
                        homeId -> checkOffer(homeId, caller, command.getSubmitPledge()));
            case WITHDRAW_PLEDGE ->
                actors.escrow.withdrawPledge(caller, command.getWithdrawPledge(), input.storedNames);
            case REPORT_DELIVERY ->
                actors.escrow.reportDelivery(caller, command.getReportDelivery(), input.storedNames);
            case RESPOND_TO_EFFECT ->
                actors.escrow.respondToEffect(caller, command.getRespondToEffect(), input.storedNames);
            case PUT_RESOURCE ->
                actors.escrow.putResource(
                        caller,
                        Identifiers.join(
                                actors.organizationId, command.getPutResource().getName()),
                        command.getPutResource());
            case DELETE_RESOURCE ->
                actors.escrow.deleteResource(
                        caller,
                        Identifiers.join(
                                actors.organizationId,
                                command.getDeleteResource().getName()),
                        command.getDeleteResource().getIfVersion());
            case OPEN_ROUND ->
                describeRound(
                        RegistrySteps.openRound(actors, caller, command.getOpenRound(), input.retiredRoundIds),
                        Identifiers.join(
                                actors.organizationId, command.getOpenRound().getName()));
            case CANCEL_ROUND ->
                describeRound(
                        actors.rounds.cancelRound(
                                caller, command.getCancelRound().getRoundId()),
                        command.getCancelRound().getRoundId());
            case END_ROUND ->
                describeRound(
                        actors.rounds.endRound(caller, command.getEndRound()),
                        command.getEndRound().getRoundId());
            case REGISTER_TOKEN -> organization.registerToken(caller, command.getRegisterToken());
            case REVOKE_TOKEN -> organization.revokeToken(caller, command.getRevokeToken());
            case CHANGE_KEY_SET -> organization.changeKeySet(caller, command.getChangeKeySet());
            case ADD_ORGANIZATION -> organization.addOrganization(caller, command.getAddOrganization());
            case RECORD_OPERATOR_ACTION -> organization.recordOperatorAction(caller, command.getRecordOperatorAction());
            case RETIRE_ORGANIZATION ->
                organization
                        .getRetirements()
                        .retireOrganization(
                                caller, command.getRetireOrganization(), () -> RetirementSteps.findObligation(actors));
            case FORWARD_OUTCOME ->
                describeRound(
                        actors.forwarding.forwardOutcome(
                                caller, command.getForwardOutcome(), input.inbox.getFederation()),
                        command.getForwardOutcome().getRoundId());
            case REGISTRY -> actors.registry.executeCommand(caller, command.getRegistry(), input.inbox.getFederation());
            case PROPOSE_DAY, END_DAY_SEARCH -> {
                String roundId = command.hasProposeDay()
                        ? command.getProposeDay().getRoundId()
                        : command.getEndDaySearch().getRoundId();
                yield describeRound(actors.rounds.continueSearch(caller, roundId, command), roundId);
            }
            case KIND_NOT_SET -> throw new InvariantViolation("an empty command passed validation");
        };
    }

    private @Nullable ApiError checkOffer(String homeId, Caller caller, SubmitPledgeRequest request) {
        ApiError refusal = RegistrySteps.checkPledge(actors, homeId, request);
        return refusal != null ? refusal : flow.checkOffer(homeId, caller.getSubject(), request.getTerms());
    }

    private CommandResult describeRound(@Nullable CommandResult refusal, String roundId) {
        if (refusal != null) {
            return refusal;
        }
        // The view includes the home's own participation, which learns of the change by a message.
        deliverLocalMessages();
        return new CommandResult.OfRound(RoundSnapshot.summarize(
                actors, Objects.requireNonNull(actors.participations.getTable().find(roundId))));
    }

    /** Every conflict is logged. The other conflicts are refused pledges and terms, which their resource's log holds. */
    private static boolean belongsInOrganizationLog(ErrorCode code) {
        return switch (code) {
            case ERROR_CODE_ID_CONFLICT,
                    ERROR_CODE_INVALID_STATE,
                    ERROR_CODE_DEADLINE_PASSED,
                    ERROR_CODE_ROUND_DECIDED -> true;
            default -> false;
        };
    }
}
