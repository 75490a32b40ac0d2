package dev.troth.core.round;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Disposition.DISPOSITION_UNSPECIFIED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import com.google.protobuf.UnsafeByteOperations;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.AcceptedPledge;
import dev.troth.proto.Disposition;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import org.jspecify.annotations.Nullable;

/**
 * A pledge at its round's home. The offer stays serialized: that is one object for the garbage collector instead of eight,
 * a checkpoint only copies it, and a round without conditions or a cap closes on the other components alone.
 *
 * @param counted whether the product is the round's, so that {@code kw} adds to the total
 */
@SuppressWarnings(
        "ArrayRecordComponent") // A ByteString would be a second object. Nothing changes or compares the array.
record HomePledge(
        String organizationId,
        byte[] offerBytes,
        long kw,
        boolean shared,
        boolean counted,
        boolean conditional,
        boolean withdrawn,
        String replacedBy,
        Disposition disposition,
        @Nullable DispositionDetail detail,
        EffectResponse effectResponse) {
    static HomePledge fromOffer(String organizationId, Offer offer, String roundProduct) {
        PledgeTerms terms = offer.getTerms();
        return new HomePledge(
                organizationId,
                offer.toByteArray(),
                terms.getKw(),
                terms.getEscrow() == ESCROW_SHARED,
                offer.getProduct().equals(roundProduct),
                terms.hasCondition(),
                false,
                "",
                DISPOSITION_UNSPECIFIED,
                null,
                EFFECT_RESPONSE_UNSPECIFIED);
    }

    static HomePledge fromRow(AcceptedPledge row, String roundProduct) {
        Offer offer = Protobufs.parseTrusted(Offer.parser(), row.getOffer(), "offer");
        HomePledge pledge = fromOffer(row.getOrganizationId().intern(), offer, roundProduct)
                .withDisposition(row.getDisposition(), row.hasDetail() ? row.getDetail() : null)
                .withEffectResponse(row.getEffectResponse());
        return row.getWithdrawn() ? pledge.withWithdrawal(row.getReplacedBy()) : pledge;
    }

    AcceptedPledge toRow() {
        AcceptedPledge.Builder row = AcceptedPledge.newBuilder()
                .setOrganizationId(organizationId)
                .setOffer(UnsafeByteOperations.unsafeWrap(offerBytes))
                .setWithdrawn(withdrawn)
                .setReplacedBy(replacedBy)
                .setDisposition(disposition)
                .setEffectResponse(effectResponse);
        return (detail == null ? row : row.setDetail(detail)).build();
    }

    Offer parseOffer() {
        return Protobufs.parseTrusted(Offer.parser(), UnsafeByteOperations.unsafeWrap(offerBytes), "offer");
    }

    long getCountedKw() {
        return counted ? kw : 0;
    }

    long getCommittedKw() {
        if (disposition != DISPOSITION_COMMITTED) {
            return 0;
        }
        return detail != null && detail.getCommittedKw() != 0 ? detail.getCommittedKw() : kw;
    }

    /** Takes an empty {@code successorId} for a withdrawal without a replacement. */
    HomePledge withWithdrawal(String successorId) {
        return new HomePledge(
                organizationId,
                offerBytes,
                kw,
                shared,
                counted,
                conditional,
                true,
                successorId,
                disposition,
                detail,
                effectResponse);
    }

    HomePledge withDisposition(Disposition decided, @Nullable DispositionDetail decidedDetail) {
        return new HomePledge(
                organizationId,
                offerBytes,
                kw,
                shared,
                counted,
                conditional,
                withdrawn,
                replacedBy,
                decided,
                decidedDetail,
                effectResponse);
    }

    HomePledge withEffectResponse(EffectResponse response) {
        return new HomePledge(
                organizationId,
                offerBytes,
                kw,
                shared,
                counted,
                conditional,
                withdrawn,
                replacedBy,
                disposition,
                detail,
                response);
    }
}
