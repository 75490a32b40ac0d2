package dev.troth.core.codec;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;

/** Encodes the {@link StreamMessage} that offers a pledge to its round's home. */
public final class OfferCodec {
    private OfferCodec() {}

    /** The {@code product} and the {@code zone} are the resource's. An empty {@code termsHash} is omitted. */
    public static void writeOffer(
            WireWriter output, String roundName, NewPledge pledge, String product, String zone, ByteString termsHash) {
        output.writeString(StreamMessage.ROUND_NAME_FIELD_NUMBER, roundName);
        int mark = output.beginMessage(StreamMessage.OFFER_FIELD_NUMBER);
        writeFields(output, pledge.name(), pledge.terms(), product, zone);
        output.endMessage(mark);
        if (!termsHash.isEmpty()) {
            output.writeBytes(StreamMessage.TERMS_HASH_FIELD_NUMBER, termsHash);
        }
    }

    /** Writes the fields of a validated {@code offer}. */
    public static void writeFields(WireWriter output, Offer offer) {
        writeFields(output, offer.getName(), offer.getTerms(), offer.getProduct(), offer.getZone());
    }

    private static void writeFields(WireWriter output, String name, PledgeTerms terms, String product, String zone) {
        output.writeString(Offer.NAME_FIELD_NUMBER, name);
        PledgeTermsCodec.writeTerms(output, Offer.TERMS_FIELD_NUMBER, terms);
        output.writeString(Offer.PRODUCT_FIELD_NUMBER, product);
        output.writeString(Offer.ZONE_FIELD_NUMBER, zone);
    }
}
