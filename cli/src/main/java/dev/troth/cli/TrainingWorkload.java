package dev.troth.cli;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.PledgeResponse;
import dev.troth.client.PledgeStream;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The traffic of {@link TrainingRun}. Every organization is both a home and a participant of rounds with firm, shared
 * and conditional pledges, which arrive on a stream, as single gRPC calls and as JSON.
 */
final class TrainingWorkload implements AutoCloseable {
    private static final int ITERATION_COUNT = 3;
    private static final int ROUND_COUNT = 40;
    private static final int RESOURCE_COUNT = 40;
    private static final int SMALL_ROUND_SIZE = 6;
    private static final Duration SMALL_ROUNDS_DURATION = Duration.ofSeconds(12);
    private static final long PLEDGE_KW = 100;
    private static final long TARGET_KW = RESOURCE_COUNT * PLEDGE_KW;
    private static final long CAPACITY_KW = 1_000_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final List<ClusterOrganization> organizations;
    private final List<TrothClient> clients;
    private final List<PledgeStream> streams;
    private final Vertx vertx = Vertx.vertx();
    private final HttpClient httpClient;

    TrainingWorkload(Cluster cluster) {
        organizations = cluster.getOrganizations();
        clients = organizations.stream()
                .map(organization -> TrothClient.newBuilder()
                        .setUrls(organization.getUrls())
                        .setFederation(cluster.getFederation())
                        .setOrganization(organization.id())
                        .setToken(organization.adminToken())
                        .setTimeout(TIMEOUT)
                        .build())
                .toList();
        streams = clients.stream().map(TrothClient::openPledgeStream).toList();
        httpClient = vertx.createHttpClient(new HttpClientOptions()
                .setSsl(true)
                .setTrustOptions(
                        new PemTrustOptions().addCertPath(cluster.getCaFile().toString())));
    }

    /** Returns the id of a finalized round of the first organization. */
    String runRounds() {
        awaitAll(
                RESOURCE_COUNT,
                index -> selectCyclically(clients, index)
                        .putResource(PutResourceRequest.newBuilder()
                                .setName(Identifiers.getName(getResourceId(index)))
                                .setTerms(ResourceTerms.newBuilder().setCapacityKw(CAPACITY_KW))
                                .build()));
        Duration pledgingPeriod = Duration.ofSeconds(3);
        String roundId = "";
        for (int completedCount = 0; completedCount < ITERATION_COUNT; ) {
            Instant deadline = Instant.now().plus(pledgingPeriod);
            List<Round> rounds;
            try {
                rounds = awaitAll(ROUND_COUNT, index -> openRound(index, deadline, TARGET_KW));
                submitPledges(rounds);
            } catch (ApiException e) {
                // A slow host misses the deadline, and repeats the iteration with a later one.
                if (Instant.now().isBefore(deadline) || pledgingPeriod.compareTo(TIMEOUT) > 0) {
                    throw e;
                }
                pledgingPeriod = pledgingPeriod.multipliedBy(2);
                continue;
            }
            rounds.forEach(round -> requireFinalized(round.getId()));
            roundId = rounds.getFirst().getId();
            completedCount++;
        }
        clients.forEach(TrainingWorkload::acknowledgeEffects);
        return roundId;
    }

    /**
     * Sends one pledge at a time to rounds with separate deadlines. Most of a lightly loaded replica's code runs once a block,
     * and the cache has a profile only of the methods that ran often.
     */
    void runSmallRounds() {
        Instant end = Instant.now().plus(SMALL_ROUNDS_DURATION);
        List<String> roundIds = new ArrayList<>();
        for (int index = 0; Instant.now().isBefore(end); index++) {
            Instant deadline = Instant.now().plusSeconds(1);
            try {
                Round round = await(openRound(index, deadline, SMALL_ROUND_SIZE * PLEDGE_KW));
                roundIds.add(round.getId());
                for (int offset = 0; offset < SMALL_ROUND_SIZE; offset++) {
                    int resourceIndex = (index + offset) % RESOURCE_COUNT;
                    await(selectCyclically(streams, resourceIndex).submit(createPledge(round, resourceIndex)));
                }
            } catch (ApiException e) {
                // A slow host misses the deadline.
                if (Instant.now().isBefore(deadline)) {
                    throw e;
                }
            }
        }
        roundIds.forEach(roundId -> await(clients.getFirst().awaitOutcome(roundId)));
    }

