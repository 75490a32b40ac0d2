package dev.troth.audit.crosslog;

import dev.troth.audit.PledgeOutcome;
import dev.troth.core.actor.EffectResponses;
import dev.troth.core.rules.AcknowledgementTimeout;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.RoundOptions;
import dev.troth.proto.Disposition;
import dev.troth.proto.Dispositions;
import dev.troth.proto.Notice;
import dev.troth.proto.Offer;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.StandbyCall;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** What a round's home has logged about it. */
final class HomeRound {
    /** {@code height} is that of the home's block that sent the outcome. */
    record Decision(OutcomeSummary summary, long height, Map<String, Resolution> pledges) {}

    /** The outcome of one pledge. */
    record Resolution(long committedKw, boolean deferred) {}

    private record AcceptedOffer(String pledgeId, long kw, boolean isConditional) {}

    /** {@code height} is that of the home's block that sent it. */
    record SentNotice(long remainingKw, List<String> lostPledgeIds, long height) {}

    final List<String> audience;
    final Rules rules;

    /** A pledge's number is its index plus 1. */
    private final List<AcceptedOffer> offers = new ArrayList<>();

    final List<Decision> decisions = new ArrayList<>();

    /** The height of the home's block that activated a deferred effect, by pledge id. */
    final Map<String, Long> activationHeights = new HashMap<>();

    /** The height of the home's block that called a standby pledge, by pledge id. */
    final Map<String, Long> callHeights = new HashMap<>();

    /** The ids of the pledges that the outcome retained as standby. */
    final Set<String> retainedIds = new HashSet<>();

    /** The height of the home's block that took a missing acknowledgement for a decline, by pledge id. */
    final Map<String, Long> timeoutHeights = new HashMap<>();

    /** The height of the home's block that logged a decline or an expiry, by pledge id. */
    final Map<String, Long> cancellationHeights = new LinkedHashMap<>();

    /** The id of the pledge that each replacement replaced. */
    final Map<String, String> replacedIds = new HashMap<>();

    final List<SentNotice> notices = new ArrayList<>();
    boolean settled;

    /** For each cancellation, the first height from it on at which the home had nothing to await before its notice. */
    final NavigableSet<Long> noticeDueHeights = new TreeSet<>();

    private final boolean confirmsFirmPledges;
    private final boolean hasHardLimit;
    private boolean hasConditionalStandby;
    /** The retained pledges that are not called, released or declined. */
    private final Set<String> callableIds = new HashSet<>();

    /** The undeclined pledges whose acknowledgement has expired and is not renewed. */
    private final Set<String> expiredIds = new HashSet<>();

    /** The block time of the last event that can have cancelled or silenced an effect. */
    private long lossMillis;

    HomeRound(RoundOpened opened) {
        confirmsFirmPledges = opened.getTerms().getConfirmFirmPledges();
        hasHardLimit = opened.getTerms().getMaxKw() != 0 || RoundOptions.needsSolver(opened.getTerms());
        rules = Rules.decode(opened.getRulesVersion());
        audience = opened.getAudienceList();
    }

    /**
     * Returns whether a call, and so a notice, can be waiting for a probe's answer or a renewal after the last block of {@code probes}.
     *
     * @param retiredIds the organizations whose probes the home discards, although it awaits their answers
     */
    boolean mayAwaitAnswer(ProbeLog probes, Set<String> retiredIds, Rules blockRules) {
        boolean hasStandbySearch = blockRules.has(Feature.STANDBY_SEARCH);
        if (callableIds.isEmpty()
                || !confirmsFirmPledges
                || !(hasHardLimit || (hasConditionalStandby && hasStandbySearch))) {
            return false;
        }
        return callableIds.stream()
                        .map(Identifiers::getOrganizationId)
                        .anyMatch(id -> probes.mayBecomeFresh(id) || retiredIds.contains(id))
                || (hasStandbySearch
                        && probes.getTimeMillis() < lossMillis + AcknowledgementTimeout.MAX_MILLIS
                        && ((hasConditionalStandby && !expiredIds.isEmpty())
                                || audience.stream()
                                        .anyMatch(id -> probes.mayBeOverdue(id) || retiredIds.contains(id))));
    }

