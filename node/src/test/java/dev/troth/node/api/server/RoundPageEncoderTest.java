package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.RoundStatus;
import dev.troth.protocol.json.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RoundPageEncoderTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void equalsTheGeneralEncodersAlsoFromItsCache(int updateCount) {
        var builder = ListRoundUpdatesResponse.newBuilder()
                .setNextCursor("org:rounds:1:0")
                .setHasMore(updateCount > 1);
        for (int index = 0; index < updateCount; index++) {
            builder.addUpdatesBuilder()
                    .setId("org:r" + index)
                    .setStatus(RoundStatus.ROUND_STATUS_OPEN)
                    .getTermsBuilder()
                    .setTargetKw(index)
                    .addAudience("org");
        }
        ListRoundUpdatesResponse page = builder.build();

        for (int repeat = 0; repeat < 2; repeat++) {
            assertThat(RoundPageEncoder.encodeJson(page).toString()).isEqualTo(Json.print(page) + "\n");
            assertThat(RoundPageEncoder.encodeProtobuf(page)).isEqualTo(page.toByteArray());
        }
    }
}
