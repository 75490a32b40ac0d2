package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_STATE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ROUND_FULL;

import dev.troth.core.actor.EffectResponses;
import dev.troth.core.actor.Holders;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Refusals;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ApiError;
import dev.troth.proto.Applied;
import dev.troth.proto.EffectReport;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.ParticipantRow;
import dev.troth.proto.Recall;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.Withdraw;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the event for a message that a participant sent to a round. Each takes time proportional to the message. */
final class ParticipantMessages {
    /** Bounds the memory of a round whose pledges have large conditions. */
    private static final long MAX_OFFER_BYTES_PER_ROUND = 256L << 20;

    private ParticipantMessages() {}

    /**
     * Requires that an offer passed {@code Validation.validateOffer}.
     *
     * @return null for a vote or a recall that crossed the outcome
     */
    static @Nullable RoundEvent decideEvent(RoundActor round, InboundMessage inbound, long nowMillis)
            throws InvalidMessageException {
        String sender = inbound.sender();
        StreamMessage message = inbound.message();
        if (Collections.binarySearch(round.getAudience(), sender) < 0) {
            throw new InvalidMessageException("sender is not in the audience of round " + round.getId());
        }
        if (round.getOutcome() != null && (message.hasVotes() || message.hasRecall())) {
            return null;
        }
        RoundEvent.Builder event = RoundEvent.newBuilder().setCause(inbound.getLocation());
        switch (message.getKindCase()) {
            case OFFER -> event.setOfferAnswered(answerOffer(round, sender, message.getOffer(), nowMillis));
            case WITHDRAW -> event.setWithdrawAnswered(answerWithdraw(round, sender, message.getWithdraw(), nowMillis));
            case VOTES -> event.setVotesReceived(checkVotes(round, sender, message.getVotes()));
            case RECALL -> event.setRecallReceived(checkRecall(round, sender, message.getRecall()));
            case APPLIED -> event.setApplied(checkApplied(round, sender, message.getApplied()));
            case EFFECT_REPORT -> event.setEffectReported(checkEffectReport(round, sender, message.getEffectReport()));
            default ->
                throw new InvalidMessageException("kind=" + message.getKindCase() + " is not a message to a home");
        }
        return event.build();
    }

    private static OfferAnswered answerOffer(RoundActor round, String sender, Offer offer, long nowMillis) {
        OfferAnswered.Builder answer = OfferAnswered.newBuilder().setOffer(offer);
        ApiError refusal = checkOpen(round, nowMillis);
        if (refusal == null) {
            refusal = checkOffer(round, sender, offer);
        }
        return (refusal == null ? answer.setNumber(round.getPledgeCount() + 1) : answer.setRefusal(refusal)).build();
    }

    private static @Nullable ApiError checkOpen(RoundActor round, long nowMillis) {
        boolean pastDeadline = nowMillis >= round.getDeadlineMillis();
        return pastDeadline || round.getOutcome() != null
                ? Refusals.createRoundClosedError(round.getId(), round.getTerms(), pastDeadline)
                : null;
    }

    private static @Nullable ApiError checkOffer(RoundActor round, String sender, Offer offer) {
        if (round.findPledgeIndex(sender, offer.getName()) != PledgeIndex.ABSENT) {
            String pledgeId = Identifiers.join(sender, offer.getName());
            return ApiErrors.create(ERROR_CODE_ID_CONFLICT, "pledge " + pledgeId + " was already accepted");
        }
        if (round.getPledgeCount() >= Limits.MAX_PLEDGES_PER_ROUND
                || round.getOfferBytes() + offer.getSerializedSize() > MAX_OFFER_BYTES_PER_ROUND) {
            return ApiErrors.create(
                    ERROR_CODE_ROUND_FULL,
                    "round " + round.getId() + " has " + round.getPledgeCount() + " pledges in " + round.getOfferBytes()
                            + " bytes; the limits are " + Limits.MAX_PLEDGES_PER_ROUND + " pledges and "
                            + MAX_OFFER_BYTES_PER_ROUND + " bytes");
        }
        String replacedId = offer.getTerms().getReplaces();
        if (replacedId.isEmpty()) {
            return null;
        }
        int replacedIndex = Identifiers.getOrganizationId(replacedId).equals(sender)
                ? round.findPledgeIndex(sender, Identifiers.getName(replacedId))
                : PledgeIndex.ABSENT;
        HomePledge replaced = replacedIndex == PledgeIndex.ABSENT ? null : round.getPledge(replacedIndex);
        if (replaced == null
                || replaced.withdrawn()
                || !replaced.parseOffer()
                        .getTerms()
                        .getResource()
                        .equals(offer.getTerms().getResource())) {
            return ApiErrors.create(
                    ERROR_CODE_INVALID_STATE,
                    "replaces=" + replacedId + " is not an accepted pledge on the same resource and round");
        }
        return null;
    }

