package dev.troth.core.round;

import static com.google.protobuf.CodedOutputStream.computeStringSize;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Offer;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;

/**
 * Writes the event and the answer of an accepted offer by copying the offer's stored bytes. They are most of a home's
 * output, and building them as objects would serialize the offer three times. {@link RoundReplay} does build the objects,
 * and so checks this class.
 *
 * @param index of the pledge, which {@code round} already has
 */
record Acceptance(RoundActor round, InboundMessage inbound, int index, long timeMillis) {
    /** Writes the fields of a {@link RoundEvent}. */
    void writeEvent(WireWriter output) {
        int causeMark = output.beginMessage(RoundEvent.CAUSE_FIELD_NUMBER);
        output.writeString(MessageLocation.SENDER_FIELD_NUMBER, inbound.sender());
        output.writeLong(MessageLocation.SEQUENCE_FIELD_NUMBER, inbound.sequence());
        output.endMessage(causeMark);
        int answeredMark = output.beginMessage(RoundEvent.OFFER_ANSWERED_FIELD_NUMBER);
        int offerMark = output.beginMessage(OfferAnswered.OFFER_FIELD_NUMBER);
        round.getPledges().copyOffer(index, inbound.message().getOffer().getSerializedSize(), output);
        output.endMessage(offerMark);
        output.writePresentLong(OfferAnswered.NUMBER_FIELD_NUMBER, index + 1L);
        output.endMessage(answeredMark);
    }

    /** Writes the fields of a {@link StreamMessage}. */
    void writeAnswer(WireWriter output) {
        output.writeString(
                StreamMessage.ROUND_NAME_FIELD_NUMBER, inbound.message().getRoundName());
        int mark = output.beginMessage(StreamMessage.PLEDGE_ANSWER_FIELD_NUMBER);
        round.getPledges()
                .copyOffer(index, getNameAndTermsSize(inbound.message().getOffer()), output);
        output.writePresentLong(PledgeAnswer.NUMBER_FIELD_NUMBER, index + 1L);
        output.writeLong(PledgeAnswer.TIME_MILLIS_FIELD_NUMBER, timeMillis);
        output.endMessage(mark);
        ByteString termsHash = round.getDigest().getTermsHash();
        if (!termsHash.isEmpty()) {
            output.writeBytes(StreamMessage.TERMS_HASH_FIELD_NUMBER, termsHash);
        }
    }

    /** An {@link Offer} and a {@link PledgeAnswer} start with these two fields, under the same numbers. */
    private static int getNameAndTermsSize(Offer offer) {
        return computeStringSize(Offer.NAME_FIELD_NUMBER, offer.getName())
                + CodedOutputStream.computeMessageSize(Offer.TERMS_FIELD_NUMBER, offer.getTerms());
    }
}
