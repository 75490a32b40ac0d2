package dev.troth.core.machine;

import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.StreamControl.STREAM_CONTROL_FLOW;

import dev.troth.core.actor.FlowWindows;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.RoundBudget;
import dev.troth.core.clearing.OfferMemory;
import dev.troth.core.escrow.Participation;
import dev.troth.core.round.RoundAdmission;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.ApiError;
import dev.troth.proto.Block;
import dev.troth.proto.FlowControl;
import dev.troth.proto.OfferPressure;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Relates the organization's memory to the {@link FlowWindows} of its peers, during one block. */
final class FlowController {
    /** Above the sum of the rules' limits, so a heap that allows this needs no window of its own. */
    private static final long SUFFICIENT_CHARGED_BYTES = 5L << 30;

    /** The windows of all peers together are the heap's budget divided by this. */
    private static final int WINDOW_DIVISOR = 16;

    /** Announcements may take half of the heap's budget, so that the organization can still pledge. */
    private static final int ROUND_DIVISOR = 2;

    /** A pledge is large if its condition has a higher charge: about 30 leaves, or 8 with names. */
    private static final int MAX_SMALL_CONDITION_BYTES = 2_112;

    private final Actors actors;
    private final long maxChargedBytes;
    /** At the start of the block. */
    private final long remainingHeapBytes;

    /** Call it before the block's first input. */
    FlowController(Actors actors, Block block) {
        this.actors = actors;
        maxChargedBytes = isEnabled() && block.hasMaxChargedBytes() ? block.getMaxChargedBytes() : Long.MAX_VALUE;

        remainingHeapBytes = updateRemainingHeapBytes();
    }

    /** Call it after a valid message has been executed. */
    void onMessageDelivered(InboundMessage inbound) {
        StreamMessage message = inbound.message();
        boolean isFlowControl = message.getControl() == STREAM_CONTROL_FLOW;
        FlowWindows windows =
                isFlowControl || message.hasAnnounce() || message.hasOutcome() ? findWindows(inbound.sender()) : null;
        if (windows == null) {
            return;
        }
        if (isFlowControl) {
            windows.applyMessage(message.getFlowControl());
        } else {
            Participation round =
                    Objects.requireNonNull(actors.participations.getTable().find(inbound.roundId()));
            long bytes = RoundBudget.estimateBytes(round.getTerms());
            if (message.hasAnnounce()) {
                Rules roundRules = Rules.decode(message.getAnnounce().getRulesVersion());
                windows.addReceivedRound(bytes, roundRules.has(Feature.DEFERRED_ANNOUNCEMENTS));
            } else {
                windows.removeReceivedRounds(bytes);
            }
        }
    }

    /** As {@link #onMessageDelivered}, for the outcome of {@code round}. */
    void onOutcomeApplied(Participation round) {
        FlowWindows windows = findWindows(round.getHomeId());
        if (windows != null) {
            windows.removeReceivedRounds(RoundBudget.estimateBytes(round.getTerms()));
        }
    }

    /** Returns why a new pledge cannot be offered to {@code homeId} now, or null. */
    @Nullable
    ApiError checkOffer(String homeId, String subject, PledgeTerms terms) {
        ApiError retirement = RetirementSteps.checkOffer(actors, homeId);
        if (retirement != null) {
            return retirement;
        }
        ApiError excess = actors.log.getRules().has(Feature.SUBJECT_SHARES)
                ? actors.escrow.checkSubjectShare(subject, terms.getResource(), remainingHeapBytes)
                : null;
        if (excess != null) {
            return excess;
        }
        FlowWindows windows = findWindows(homeId);
        boolean admitted = windows != null
                ? windows.canSendOffer(actors.escrow.getPendingChargeBytes(homeId), getPeerCount())
                : !isEnabled()
                        || !homeId.equals(actors.organizationId)
                        || actors.rounds.getAdmission().getOfferHeadroomBytes(homeId) > 0;
        return admitted
                ? checkPressure(homeId, subject, terms, windows)
                : ApiErrors.create(
                        ERROR_CODE_OVERLOADED,
                        "the round's home, " + homeId + ", has no memory for more pledges of this organization; retry"
                                + " after it has answered the pending ones, or after its rounds have settled");
    }

