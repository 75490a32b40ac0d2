package dev.troth.core.participation;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** A view of an immutable {@link PledgeRecord}. */
public record PledgeSnapshot(String roundId, PledgeRecord pledge) implements PledgeView {
    @Override
    public String getName() {
        return pledge.getName();
    }

    @Override
    public PledgeStatus getStatus() {
        return PledgeRecords.getStatus(pledge);
    }

    @Override
    public Escrow getEscrow() {
        return pledge.getTerms().getEscrow();
    }

    @Override
    public boolean isChangePending() {
        return PledgeRecords.isChangePending(pledge);
    }

    @Override
    public @Nullable ApiError getRefusal() {
        return pledge.hasRefusal() ? pledge.getRefusal() : null;
    }

    @Override
    public @Nullable MessageLocation getAnswerLocation() {
        if (pledge.getAnswerHeight() == 0) {
            return null;
        }
        return MessageLocation.newBuilder()
                .setSender(Identifiers.getOrganizationId(roundId))
                .setSequence(pledge.getAnswerSequence())
                .setHeight(pledge.getAnswerHeight())
                .build();
    }

    @Override
    public Pledge toProto() {
        PledgeResolved resolution = pledge.getResolution();
        Pledge.Builder view = Pledge.newBuilder()
                .setId(PledgeRecords.getId(pledge))
                .setRoundId(roundId)
                .setStatus(getStatus())
                .setTerms(pledge.getTerms())
                .setChangePending(isChangePending())
                .setReplacedBy(pledge.getReplacedBy())
                .setDisposition(resolution.getDisposition())
                .setCommittedKw(resolution.getCommittedKw())
                .setDeferred(PledgeRecords.isDeferred(pledge))
                .addAllTakenBy(resolution.getDetail().getTakenByList())
                .setReason(resolution.getDetail().getReason())
                .setEffectResponse(pledge.getEffectResponse());
        if (getStatus() == PledgeStatus.PLEDGE_STATUS_REFUSED) {
            view.setRefusal(pledge.getRefusal());
        } else if (pledge.hasRefusal()) {
            view.setWithdrawalRefusal(pledge.getRefusal());
        }
        return view.build();
    }
}
