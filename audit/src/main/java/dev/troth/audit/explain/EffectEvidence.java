package dev.troth.audit.explain;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_EXPIRED;
import static dev.troth.proto.EffectState.EFFECT_STATE_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_NOT_ISSUED;
import static dev.troth.proto.EffectState.EFFECT_STATE_UNKNOWN;

import dev.troth.audit.PledgeOutcome;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Applied;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.EffectReport;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.EffectState;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Derives from a round's log whether each committed pledge's effect was issued. An owner's messages arrive in the order of
 * its own log, so a decline that precedes its Applied or Activated also preceded the effect.
 */
final class EffectEvidence {
    private enum Finding {
        ISSUED(EFFECT_STATE_ISSUED, ""),
        EXPIRED(EFFECT_STATE_NOT_ISSUED, "; its effect expired, and was never issued"),
        CANCELLED(EFFECT_STATE_NOT_ISSUED, "; its effect was never issued"),
        MAY_HAVE_EXPIRED(EFFECT_STATE_UNKNOWN, "; its effect was due after the window, and may have expired"),
        UNKNOWN(EFFECT_STATE_UNKNOWN, "; the log does not show whether its effect was issued");

        private final EffectState state;
        private final String text;

        Finding(EffectState state, String text) {
            this.state = state;
            this.text = text;
        }
    }

    private final IntFunction<PledgeExplanation.Builder> getPledge;

    // The map and the bit sets are indexed by pledge number.
    private final Map<Integer, Finding> findings = new HashMap<>();
    private final BitSet deferred = new BitSet();
    private final BitSet activated = new BitSet();
    private final BitSet declined = new BitSet();
    private final BitSet lost = new BitSet();
    private final Map<Integer, DeclineCause> homeDeclines = new HashMap<>();

    /** The effects that their owner may have withheld for a cause that the home learns only afterward. */
    private final BitSet possiblyWithheld = new BitSet();

    /** By the id of the replaced pledge. */
    private final Map<String, Integer> replacementNumbers = new HashMap<>();

    private final Set<String> refusedChangePledgeIds = new HashSet<>();
    private final Set<String> decliningOrganizationIds = new HashSet<>();
    private Rules roundRules = Rules.VERSION_1;
    private long windowEndMillis;
    private boolean settled;

    EffectEvidence(IntFunction<PledgeExplanation.Builder> getPledge) {
        this.getPledge = getPledge;
    }

