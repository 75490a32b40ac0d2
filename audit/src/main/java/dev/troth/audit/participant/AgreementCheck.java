package dev.troth.audit.participant;

import com.google.protobuf.ByteString;
import dev.troth.audit.PledgeOutcome;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WarningUpdates;
import dev.troth.ledger.hash.AppliedHasher;
import dev.troth.ledger.hash.RoundHashes;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Applied;
import dev.troth.proto.Disposition;
import dev.troth.proto.Dispositions;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.Offer;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.StandbyCall;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.TakenVote;
import dev.troth.proto.Votes;
import dev.troth.proto.WithdrawAnswer;
import dev.troth.protocol.Identifiers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each message of one side is consistent with the messages of the other side that it depends on. Nothing
 * certifies how the two streams interleave, so no check depends on that.
 */
final class AgreementCheck {
    private final Rules rules;
    private final ByteString termsHash;
    private final List<String> disagreements = new ArrayList<>();

    // What the participant sent.
    private final Queue<Offer> unansweredOffers = new ArrayDeque<>();
    private final Queue<Integer> unansweredWithdrawals = new ArrayDeque<>();
    private final Set<Integer> ready = new HashSet<>();
    private final Set<Integer> declined = new HashSet<>();
    private final Map<String, Long> maxGrantedKwByResource = new HashMap<>();

    // What the home sent.
    private final NavigableMap<Integer, Offer> accepted = new TreeMap<>();
    private final Set<String> withdrawnNames = new HashSet<>();
    private final Set<Integer> asked = new HashSet<>();
    private final Set<Integer> deferred = new HashSet<>();
    private final Set<Integer> activated = new HashSet<>();
    private final Set<Integer> standby = new HashSet<>();
    private final Set<String> requestedResourceIds = new HashSet<>();
    private final Set<Long> standDownTimesMillis = new HashSet<>();
    private final Applied.Builder expectedApplied = Applied.newBuilder();
    private final Set<Integer> committed = new HashSet<>();
    private boolean allowsStandby;
    private boolean hasIntervals;
    private @Nullable OutcomeSummary summary;

    private AgreementCheck(Rules rules, ByteString termsHash) {
        this.rules = rules;
        this.termsHash = termsHash;
    }

    /** {@code termsHash} is empty for a round of rules version 1. {@code received} starts with the announcement. */
    static List<String> listDisagreements(
            Rules rules,
            ByteString termsHash,
            List<VerifiedMessage> received,
            List<VerifiedMessage> sent,
            List<VerifiedMessage> abandonments) {
        AgreementCheck check = new AgreementCheck(rules, termsHash);
        check.allowsStandby =
                received.getFirst().message().getAnnounce().getTerms().getStandbyKw() > 0;
        check.hasIntervals =
                received.getFirst().message().getAnnounce().getTerms().hasIntervals();
        sent.forEach(verified -> check.recordRequest(verified.message()));
        received.stream().skip(1).forEach(check::checkReceived);
        sent.forEach(check::checkSent);
        abandonments.forEach(verified -> check.checkAbandonment(verified, sent));
        return List.copyOf(check.disagreements);
    }

    static String describeMessage(VerifiedMessage verified) {
        return "message " + verified.sequence() + " from " + verified.sender() + " ("
                + verified.message().getKindCase() + ")";
    }

    private void recordRequest(StreamMessage message) {
        switch (message.getKindCase()) {
            case OFFER -> unansweredOffers.add(message.getOffer());
            case WITHDRAW -> unansweredWithdrawals.add(message.getWithdraw().getNumber());
            case VOTES -> ready.addAll(message.getVotes().getReadyList());
            case GRANT_REPORTS ->
                message.getGrantReports()
                        .getReportsList()
                        .forEach(report ->
                                maxGrantedKwByResource.merge(report.getResource(), report.getGrantedKw(), Math::max));
            case EFFECT_REPORT -> {
                if (message.getEffectReport().getResponse() == EffectResponse.EFFECT_RESPONSE_DECLINED) {
                    declined.add(message.getEffectReport().getNumber());
                }
            }
            default -> {}
        }
    }

