package dev.troth.audit.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import dev.troth.audit.ScriptedFederation;
import dev.troth.audit.explain.EventDescriptions;
import dev.troth.core.view.RoundView;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Round;
import dev.troth.protocol.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReceiptFilesTest {
    private static final ScriptedFederation HISTORY = ScriptedFederation.run();
    private static final Pledge PLEDGE = ScriptedFederation.getPledgeResponse(HISTORY.b, "second");

    @Test
    void verifiesAPledgeResponseAndItsBareReceipt() throws Exception {
        for (Message document : List.of(PLEDGE, PLEDGE.getReceipt())) {
            assertThat(EventDescriptions.describeMessage(verify(document)))
                    .startsWith(
                            "round a:evening-peak accepted pledge b:second (30 kW of b:battery, FIRM) at 2027-01-01T");
        }
    }

    @Test
    void verifiesAReceiptFromTheOrganizationItselfAndARefusal() throws Exception {
        assertThat(verify(ScriptedFederation.getPledgeResponse(HISTORY.a, "own"))
                        .receiver())
                .isEqualTo("a");
        assertThat(EventDescriptions.describeMessage(verify(ScriptedFederation.getPledgeResponse(HISTORY.d, "late"))))
                .contains("refused pledge d:late");
    }

    @Test
    void readsAFileWithAByteOrderMarkOrInUtf16() throws Exception {
        String json = "\uFEFF" + Json.printPretty(PLEDGE).replace("\n", "\r\n");
        for (var charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE)) {
            assertThat(ReceiptFiles.verify(HISTORY.getFederation(), json.getBytes(charset))
                            .sender())
                    .isEqualTo("a");
        }
    }

    @Test
    void rejectsAResponseThatItsReceiptDoesNotSupport() {
        assertRejected(PLEDGE.toBuilder().setId("b:first"), "response's id");
        assertRejected(PLEDGE.toBuilder().setRoundId("a:tomorrow"), "round_id");
        assertRejected(PLEDGE.toBuilder().setTerms(PLEDGE.getTerms().toBuilder().setKw(31)), "kw");
        assertRejected(
                ScriptedFederation.getPledgeResponse(HISTORY.d, "late").toBuilder()
                        .setStatus(PledgeStatus.PLEDGE_STATUS_ACCEPTED),
                "status");
        assertRejected(PLEDGE.toBuilder().clearReceipt(), "has no receipt");
        assertRejected(HISTORY.getFederation().toBuilder(), "is not a bundle, nor a pledge response");
    }

    @Test
    void verifiesTheOutcomeInARoundResponse() throws Exception {
        RoundView view = HISTORY.c.getQueries().getRound(ScriptedFederation.FINALIZED_ROUND, "", 10);
        Round round = view.toProto().toBuilder()
                .setReceipt(HISTORY.c.getReceipt(view.getOutcomeLocation()))
                .build();

        assertThat(EventDescriptions.describeMessage(verify(round)))
                .isEqualTo("round a:evening-peak finalized with 110 kW");
        assertRejected(round.toBuilder().setCommittedKw(111), "committed_kw");
    }

    private static VerifiedMessage verify(Message document) throws VerificationException {
        return ReceiptFiles.verify(HISTORY.getFederation(), Json.printUtf8(document));
    }

    private static void assertRejected(Message.Builder document, String reason) {
        assertThatThrownBy(() -> verify(document.build()))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(reason);
    }
}
