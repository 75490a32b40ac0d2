package dev.troth.client;

import static dev.troth.client.TrothClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.EffectResponseResult;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.BatchResults;
import io.grpc.Status;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which results of a batch are definite, and what the client sends again. */
class BatchCallTest extends TwoReplicaFixture {
    private final List<List<String>> receivedBatches = new CopyOnWriteArrayList<>();

    @Test
    void splitsALongListAndKeepsItsOrder() {
        serveBatches(BatchCallTest::createSuccess);
        String[] effectIds =
                IntStream.range(0, 2_500).mapToObj(index -> "own:" + index).toArray(String[]::new);

        assertThat(sendResponses(effectIds)).containsExactly(effectIds);
        assertThat(receivedBatches).extracting(List::size).containsExactlyInAnyOrder(1_000, 1_000, 500);
    }

    @Test
    void repeatsOnlyItemsWithoutADefiniteResult() {
        serveBatches(effectId -> switch (effectId + " " + receivedBatches.size()) {
            case "own:busy 1", "own:uncertain 1" -> createError(effectId, ErrorCode.ERROR_CODE_OVERLOADED);
            case "own:refused 1", "own:uncertain 2" -> createError(effectId, ErrorCode.ERROR_CODE_INVALID_STATE);
            default -> createSuccess(effectId);
        });

        assertThat(sendResponses("own:a", "own:busy", "own:refused", "own:uncertain"))
                .containsExactly("own:a", "own:busy", "ERROR_CODE_INVALID_STATE", "unknown");
        assertThat(receivedBatches.getLast()).containsExactly("own:busy", "own:uncertain");
    }

    @Test
    void reportsARefusalAfterALostResponseAsUnknown() {
        serveBatches(effectId -> {
            if (receivedBatches.size() == 1) {
                throw Status.UNAVAILABLE.asRuntimeException();
            }
            return effectId.equals("own:a")
                    ? createSuccess(effectId)
                    : createError(effectId, ErrorCode.ERROR_CODE_INVALID_STATE);
        });

        assertThat(sendResponses("own:a", "own:refused")).containsExactly("own:a", "unknown");
    }

    @Test
    void takesNoResultThatIsAboutAnotherEffect() {
        serveBatches(_ -> createSuccess("own:other"));
        client.close();
        client = newBuilder().setTimeout(Duration.ofMillis(300)).build();

        assertThat(sendResponses("own:a")).containsExactly("unknown");
    }

    @Test
    void makesSingleCallsAtAReplicaWithoutBatches() {
        first.effectResponse = Pledge.newBuilder().setId("own:a").build();

        assertThat(sendResponses("own:a", "own:b")).containsExactly("own:a", "unknown");
        assertThat(second.receivedAuthorizations).isEmpty();
    }

    @Test
    void makesSingleCallsAfterARefusalThatMayConcernOneItem() {
        serveBatches(_ -> {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_TOO_LARGE, "one item is too large");
        });
        first.effectResponse = Pledge.newBuilder().setId("own:a").build();

        assertThat(sendResponses("own:a")).containsExactly("own:a");
    }

    @Test
    void givesEachItemTheRefusalOfItsToken() {
        serveBatches(_ -> {
            throw ApiErrors.createException(ErrorCode.ERROR_CODE_UNAUTHENTICATED, "revoked");
        });

        assertThat(sendResponses("own:a", "own:b"))
                .containsExactly("ERROR_CODE_UNAUTHENTICATED", "ERROR_CODE_UNAUTHENTICATED");
    }

    private void serveBatches(Function<String, EffectResponseResult> createResult) {
        first.responseBatchHandler = second.responseBatchHandler = requests -> {
            List<String> effectIds =
                    requests.stream().map(RespondToEffectRequest::getEffectId).toList();
            receivedBatches.add(effectIds);
            return effectIds.stream().map(createResult).toList();
        };
    }

    /** Returns each result's effect id, the code of its refusal, or "unknown". */
    private List<String> sendResponses(String... effectIds) {
        return await(client.respondToEffects(Arrays.stream(effectIds)
                        .map(effectId -> RespondToEffectRequest.newBuilder()
                                .setEffectId(effectId)
                                .build())
                        .toList()))
                .stream()
                .map(result -> switch (result.failure()) {
                    case null -> result.getOrThrow().getEffectId();
                    case UnknownResultException _ -> "unknown";
                    default -> result.failure().getError().getCode().name();
                })
                .toList();
    }

    private static EffectResponseResult createSuccess(String effectId) {
        return EffectResponseResult.newBuilder().setEffectId(effectId).build();
    }

    private static EffectResponseResult createError(String effectId, ErrorCode code) {
        return BatchResults.createResponseError(effectId, ApiErrors.create(code, "scripted"));
    }
}