    private void checkReceived(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        switch (message.getKindCase()) {
            case PLEDGE_ANSWER -> checkAnswer(verified, message.getPledgeAnswer());
            case WITHDRAW_ANSWER -> checkWithdrawal(verified, message.getWithdrawAnswer());
            case PREPARE -> {
                requireAccepted(verified, message.getPrepare().getNumbersList());
                asked.addAll(message.getPrepare().getNumbersList());
            }
            case RELEASE_LOCKS ->
                requireReady(verified, message.getReleaseLocks().getNumbersList());
            case PRECOMMIT -> requireReady(verified, message.getPrecommit().getNumbersList());
            case OUTCOME -> checkOutcome(verified, message.getOutcome());
            case ACTIVATE -> {
                require(
                        verified,
                        deferred.containsAll(message.getActivate().getNumbersList()),
                        "names an effect that is not deferred");
                activated.addAll(message.getActivate().getNumbersList());
            }
            case NOTICE ->
                require(
                        verified,
                        summary != null
                                && summary.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED
                                && (allowsStandby || message.getNotice().getRemainingKw() <= summary.getCommittedKw())
                                && committed.containsAll(message.getNotice().getLostNumbersList()),
                        "contradicts the outcome");
            case GRANT_REQUESTS ->
                message.getGrantRequests()
                        .getRequestsList()
                        .forEach(request -> requestedResourceIds.add(request.getResource()));
            case STANDBY_CALL -> checkCall(verified, message.getStandbyCall());
            case STANDBY_RELEASE ->
                endStandby(verified, message.getStandbyRelease().getNumbersList());
            case STAND_DOWN -> standDownTimesMillis.add(message.getStandDown().getAtMillis());
            case ACKNOWLEDGEMENT_TIMEOUT ->
                require(
                        verified,
                        committed.containsAll(
                                message.getAcknowledgementTimeout().getNumbersList()),
                        "names a pledge that is not committed");
            case RETIREMENT_DECLINES ->
                requireAccepted(verified, message.getRetirementDeclines().getNumbersList());
            case WARNING ->
                WarningUpdates.getNumberLists(message.getWarning())
                        .forEach(numbers -> requireAccepted(verified, numbers));
            case ANNOUNCE -> require(verified, false, "repeats the announcement");
            default -> {}
        }
    }

    private void checkSent(VerifiedMessage verified) {
        StreamMessage message = verified.message();
        switch (message.getKindCase()) {
            case OFFER ->
                require(
                        verified,
                        message.getTermsHash().isEmpty()
                                || message.getTermsHash().equals(termsHash),
                        "has the terms_hash of other terms than the announced ones");
            case WITHDRAW ->
                requireAccepted(verified, List.of(message.getWithdraw().getNumber()));
            case VOTES -> {
                Votes votes = message.getVotes();
                require(
                        verified,
                        asked.containsAll(votes.getReadyList())
                                && asked.containsAll(votes.getBusyList())
                                && asked.containsAll(votes.getIdleList())
                                && votes.getTakenList().stream()
                                        .map(TakenVote::getNumber)
                                        .allMatch(asked::contains),
                        "has a vote that no listed Prepare asks for");
            }
            case RECALL -> requireReady(verified, message.getRecall().getNumbersList());
            case APPLIED -> {
                requireAccepted(verified, message.getApplied().getUnissuedList());
                expectedApplied
                        .setTimeMillis(message.getApplied().getTimeMillis())
                        .addAllUnissued(message.getApplied().getUnissuedList());
                require(
                        verified,
                        message.getApplied().equals(expectedApplied.build()),
                        "differs from the listed outcome in its pledges, kW or outcome_hash");
            }
            case ACTIVATED ->
                require(
                        verified,
                        activated.containsAll(message.getActivated().getNumbersList()),
                        "answers no listed Activate");
            case EFFECT_REPORT ->
                requireAccepted(verified, List.of(message.getEffectReport().getNumber()));
            case EFFECTS_ACKNOWLEDGED ->
                requireAccepted(verified, message.getEffectsAcknowledged().getNumbersList());
            case VALIDITY_REPORT ->
                requireAccepted(verified, List.of(message.getValidityReport().getNumber()));
            case DELIVERY_REPORT ->
                requireAccepted(verified, List.of(message.getDeliveryReport().getNumber()));
            case GRANT_REPORTS ->
                require(
                        verified,
                        message.getGrantReports().getReportsList().stream()
                                .allMatch(report -> requestedResourceIds.contains(report.getResource())),
                        "has a report that no listed request asks for");
            case STAND_DOWN_CONFIRMED ->
                require(
                        verified,
                        standDownTimesMillis.contains(
                                message.getStandDownConfirmed().getAtMillis()),
                        "confirms no listed StandDown");
            default -> {}
        }
    }

