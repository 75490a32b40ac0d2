package dev.troth.core.codec;

import com.google.protobuf.ByteString;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.PledgeTerms;

/** Encodes {@link PledgeTerms}. Most have no options, the fields that follow {@code escrow}, and take a short path. */
public final class PledgeTermsCodec {
    private PledgeTermsCodec() {}

    /** Returns the serialized options of {@code terms}, the form in which a page keeps them. */
    public static ByteString encodeOptions(PledgeTerms terms) {
        return hasOptions(terms)
                ? terms.toBuilder()
                        .clearResource()
                        .clearKw()
                        .clearEscrow()
                        .build()
                        .toByteString()
                : ByteString.EMPTY;
    }

    /** Writes the same bytes as {@link WireWriter#writeMessage}, several times faster if there are no options. */
    public static void writeTerms(WireWriter output, int fieldNumber, PledgeTerms terms) {
        if (hasOptions(terms)) {
            output.writeMessage(fieldNumber, terms);
            return;
        }
        int mark = output.beginMessage(fieldNumber);
        output.writeIdentifier(PledgeTerms.RESOURCE_FIELD_NUMBER, terms.getResource());
        output.writeLong(PledgeTerms.KW_FIELD_NUMBER, terms.getKw());
        output.writeLong(PledgeTerms.ESCROW_FIELD_NUMBER, terms.getEscrowValue());
        output.endMessage(mark);
    }

    private static boolean hasOptions(PledgeTerms terms) {
        return terms.hasCondition()
                || !terms.getReplaces().isEmpty()
                || terms.getMinKw() != 0
                || terms.getPricePerMwh() != 0
                || terms.getStandby()
                || terms.hasWindow()
                || terms.hasGroup();
    }
}
