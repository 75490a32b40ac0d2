package dev.troth.core.machine;

import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_DECIDED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNAUTHENTICATED;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_CLOSE;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Refusals;
import dev.troth.core.organization.OrganizationHost;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Routes the messages, commands and timers of one block to the actors. */
final class Dispatcher {
    /**
     * The timer work of an empty block, counted in pledges. Due timers beyond it wait for the next block, so thousands of
     * simultaneous deadlines do not starve new pledges. A round's evaluation is never split.
     */
    private static final long BASE_TIMER_WORK = 10_000;

    /**
     * For each offer and command. A round is evaluated a few times, so with less than this, large blocks would add timer
     * work faster than they do it. Votes earn none: they come in bursts, which would make the longest blocks longer still.
     */
    private static final long TIMER_WORK_PER_INPUT = 4;

    // More rounds at one deadline close at a limited rate, or their outcomes would queue in the streams ahead of
    // others.
    private static final int MAX_UNPACED_ROUND_COUNT = 10_000;
    private static final long PACED_TIMER_WORK_PER_MILLI = 150;

    // While a block applies many outcomes, due timers run beside it, in addition to the work above.
    private static final long TIMER_WORK_PER_DISPOSITION = 5;
    private static final long MIN_CONCURRENT_TIMER_WORK = 250;
    private static final long MAX_CONCURRENT_TIMER_WORK = 50_000;

    /** The own offers of consecutive submissions go to the round actors in groups of this size. */
    private static final int OFFER_GROUP_SIZE = 48;

    private final Actors actors;
    private final PreparedInput input;
    private final InputPrefetcher prefetcher;
    private final HomeSide home;
    private final boolean defersOffers;

    Dispatcher(Actors actors, PreparedInput input, TaskQueue homeTasks) {
        home = new HomeSide(actors, homeTasks);
        defersOffers = actors.log.getRules().has(Feature.PARALLEL_FOLD);
        this.actors = actors;
        this.input = input;
        prefetcher = new InputPrefetcher(actors);
    }

    void deliverMessages(long discontinuityMillis) {
        List<PreparedInput.Message> toHome = new ArrayList<>();
        List<PreparedInput.Message> toParticipant = new ArrayList<>();
        List<PreparedInput.Message> remaining = new ArrayList<>();
        for (PreparedInput.Messages delivery : input.deliveries) {
            actors.streams.recordReceived(
                    delivery.delivery(),
                    delivery.needsAcknowledgement(),
                    actors.log.getTimeMillis(),
                    actors.log.getRules());
            if (actors.organization
                    .getMembership()
                    .retiredIds()
                    .contains(delivery.delivery().sender())) {
                // The leader proposed this slice before it had executed the retirement.
                continue;
            }
            toHome.addAll(delivery.toHome());
            toParticipant.addAll(delivery.toParticipant());
            remaining.addAll(delivery.remaining());
        }
        // From here until the timers, the only local messages that wait are offers.
        deliverLocalMessages();
        int timerWork = computeConcurrentTimerWork(toParticipant);
        home.setBlockWork(Math.toIntExact(input.countOffersAndCommands() + timerWork));
        home.submitMessages(toHome);
        if (timerWork > 0) {
            home.submitTimers(timerWork, discontinuityMillis);
        }
        for (int index = 0; index < toParticipant.size(); index++) {
            prefetcher.prefetchForParticipant(Prefetcher.getGroupAt(toParticipant, index));
            deliverToParticipant(toParticipant.get(index));
        }
        if (!remaining.isEmpty()) {
            home.joinOutput();
            deliverInOrder(remaining);
            if (defersOffers) {
                deliverLocalMessages();
            }
        }
    }

    /** Returns once the round actors have handled the block's messages too. */
    List<List<CommandResult>> executeCommands() {
        List<List<CommandResult>> results = new ArrayList<>(input.batches.size());
        for (PreparedInput.Commands batch : input.batches) {
            results.add(batch.runsFirst() ? executeBatch(batch) : List.of());
        }
        for (int index = 0; index < results.size(); index++) {
            if (!input.batches.get(index).runsFirst()) {
                results.set(index, executeBatch(input.batches.get(index)));
            }
        }
        finishOffers();
        return results;
    }

