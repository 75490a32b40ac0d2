package dev.troth.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Condition;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;

class WireWriterTest {
    @Property(seed = "1", tries = 300)
    void writesTheBytesOfTheGeneratedClasses(
            @ForAll @StringLength(max = 200) String name,
            @ForAll @IntRange(max = 20_000) int resourceLength,
            @ForAll long kw,
            @ForAll long minKw) {
        PledgeTerms terms = PledgeTerms.newBuilder()
                .setResource("r".repeat(resourceLength))
                .setKw(kw)
                .setCondition(Condition.newBuilder().setTotalAtLeastKw(0))
                .setMinKw(minKw)
                .build();
        StreamMessage expected = StreamMessage.newBuilder()
                .setOffer(Offer.newBuilder().setName(name).setTerms(terms).setZone(name))
                .build();

        WireWriter output = new WireWriter();
        int offerMark = output.beginMessage(StreamMessage.OFFER_FIELD_NUMBER);
        output.writeString(Offer.NAME_FIELD_NUMBER, name);
        int termsMark = output.beginMessage(Offer.TERMS_FIELD_NUMBER);
        output.writeString(PledgeTerms.RESOURCE_FIELD_NUMBER, terms.getResource());
        output.writeLong(PledgeTerms.KW_FIELD_NUMBER, kw);
        output.writeMessage(PledgeTerms.CONDITION_FIELD_NUMBER, terms.getCondition());
        output.writeLong(PledgeTerms.MIN_KW_FIELD_NUMBER, minKw);
        output.endMessage(termsMark);
        output.writeFields(Offer.newBuilder().setZone(name).build());
        output.endMessage(offerMark);

        assertThat(output.toByteString()).isEqualTo(expected.toByteString());
    }
}