    /** @param ownerHeader the header that certifies the event's cause */
    void applyEvent(RoundEvent event, BlockHeader ownerHeader) {
        switch (event.getKindCase()) {
            case OPENED -> {
                roundRules = Rules.decode(event.getOpened().getRulesVersion());
                windowEndMillis = event.getOpened().getTerms().getWindow().getEndMillis();
            }
            case OFFER_ANSWERED -> {
                String replacedId =
                        event.getOfferAnswered().getOffer().getTerms().getReplaces();
                if (!event.getOfferAnswered().hasRefusal()) {
                    if (!replacedId.isEmpty()) {
                        replacementNumbers.put(
                                replacedId, event.getOfferAnswered().getNumber());
                    }
                } else if (!replacedId.isEmpty()) {
                    recordRefusedChange(replacedId, ownerHeader.getOrganizationId());
                }
            }
            case WITHDRAW_ANSWERED -> {
                if (event.getWithdrawAnswered().hasRefusal()) {
                    recordRefusedChange(
                            getPledge
                                    .apply(event.getWithdrawAnswered().getNumber())
                                    .getId(),
                            ownerHeader.getOrganizationId());
                }
            }
            case DECIDED ->
                PledgeOutcome.listAll(event.getDecided().getDispositions())
                        .forEach(outcome ->
                                deferred.set(outcome.number(), outcome.detail().getDeferred()));
            case APPLIED -> recordApplied(event.getApplied(), ownerHeader);
            case ACTIVATED -> {
                event.getActivated().getNumbersList().forEach(activated::set);
                for (int number : event.getActivated().getLostNumbersList()) {
                    lost.set(number);
                    findings.putIfAbsent(number, Finding.CANCELLED);
                }
            }
            case ACTIVATION_APPLIED ->
                event.getActivationApplied().getNumbersList().forEach(number -> {
                    recordDueEffect(number, ownerHeader);
                    // Activated has no time, so only the report that accompanies it shows an expiry.
                    if (ownerHeader.getTimeMillis() >= getEndMillis(number)) {
                        possiblyWithheld.set(number);
                    }
                });
            case EFFECT_REPORTED -> recordReport(event.getEffectReported(), ownerHeader.getOrganizationId());
            case EFFECTS_ACKNOWLEDGED ->
                event.getEffectsAcknowledged()
                        .getNumbersList()
                        .forEach(number -> recordReport(
                                EffectReport.newBuilder()
                                        .setNumber(number)
                                        .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                                        .build(),
                                ownerHeader.getOrganizationId()));
            case NOTICE_SENT ->
                event.getNoticeSent().getLostNumbersList().forEach(number -> {
                    lost.set(number);
                    if (deferred.get(number) && !activated.get(number)) {
                        findings.putIfAbsent(number, Finding.CANCELLED);
                    }
                });
            case ACKNOWLEDGEMENT_TIMED_OUT ->
                event.getAcknowledgementTimedOut()
                        .getNumbersList()
                        .forEach(number -> homeDeclines.put(number, DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED));
            case PARTICIPANT_RETIRED ->
                event.getParticipantRetired().getDeclinedNumbersList().forEach(number -> {
                    homeDeclines.put(number, DeclineCause.DECLINE_CAUSE_RETIRED);
                    getPledge
                            .apply(number)
                            .setEffectResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                            .setDeclineCause(DeclineCause.DECLINE_CAUSE_RETIRED);
                });
            case SETTLED -> settled = true;
            default -> {}
        }
        if (roundRules.has(Feature.CERTIFIED_ISSUANCE)) {
            Applied applied = event.getApplied();
            recordIssuance(
                    applied.getCommittedList().stream()
                            .filter(number -> !deferred.get(number))
                            .toList(),
                    applied.getUnissuedList());
            recordIssuance(
                    event.getActivationApplied().getNumbersList(),
                    event.getActivationApplied().getUnissuedList());
        }
    }

    /** Completes the explanation of the committed pledge {@code number}, after the last event. */
    void explainEffect(int number) {
        DeclineCause homeCause = homeDeclines.get(number);
        boolean isNeverActivated = deferred.get(number) && !activated.get(number) && homeCause != null;
        Finding finding = findings.getOrDefault(number, isNeverActivated ? Finding.CANCELLED : Finding.UNKNOWN);
        if (finding == Finding.ISSUED
                && possiblyWithheld.get(number)
                && (declined.get(number) || lost.get(number) || !settled)) {
            finding = Finding.UNKNOWN;
        }
        PledgeExplanation.Builder pledge = getPledge.apply(number);
        if (homeCause != null) {
            pledge.setEffectResponse(EffectResponse.EFFECT_RESPONSE_DECLINED).setDeclineCause(homeCause);
        }
        String decline = homeCause != null ? "; the home cancelled it" : "; it was reported as declined";
        pledge.setEffectState(finding.state)
                .setConditionLost(lost.get(number))
                .setReason(pledge.getReason()
                        + (lost.get(number) ? "; it then lost its condition" : "")
                        + (declined.get(number) || homeCause != null
                                ? decline
                                        + EventDescriptions.describeDecline(
                                                pledge.getDeclineCause(), pledge.getDeclineReason())
                                : "")
                        + finding.text);
    }

    /** Corrects the result of {@link #explainEffect} for an effect that other evidence shows as never issued. */
    static void markCancelled(PledgeExplanation.Builder pledge) {
        pledge.setEffectState(Finding.CANCELLED.state)
                .setReason(pledge.getReason().replace(Finding.UNKNOWN.text, Finding.CANCELLED.text));
    }

    /** The owner's statement replaces what the order of its messages suggests, apart from the cause of a cancellation. */
    private void recordIssuance(List<Integer> dueNumbers, List<Integer> unissuedNumbers) {
        Set<Integer> unissued = Set.copyOf(unissuedNumbers);
        for (int number : dueNumbers) {
            possiblyWithheld.clear(number);
            if (!unissued.contains(number)) {
                findings.put(number, Finding.ISSUED);
            } else if (findings.get(number) != Finding.EXPIRED) {
                findings.put(number, Finding.CANCELLED);
            }
        }
    }

