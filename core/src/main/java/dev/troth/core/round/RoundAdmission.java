package dev.troth.core.round;

import static dev.troth.proto.ErrorCode.ERROR_CODE_INVALID_ARGUMENT;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;

import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.actor.FlowWindows;
import dev.troth.core.actor.Refusals;
import dev.troth.core.actor.RoundBudget;
import dev.troth.core.actor.Streams;
import dev.troth.core.clearing.OfferMemory;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.core.validation.RoundOptions;
import dev.troth.core.validation.ViewText;
import dev.troth.core.view.CommandResult;
import dev.troth.proto.Caller;
import dev.troth.proto.Escrow;
import dev.troth.proto.Offer;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a home takes a round or an offer, and accounts for their memory until the round settles. */
public final class RoundAdmission {
    /** The memory of a claim while its round closes. Each shared pledge can be on another resource. */
    private static final int CLAIM_BYTES = 256;

    private final String organizationId;
    private final EventLog log;
    private final Streams streams;
    private final RoundBudget budget;
    /** The part of {@link #budget} that the unsettled rounds of each subject use. */
    private final Map<String, Long> usedBytesByOpener = new HashMap<>();

    private final OfferBudget offerBudget;
    private final Announcements announcements;
    private int peerCount = 1;

    RoundAdmission(String organizationId, EventLog log, Streams streams, long maxRoundBytes, long maxOfferBytes) {
        this.organizationId = organizationId;
        this.log = log;
        this.streams = streams;
        announcements = new Announcements(log, streams);
        budget = new RoundBudget(maxRoundBytes);
        offerBudget = new OfferBudget(maxOfferBytes);
    }