    private CompletableFuture<Round> openRound(int index, Instant deadline, long targetKw) {
        return selectCyclically(clients, index)
                .openRound(OpenRoundRequest.newBuilder()
                        .setName("round-" + deadline.toEpochMilli() + "-" + index)
                        .setTerms(RoundTerms.newBuilder()
                                .setTargetKw(targetKw)
                                .setDeadlineMillis(deadline.toEpochMilli())
                                .setGraceMillis(TIMEOUT.toMillis())
                                .setWindow(Window.newBuilder()
                                        .setStartMillis(deadline.plus(Duration.ofHours(1))
                                                .toEpochMilli())
                                        .setEndMillis(deadline.plus(Duration.ofHours(2))
                                                .toEpochMilli())))
                        .build());
    }

    private void submitPledges(List<Round> rounds) {
        List<PledgeResponse> responses = awaitAll(rounds.size() * RESOURCE_COUNT, index -> {
            int resourceIndex = index % RESOURCE_COUNT;
            return selectCyclically(streams, resourceIndex)
                    .submit(createPledge(rounds.get(index / RESOURCE_COUNT), resourceIndex));
        });
        for (PledgeResponse response : responses) {
            if (response.error() != null) {
                throw new ApiException(response.error());
            }
        }
        // A repeated request gets the original answer, also after the deadline.
        awaitAll(rounds.size(), index -> clients.getFirst().submitPledge(createPledge(rounds.get(index), 0)));
        awaitAll(rounds.size(), index -> submitAsJson(createPledge(rounds.get(index), 0)));
    }

    private SubmitPledgeRequest createPledge(Round round, int resourceIndex) {
        PledgeTerms.Builder terms = PledgeTerms.newBuilder()
                .setResource(getResourceId(resourceIndex))
                .setKw(PLEDGE_KW);
        if (resourceIndex % 7 == 0) {
            terms.setEscrow(Escrow.ESCROW_SHARED);
        }
        if (resourceIndex % 3 == 0) {
            String neighborId = getResourceId((resourceIndex + 1) % RESOURCE_COUNT);
            terms.setCondition(Condition.newBuilder()
                    .setAllOf(ConditionList.newBuilder()
                            .addConditions(Condition.newBuilder().setTotalAtLeastKw(TARGET_KW))
                            .addConditions(Condition.newBuilder().setRequiresResource(neighborId))));
        }
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(round.getId())
                .setName(Identifiers.getName(round.getId()) + "." + resourceIndex)
                .setTerms(terms)
                .build();
    }

    /** The SDK uses only gRPC. The pledge is already accepted, so status 503 on a slow host needs no retry. */
    private CompletableFuture<Buffer> submitAsJson(SubmitPledgeRequest request) {
        ClusterOrganization organization = organizations.getFirst();
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.PUT)
                .setAbsoluteURI(organization.getUrls().getFirst() + "/v1/rounds/" + request.getRoundId() + "/pledges/"
                        + request.getName())
                .setIdleTimeout(TIMEOUT.toMillis())
                .putHeader("Authorization", "Bearer " + organization.adminToken())
                .putHeader("Content-Type", "application/json");
        return httpClient
                .request(options)
                .compose(call -> call.send(Buffer.buffer(Json.printUtf8(request.getTerms())))
                        .expecting(
                                HttpResponseExpectation.SC_SUCCESS.or(HttpResponseExpectation.SC_SERVICE_UNAVAILABLE))
                        .compose(HttpClientResponse::body))
                .toCompletionStage()
                .toCompletableFuture();
    }

    private void requireFinalized(String roundId) {
        for (TrothClient client : clients) {
            Round round = await(client.awaitOutcome(roundId));
            if (round.getCommittedKw() != TARGET_KW) {
                throw new IllegalStateException(
                        "round " + roundId + " committed " + round.getCommittedKw() + " kW, expected " + TARGET_KW);
            }
        }
    }

    private static void acknowledgeEffects(TrothClient client) {
        ListEffectsResponse page = await(
                client.listEffects(ListEffectsRequest.newBuilder().setLimit(100).build()));
        awaitAll(
                page.getEffectsCount(),
                index -> client.respondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(page.getEffects(index).getId())
                        .setResponse(EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED)
                        .build()));
    }

    private String getResourceId(int index) {
        return Identifiers.join(selectCyclically(organizations, index).id(), "resource-" + index);
    }

    private static <T> T selectCyclically(List<T> elements, int index) {
        return elements.get(index % elements.size());
    }

    private static <T> List<T> awaitAll(int requestCount, IntFunction<CompletableFuture<T>> sendRequest) {
        return IntStream.range(0, requestCount).mapToObj(sendRequest).toList().stream()
                .map(TrothClient::await)
                .toList();
    }

    @Override
    public void close() {
        streams.forEach(PledgeStream::close);
        clients.forEach(TrothClient::close);
        vertx.close().await();
    }
}