    /** Returns whether {@code event}, which was applied, can have made a notice due. */
    boolean mayRequireNotice(RoundEvent event) {
        return !decisions.isEmpty() && isLoss(event) && !(cancellationHeights.isEmpty() && timeoutHeights.isEmpty());
    }

    void applyEvent(RoundEvent event, long height, long timeMillis) {
        if (isLoss(event)) {
            lossMillis = timeMillis;
        }
        if (event.getOfferAnswered().hasNumber()) {
            Offer offer = event.getOfferAnswered().getOffer();
            offers.add(new AcceptedOffer(
                    Identifiers.join(event.getCause().getSender(), offer.getName()),
                    offer.getTerms().getKw(),
                    offer.getTerms().hasCondition()));
            if (!offer.getTerms().getReplaces().isEmpty()) {
                replacedIds.put(offers.getLast().pledgeId(), offer.getTerms().getReplaces());
            }
        } else if (event.hasDecided()) {
            decisions.add(new Decision(
                    event.getDecided().getSummary(),
                    height,
                    resolvePledges(event.getDecided().getDispositions())));
        } else if (event.hasStandbyCalled()) {
            StandbyCall call = event.getStandbyCalled();
            for (int position = 0; position < call.getNumbersCount(); position++) {
                String pledgeId = getPledgeId(call.getNumbers(position));
                decisions
                        .getFirst()
                        .pledges()
                        .put(pledgeId, new Resolution(call.getCalledKw(position), /* deferred= */ false));
                callHeights.put(pledgeId, height);
                callableIds.remove(pledgeId);
            }
        } else if (event.hasStandbyReleased()) {
            event.getStandbyReleased().getNumbersList().forEach(number -> callableIds.remove(getPledgeId(number)));
        } else if (event.hasAcknowledgementTimedOut()) {
            event.getAcknowledgementTimedOut()
                    .getNumbersList()
                    .forEach(number -> timeoutHeights.put(getPledgeId(number), height));
        } else if (event.hasActivated()) {
            event.getActivated().getNumbersList().forEach(number -> activationHeights.put(getPledgeId(number), height));
        } else if (EffectResponses.isCancelling(event.getEffectReported().getResponse())) {
            cancellationHeights.put(getPledgeId(event.getEffectReported().getNumber()), height);
            callableIds.remove(getPledgeId(event.getEffectReported().getNumber()));
            expiredIds.remove(getPledgeId(event.getEffectReported().getNumber()));
        } else if (event.getValidityReported().getExpired()) {
            expiredIds.add(getPledgeId(event.getValidityReported().getNumber()));
        } else if (event.hasValidityReported()) {
            expiredIds.remove(getPledgeId(event.getValidityReported().getNumber()));
        } else if (event.hasNoticeSent()) {
            Notice notice = event.getNoticeSent();
            notices.add(new SentNotice(
                    notice.getRemainingKw(),
                    notice.getLostNumbersList().stream().map(this::getPledgeId).toList(),
                    height));
        } else if (event.hasSettled()) {
            settled = true;
        }
    }

    private Map<String, Resolution> resolvePledges(Dispositions dispositions) {
        Map<String, Resolution> pledges = new LinkedHashMap<>();
        for (PledgeOutcome outcome : PledgeOutcome.listAll(dispositions)) {
            long pledgedKw = offers.get(outcome.number() - 1).kw();
            if (outcome.disposition() == Disposition.DISPOSITION_STANDBY) {
                retainedIds.add(getPledgeId(outcome.number()));
                callableIds.add(getPledgeId(outcome.number()));
                hasConditionalStandby |= offers.get(outcome.number() - 1).isConditional();
            }
            pledges.put(
                    getPledgeId(outcome.number()),
                    new Resolution(
                            outcome.getCommittedKw(pledgedKw), outcome.detail().getDeferred()));
        }
        return pledges;
    }

    private static boolean isLoss(RoundEvent event) {
        return event.hasDecided()
                || event.hasAcknowledgementOverdue()
                || event.hasAcknowledgementTimedOut()
                || event.hasParticipantRetired()
                || EffectResponses.isCancelling(event.getEffectReported().getResponse());
    }

    private String getPledgeId(int number) {
        return offers.get(number - 1).pledgeId();
    }
}
