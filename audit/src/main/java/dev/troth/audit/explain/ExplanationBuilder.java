package dev.troth.audit.explain;

import dev.troth.audit.PledgeOutcome;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Applied;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.TimelineEntry;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Folds a round's events into its terms, its outcome and one explanation per pledge. */
final class ExplanationBuilder {
    private final RoundExplanation.Builder explanation = RoundExplanation.newBuilder();
    private final List<PledgeExplanation.Builder> offers = new ArrayList<>();
    /** By pledge number. */
    private final Map<Integer, PledgeExplanation.Builder> accepted = new HashMap<>();
    /** Why a pledge was withdrawn, by pledge id. */
    private final Map<String, String> withdrawals = new HashMap<>();

    /** Appends an entry, and sets the fields that come from {@code header}. */
    TimelineEntry.Builder addTimelineEntry(BlockHeader header) {
        return explanation
                .addTimelineBuilder()
                .setTimeMillis(header.getTimeMillis())
                .setHeight(header.getHeight())
                .setKeyEpoch(header.getKeyEpoch())
                .setRulesVersion(header.getRulesVersion())
                .setOrganizationId(header.getOrganizationId());
    }

    String getPledgeId(int number) {
        return getPledge(number).getId();
    }

    @Nullable
    String findWithdrawal(String pledgeId) {
        return withdrawals.get(pledgeId);
    }

    RoundExplanation.Builder finishExplanation(String roundId, boolean isSettled) {
        offers.forEach(explanation::addPledges);
        return explanation.setRoundId(roundId).setSettled(isSettled);
    }

    void applyEvent(RoundEvent event, long timeMillis) {
        switch (event.getKindCase()) {
            case OPENED -> explanation.setTerms(event.getOpened().getTerms());
            case OFFER_ANSWERED -> addOffer(event.getCause().getSender(), event.getOfferAnswered(), timeMillis);
            case WITHDRAW_ANSWERED -> {
                if (!event.getWithdrawAnswered().hasRefusal()) {
                    withdrawals.put(
                            getPledge(event.getWithdrawAnswered().getNumber()).getId(),
                            "withdrawn at " + Times.formatTime(timeMillis));
                }
            }
            case DECIDED -> applyDecision(event.getDecided());
            case APPLIED -> {
                Applied applied = event.getApplied();
                Stream.concat(applied.getCommittedList().stream(), applied.getReleasedList().stream())
                        .forEach(number -> getPledge(number).setAppliedAtMillis(applied.getTimeMillis()));
            }
            case EFFECT_REPORTED ->
                getPledge(event.getEffectReported().getNumber())
                        .setEffectResponse(event.getEffectReported().getResponse());
            default -> {}
        }
    }

    private void addOffer(String sender, OfferAnswered answered, long timeMillis) {
        PledgeExplanation.Builder pledge = PledgeExplanation.newBuilder()
                .setId(Identifiers.join(sender, answered.getOffer().getName()))
                .setTerms(answered.getOffer().getTerms())
                .setAnsweredAtMillis(timeMillis);
        offers.add(pledge);
        if (answered.hasRefusal()) {
            pledge.setRefusal(answered.getRefusal())
                    .setReason("refused: " + answered.getRefusal().getMessage());
            return;
        }
        accepted.put(answered.getNumber(), pledge.setReason("accepted; the log ends before the round's outcome"));
        if (!pledge.getTerms().getReplaces().isEmpty()) {
            withdrawals.put(
                    pledge.getTerms().getReplaces(),
                    "replaced by " + pledge.getId() + " at " + Times.formatTime(timeMillis));
        }
    }

    private void applyDecision(RoundDecided decision) {
        explanation.setOutcome(decision.getSummary());
        for (PledgeOutcome outcome : PledgeOutcome.listAll(decision.getDispositions())) {
            PledgeExplanation.Builder pledge = getPledge(outcome.number()).setDisposition(outcome.disposition());
            pledge.setCommittedKw(outcome.getCommittedKw(pledge.getTerms().getKw()))
                    .setReason(describeDisposition(pledge, outcome.detail()));
        }
    }

    private String describeDisposition(PledgeExplanation.Builder pledge, DispositionDetail detail) {
        String falseCondition = detail.getReason().isEmpty() ? "" : ": " + detail.getReason();
        return switch (pledge.getDisposition()) {
            case DISPOSITION_COMMITTED ->
                (pledge.getTerms().hasCondition() ? "its condition held" : "it had no condition")
                        + (detail.getCommittedKw() > 0 ? "; the round's cap reduced it" : "")
                        + (detail.getDeferred()
                                ? "; its effect waited for the organizations that its condition rests on"
                                : "");
            case DISPOSITION_CONDITION_UNMET -> "its condition was false" + falseCondition;
            case DISPOSITION_CAPACITY_TAKEN ->
                "its shared capacity was taken by " + String.join(", ", detail.getTakenByList());
            case DISPOSITION_UNCONFIRMED -> "its shared capacity was not locked within the grace period";
            case DISPOSITION_WITHDRAWN -> Objects.requireNonNull(withdrawals.get(pledge.getId()));
            case DISPOSITION_ROUND_ABORTED ->
                "the round " + EventDescriptions.describeOutcome(explanation.getOutcome())
                        + (falseCondition.isEmpty() ? "" : "; its condition was false" + falseCondition);
            case DISPOSITION_SURPLUS -> "the round reached its cap with pledges earlier in the merit order";
            case DISPOSITION_DECLINED -> "it was declined before the decision";
            case DISPOSITION_ABANDONED -> "the home retired its organization before the decision";
            case DISPOSITION_UNSPECIFIED, UNRECOGNIZED ->
                throw new InvariantViolation("the verified outcome gives pledge " + pledge.getId() + " no disposition");
        };
    }

    private PledgeExplanation.Builder getPledge(int number) {
        return Objects.requireNonNull(accepted.get(number));
    }
}
