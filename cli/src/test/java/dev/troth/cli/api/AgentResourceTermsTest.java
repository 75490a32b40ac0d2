package dev.troth.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.proto.Escrow;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Java example agent with a product that changes after its start, a schedule and an energy budget. */
class AgentResourceTermsTest extends ScriptedAgentFixture {
    private static final Map<String, Long> EXPECTED_KW_BY_ROUND = Map.of(
            "own:lower",
            20L,
            "own:higher",
            60L,
            "own:partial",
            40L,
            "own:budget",
            15L,
            "own:locked",
            30L,
            "own:truncated",
            39L,
            "own:limited",
            25L);
    private static final int OTHER_PRODUCT_ROUND_COUNT = 200;

    private final AtomicBoolean hasProductChanged = new AtomicBoolean();
    private final Map<String, Long> pledgedKwByRound = new ConcurrentHashMap<>();
    private final AtomicInteger resourceReadCount = new AtomicInteger();
    private final CompletableFuture<Long> pollWaitMillis = new CompletableFuture<>();
    private final CountDownLatch pledgeLatch = new CountDownLatch(EXPECTED_KW_BY_ROUND.size());

    @Test
    void offersWhatTheCurrentTermsAllow(@TempDir Path directory) throws Exception {
        startAgent(directory);
        pledgeLatch.await();

        assertThat(pledgedKwByRound).isEqualTo(EXPECTED_KW_BY_ROUND);
    }

    @Test
    void readsNoResourceForRoundsOfAnotherProduct(@TempDir Path directory) throws Exception {
        startAgent(directory);
        pledgeLatch.await();

        // One read at startup, one after the page, and one for each round of the old or the new product.
        assertThat(resourceReadCount).hasValueLessThan(OTHER_PRODUCT_ROUND_COUNT / 2);
    }

    @Test
    void shortensThePollWhileARoundIsOpen(@TempDir Path directory) throws Exception {
        startAgent(directory);

        assertThat(pollWaitMillis.get()).isLessThanOrEqualTo(1_000);
    }

    @Override
    public void getResource(GetResourceRequest request, StreamObserver<Resource> response) {
        resourceReadCount.incrementAndGet();
        boolean isChanged = hasProductChanged.get();
        var resource = Resource.newBuilder().setId("own:battery").setVersion(isChanged ? 2 : 1);
        var terms = resource.getTermsBuilder().setCapacityKw(40).setProduct(isChanged ? "charge" : "shed");
        terms.addScheduleBuilder().setWindow(createWindow(1, 2)).setCapacityKw(20);
        terms.addScheduleBuilder().setWindow(createWindow(2, 3)).setCapacityKw(60);
        resource.addEnergyBalancesBuilder().setPeriod(createWindow(4, 9)).setRemainingKwh(31);
        resource.addEnergyBalancesBuilder().setPeriod(createWindow(10, 14)).setRemainingKwh(10);
        resource.addHoldersBuilder()
                .setWindow(createWindow(9, 11))
                .setKw(20)
                .setEscrow(Escrow.ESCROW_SHARED)
                .setLocked(true);
        resource.addHoldersBuilder().setWindow(createWindow(9, 11)).setKw(5).setEscrow(Escrow.ESCROW_SHARED);
        if (request.getStartMillis() == createWindow(15, 16).getStartMillis()) {
            resource.setEscrowTruncated(true).setFreeSharedKw(39);
        }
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
            addOpening(page, "own:locked", "charge", createWindow(12, 13));
            addOpening(page, "own:truncated", "charge", createWindow(15, 16));
            addOpening(page, "own:limited", "charge", createWindow(16, 17));
            page.getUpdatesBuilder(page.getUpdatesCount() - 1).getTermsBuilder().setMaxKw(25);
            for (int index = 0; index < OTHER_PRODUCT_ROUND_COUNT; index++) {
                addOpening(page, "own:other-" + index, "other", createWindow(0, 1));
            }
            response.onNext(page.build());
            response.onCompleted();
        } else {
            pollWaitMillis.complete(request.getWaitMillis());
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
