package dev.troth.core.actor;

import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.troth.core.codec.PledgeTermsCodec;
import dev.troth.core.validation.Limits;
import dev.troth.core.validation.Validation;
import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeAnswer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The generated parser and the validation are the reference. Organization `own` receives each message from `peer`. */
class PlainPledgeScannerTest {
    private static final String LONGEST_NAME = "n".repeat(64);

    @ParameterizedTest
    @MethodSource("listPlainMessages")
    void recognizesAPlainMessage(ByteString bytes) throws InvalidProtocolBufferException {
        assertThat(checkScan(bytes)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("listPlainMessages")
    void agreesWithTheParserAfterAnyChangeOfOneByte(ByteString bytes) throws InvalidProtocolBufferException {
        for (int index = 0; index < bytes.size(); index++) {
            ByteString prefix = bytes.substring(0, index);
            assertThat(checkScan(prefix)).isFalse();
            assertThat(checkScan(prefix.concat(bytes.substring(index + 1)))).isFalse();
            byte[] changed = bytes.toByteArray();
            for (int value = 0; value < 256; value++) {
                changed[index] = (byte) value;
                checkScan(ByteString.copyFrom(changed));
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listOtherMessages")
    void leavesAnyOtherMessageToTheParser(ByteString bytes) throws InvalidProtocolBufferException {
        assertThat(checkScan(bytes)).isFalse();
    }

    static List<ByteString> listPlainMessages() {
        List<ByteString> messages = new ArrayList<>(createMessages("p", "r", createTerms()));
        messages.addAll(createMessages(
                LONGEST_NAME,
                LONGEST_NAME,
                createTerms()
                        .setEscrow(ESCROW_SHARED)
                        .setKw(Limits.MAX_PLEDGE_KW)
                        .setMinKw(Limits.MAX_PLEDGE_KW)
                        .setPricePerMwh(-Limits.MAX_PRICE_PER_MWH)));
        return messages;
    }

    static Stream<ByteString> listOtherMessages() {
        PledgeTerms.Builder conditional = createTerms();
        conditional.getConditionBuilder().setTotalAtLeastKw(1);
        return Stream.of(
                        createMessages(LONGEST_NAME + "n", "r", createTerms()),
                        createMessages("p", LONGEST_NAME + "n", createTerms()),
                        createMessages("", "r", createTerms()),
                        createMessages("p", "", createTerms()),
                        createMessages("p", "r", createTerms().setKw(-1)),
                        createMessages("p", "r", createTerms().setMinKw(-1)),
                        createMessages("p", "r", createTerms().setPricePerMwh(Long.MIN_VALUE)),
                        createMessages("p", "r", createTerms().clearEscrow()),
                        createMessages("p", "r", createTerms().setReplaces("peer:q")),
                        createMessages("p", "r", conditional))
                .flatMap(List::stream);
    }

    /** Returns whether the scanner recognized {@code bytes}. */
    private static boolean checkScan(ByteString bytes) throws InvalidProtocolBufferException {
        PackedBytes batch = PackedBytes.split(bytes.concat(bytes), new int[] {0, bytes.size(), 2 * bytes.size()});
        FastPathPledgeMessage plain = new PlainPledgeScanner("own").scanMessage("peer", 0, null, batch, 1);
        if (plain == null) {
            return false;
        }
        StreamMessage message =
                DiscardUnknownFieldsParser.wrap(StreamMessage.parser()).parseFrom(bytes);
        PledgeAnswer answer = message.getPledgeAnswer();
        Offer offer =
                message.hasOffer() ? message.getOffer() : createOffer(answer.getName(), answer.getTerms().toBuilder());
        PledgeTerms terms = offer.getTerms();
        assertThat(Validation.validateOffer(offer, message.hasOffer() ? "peer" : "own"))
                .isNull();
        assertThat(List.of(
                        bytes,
                        plain.roundId(),
                        plain.isOffer(),
                        plain.number(),
                        plain.decodeName(),
                        (long) plain.kw(),
                        plain.isShared(),
                        ByteString.copyFrom(
                                plain.bytes(), plain.optionsStart(), plain.termsEnd() - plain.optionsStart())))
                .isEqualTo(List.of(
                        message.toByteString(),
                        (message.hasOffer() ? "own:" : "peer:") + message.getRoundName(),
                        message.hasOffer(),
                        answer.getNumber(),
                        offer.getName(),
                        terms.getKw(),
                        terms.getEscrow() == ESCROW_SHARED,
                        PledgeTermsCodec.encodeOptions(terms)));
        assertThat(plain.hasResource(terms.getResource())
                        && plain.hasTermsHash(message.getTermsHash().toByteArray(), 0))
                .isTrue();
        assertThat(!plain.isOffer()
                        || (plain.hasProduct(offer.getProduct())
                                && plain.nameHash() == offer.getName().hashCode()))
                .isTrue();
        return true;
    }

    private static List<ByteString> createMessages(String name, String resourceName, PledgeTerms.Builder terms) {
        StreamMessage.Builder message =
                StreamMessage.newBuilder().setRoundName(name).setTermsHash(Hashes.sha256(ByteString.EMPTY));
        return List.of(
                message.setOffer(createOffer(name, terms.setResource("peer:" + resourceName)))
                        .build()
                        .toByteString(),
                message.setPledgeAnswer(PledgeAnswer.newBuilder()
                                .setName(name)
                                .setTerms(terms.setResource("own:" + resourceName))
                                .setNumber(Integer.MAX_VALUE)
                                .setTimeMillis(1L << 41))
                        .build()
                        .toByteString());
    }

    private static Offer createOffer(String name, PledgeTerms.Builder terms) {
        return Offer.newBuilder()
                .setName(name)
                .setTerms(terms)
                .setProduct("reduce")
                .setZone(name.length() == 1 ? "" : "north")
                .build();
    }

    private static PledgeTerms.Builder createTerms() {
        return PledgeTerms.newBuilder().setKw(1).setEscrow(ESCROW_FIRM);
    }
}