    /** Fires timers in waves, so that a resource sees all the requests of a wave before it grants any. */
    void fireTimers(long discontinuityMillis, long elapsedMillis) {
        exchangeLocalMessages();
        boolean isPaced = actors.log.getRules().has(Feature.FAIR_TIMERS)
                && actors.rounds.countRoundsAtNextTimer() > MAX_UNPACED_ROUND_COUNT;
        long remainingWork =
                (isPaced ? Math.clamp(PACED_TIMER_WORK_PER_MILLI * elapsedMillis, 1, BASE_TIMER_WORK) : BASE_TIMER_WORK)
                        + TIMER_WORK_PER_INPUT * input.countOffersAndCommands()
                        - actors.rounds.takeCancelledPledgeCount();
        while (remainingWork > 0 && actors.rounds.getNextTimerMillis() <= actors.log.getTimeMillis()) {
            remainingWork -= actors.rounds.fireTimers(remainingWork, discontinuityMillis);
            exchangeLocalMessages();
        }
        actors.rounds.endEvaluations(discontinuityMillis);
        if (deliverLocalMessages()) {
            exchangeLocalMessages();
        }
        actors.escrow.pruneCommitments();
    }

    /** Returns whether there was a message. */
    boolean deliverLocalMessages() {
        List<InboundMessage> messages = actors.streams.takeLocalMessages();
        boolean delivered = !messages.isEmpty();
        while (!messages.isEmpty()) {
            deliverInOrder(markValid(messages));
            messages = actors.streams.takeLocalMessages();
        }
        return delivered;
    }

    /** Returns the timer work that takes about as long as applying the outcomes among {@code toParticipant}. */
    private int computeConcurrentTimerWork(List<PreparedInput.Message> toParticipant) {
        if (!defersOffers || actors.rounds.getNextTimerMillis() > actors.log.getTimeMillis()) {
            return 0;
        }
        long work = 0;
        for (PreparedInput.Message message : toParticipant) {
            work += TIMER_WORK_PER_DISPOSITION
                    * message.inbound().message().getOutcome().getDispositions().getNumbersCount();
        }
        return work < MIN_CONCURRENT_TIMER_WORK ? 0 : (int) Math.min(work, MAX_CONCURRENT_TIMER_WORK);
    }

    private void exchangeLocalMessages() {
        deliverLocalMessages();
        do {
            actors.escrow.grantLocks();
        } while (deliverLocalMessages());
    }

    private List<CommandResult> executeBatch(PreparedInput.Commands batch) {
        List<CommandResult> results = new ArrayList<>(batch.commands().size());
        for (PreparedInput.CheckedCommand checked : batch.commands()) {
            prefetcher.prefetchCommands(Prefetcher.getGroupAt(batch.commands(), results.size()));
            if (checked.defect() != null) {
                results.add(new CommandResult.Refused(checked.defect()));
            } else if (defersOffers && checked.command().hasSubmitPledge()) {
                results.add(executeCommand(batch.caller(), checked.command()));
                if (actors.streams.countLocalMessages() >= OFFER_GROUP_SIZE) {
                    submitOffers();
                }
            } else {
                finishOffers();
                results.add(executeCommand(batch.caller(), checked.command()));
                deliverLocalMessages();
            }
        }
        return results;
    }

    /** Requires that each local message is an offer, as it is after submissions. */
    private void submitOffers() {
        home.submitMessages(markValid(actors.streams.takeLocalMessages()));
    }

    /** Waits for the round actors, and delivers their answers to the own offers. */
    private void finishOffers() {
        if (defersOffers) {
            submitOffers();
            home.joinOutput();
            deliverLocalMessages();
        }
    }

