package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import dev.troth.core.validation.Validation;
import dev.troth.proto.ApiError;
import dev.troth.proto.Command;
import dev.troth.proto.ConditionThreshold;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OversizedConditionTest {
    private static final String MARKER = "marker";
    private static final SubmitPledgeRequest LARGEST = createRequest(1_024, "north:other");
    private static final SubmitPledgeRequest OVERSIZED = createRequest(1_025, "north:" + MARKER);
    private static final ApiError EXPECTED_ERROR = Validation.validateCommand(
            Command.newBuilder().setSubmitPledge(OVERSIZED).build(), "north");

    @Test
    void unaryCallStopsAtTheFirstNodeBeyondTheLimit() {
        assertThat(GrpcPayloads.parseRequest(SubmitPledgeRequest.parser(), LARGEST.toByteArray()))
                .isEqualTo(LARGEST);
        assertThatThrownBy(() -> GrpcPayloads.parseRequest(SubmitPledgeRequest.parser(), corruptMarker(OVERSIZED)))
                .isInstanceOfSatisfying(
                        ApiException.class, e -> assertThat(e.getError()).isEqualTo(EXPECTED_ERROR));
    }

    @Test
    void batchRefusesOnlyTheOversizedPledge() {
        PledgeBatch batch = PledgeBatch.newBuilder()
                .addAllPledges(List.of(LARGEST, OVERSIZED, OVERSIZED, LARGEST))
                .build();
        List<Message> results = new ArrayList<>();

        PledgeBatchSlices.parse(corruptMarker(batch), slice -> results.addAll(slice.getPledgesList()), results::add);

        assertThat(results).containsExactly(LARGEST, EXPECTED_ERROR, EXPECTED_ERROR, LARGEST);
    }

    /** Makes the first marker invalid UTF-8, which a parser that built its node would report. */
    private static byte[] corruptMarker(Message message) {
        byte[] bytes = message.toByteArray();
        bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(MARKER)] = -1;
        return bytes;
    }

    private static SubmitPledgeRequest createRequest(int nodeCount, String lastResourceId) {
        SubmitPledgeRequest.Builder request =
                SubmitPledgeRequest.newBuilder().setRoundId("north:peak").setName("p");
        ConditionThreshold.Builder gate = request.getTermsBuilder()
                .setResource("north:plant")
                .setKw(1)
                .getConditionBuilder()
                .getAtLeastBuilder()
                .setCount(1);
        for (int index = 2; index < nodeCount; index++) {
            gate.addConditionsBuilder().setTotalAtLeastKw(index);
        }
        gate.addConditionsBuilder().setRequiresResource(lastResourceId);
        return request.build();
    }
}
