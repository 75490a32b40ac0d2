package dev.troth.core.escrow;

import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;

import dev.troth.core.view.PledgeView;
import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeRefused;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** A pledge that this organization refused, and therefore never offered. */
record RefusedPledge(String roundId, String name, PledgeRefused refused) implements PledgeView {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public PledgeStatus getStatus() {
        return PLEDGE_STATUS_REFUSED;
    }

    @Override
    public Escrow getEscrow() {
        return refused.getTerms().getEscrow();
    }

    @Override
    public boolean isChangePending() {
        return false;
    }

    @Override
    public boolean isReplaced() {
        return false;
    }

    @Override
    public ApiError getRefusal() {
        return refused.getRefusal();
    }

    @Override
    public @Nullable MessageLocation getAnswerLocation() {
        return null;
    }

    @Override
    public Pledge toProto() {
        return Pledge.newBuilder()
                .setId(Identifiers.join(
                        Identifiers.getOrganizationId(refused.getTerms().getResource()), name))
                .setRoundId(roundId)
                .setStatus(getStatus())
                .setTerms(refused.getTerms())
                .setRefusal(getRefusal())
                .build();
    }
}