    private static List<PreparedInput.Message> markValid(List<InboundMessage> messages) {
        List<PreparedInput.Message> valid = new ArrayList<>(messages.size());
        messages.forEach(message -> valid.add(new PreparedInput.Message(message, null)));
        return valid;
    }

    /** Requires that the round actors hold no output. */
    private void deliverInOrder(List<PreparedInput.Message> messages) {
        for (int index = 0; index < messages.size(); index++) {
            List<PreparedInput.Message> group = Prefetcher.getGroupAt(messages, index);
            prefetcher.prefetchForHome(group);
            prefetcher.prefetchForParticipant(group);
            PreparedInput.Message message = messages.get(index);
            if (HomeSide.isReceiver(message.inbound().message())) {
                home.deliverNow(message);
            } else {
                deliverToParticipant(message);
            }
        }
    }

    private void deliverToParticipant(PreparedInput.Message prepared) {
        InboundMessage inbound = prepared.inbound();
        StreamMessage message = inbound.message();
        try {
            if (prepared.defect() != null) {
                actors.organization.recordInvalidMessage(inbound, prepared.defect());
            } else if (message.hasAnnounce()) {
                actors.participations.handleAnnounce(
                        inbound,
                        input.retiredRoundIds,
                        actors.organization.getMembership().countAdmitted());
            } else if (!message.hasControl()) {
                actors.escrow.handleMessage(inbound);
            } else if (message.getControl() == STREAM_CONTROL_CLOSE) {
                actors.organization.getRetirements().handleClose(inbound.sender());
            }
        } catch (InvalidMessageException e) {
            actors.organization.recordInvalidMessage(inbound, e.getReason());
        }
    }

    private CommandResult executeCommand(Caller caller, Command command) {
        // These two take effect before the fold sees them, so their events must be logged.
        if (actors.organization.isRevoked(caller)
                && !command.hasAddOrganization()
                && !command.hasRecordOperatorAction()) {
            return Refusals.refuse(ERROR_CODE_UNAUTHENTICATED, "token name=" + caller.getTokenName() + " is revoked");
        }
        CommandResult result = routeCommand(caller, command);
        if (result instanceof CommandResult.Refused(ApiError error) && belongsInOrganizationLog(error.getCode())) {
            actors.organization.recordRefusal(caller, command, error);
        }
        return result;
    }

    private CommandResult routeCommand(Caller caller, Command command) {
        OrganizationHost organization = actors.organization;
        return switch (command.getKindCase()) {
            case SUBMIT_PLEDGE ->
                actors.escrow.submitPledge(
                        caller, command.getSubmitPledge(), input.storedNames, organization.getMembership());
            case WITHDRAW_PLEDGE ->
                actors.escrow.withdrawPledge(caller, command.getWithdrawPledge(), input.storedNames);
            case RESPOND_TO_EFFECT ->
                actors.escrow.respondToEffect(caller, command.getRespondToEffect(), input.storedNames);
            case PUT_RESOURCE ->
                actors.escrow.putResource(
                        caller,
                        Identifiers.join(
                                actors.organizationId, command.getPutResource().getName()),
                        command.getPutResource());
            case OPEN_ROUND ->
                describeRound(
                        actors.rounds.openRound(
                                caller, command.getOpenRound(), organization.getMembership(), input.retiredRoundIds),
                        Identifiers.join(
                                actors.organizationId, command.getOpenRound().getName()));
            case CANCEL_ROUND ->
                describeRound(
                        actors.rounds.cancelRound(
                                caller, command.getCancelRound().getRoundId()),
                        command.getCancelRound().getRoundId());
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
            case KIND_NOT_SET -> throw new InvariantViolation("an empty command passed validation");
        };
    }

    private CommandResult describeRound(@Nullable CommandResult refusal, String roundId) {
        if (refusal != null) {
            return refusal;
        }
        // The view includes the home's own participation, which learns of the change by a message.
        deliverLocalMessages();
        return new CommandResult.OfRound(RoundSnapshot.summarize(
                actors, Objects.requireNonNull(actors.participations.getTable().peek(roundId))));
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
