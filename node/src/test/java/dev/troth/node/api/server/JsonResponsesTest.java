package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.proto.Round;
import dev.troth.protocol.json.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonResponsesTest {
    @Test
    void eachRoundIsPrintedWithItsOwnReceipt() {
        for (String outcome : List.of("first", "first", "second")) {
            Round.Builder round = Round.newBuilder().setId("home:" + outcome);
            round.getReceiptBuilder().getMessageBuilder().setMessage(ByteString.copyFromUtf8(outcome));

            byte[] json = JsonResponses.printMessage(round.build()).getBytes();

            assertThat(Json.parse(json, Round.newBuilder()).build()).isEqualTo(round.build());
        }
    }
}
