package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.WireWriter;
import dev.troth.proto.PledgeTerms;

/** The fields of {@link PledgeTerms} that follow {@code escrow}. Most pledges have none, and take a short path. */
final class PledgeOptions {
    private PledgeOptions() {}

    /** Returns the serialized options of {@code terms}, the form in which a page keeps them. */
    static ByteString encode(PledgeTerms terms) {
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
    static void writeTerms(WireWriter output, int fieldNumber, PledgeTerms terms) {
        if (hasOptions(terms)) {
            output.writeMessage(fieldNumber, terms);
            return;
        }
        int mark = output.beginMessage(fieldNumber);
        output.writeString(PledgeTerms.RESOURCE_FIELD_NUMBER, terms.getResource());
        output.writeLong(PledgeTerms.KW_FIELD_NUMBER, terms.getKw());
        output.writeLong(PledgeTerms.ESCROW_FIELD_NUMBER, terms.getEscrowValue());
        output.endMessage(mark);
    }

    private static boolean hasOptions(PledgeTerms terms) {
        return terms.hasCondition()
                || !terms.getReplaces().isEmpty()
                || terms.getMinKw() != 0
                || terms.getPricePerMwh() != 0;
    }
}
