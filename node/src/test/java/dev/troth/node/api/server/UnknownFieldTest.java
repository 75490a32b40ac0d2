package dev.troth.node.api.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnknownFieldTest {
    private static final UnknownFieldSet UNKNOWN = UnknownFieldSet.newBuilder()
            .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();

    @Test
    void everyMethodRefusesAnUnknownField() {
        Stream.<Message>concat(
                        Endpoints.UNARY.stream().map(Endpoint::requestPrototype),
                        Stream.of(
                                ExportRoundRequest.getDefaultInstance(),
                                WatchOutcomesRequest.getDefaultInstance(),
                                ProveMembershipRequest.getDefaultInstance()))
                .forEach(request ->
                        assertRefused(request.toBuilder().setUnknownFields(UNKNOWN), "unknown field number 999"));
    }

    @Test
    void nestedUnknownFieldIsRefused() {
        assertRefused(
                DeclineResourceRequest.newBuilder()
                        .setWindow(Window.newBuilder().setUnknownFields(UNKNOWN)),
                "Window has the unknown field number 999");
    }

    @Test
    void unknownEnumValueIsRefused() {
        assertRefused(CreateTokenRequest.newBuilder().setRoleValue(77), "role has the unknown value 77");
        assertRefused(ListRoundUpdatesRequest.newBuilder().setKindValue(77), "kind has the unknown value 77");
    }

    private static void assertRefused(Message.Builder builder, String expectedMessage) {
        Message request = builder.build();
        ApiException refusal = catchThrowableOfType(
                ApiException.class, () -> GrpcPayloads.parseRequest(request.getParserForType(), request.toByteArray()));

        assertThat(refusal).as(request.getDescriptorForType().getName()).hasMessageContaining(expectedMessage);
        assertThat(refusal.getError().getCode()).isEqualTo(ErrorCode.ERROR_CODE_INVALID_ARGUMENT);
    }
}
