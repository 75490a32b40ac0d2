package dev.troth.core.escrow;

import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Disposition;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeDetails;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** A copy of an offered pledge. */
final class PledgeSnapshot extends PledgeState implements PledgeView {
    private final String roundId;
    private final String resourceId;
    private final long standDownAtMillis;

    /** @param page never changes */
    PledgeSnapshot(String roundId, String resourceId, PledgePage page, int slot) {
        this(roundId, resourceId, page, slot, 0);
    }

    PledgeSnapshot(String roundId, String resourceId, PledgePage page, int slot, long standDownAtMillis) {
        super(page, slot);
        this.standDownAtMillis = standDownAtMillis;
        this.roundId = roundId;
        this.resourceId = resourceId;
    }

    @Override
    String getResourceId() {
        return resourceId;
    }

    @Override
    public @Nullable ApiError getRefusal() {
        if (isAbandonedWithoutAnswer()) {
            return wasAccepted() ? Abandonment.MISSING_WITHDRAWAL_ANSWER : Abandonment.MISSING_ANSWER;
        }
        return getDetails().hasRefusal() ? getDetails().getRefusal() : null;
    }

    @Override
    public boolean isAbandonedWithoutAnswer() {
        return hasAbandonedOffer() || hasAbandonedWithdrawal();
    }

    private boolean hasAbandonedOffer() {
        return !wasAccepted() && getDisposition() == Disposition.DISPOSITION_ABANDONED;
    }

    @Override
    public @Nullable MessageLocation getAnswerLocation() {
        if (isPending() || hasAbandonedOffer()) {
            return null;
        }
        return MessageLocation.newBuilder()
                .setSender(Identifiers.getOrganizationId(roundId))
                .setSequence(get(PledgeField.ANSWER_SEQUENCE))
                .setHeight(get(PledgeField.ANSWER_HEIGHT))
                .build();
    }

    @Override
    public boolean isReplaced() {
        return !getDetails().getReplacedBy().isEmpty();
    }

    @Override
    public boolean isInForce(long nowMillis) {
        return isEffectIssued() && !hasLostCondition() && hasCommitment(nowMillis);
    }

    @Override
    public boolean hasCommitment(long nowMillis) {
        return isDeclinable() && (standDownAtMillis == 0 || nowMillis < standDownAtMillis);
    }

    @Override
    public long getStandDownAtMillis() {
        return standDownAtMillis;
    }

    @Override
    public boolean hasStoredTerms() {
        return page.isReleased() && hasOptions();
    }

    @Override
    public Pledge toProto() {
        PledgeDetails details = getDetails();
        Pledge.Builder view = Pledge.newBuilder()
                .setId(getId())
                .setRoundId(roundId)
                .setStatus(getStatus())
                .setTerms(getTerms())
                .setChangePending(isChangePending())
                .setReplacedBy(details.getReplacedBy())
                .setDisposition(getDisposition())
                .setCommittedKw(getCommittedKw())
                .setDeferred(isDeferred())
                .addAllTakenBy(details.getDispositionDetail().getTakenByList())
                .setReason(details.getDispositionDetail().getReason())
                .setEffectResponse(getEffectResponse())
                .setConditionLost(hasLostCondition())
                .setEffectIssued(isEffectIssued())
                .setLate(isLate())
                .setStandDownAtMillis(standDownAtMillis)
                .setCalled(details.getDispositionDetail().getCalled())
                .setDeclineCause(details.getDeclineCause())
                .setDeclineReason(details.getDeclineReason())
                .setInstance(details.getInstance())
                .setAcknowledgementExpired(details.getAcknowledgementExpired())
                .setOtherProduct(isSet(PledgeField.OTHER_PRODUCT));
        if (details.getDeliveryVersion() > 0) {
            view.setDeliveredKwh(details.getDeliveredKwh()).setDeliveryVersion(details.getDeliveryVersion());
        }
        ApiError refusal = getRefusal();
        if (refusal == null) {
            return view.build();
        }
        return (wasAccepted() ? view.setWithdrawalRefusal(refusal) : view.setRefusal(refusal)).build();
    }
}
