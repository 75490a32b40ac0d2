package dev.troth.core.codec;

import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.actor.WireWriter;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import org.junit.jupiter.api.Test;

class PledgeTermsCodecTest {
    private static final PledgeTerms PLAIN = PledgeTerms.newBuilder()
            .setResource("east:battery")
            .setKw(40)
            .setEscrow(ESCROW_FIRM)
            .build();

    /** Fails if a field is added to the schema and the short path drops it. */
    @Test
    void keepsEveryFieldOfTheTerms() throws InvalidProtocolBufferException {
        for (Descriptors.FieldDescriptor field : PledgeTerms.getDescriptor().getFields()) {
            PledgeTerms terms = PLAIN.hasField(field)
                    ? PLAIN
                    : PLAIN.toBuilder().setField(field, createValue(field)).build();
            WireWriter expected = new WireWriter();
            expected.writeMessage(1, terms);
            WireWriter actual = new WireWriter();
            PledgeTermsCodec.writeTerms(actual, 1, terms);

            assertThat(actual.toByteString()).as(field.getName()).isEqualTo(expected.toByteString());
            assertThat(PLAIN.toBuilder()
                            .mergeFrom(PledgeTermsCodec.encodeOptions(terms))
                            .build())
                    .isEqualTo(terms);
        }
    }

    private static Object createValue(Descriptors.FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case LONG -> 7L;
            case STRING -> "east:other";
            default -> Condition.newBuilder().setTotalAtLeastKw(1).build();
        };
    }
}