    private void checkAbandonment(VerifiedMessage verified, List<VerifiedMessage> sent) {
        if (verified.message().getAbandoned().getOutcomeKnown()) {
            require(verified, summary != null, "has outcome_known=true, and no outcome is listed");
        } else {
            require(
                    verified,
                    sent.stream().noneMatch(other -> other.message().hasApplied()),
                    "abandons a round whose outcome its sender applied");
        }
    }

    private void checkCall(VerifiedMessage verified, StandbyCall call) {
        endStandby(verified, call.getNumbersList());
        require(
                verified,
                call.getCalledKwCount() == call.getNumbersCount()
                        && IntStream.range(0, call.getNumbersCount())
                                .allMatch(index -> call.getCalledKw(index)
                                        <= accepted.getOrDefault(call.getNumbers(index), Offer.getDefaultInstance())
                                                .getTerms()
                                                .getKw()),
                "has called_kw that do not fit its pledges");
        activated.addAll(call.getNumbersList());
        committed.addAll(call.getNumbersList());
    }

    private void endStandby(VerifiedMessage verified, List<Integer> numbers) {
        require(verified, standby.containsAll(numbers), "names a pledge that is not on standby");
        numbers.forEach(standby::remove);
    }

    private void checkAnswer(VerifiedMessage verified, PledgeAnswer answer) {
        Offer offer = unansweredOffers.peek();
        if (offer == null || !offer.getName().equals(answer.getName())) {
            require(verified, false, "does not answer the oldest unanswered offer");
            return;
        }
        unansweredOffers.remove();
        if (answer.hasRefusal()) {
            return;
        }
        require(
                verified,
                answer.getTerms().equals(offer.getTerms())
                        && verified.message().getTermsHash().equals(termsHash),
                "accepts other terms than the offered and the announced ones");
        require(
                verified,
                summary == null && accepted.ceilingKey(answer.getNumber()) == null,
                "follows the outcome, or has a number out of order");
        accepted.put(answer.getNumber(), offer);
        if (Identifiers.isValidId(offer.getTerms().getReplaces())) {
            withdrawnNames.add(Identifiers.getName(offer.getTerms().getReplaces()));
        }
    }

    private void checkWithdrawal(VerifiedMessage verified, WithdrawAnswer answer) {
        Offer offer = accepted.get(answer.getNumber());
        require(
                verified,
                Objects.equals(unansweredWithdrawals.poll(), answer.getNumber()),
                "does not answer the oldest unanswered withdrawal");
        if (offer != null && !answer.hasRefusal()) {
            require(verified, summary == null, "withdraws a pledge after the outcome");
            withdrawnNames.add(offer.getName());
        }
    }

