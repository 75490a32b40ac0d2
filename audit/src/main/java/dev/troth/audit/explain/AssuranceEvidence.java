package dev.troth.audit.explain;

import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.day.IntervalSelection;
import dev.troth.core.day.MarketDay;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.rules.WarningUpdates;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeExplanation;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundExplanation;
import dev.troth.proto.RoundOpened;
import dev.troth.proto.Warning;
import dev.troth.proto.WarningReason;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/** Derives {@code assured_kw} and the last warning from the log of a round whose rules have them. */
final class AssuranceEvidence {
    private final List<Candidate> candidates = new ArrayList<>();

    private final List<Offer> offers = new ArrayList<>();
    /** The indexes of the pledges whose acknowledgement reached the home before the window's end, and still stands. */
    private final BitSet acknowledged = new BitSet();

    private final BitSet expired = new BitSet();

    private RoundOpened opened = RoundOpened.getDefaultInstance();
    private List<String> unreachableIds = List.of();
    private Warning warning = Warning.getDefaultInstance();

    void applyEvent(RoundEvent event, long timeMillis) {
        if (event.hasOpened()) {
            opened = event.getOpened();
        } else if (event.getOfferAnswered().hasNumber()) {
            Offer offer = event.getOfferAnswered().getOffer();
            offers.add(offer);
            candidates.add(new Candidate(
                    Identifiers.join(event.getCause().getSender(), offer.getName()),
                    offer.getTerms(),
                    offer.getProduct(),
                    offer.getZone()));
        } else if (event.hasEffectReported()) {
            acknowledged.set(
                    event.getEffectReported().getNumber() - 1,
                    event.getEffectReported().getResponse() == EFFECT_RESPONSE_ACKNOWLEDGED
                            && timeMillis < opened.getTerms().getWindow().getEndMillis());
        } else if (event.hasEffectsAcknowledged()) {
            boolean isTimely = timeMillis < opened.getTerms().getWindow().getEndMillis();
            event.getEffectsAcknowledged().getNumbersList().forEach(number -> acknowledged.set(number - 1, isTimely));
        } else if (event.hasValidityReported()) {
            expired.set(
                    event.getValidityReported().getNumber() - 1,
                    event.getValidityReported().getExpired());
        } else if (event.hasOwnerReachabilityChanged()) {
            unreachableIds = event.getOwnerReachabilityChanged().getUnreachableOrganizationsList();
        } else if (event.hasWarningSent()) {
            warning = WarningUpdates.applyUpdate(warning, event.getWarningSent());
        }
    }

    /** Call it after the last event. {@code getPledge} takes a pledge's number. */
    void explainAssurance(RoundExplanation.Builder explanation, IntFunction<PledgeExplanation.Builder> getPledge) {
        Rules rules = Rules.decode(opened.getRulesVersion());
        if (!rules.has(Feature.WARNINGS) || explanation.getOutcome().getStatus() != ROUND_STATUS_FINALIZED) {
            return;
        }
        IntToLongFunction committedKw = index -> getPledge.apply(index + 1).getCommittedKw();
        Selection selection = opened.getTerms().hasIntervals()
                ? new IntervalSelection(MarketDay.fromOffers(opened.getTerms(), offers.stream()), committedKw)
                : Solver.compile(opened.getTerms(), rules, candidates).restoreSelection(candidates.size(), committedKw);
        // A timeout and a notice are final, although an acknowledgement or a call can follow them.
        for (int index = 0; index < candidates.size(); index++) {
            PledgeExplanation.Builder pledge = getPledge.apply(index + 1);
            if (pledge.getConditionLost() || pledge.getEffectResponse() != EFFECT_RESPONSE_ACKNOWLEDGED) {
                acknowledged.clear(index);
            }
        }
        BitSet confirmed = PledgeSets.filter(
                PledgeSets.subtract(acknowledged, expired),
                index -> !unreachableIds.contains(
                        Identifiers.getOrganizationId(candidates.get(index).id())));
        explanation
                .setAssuredKw(selection.getTotalKw(selection.solve(confirmed)))
                .addAllUnconfirmedOrganizations(warning.getUnconfirmedOrganizationsList());
        explainWarning(getPledge, number -> {
            if (!acknowledged.get(number - 1) || confirmed.get(number - 1)) {
                return "it was not acknowledged";
            }
            return expired.get(number - 1)
                    ? "its acknowledgement had expired"
                    : "its organization was unreachable or retired";
        });
    }

    /** For a participant's bundle, which has the home's warnings to it, but not what the home has received. */
    void explainOwnWarning(IntFunction<PledgeExplanation.Builder> getPledge) {
        explainWarning(getPledge, _ -> "it could not confirm the effect");
    }

    private void explainWarning(
            IntFunction<PledgeExplanation.Builder> getPledge, IntFunction<String> describeUnconfirmed) {
        for (int number : warning.getUnacknowledgedNumbersList()) {
            addWarning(
                    getPledge.apply(number),
                    WarningReason.WARNING_REASON_UNACKNOWLEDGED,
                    describeUnconfirmed.apply(number));
        }
        for (int number : warning.getAtRiskNumbersList()) {
            addWarning(
                    getPledge.apply(number),
                    WarningReason.WARNING_REASON_CONDITION_AT_RISK,
                    "its condition was at risk");
        }
    }

    private static void addWarning(PledgeExplanation.Builder pledge, WarningReason reason, String description) {
        pledge.setWarning(reason).setReason(pledge.getReason() + "; the home warned that " + description);
    }
}
