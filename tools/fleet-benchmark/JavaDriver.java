import static dev.troth.client.TrothClient.await;

import com.google.common.collect.Lists;
import dev.troth.client.BatchResult;
import dev.troth.client.EffectRunner;
import dev.troth.client.PledgeResponse;
import dev.troth.client.TrothClient;
import dev.troth.proto.*;
import dev.troth.protocol.json.Json;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Runs one operation for each line of run_benchmark.py, on a new connection, and prints how many items have succeeded. */
public record JavaDriver(
        Federation federation, String ownerId, String name, String token, String roundId, int pledgeCount, int resourceCount) {
    private static final int BATCH_SIZE = 1_000;
    private static final int THREAD_COUNT = 4;
    private static final ListRoundUpdatesRequest ELIGIBLE_REQUEST =
            ListRoundUpdatesRequest.newBuilder().setEligible(true).build();

    public static void main(String[] arguments) throws Exception {
        Federation federation = Json.readFile(Path.of(arguments[0]), Federation.newBuilder()).build();
        var input = new BufferedReader(new InputStreamReader(System.in));
        System.out.println("ready");
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            String[] words = line.split(" ");
            var driver = new JavaDriver(
                    federation, arguments[1], words[2], words[3], words[4], Integer.parseInt(words[5]), Integer.parseInt(words[6]));
            System.out.println(words[0].equals("grpc") ? driver.callGrpc(words[1]) : driver.callSdk(words[1]));
        }
    }

    private long callSdk(String operation) throws Exception {
        try (TrothClient client =
                TrothClient.newBuilder().setFederation(federation).setOrganization(ownerId).setToken(token).build()) {
            return switch (operation) {
                case "eligible" -> await(client.listRoundUpdates(ELIGIBLE_REQUEST)).getUpdatesCount();
                case "submit" -> await(client.submitPledges(createPledges())).stream().filter(PledgeResponse::isAccepted).count();
                case "lookup" -> countSuccesses(client.getPledges(createLookups()));
                case "respond" -> countSuccesses(client.respondToEffects(createResponses()));
                case "report" -> countSuccesses(client.reportDeliveries(createReports()));
                case "list" -> countListed(request -> await(client.listPledges(request)));
                case "run" -> runUntilAcknowledged(client);
                default -> throw new IllegalArgumentException("operation=" + operation);
            };
        }
    }

    private long callGrpc(String operation) throws Exception {
        Organization owner = federation.getOrganizationsList().stream()
                .filter(organization -> organization.getId().equals(ownerId))
                .findFirst()
                .orElseThrow();
        ManagedChannel channel = NettyChannelBuilder.forTarget(owner.getKeySet().getMembers(0).getUrl().replace("https://", ""))
                .sslContext(GrpcSslContexts.forClient().trustManager(owner.getCaCertificateBytes().newInput()).build())
                .build();
        var headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        var stub = TrothGrpc.newBlockingStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
        try {
            return switch (operation) {
                case "eligible" -> stub.listRoundUpdates(ELIGIBLE_REQUEST).getUpdatesCount();
                case "submit" -> sendBatches(createPledges(), batch -> stub
                        .submitPledges(PledgeBatch.newBuilder().addAllPledges(batch).build())
                        .getResultsList().stream()
                        .filter(result -> result.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED)
                        .count());
                case "lookup" -> sendBatches(createLookups(), batch -> stub
                        .getPledges(GetPledgesRequest.newBuilder().addAllPledges(batch).build())
                        .getResultsList().stream()
                        .filter(result -> !result.hasError())
                        .count());
                case "respond" -> sendBatches(createResponses(), batch -> stub
                        .respondToEffects(RespondToEffectsRequest.newBuilder().addAllResponses(batch).build())
                        .getResultsList().stream()
                        .filter(result -> !result.hasError())
                        .count());
                case "report" -> sendBatches(createReports(), batch -> stub
                        .reportDeliveries(ReportDeliveriesRequest.newBuilder().addAllReports(batch).build())
                        .getResultsList().stream()
                        .filter(result -> !result.hasError())
                        .count());
                case "list" -> countListed(stub::listPledges);
                default -> throw new IllegalArgumentException("operation=" + operation);
            };
        } finally {
            channel.shutdownNow();
        }
    }

    private int runUntilAcknowledged(TrothClient client) throws Exception {
        Thread runnerThread = Thread.currentThread();
        var scheduledCount = new AtomicInteger();
        var device = new EffectRunner.Device() {
            @Override
            public void onScheduled(Effect effect) {
                if (scheduledCount.incrementAndGet() == pledgeCount) {
                    runnerThread.interrupt();
                }
            }

            @Override
            public void onStart(Effect effect) {}

            @Override
            public void onStop(String effectId) {}

            @Override
            public void onWarning(EffectWarning warning) {}
        };
        Path cursorFile = Files.createTempFile("fleet-benchmark", ".cursor");
        try {
            new EffectRunner(client, "", cursorFile, "", device).run();
        } catch (InterruptedException expected) {
            // Every effect is acknowledged.
        } finally {
            Files.delete(cursorFile);
        }
        return scheduledCount.get();
    }

    private static <T> long sendBatches(List<T> items, ToLongFunction<List<T>> sendBatch) {
        try (var pool = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<CompletableFuture<Long>> counts = Lists.partition(items, BATCH_SIZE).stream()
                    .map(batch -> CompletableFuture.supplyAsync(() -> sendBatch.applyAsLong(batch), pool))
                    .toList();
            return counts.stream().mapToLong(CompletableFuture::join).sum();
        }
    }

    private static <T> long countSuccesses(CompletableFuture<List<BatchResult<T>>> results) {
        return await(results).stream().filter(BatchResult::isSuccess).count();
    }

    private static long countListed(Function<ListPledgesRequest, ListPledgesResponse> listPledges) {
        var request = ListPledgesRequest.newBuilder().setLimit(5_000);
        long count = 0;
        do {
            ListPledgesResponse page = listPledges.apply(request.build());
            count += page.getPledgesCount();
            request.setAfter(page.getNextCursor());
        } while (!request.getAfter().isEmpty());
        return count;
    }

    private List<SubmitPledgeRequest> createPledges() {
        return createItems(index -> SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name + "-" + index)
                .setTerms(PledgeTerms.newBuilder().setResource(formatId(index % resourceCount)).setKw(1))
                .build());
    }

    private List<GetPledgeRequest> createLookups() {
        return createItems(index -> GetPledgeRequest.newBuilder().setRoundId(roundId).setName(name + "-" + index).build());
    }

    private List<RespondToEffectRequest> createResponses() {
        return createItems(index -> RespondToEffectRequest.newBuilder()
                .setEffectId(formatId(index))
                .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                .build());
    }

    private List<ReportDeliveryRequest> createReports() {
        return createItems(index -> ReportDeliveryRequest.newBuilder().setEffectId(formatId(index)).setDeliveredKwh(1).build());
    }

    private <T> List<T> createItems(IntFunction<T> createItem) {
        return IntStream.range(0, pledgeCount).mapToObj(createItem).toList();
    }

    private String formatId(int index) {
        return ownerId + ":" + name + "-" + index;
    }
}
