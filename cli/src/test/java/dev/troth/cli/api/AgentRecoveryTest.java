package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java example agent with a corrupt cursor, an unverifiable effect, a lowered capacity and overloaded rounds. */
class AgentRecoveryTest extends ScriptedAgentFixture {
    private static final String NEW_ROUND_ID = "own:new";

    private final CompletableFuture<Boolean> overloaded = new CompletableFuture<>();
    private final CompletableFuture<Long> pledgedKw = new CompletableFuture<>();
    private final CompletableFuture<String> effectResponse = new CompletableFuture<>();

    @Test
    void handlesLaterEffectsAndRounds(@TempDir Path directory) throws Exception {
        Files.write(directory.resolve("cursor"), new byte[1 << 20]);
        startAgent(directory);

        assertThat(effectResponse.get())
                .as("its pledge has no receipt")
                .isEqualTo("own:current EFFECT_RESPONSE_DECLINED");
        assertThat(pledgedKw.get()).isEqualTo(39);
    }

    @Override
    public void getResource(GetResourceRequest request, StreamObserver<Resource> response) {
        var resource = Resource.newBuilder().setId("own:battery");
        resource.getTermsBuilder().setCapacityKw(overloaded.isDone() ? 39 : 40);
        sendResponse(response, resource.build());
    }

    /** Lists 5,000 rounds, and one more after the first refusal. */
    @Override
    public void listRoundUpdates(ListRoundUpdatesRequest request, StreamObserver<ListRoundUpdatesResponse> response) {
        var page = ListRoundUpdatesResponse.newBuilder();
        if (request.getAfter().isEmpty()) {
            for (int index = 0; index < 5_000; index++) {
                page.addUpdatesBuilder().setId("own:" + index).setStatus(RoundStatus.ROUND_STATUS_OPEN);
            }
            sendResponse(response, page.setNextCursor("listed").build());
        } else if (request.getAfter().equals("listed")) {
            page.addUpdatesBuilder().setId(NEW_ROUND_ID).setStatus(RoundStatus.ROUND_STATUS_OPEN);
            var _ = overloaded.thenRun(
                    () -> sendResponse(response, page.setNextCursor("end").build()));
        }
    }

    @Override
    public void submitPledge(SubmitPledgeRequest request, StreamObserver<Pledge> response) {
        if (request.getRoundId().equals(NEW_ROUND_ID)) {
            pledgedKw.complete(request.getTerms().getKw());
        }
        overloaded.complete(true);
        response.onError(Status.RESOURCE_EXHAUSTED.asRuntimeException());
    }

    /** Answers only a request for the start of the feed, and the check of the cursor that precedes a decline. */
    @Override
    public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> response) {
        if (request.getAfter().isEmpty()) {
            var page = ListEffectsResponse.newBuilder().setNextCursor("end");
            page.addEffectsBuilder().setId("own:ended").setRoundId("unlisted:round");
            page.addEffectsBuilder().setId("own:current").getWindowBuilder().setEndMillis(Long.MAX_VALUE);
            sendResponse(response, page.build());
        } else if (request.getWaitMillis() == 0) {
            sendResponse(
                    response,
                    ListEffectsResponse.newBuilder().setNextCursor("end").build());
        }
    }

    @Override
    public void getPledge(GetPledgeRequest request, StreamObserver<Pledge> response) {
        sendResponse(
                response,
                Pledge.newBuilder()
                        .setStatus(PledgeStatus.PLEDGE_STATUS_ACCEPTED)
                        .build());
    }

    @Override
    public void respondToEffect(RespondToEffectRequest request, StreamObserver<Pledge> response) {
        effectResponse.complete(request.getEffectId() + " " + request.getResponse());
        sendResponse(response, Pledge.getDefaultInstance());
    }

    private static <T> void sendResponse(StreamObserver<T> response, T message) {
        response.onNext(message);
        response.onCompleted();
    }
}
