package dev.troth.core.codec;

import static dev.troth.core.codec.FieldVariants.listVariants;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.PledgeTerms;
import org.junit.jupiter.api.Test;

class PledgeTermsCodecTest {
    /** Fails if a field is added to the schema and the short path drops it. */
    @Test
    void keepsEveryFieldOfTheTerms() throws InvalidProtocolBufferException {
        for (PledgeTerms terms : listVariants(PledgeTerms.getDefaultInstance())) {
            WireWriter expected = new WireWriter();
            expected.writeMessage(1, terms);
            WireWriter actual = new WireWriter();
            PledgeTermsCodec.writeTerms(actual, 1, terms);

            assertThat(actual.toByteString()).as("%s", terms).isEqualTo(expected.toByteString());
            assertThat(PledgeTerms.newBuilder()
                            .setResource(terms.getResource())
                            .setKw(terms.getKw())
                            .setEscrow(terms.getEscrow())
                            .mergeFrom(PledgeTermsCodec.encodeOptions(terms))
                            .build())
                    .isEqualTo(terms);
        }
    }
}