    private static WithdrawAnswer answerWithdraw(RoundActor round, String sender, Withdraw withdraw, long nowMillis)
            throws InvalidMessageException {
        if (getOwnPledge(round, sender, withdraw.getNumber()).withdrawn()) {
            throw new InvalidMessageException("pledge number=" + withdraw.getNumber() + " is already withdrawn");
        }
        WithdrawAnswer.Builder answer = WithdrawAnswer.newBuilder().setNumber(withdraw.getNumber());
        ApiError refusal = checkOpen(round, nowMillis);
        return (refusal == null ? answer : answer.setRefusal(refusal)).build();
    }

    private static Votes checkVotes(RoundActor round, String sender, Votes votes) throws InvalidMessageException {
        Closing closing = requireClosing(round);
        List<Integer> sharedOnly = new ArrayList<>(votes.getBusyList());
        sharedOnly.addAll(votes.getIdleList());
        for (TakenVote vote : votes.getTakenList()) {
            Holders.requireValid(vote.getTakenByList());
            sharedOnly.add(vote.getNumber());
        }
        BitSet voted = new BitSet();
        for (List<Integer> numbers : List.of(votes.getReadyList(), sharedOnly)) {
            for (int number : numbers) {
                getOwnPledge(round, sender, number);
                if (!closing.getOutstanding().get(number - 1) || voted.get(number - 1)) {
                    throw new InvalidMessageException(
                            "pledge number=" + number + " has no outstanding request for a vote");
                }
                voted.set(number - 1);
            }
        }
        if (closing.getFirm().intersects(PledgeSets.fromNumbers(sharedOnly))) {
            throw new InvalidMessageException("a firm pledge has a vote other than READY");
        }
        return votes;
    }

    private static Recall checkRecall(RoundActor round, String sender, Recall recall) throws InvalidMessageException {
        Closing closing = requireClosing(round);
        for (int number : recall.getNumbersList()) {
            getOwnPledge(round, sender, number);
            if (closing.getFirm().get(number - 1)) {
                throw new InvalidMessageException("pledge number=" + number + " is firm and has no lock to recall");
            }
        }
        return recall;
    }

    private static Applied checkApplied(RoundActor round, String sender, Applied applied)
            throws InvalidMessageException {
        ParticipantRow participant = round.findParticipant(sender);
        if (participant == null || participant.getApplied()) {
            throw new InvalidMessageException("round " + round.getId() + " awaits no Applied from the sender");
        }
        if (applied.getCommittedKwCount() != applied.getCommittedCount()
                || applied.getCommittedCount() + applied.getReleasedCount() != participant.getPledgeCount()) {
            throw new InvalidMessageException(
                    "Applied does not list pledge_count=" + participant.getPledgeCount() + " pledges");
        }
        BitSet listed = new BitSet();
        for (int position = 0; position < participant.getPledgeCount(); position++) {
            boolean committed = position < applied.getCommittedCount();
            int number = committed
                    ? applied.getCommitted(position)
                    : applied.getReleased(position - applied.getCommittedCount());
            long expectedKw = getOwnPledge(round, sender, number).getCommittedKw();
            boolean matches =
                    committed ? expectedKw > 0 && expectedKw == applied.getCommittedKw(position) : expectedKw == 0;
            if (!matches || listed.get(number - 1)) {
                throw new InvalidMessageException("Applied contradicts the outcome for pledge number=" + number);
            }
            listed.set(number - 1);
        }
        return applied;
    }

    private static EffectReport checkEffectReport(RoundActor round, String sender, EffectReport report)
            throws InvalidMessageException {
        HomePledge pledge = getOwnPledge(round, sender, report.getNumber());
        if (pledge.disposition() != DISPOSITION_COMMITTED
                || !EffectResponses.canFollow(pledge.effectResponse(), report.getResponse())) {
            throw new InvalidMessageException(
                    "pledge number=" + report.getNumber() + " cannot have response=" + report.getResponse());
        }
        return report;
    }

    private static Closing requireClosing(RoundActor round) throws InvalidMessageException {
        if (!round.hasClosing()) {
            throw new InvalidMessageException("round " + round.getId() + " has not requested votes");
        }
        return round.getClosing();
    }

    private static HomePledge getOwnPledge(RoundActor round, String sender, int number) throws InvalidMessageException {
        HomePledge pledge = number >= 1 && number <= round.getPledgeCount() ? round.getPledge(number - 1) : null;
        if (pledge == null || !pledge.organizationId().equals(sender)) {
            throw new InvalidMessageException(
                    "number=" + number + " is not a pledge of the sender in round " + round.getId());
        }
        return pledge;
    }
}
