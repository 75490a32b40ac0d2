package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static dev.troth.proto.LockState.LOCK_STATE_PRECOMMITTED;
import static dev.troth.proto.LockState.LOCK_STATE_UNLOCKED;

import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.state.Prefetcher;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ApiError;
import dev.troth.proto.Applied;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.LockChanged;
import dev.troth.proto.LockState;
import dev.troth.proto.Outcome;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.Prepare;
import dev.troth.proto.ReleaseLocks;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.WithdrawAnswer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides the escrow events for a message from a round's home. Each message is checked in full before its first event,
 * so whatever a home claims, a resource never commits more than it pledged and locked.
 */
public final class HomeMessages {
    private final EscrowHost escrow;
    private final ParticipationHost participations;
    private final Prefetcher prefetcher = new Prefetcher();

    public HomeMessages(EscrowHost escrow, ParticipationHost participations) {
        this.escrow = escrow;
        this.participations = participations;
    }

    public void handleMessage(InboundMessage inbound) throws InvalidMessageException {
        Participation round = participations.getTable().find(inbound.roundId());
        if (round == null) {
            throw new InvalidMessageException("round " + inbound.roundId() + " was not announced");
        }
        StreamMessage message = inbound.message();
        boolean mayFollowOutcome = message.hasPledgeAnswer() || message.hasWithdrawAnswer() || message.hasActivate();
        if (round.isRetired() || (round.getOutcome() != null && !mayFollowOutcome)) {
            throw new InvalidMessageException(
                    "kind=" + message.getKindCase() + " follows the outcome of round " + round.getId());
        }
        switch (message.getKindCase()) {
            case PLEDGE_ANSWER -> handlePledgeAnswer(round, message.getPledgeAnswer(), inbound.sequence());
            case WITHDRAW_ANSWER -> handleWithdrawAnswer(round, message.getWithdrawAnswer());
            case PREPARE -> handlePrepare(round, inbound);
            case RELEASE_LOCKS -> handleReleaseLocks(round, message.getReleaseLocks());
            case PRECOMMIT ->
                findReleasableLocks(round, message.getPrecommit().getNumbersList())
                        .forEach(pledge -> changeLockState(pledge, LOCK_STATE_PRECOMMITTED));
            case OUTCOME -> handleOutcome(round, inbound);
            case ACTIVATE ->
                findPledges(round, message.getActivate().getNumbersList(), OwnPledge::isDeferred, "is not deferred")
                        .forEach(this::issueEffect);
            default ->
                throw new InvalidMessageException("kind=" + message.getKindCase() + " is not a message from a home");
        }
    }

    private void handlePledgeAnswer(Participation round, PledgeAnswer answer, long sequence)
            throws InvalidMessageException {
        OwnPledge pledge =
                round.getAnsweredCount() < round.getOfferedCount() ? round.getPledge(round.getAnsweredCount()) : null;
        if (pledge == null || !pledge.getName().equals(answer.getName())) {
            throw new InvalidMessageException(
                    "the answer is not for the oldest pending pledge of round " + round.getId());
        }
        PledgeEvent.Answered answered;
        if (answer.hasRefusal()) {
            answered = new PledgeEvent.Answered(sequence, 0, requireValid(answer.getRefusal()));
        } else if (round.isClosed()) {
            throw new InvalidMessageException(
                    "pledge name=" + answer.getName() + " is accepted after the round closed");
        } else if (answer.getNumber() <= round.getLastNumber() || !pledge.hasTerms(answer.getTerms())) {
            throw new InvalidMessageException(
                    "pledge name=" + answer.getName() + " is accepted with other terms or a number out of order");
        } else {
            answered = new PledgeEvent.Answered(sequence, answer.getNumber(), null);
        }
        escrow.recordEvent(pledge, answered);
    }

    private void handleWithdrawAnswer(Participation round, WithdrawAnswer answer) throws InvalidMessageException {
        OwnPledge pledge = findPledges(
                        round, List.of(answer.getNumber()), OwnPledge::isWithdrawalPending, "has no pending withdrawal")
                .getFirst();
        if (answer.hasRefusal()) {
            requireValid(answer.getRefusal());
        } else if (round.isClosed()) {
            throw new InvalidMessageException(
                    "pledge number=" + answer.getNumber() + " is withdrawn after the round closed");
        }
        escrow.recordEvent(pledge, new PledgeEvent.WithdrawalAnswered(answer));
    }