    /**
     * Returns why a new round is refused, or null.
     *
     * @param organizationIds the federation's members, ascending
     */
    @Nullable
    CommandResult checkRound(
            Caller caller, RoundTerms terms, Rules rules, Audience audience, List<String> organizationIds) {
        if (terms.getDeadlineMillis() <= log.getTimeMillis()) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "deadline=" + Instant.ofEpochMilli(terms.getDeadlineMillis()) + " must be after the current time "
                            + Instant.ofEpochMilli(log.getTimeMillis()));
        }

        if (streams.isRetired(organizationId)) {
            return new CommandResult.Refused(Refusals.createLeavingError(organizationId));
        }
        for (String memberId : terms.getAudienceList()) {
            if (streams.isRetired(memberId)) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_ARGUMENT, "audience names the retired organization " + memberId);
            }
            if (Collections.binarySearch(organizationIds, memberId) < 0) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_ARGUMENT, "audience names the unknown organization " + memberId);
            }
        }
        for (int index = 0; index < terms.getZoneLimitsCount(); index++) {
            String lineId = terms.getZoneLimits(index).getResource();
            if (!lineId.isEmpty() && audience.findIndex(Identifiers.getOrganizationId(lineId)) == Audience.ABSENT) {
                return Refusals.refuse(
                        ERROR_CODE_INVALID_ARGUMENT,
                        "zone_limits[" + index + "].resource=" + lineId + " must belong to a member of the audience");
            }
        }
        String newerField = RoundOptions.findNewerField(terms, rules);
        if (newerField != null) {
            List<String> olderIds = audience.getOrganizationIds().stream()
                    .filter(id ->
                            RoundOptions.findNewerField(terms, streams.selectCommonRules(log.getRules(), List.of(id)))
                                    != null)
                    .toList();
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    newerField + " needs rules version " + RoundOptions.getRequiredVersion(terms)
                            + " in the whole audience; upgrade or leave out "
                            + ViewText.truncate(String.join(", ", olderIds)));
        }
        List<String> outdatedIds = listOutdatedMembers(terms.getAudienceList());
        if (!outdatedIds.isEmpty()) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "audience needs rules version 4, which has the warnings; start, upgrade or leave out "
                            + ViewText.truncate(String.join(", ", outdatedIds)));
        }
        long latestDecideByMillis = RoundOptions.getLatestDecideByMillis(terms, log.getRules());
        if (terms.getDecideByMillis() > latestDecideByMillis) {
            return refuseAcknowledgementTimeout(
                    terms,
                    "can be as late as decide_by=" + Instant.ofEpochMilli(terms.getDecideByMillis())
                            + "; start the window later, or set decide_by to at most "
                            + Instant.ofEpochMilli(latestDecideByMillis));
        }
        // The default decide_by must leave the home all of its grace.
        long excessMillis = terms.getDeadlineMillis() + terms.getGraceMillis() - latestDecideByMillis;
        if (terms.getDecideByMillis() == 0 && excessMillis >= 0) {
            return refuseAcknowledgementTimeout(
                    terms,
                    "takes grace=" + Duration.ofMillis(terms.getGraceMillis())
                            + "; shorten either, or set window.start after "
                            + Instant.ofEpochMilli(terms.getWindow().getStartMillis() + excessMillis));
        }
        long minSpanMillis = Limits.MIN_CLOSING_MILLIS + Limits.DELIVERY_MARGIN_MILLIS;
        long earliestEndMillis = terms.getDeadlineMillis() + minSpanMillis;
        if (rules.has(Feature.GRANT_CLOSING)
                && audience.size() > 1
                && terms.getWindow().getEndMillis() < earliestEndMillis) {
            return Refusals.refuse(
                    ERROR_CODE_INVALID_ARGUMENT,
                    "window.end=" + Instant.ofEpochMilli(terms.getWindow().getEndMillis()) + " must be "
                            + Instant.ofEpochMilli(earliestEndMillis) + " or later, because other organizations need "
                            + minSpanMillis
                            + " ms after the deadline to answer and to get the outcome; a shorter round needs audience=["
                            + organizationId + "]");
        }
        int homeCount = log.getRules().has(Feature.FEDERATION_ROUND_BUDGET) ? organizationIds.size() : 1;
        if (!budget.hasCapacityFor(terms, homeCount)) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "the unsettled rounds of " + organizationId + " have reached " + budget.describeLimit(homeCount));
        }
        if (log.getRules().has(Feature.ROUND_BUDGET_RESERVE)
                && budget.isReservedForOthers(
                        terms, homeCount, usedBytesByOpener.getOrDefault(caller.getSubject(), 0L))) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "the unsettled rounds of subject=" + caller.getSubject() + " have reached their share of "
                            + budget.describeLimit(homeCount));
        }
        String exhaustedId = announcements.findBlockingMember(audience);
        if (exhaustedId != null) {
            return Refusals.refuse(
                    ERROR_CODE_OVERLOADED,
                    "the heap of " + exhaustedId + " admits no more rounds of " + organizationId
                            + " now; retry after rounds have closed, or leave it out of the audience");
        }
        return null;
    }

    private static CommandResult refuseAcknowledgementTimeout(RoundTerms terms, String decisionDescription) {
        return Refusals.refuse(
                ERROR_CODE_INVALID_ARGUMENT,
                "acknowledge_within=" + Duration.ofMillis(terms.getAcknowledgeWithinMillis())
                        + " ends too late for required_kw to stand the round down, if the decision "
                        + decisionDescription);
    }

    /** Returns those of {@code memberIds} that would take a new round to rules without warnings. */
    List<String> listOutdatedMembers(List<String> memberIds) {
        return !log.getRules().has(Feature.MINIMUM_ROUND_VERSION)
                        || streams.selectCommonRules(log.getRules(), memberIds).has(Feature.WARNINGS)
                ? List.of()
                : memberIds.stream()
                        .filter(id -> !streams.selectCommonRules(log.getRules(), List.of(id))
                                .has(Feature.WARNINGS))
                        .toList();
    }

    /** Returns whether the home has memory for {@code offer}, and charges it if so. */
    boolean tryChargeOffer(RoundActor round, String ownerId, Offer offer) {
        if (log.getRules().has(Feature.OFFER_BUDGET)) {
            int charge = OfferMemory.computeCharge(offer);
            if (!tryReserveMemory(round, ownerId, charge)) {
                return false;
            }
            chargeOffer(round, ownerId, charge, offer.getTerms().getEscrow() == Escrow.ESCROW_SHARED);
        }
        return true;
    }

    /** As above, but returns false for an offer that only flow control could admit. It reads no stream. */
    boolean tryChargeOffer(RoundActor round, FastPathPledgeMessage offer) {
        if (log.getRules().has(Feature.OFFER_BUDGET)) {
            int charge = OfferMemory.computePlainCharge(offer.getBodySize());
            if (!offerBudget.canAdmit(round, offer.sender(), charge) || getOfferHeadroomBytes(offer.sender()) <= 0) {
                return false;
            }
            chargeOffer(round, offer.sender(), charge, offer.isShared());
        }
        return true;
    }

    private void chargeOffer(RoundActor round, String ownerId, int charge, boolean isShared) {
        // The owner's window does not count the claim, so it affects only the admission of later offers.
        boolean hasClaim = isShared && round.getRules().has(Feature.GRANT_CLOSING);
        offerBudget.charge(round, ownerId, charge + (hasClaim ? CLAIM_BYTES : 0));
    }

    /** Returns whether {@code ownerId} has a pledge in a round that has not settled. */
    boolean hasPledges(String ownerId) {
        return offerBudget.hasCharge(ownerId);
    }

    /** Counts an unsettled round that was loaded from the store. */
    void addStoredRound(RoundActor round) {
        budget.addRound(round.getTerms());
        chargeOpener(round, 1);
        offerBudget.addRound(round);
        announcements.addStoredRound(round);
    }

    /** Takes every event of a round, before its messages are sent. */
    void updateCharges(RoundActor round, RoundEvent event) {
        if (event.hasOpened()) {
            budget.addRound(round.getTerms());
            chargeOpener(round, 1);
        } else if (event.hasSettled()) {
            budget.removeRound(round.getTerms());
            chargeOpener(round, -1);
            offerBudget.removeRound(round);
        }
    }

    Announcements getAnnouncements() {
        return announcements;
    }

    void announceRound(RoundActor round, StreamMessage announce) {
        announcements.announceRound(round, announce, peerCount);
    }

    void sendDeferredAnnouncements(Consumer<RoundActor> markChanged) {
        announcements.sendDeferred(peerCount, markChanged);
    }

    /** Returns the estimated peak memory of the unsettled rounds and their pledges. */
    public long getChargedBytes() {
        return budget.getUsedBytes() + offerBudget.getUsedBytes();
    }

    /** Call it before each block, with what the heap still allows the state to be charged. */
    public void setOfferLimits(long remainingHeapBytes, int newPeerCount) {
        offerBudget.setRemainingBlockBytes(remainingHeapBytes);
        peerCount = newPeerCount;
    }

    /** Returns what the offers of {@code ownerId} may still be charged, which can be negative. */
    public long getOfferHeadroomBytes(String ownerId) {
        return offerBudget.getHeadroomBytes(ownerId);
    }

    public long getOfferBytes(String ownerId) {
        return offerBudget.getUsedBytes(ownerId);
    }

    /** A refusal is final, so an offer that flow control has admitted is accepted beyond the budget. */
    private boolean tryReserveMemory(RoundActor round, String ownerId, int charge) {
        if (ownerId.equals(organizationId) && log.getRules().has(Feature.FLOW_CONTROL)) {
            return offerBudget.fitsRound(round, charge);
        }
        FlowWindows windows = streams.findFlowWindows(ownerId, log.getRules());
        return windows == null
                ? offerBudget.canAdmit(round, ownerId, charge)
                : offerBudget.fitsRound(round, charge)
                        && (getOfferHeadroomBytes(ownerId) > 0 || windows.tryAddExcessOffer(charge, peerCount));
    }

    /** Adds the round to its opener's bytes if {@code sign} is 1, and removes it if -1. */
    private void chargeOpener(RoundActor round, int sign) {
        usedBytesByOpener.merge(
                round.getOpenerSubject(), sign * RoundBudget.estimateBytes(round.getTerms()), Long::sum);
        usedBytesByOpener.remove(round.getOpenerSubject(), 0L);
    }
}
