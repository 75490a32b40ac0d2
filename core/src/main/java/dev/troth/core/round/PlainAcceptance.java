package dev.troth.core.round;

import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.OfferAnswered;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;

/**
 * Writes the event and the answer of an accepted offer by copying the offer's bytes. They are most of a home's output.
 * {@link RoundReplay} builds them as objects, and so checks this class.
 */
record PlainAcceptance(FastPathPledgeMessage offer, int number, long timeMillis) {
    /** Writes the fields of a {@link RoundEvent}. */
    void writeEvent(WireWriter output) {
        int causeMark = output.beginMessage(RoundEvent.CAUSE_FIELD_NUMBER);
        output.writeIdentifier(MessageLocation.SENDER_FIELD_NUMBER, offer.sender());
        output.writeLong(MessageLocation.SEQUENCE_FIELD_NUMBER, offer.sequence());
        output.endMessage(causeMark);

        int answeredMark = output.beginMessage(RoundEvent.OFFER_ANSWERED_FIELD_NUMBER);
        output.writeBytes(OfferAnswered.OFFER_FIELD_NUMBER, offer.bytes(), offer.bodyStart(), offer.getBodySize());
        output.writePresentLong(OfferAnswered.NUMBER_FIELD_NUMBER, number);
        output.endMessage(answeredMark);
    }

    /** Writes the fields of a {@link StreamMessage}. */
    void writeAnswer(WireWriter output) {
        offer.copyRoundNameField(output);
        int mark = output.beginMessage(StreamMessage.PLEDGE_ANSWER_FIELD_NUMBER);
        offer.copyNameAndTermsFields(output);
        output.writePresentLong(PledgeAnswer.NUMBER_FIELD_NUMBER, number);
        output.writeLong(PledgeAnswer.TIME_MILLIS_FIELD_NUMBER, timeMillis);
        output.endMessage(mark);
        offer.copyTermsHashField(output);
    }
}