    private void handlePrepare(Participation round, InboundMessage inbound) throws InvalidMessageException {
        Prepare prepare = inbound.message().getPrepare();
        if (prepare.getGraceMillis() <= 0 || prepare.getGraceMillis() > Limits.MAX_GRACE_MILLIS) {
            throw new InvalidMessageException(
                    "grace_millis=" + prepare.getGraceMillis() + " is not from 1 to " + Limits.MAX_GRACE_MILLIS);
        }
        List<OwnPledge> pledges = findPledges(
                round,
                prepare.getNumbersList(),
                pledge -> !pledge.isWithdrawn() && pledge.isIdle(),
                "is withdrawn or was already asked");
        if (!round.isClosed()) {
            participations.recordClosing(round, inbound);
        }
        for (OwnPledge pledge : pledges) {
            if (pledge.isShared()) {
                escrow.queuePledge(pledge, escrow.getTimeMillis() + prepare.getGraceMillis());
            } else {
                escrow.getMessages().confirmFirmPledge(round, pledge.getNumber());
            }
        }
    }

    private void handleReleaseLocks(Participation round, ReleaseLocks release) throws InvalidMessageException {
        for (OwnPledge pledge : findReleasableLocks(round, release.getNumbersList())) {
            if (release.getRequeue()) {
                escrow.queuePledge(pledge, pledge.getQueuedUntilMillis());
            } else {
                changeLockState(pledge, LOCK_STATE_UNLOCKED);
            }
        }
    }

    private void handleOutcome(Participation round, InboundMessage inbound) throws InvalidMessageException {
        Outcome outcome = inbound.message().getOutcome();
        List<Integer> numbers = outcome.getDispositions().getNumbersList();
        List<OwnPledge> pledges = numbers.isEmpty() ? List.of() : findPledges(round, numbers, _ -> true, "");
        List<PledgeEvent.Resolved> resolutions = Resolutions.checkOutcome(round, outcome, pledges);
        participations.recordOutcome(round, inbound);
        if (pledges.isEmpty()) {
            return;
        }
        for (OwnPledge pledge : pledges) {
            pledge.getResource().prefetchHoldings(prefetcher);
        }
        for (OwnPledge pledge : pledges) {
            ResourceActor resource = pledge.getResource();
            prefetcher.touch(resource.getId());
            resource.prefetchWindow(round.getWindow(), prefetcher);
        }
        Applied.Builder applied = Applied.newBuilder().setTimeMillis(escrow.getTimeMillis());
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            PledgeEvent.Resolved resolution = resolutions.get(position);
            escrow.recordEvent(pledge, resolution);
            if (resolution.disposition() != DISPOSITION_COMMITTED) {
                applied.addReleased(pledge.getNumber());
                continue;
            }
            applied.addCommitted(pledge.getNumber()).addCommittedKw(resolution.committedKw());
            if (resolution.detail() == null || !resolution.detail().getDeferred()) {
                issueEffect(pledge);
            }
        }
        escrow.getMessages().sendApplied(round, applied.build(), outcome.getHasDeferredEffects());
    }

    private void changeLockState(OwnPledge pledge, LockState state) {
        escrow.recordEvent(
                pledge,
                new PledgeEvent.LockStateChanged(
                        LockChanged.newBuilder().setState(state).build()));
    }

    private void issueEffect(OwnPledge pledge) {
        boolean late = escrow.getTimeMillis() > pledge.getWindow().getStartMillis();
        escrow.recordEvent(pledge, new PledgeEvent.Issued(pledge.getCommittedKw(), late));
    }

    private static List<OwnPledge> findReleasableLocks(Participation round, List<Integer> numbers)
            throws InvalidMessageException {
        return findPledges(
                round,
                numbers,
                pledge -> pledge.isLocked() && !pledge.isPrecommitted(),
                "is not locked, or is precommitted");
    }

    /** Resolves ascending pledge numbers, each of which must be an accepted pledge that meets {@code requirement}. */
    private static List<OwnPledge> findPledges(
            Participation round, List<Integer> numbers, Predicate<OwnPledge> requirement, String violation)
            throws InvalidMessageException {
        if (numbers.isEmpty()) {
            throw new InvalidMessageException("numbers is empty");
        }
        List<OwnPledge> pledges = new ArrayList<>(numbers.size());
        for (int number : numbers) {
            OwnPledge pledge = round.findPledge(
                    number, pledges.isEmpty() ? 0 : pledges.getLast().getIndex() + 1);
            if (pledge == null) {
                throw new InvalidMessageException(
                        "number=" + number + " is out of order or is not a pledge of the receiver");
            }
            if (!requirement.test(pledge)) {
                throw new InvalidMessageException("pledge number=" + number + " " + violation);
            }
            pledges.add(pledge);
        }
        return pledges;
    }

    /** A refusal is final, so it must not tell the agent to retry. */
    private static ApiError requireValid(ApiError refusal) throws InvalidMessageException {
        ErrorCode code = refusal.getCode();
        if (code == ErrorCode.UNRECOGNIZED
                || code == ERROR_CODE_UNSPECIFIED
                || refusal.getRetryable()
                || refusal.getMessage().length() > Limits.MAX_TEXT_LENGTH) {
            throw new InvalidMessageException("refusal has an unknown code, is retryable, or is longer than "
                    + Limits.MAX_TEXT_LENGTH + " characters");
        }
        return refusal;
    }
}