    private void checkOutcome(VerifiedMessage verified, Outcome outcome) {
        require(verified, summary == null, "is a second outcome");
        summary = outcome.getSummary();
        boolean isFinalized = summary.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED;
        require(
                verified,
                summary.getAbortReasonValue() == 0
                        ? isFinalized
                        : summary.getStatus() == RoundStatus.ROUND_STATUS_ABORTED,
                "has a status that contradicts its abort_reason");
        if (!termsHash.isEmpty()) {
            expectedApplied.setOutcomeHash(
                    RoundHashes.hashOutcome(termsHash, outcome.getSummary(), outcome.getLogHash()));
        }
        Dispositions dispositions = outcome.getDispositions();
        if (!dispositions.getNumbersList().equals(List.copyOf(accepted.keySet()))
                || dispositions.getDispositionsCount() != accepted.size()) {
            require(verified, false, "does not give exactly the listed accepted pledges a disposition");
            return;
        }
        AppliedHasher hasher = new AppliedHasher();
        for (PledgeOutcome pledge : PledgeOutcome.listAll(dispositions)) {
            Offer offer = Objects.requireNonNull(accepted.get(pledge.number()));
            require(
                    verified,
                    isPossible(pledge, offer, isFinalized),
                    "gives pledge name=" + offer.getName() + " a disposition that its messages rule out");
            if (pledge.disposition() == Disposition.DISPOSITION_COMMITTED) {
                committed.add(pledge.number());
                expectedApplied
                        .addCommitted(pledge.number())
                        .addCommittedKw(pledge.getCommittedKw(offer.getTerms().getKw()));
            } else if (pledge.disposition() == Disposition.DISPOSITION_STANDBY) {
                standby.add(pledge.number());
                expectedApplied.addStandby(pledge.number());
            } else {
                expectedApplied.addReleased(pledge.number());
            }
            if (pledge.detail().getDeferred()) {
                deferred.add(pledge.number());
            }
            hasher.addPledge(
                    pledge.number(),
                    pledge.getCommittedKw(offer.getTerms().getKw()),
                    pledge.disposition() == Disposition.DISPOSITION_STANDBY);
        }
        if (rules.has(Feature.HASHED_APPLIED)) {
            expectedApplied
                    .clearCommitted()
                    .clearCommittedKw()
                    .clearReleased()
                    .clearStandby()
                    .setPledgesHash(hasher.finish());
        }
    }

    private boolean isPossible(PledgeOutcome pledge, Offer offer, boolean isFinalized) {
        PledgeTerms terms = offer.getTerms();
        boolean isShared = terms.getEscrow() == Escrow.ESCROW_SHARED;
        boolean isWithdrawn = withdrawnNames.contains(offer.getName());
        return switch (pledge.disposition()) {
            case DISPOSITION_COMMITTED ->
                isFinalized
                        && !isWithdrawn
                        && pledge.getCommittedKw(terms.getKw()) <= terms.getKw()
                        && (!isShared
                                || consumeSharedCapacity(pledge.number(), terms, pledge.getCommittedKw(terms.getKw())));
            case DISPOSITION_STANDBY ->
                isFinalized
                        && !isWithdrawn
                        && terms.getStandby()
                        && (!isShared || consumeSharedCapacity(pledge.number(), terms, terms.getKw()));
            case DISPOSITION_WITHDRAWN -> isWithdrawn;
            case DISPOSITION_DECLINED -> declined.contains(pledge.number());
            case DISPOSITION_CAPACITY_TAKEN -> isShared;
            // A market day also leaves out the firm pledges of an owner that does not answer.
            case DISPOSITION_UNCONFIRMED -> isShared || hasIntervals;
            case DISPOSITION_ROUND_ABORTED -> !isFinalized;
            case DISPOSITION_CONDITION_UNMET, DISPOSITION_SURPLUS -> true;
            case DISPOSITION_ABANDONED, DISPOSITION_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    }

    /** Returns whether the participant has locked or granted {@code kw}, beside the pledges before this one. */
    private boolean consumeSharedCapacity(int number, PledgeTerms terms, long kw) {
        if (rules.has(Feature.POOLED_GRANTS)) {
            // A pool's messages concern other rounds too, so no bundle has them. The participant's Applied confirms the
            // grant.
            return true;
        }
        return rules.has(Feature.GRANT_CLOSING)
                ? maxGrantedKwByResource.merge(terms.getResource(), -kw, Long::sum) >= 0
                : ready.contains(number);
    }

    private void requireAccepted(VerifiedMessage verified, List<Integer> numbers) {
        require(verified, accepted.keySet().containsAll(numbers), "names a pledge without a listed acceptance");
    }

    private void requireReady(VerifiedMessage verified, List<Integer> numbers) {
        require(verified, ready.containsAll(numbers), "names a pledge without a listed READY vote");
    }

    private void require(VerifiedMessage verified, boolean condition, String violation) {
        if (!condition) {
            disagreements.add(describeMessage(verified) + " " + violation);
        }
    }
}
