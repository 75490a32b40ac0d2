package dev.troth.core.escrow;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** @param pledge a snapshot, never the {@link OwnPledge} itself */
record PledgeSnapshot(String roundId, PledgeState pledge) implements PledgeView {
    @Override
    public String getName() {
        return pledge.getName();
    }

    @Override
    public PledgeStatus getStatus() {
        return pledge.getStatus();
    }

    @Override
    public Escrow getEscrow() {
        return pledge.getTerms().getEscrow();
    }

    @Override
    public boolean isChangePending() {
        return pledge.isChangePending();
    }

    @Override
    public @Nullable ApiError getRefusal() {
        return pledge.refusal;
    }

    @Override
    public @Nullable MessageLocation getAnswerLocation() {
        if (pledge.answerHeight == 0) {
            return null;
        }
        return MessageLocation.newBuilder()
                .setSender(Identifiers.getOrganizationId(roundId))
                .setSequence(pledge.answerSequence)
                .setHeight(pledge.answerHeight)
                .build();
    }

    @Override
    public Pledge toProto() {
        PledgeResolved resolution = pledge.getResolution();
        Pledge.Builder view = Pledge.newBuilder()
                .setId(pledge.getId())
                .setRoundId(roundId)
                .setStatus(getStatus())
                .setTerms(pledge.getTerms())
                .setChangePending(isChangePending())
                .setReplacedBy(pledge.replacedBy)
                .setDisposition(resolution.getDisposition())
                .setCommittedKw(resolution.getCommittedKw())
                .setDeferred(pledge.isDeferred())
                .addAllTakenBy(resolution.getDetail().getTakenByList())
                .setReason(resolution.getDetail().getReason())
                .setEffectResponse(pledge.getEffectResponse());
        if (pledge.refusal == null) {
            return view.build();
        }
        boolean refused = getStatus() == PledgeStatus.PLEDGE_STATUS_REFUSED;
        return (refused ? view.setRefusal(pledge.refusal) : view.setWithdrawalRefusal(pledge.refusal)).build();
    }
}
