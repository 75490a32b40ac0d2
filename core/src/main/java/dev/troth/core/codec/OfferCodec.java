package dev.troth.core.codec;

import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import java.util.List;

/** Encodes the {@link StreamMessage} that offers a pledge to its round's home. */
public final class OfferCodec {
    private OfferCodec() {}

    /** The {@code product}, the {@code zone} and the {@code zones} are the resource's. An empty {@code termsHash} is omitted. */
    public static void writeOffer(
            WireWriter output,
            String homeId,
            NewPledge pledge,
            String product,
            String zone,
            List<String> zones,
            byte[] termsHash) {
        output.writeIdentifier(StreamMessage.ROUND_NAME_FIELD_NUMBER, pledge.roundId(), homeId.length() + 1);
        int mark = output.beginMessage(StreamMessage.OFFER_FIELD_NUMBER);
        writeFields(output, pledge.name(), pledge.terms(), product, zone, zones);
        output.endMessage(mark);
        if (termsHash.length > 0) {
            output.writeBytes(StreamMessage.TERMS_HASH_FIELD_NUMBER, termsHash, 0, termsHash.length);
        }
    }

    /** Writes the fields of a validated {@code offer}. */
    public static void writeFields(WireWriter output, Offer offer) {
        writeFields(
                output, offer.getName(), offer.getTerms(), offer.getProduct(), offer.getZone(), offer.getZonesList());
    }

    private static void writeFields(
            WireWriter output, String name, PledgeTerms terms, String product, String zone, List<String> zones) {
        output.writeIdentifier(Offer.NAME_FIELD_NUMBER, name);
        PledgeTermsCodec.writeTerms(output, Offer.TERMS_FIELD_NUMBER, terms);
        output.writeIdentifier(Offer.PRODUCT_FIELD_NUMBER, product);
        output.writeIdentifier(Offer.ZONE_FIELD_NUMBER, zone);
        for (int index = 0; index < zones.size(); index++) {
            output.writeIdentifier(Offer.ZONES_FIELD_NUMBER, zones.get(index));
        }
    }
}