    private void recordApplied(Applied applied, BlockHeader ownerHeader) {
        // An effect expires by the rules of its owner's block, which lie between those of the round and of ownerHeader.
        boolean hasExpiry = getRules(ownerHeader).has(Feature.EFFECT_NOTICES);
        boolean isCertain =
                roundRules.has(Feature.EFFECT_NOTICES) || ownerHeader.getTimeMillis() == applied.getTimeMillis();
        for (int number : applied.getCommittedList()) {
            if (deferred.get(number)) {
                continue;
            }
            boolean mayExpire = hasExpiry && applied.getTimeMillis() >= getEndMillis(number);
            if (mayExpire && declined.get(number) && !roundRules.has(Feature.ANNOUNCED_DECLINES)) {
                // Such a round takes no decline before its outcome, so the report stands for the expiry.
                findings.put(number, Finding.EXPIRED);
            } else if (mayExpire) {
                findings.putIfAbsent(number, isCertain ? Finding.EXPIRED : Finding.MAY_HAVE_EXPIRED);
            } else {
                recordDueEffect(number, ownerHeader);
            }
        }
    }

    private long getEndMillis(int number) {
        PledgeTerms terms = getPledge.apply(number).getTerms();
        return terms.hasWindow() ? terms.getWindow().getEndMillis() : windowEndMillis;
    }

    private void recordDueEffect(int number, BlockHeader ownerHeader) {
        findings.putIfAbsent(number, Finding.ISSUED);
        PledgeExplanation.Builder pledge = getPledge.apply(number);
        Rules ownerRules = getRules(ownerHeader);
        boolean mayBeDeclined =
                ownerRules.has(Feature.DECLINES_WHILE_PENDING) && refusedChangePledgeIds.contains(pledge.getId());
        boolean mayLackCondition = ownerRules.has(Feature.CHECKED_EFFECTS)
                && pledge.getTerms().hasCondition()
                && decliningOrganizationIds.contains(ownerHeader.getOrganizationId());
        possiblyWithheld.set(number, mayBeDeclined || mayLackCondition);
    }

    private void recordReport(EffectReport report, String ownerId) {
        getPledge.apply(report.getNumber()).setDeclineCause(report.getCause()).setDeclineReason(report.getReason());
        recordResponse(report.getNumber(), report.getResponse(), ownerId);
        // The owner has declined the replacement too, but reports that only once it has the replacement's number.
        Integer replacementNumber =
                replacementNumbers.get(getPledge.apply(report.getNumber()).getId());
        if (replacementNumber != null && !settled) {
            recordResponse(replacementNumber, report.getResponse(), ownerId);
        }
    }

    private void recordResponse(int number, EffectResponse response, String ownerId) {
        getPledge.apply(number).setEffectResponse(response);
        switch (response) {
            case EFFECT_RESPONSE_ACKNOWLEDGED -> {
                findings.put(number, Finding.ISSUED);
                possiblyWithheld.clear(number);
            }
            case EFFECT_RESPONSE_EXPIRED -> findings.put(number, Finding.EXPIRED);
            case EFFECT_RESPONSE_DECLINED -> {
                declined.set(number);
                decliningOrganizationIds.add(ownerId);
                // The owner does not answer the Activate of a version 1 round, so the order of the two is unknown.
                if (!activated.get(number) || roundRules.has(Feature.ANNOUNCED_DECLINES)) {
                    findings.putIfAbsent(number, Finding.CANCELLED);
                }
            }
            default -> {}
        }
    }

    /** The owner may hold back the report of a decline until it has the answer to its change. */
    private void recordRefusedChange(String pledgeId, String ownerId) {
        refusedChangePledgeIds.add(pledgeId);
        decliningOrganizationIds.add(ownerId);
    }

    /** A participant may run newer rules than this release. */
    private static Rules getRules(BlockHeader header) {
        return Objects.requireNonNullElse(Rules.find(header.getRulesVersion()), Rules.NEWEST);
    }
}
