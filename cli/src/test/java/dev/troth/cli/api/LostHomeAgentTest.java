package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java example agent against a scripted replica that lists many open rounds of a home which it cannot reach. */
class LostHomeAgentTest extends ScriptedAgentFixture {
    private static final int LOST_ROUND_COUNT = 5_000;
    private static final String HEALTHY_ROUND_ID = "own:round";

    private final Set<String> attemptedLostRoundIds = ConcurrentHashMap.newKeySet();
    private final CountDownLatch lostAttempts = new CountDownLatch(100);
    private final CountDownLatch healthyAttempt = new CountDownLatch(1);

    @Test
    void retriesFewRoundsAtATimeAndServesOtherHomes(@TempDir Path directory) throws Exception {
        startAgent(directory);
        healthyAttempt.await();
        lostAttempts.await();

        // Four rounds share the attempts, and four more follow after each 3 s timeout.
        assertThat(attemptedLostRoundIds).hasSizeLessThanOrEqualTo(24);
    }

    @Override
    public void getResource(GetResourceRequest request, StreamObserver<Resource> response) {
        response.onNext(Resource.newBuilder()
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1))
                .setId("own:battery")
                .build());
        response.onCompleted();
    }

    /** The long poll after the first page never returns. */
    @Override
    public void listRoundUpdates(ListRoundUpdatesRequest request, StreamObserver<ListRoundUpdatesResponse> response) {
        if (!request.getAfter().isEmpty()) {
            return;
        }
        var page = ListRoundUpdatesResponse.newBuilder().setNextCursor("end");
        for (int index = 0; index <= LOST_ROUND_COUNT; index++) {
            page.addUpdatesBuilder()
                    .setId(index < LOST_ROUND_COUNT ? "lost:" + index : HEALTHY_ROUND_ID)
                    .setStatus(RoundStatus.ROUND_STATUS_OPEN);
        }
        response.onNext(page.build());
        response.onCompleted();
    }

    /** The long poll never returns. */
    @Override
    public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> response) {}

    @Override
    public void submitPledge(SubmitPledgeRequest request, StreamObserver<Pledge> response) {
        if (request.getRoundId().equals(HEALTHY_ROUND_ID)) {
            healthyAttempt.countDown();
        } else {
            attemptedLostRoundIds.add(request.getRoundId());
            lostAttempts.countDown();
        }
        response.onError(Status.UNAVAILABLE.asRuntimeException());
    }
}