    /** Fills the windows that have opened, and tells each peer whose limits have changed, in the batch of the block's answers. */
    void sendUpdates() {
        if (!isEnabled()) {
            return;
        }
        actors.rounds.sendDeferredAnnouncements();
        boolean roundsFit = updateRemainingHeapBytes() > 0
                && actors.participations.getChargedBytes() < maxChargedBytes / ROUND_DIVISOR;
        long heapWindowBytes = maxChargedBytes >= SUFFICIENT_CHARGED_BYTES
                ? 0
                : Math.max(1, maxChargedBytes / WINDOW_DIVISOR / getPeerCount());
        long freePercent = 100 - 100 * actors.getChargedBytes() / Math.max(1, maxChargedBytes);
        RoundAdmission admission = actors.rounds.getAdmission();
        for (String peerId : actors.organization.getOrganizationIds()) {
            FlowWindows windows = findWindows(peerId);
            FlowControl update = windows == null
                    ? null
                    : windows.updateReceiveLimits(
                            new FlowWindows.ReceiverMemory(
                                    heapWindowBytes,
                                    admission.getOfferBytes(peerId),
                                    admission.getOfferHeadroomBytes(peerId),
                                    roundsFit,
                                    freePercent,
                                    actors.streams.hasSentTo(peerId)),
                            actors.streams.selectCommonRules(actors.log.getRules(), List.of(peerId)),
                            getPeerCount());
            if (update != null) {
                actors.streams.send(
                        peerId,
                        "",
                        StreamMessage.newBuilder()
                                .setControl(STREAM_CONTROL_FLOW)
                                .setFlowControl(update)
                                .build());
            }
        }
    }

    /** Keeps the last of this organization's memory at a home for small pledges and for the subjects that use little. */
    private @Nullable ApiError checkPressure(
            String homeId, String subject, PledgeTerms terms, @Nullable FlowWindows windows) {
        OfferPressure pressure = windows != null ? windows.getSendPressure() : getLocalPressure(homeId);
        if (pressure == OfferPressure.OFFER_PRESSURE_UNSPECIFIED) {
            return null;
        }
        boolean isLarge = OfferMemory.computeConditionCharge(terms) > MAX_SMALL_CONDITION_BYTES;
        boolean isHeavy = actors.escrow.isHeavySubject(homeId, subject);
        boolean isRefused = pressure == OfferPressure.OFFER_PRESSURE_HIGH ? isLarge || isHeavy : isLarge && isHeavy;
        return isRefused
                ? ApiErrors.create(
                        ERROR_CODE_OVERLOADED,
                        "the round's home, " + homeId + ", has no memory for more pledges "
                                + (isLarge ? "with large conditions" : "of subject=" + subject)
                                + "; retry after its rounds have settled")
                : null;
    }

    private OfferPressure getLocalPressure(String homeId) {
        RoundAdmission admission = actors.rounds.getAdmission();
        return homeId.equals(actors.organizationId) && actors.log.getRules().has(Feature.OFFER_PRESSURE)
                ? FlowWindows.computePressure(admission.getOfferBytes(homeId), admission.getOfferHeadroomBytes(homeId))
                : OfferPressure.OFFER_PRESSURE_UNSPECIFIED;
    }

    long sumOfferWindowBytes() {
        return isEnabled() ? actors.streams.sumOfferWindowBytes(getPeerCount()) : 0;
    }

    long computeRemainingHeapBytes() {
        return maxChargedBytes - actors.getChargedBytes() - sumReservedBytes();
    }

    private long updateRemainingHeapBytes() {
        long remainingBytes = computeRemainingHeapBytes();
        actors.rounds.getAdmission().setOfferLimits(remainingBytes, getPeerCount());
        return remainingBytes;
    }

    private long sumReservedBytes() {
        if (maxChargedBytes >= SUFFICIENT_CHARGED_BYTES
                || !actors.log.getRules().has(Feature.ELASTIC_OFFER_WINDOW)) {
            return 0;
        }
        return actors.log.getRules().has(Feature.RESERVED_OFFER_WINDOWS)
                ? actors.streams.sumExcessWindowBytes(getPeerCount())
                : actors.streams.sumReservedOfferBytes(getPeerCount());
    }

    private boolean isEnabled() {
        return actors.log.getRules().has(Feature.FLOW_CONTROL);
    }

    private @Nullable FlowWindows findWindows(String peerId) {
        return actors.streams.findFlowWindows(peerId, actors.log.getRules());
    }

    private int getPeerCount() {
        return Math.max(1, actors.organization.getOrganizationIds().size() - 1);
    }
}
