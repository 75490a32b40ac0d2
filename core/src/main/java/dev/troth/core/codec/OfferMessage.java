package dev.troth.core.codec;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireMessage;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import dev.troth.protocol.Identifiers;

/**
 * The message that offers a pledge to its round's home. The {@code product} and the {@code zone} are the resource's. An
 * empty {@code termsHash} is omitted.
 */
public record OfferMessage(
        String roundId, String name, PledgeTerms terms, String product, String zone, ByteString termsHash)
        implements WireMessage {
    @Override
    public void writeFields(WireWriter output) {
        output.writeIdentifier(StreamMessage.ROUND_NAME_FIELD_NUMBER, roundId, roundId.indexOf(':') + 1);
        int mark = output.beginMessage(StreamMessage.OFFER_FIELD_NUMBER);
        writeOffer(output, name, terms, product, zone);
        output.endMessage(mark);
        if (!termsHash.isEmpty()) {
            output.writeBytes(StreamMessage.TERMS_HASH_FIELD_NUMBER, termsHash);
        }
    }

    @Override
    public StreamMessage toProto() {
        return StreamMessage.newBuilder()
                .setRoundName(Identifiers.getName(roundId))
                .setOffer(Offer.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .setProduct(product)
                        .setZone(zone))
                .setTermsHash(termsHash)
                .build();
    }

    /** Writes the fields of a validated {@code offer}. */
    public static void writeOffer(WireWriter output, Offer offer) {
        writeOffer(output, offer.getName(), offer.getTerms(), offer.getProduct(), offer.getZone());
    }

    private static void writeOffer(WireWriter output, String name, PledgeTerms terms, String product, String zone) {
        output.writeIdentifier(Offer.NAME_FIELD_NUMBER, name);
        PledgeTermsCodec.writeTerms(output, Offer.TERMS_FIELD_NUMBER, terms);
        output.writeIdentifier(Offer.PRODUCT_FIELD_NUMBER, product);
        output.writeIdentifier(Offer.ZONE_FIELD_NUMBER, zone);
    }
}
