package dev.troth.core.codec;

import static dev.troth.core.codec.FieldVariants.listVariants;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.rules.Rules;
import dev.troth.core.wire.WireBody;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeRecorded;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares the encoders with the generated classes. A field that is added to a schema fails here until it is encoded. */
class EscrowEventCodecTest {
    @Test
    void writesEveryFieldOfANewPledge() {
        for (PledgeRecorded body : listVariants(PledgeRecorded.getDefaultInstance())) {
            EscrowEvent event =
                    createRecorded(body.toBuilder().setTerms(body.getTerms()).setWindow(body.getWindow()));

            assertThat(encode(output -> EscrowEventCodec.writeNewPledge(
                            output, EscrowEventCodec.decodeNewPledge(event), Rules.NEWEST)))
                    .as("%s", event)
                    .isEqualTo(event.toByteString());
        }
    }

    @Test
    void omitsTheRoundsFactsInVersion1() {
        PledgeRecorded body = listVariants(PledgeRecorded.getDefaultInstance()).getLast();
        NewPledge event = EscrowEventCodec.decodeNewPledge(createRecorded(body.toBuilder()));

        assertThat(encode(output -> EscrowEventCodec.writeNewPledge(output, event, Rules.VERSION_1)))
                .isEqualTo(createRecorded(PledgeRecorded.newBuilder()
                                .setTerms(body.getTerms())
                                .setSubject(body.getSubject()))
                        .toByteString());
    }

    @Test
    void writesEveryFieldOfEveryPledgeEvent() {
        Set<Class<?>> decodedTypes = new HashSet<>();
        for (EscrowEvent variant : listVariants(EscrowEvent.getDefaultInstance())) {
            EscrowEvent event = variant.toBuilder()
                    .clearRoundId()
                    .clearOutcomeTimeMillis()
                    .setPledgeName("p")
                    .build();
            PledgeEvent decoded = EscrowEventCodec.decodePledgeEvent(event);
            if (decoded != null) {
                decodedTypes.add(decoded.getClass());
                assertThat(encode(output ->
                                EscrowEventCodec.writePledgeEvent(output, event.getPledgeNameBytes(), decoded)))
                        .as("%s", event)
                        .isEqualTo(event.toByteString());
            }
        }
        assertThat(decodedTypes).containsExactlyInAnyOrder(PledgeEvent.class.getPermittedSubclasses());
    }

    @Test
    void writesEveryFieldOfAnOffer() {
        for (Offer variant : listVariants(Offer.getDefaultInstance())) {
            for (ByteString termsHash : List.of(ByteString.EMPTY, Hashes.sha256(ByteString.EMPTY))) {
                Offer offer = variant.toBuilder().setTerms(variant.getTerms()).build();
                NewPledge pledge = new NewPledge(
                        "home:r", offer.getName(), offer.getTerms(), "", Window.getDefaultInstance(), 0, false);

                assertThat(encode(output -> OfferCodec.writeFields(output, offer)))
                        .isEqualTo(offer.toByteString());
                assertThat(encode(output -> OfferCodec.writeOffer(
                                output,
                                "home",
                                pledge,
                                offer.getProduct(),
                                offer.getZone(),
                                offer.getZonesList(),
                                termsHash.toByteArray())))
                        .as("%s", offer)
                        .isEqualTo(StreamMessage.newBuilder()
                                .setRoundName("r")
                                .setOffer(offer)
                                .setTermsHash(termsHash)
                                .build()
                                .toByteString());
            }
        }
    }

    private static EscrowEvent createRecorded(PledgeRecorded.Builder body) {
        return EscrowEvent.newBuilder()
                .setRoundId("home:r")
                .setPledgeName("p")
                .setRecorded(body)
                .build();
    }

    private static ByteString encode(WireBody body) {
        WireWriter output = new WireWriter();
        body.writeFields(output);
        return output.toByteString();
    }
}
