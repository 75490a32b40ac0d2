package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.Pledge;
import dev.troth.proto.Resource;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java example agent with a product that changes after its start, a schedule and an energy budget. */
class AgentResourceTermsTest extends ScriptedAgentFixture {
    private static final Map<String, Long> EXPECTED_KW_BY_ROUND =
            Map.of("own:lower", 20L, "own:higher", 60L, "own:partial", 40L, "own:budget", 15L);

    private final AtomicBoolean hasProductChanged = new AtomicBoolean();
    private final Map<String, Long> pledgedKwByRound = new ConcurrentHashMap<>();
    private final CountDownLatch pledgeLatch = new CountDownLatch(EXPECTED_KW_BY_ROUND.size());

    @Test
    void offersWhatTheCurrentTermsAllow(@TempDir Path directory) throws Exception {
        startAgent(directory);
        pledgeLatch.await();

        assertThat(pledgedKwByRound).isEqualTo(EXPECTED_KW_BY_ROUND);
    }

    @Override
    public void getResource(GetResourceRequest request, StreamObserver<Resource> response) {
        var resource = Resource.newBuilder().setId("own:battery");
        var terms =
                resource.getTermsBuilder().setCapacityKw(40).setProduct(hasProductChanged.get() ? "charge" : "shed");
        terms.addScheduleBuilder().setWindow(createWindow(1, 2)).setCapacityKw(20);
        terms.addScheduleBuilder().setWindow(createWindow(2, 3)).setCapacityKw(60);
        resource.addEnergyBalancesBuilder().setPeriod(createWindow(4, 9)).setRemainingKwh(31);
        response.onNext(resource.build());
        response.onCompleted();
    }

    @Override
    public void listRoundUpdates(ListRoundUpdatesRequest request, StreamObserver<ListRoundUpdatesResponse> response) {
        hasProductChanged.set(true);
        if (request.getAfter().isEmpty()) {
            var page = ListRoundUpdatesResponse.newBuilder().setNextCursor("end");
            addOpening(page, "own:old", "shed", createWindow(0, 1));
            addOpening(page, "own:lower", "charge", createWindow(0, 2));
            addOpening(page, "own:higher", "charge", createWindow(2, 3));
            addOpening(page, "own:partial", "charge", createWindow(2, 4));
            addOpening(page, "own:budget", "charge", createWindow(5, 7));
            response.onNext(page.build());
            response.onCompleted();
        }
    }

    @Override
    public void submitPledge(SubmitPledgeRequest request, StreamObserver<Pledge> response) {
        if (pledgedKwByRound.put(request.getRoundId(), request.getTerms().getKw()) == null) {
            pledgeLatch.countDown();
        }
        response.onError(Status.RESOURCE_EXHAUSTED.asRuntimeException());
    }

    /** Never answers. */
    @Override
    public void listEffects(ListEffectsRequest request, StreamObserver<ListEffectsResponse> response) {}

    private static void addOpening(
            ListRoundUpdatesResponse.Builder page, String roundId, String product, Window window) {
        page.addUpdatesBuilder()
                .setId(roundId)
                .setStatus(RoundStatus.ROUND_STATUS_OPEN)
                .getTermsBuilder()
                .setProduct(product)
                .setWindow(window);
    }

    private static Window createWindow(int startHour, int endHour) {
        return Window.newBuilder()
                .setStartMillis(Duration.ofHours(startHour).toMillis())
                .setEndMillis(Duration.ofHours(endHour).toMillis())
                .build();
    }
}
