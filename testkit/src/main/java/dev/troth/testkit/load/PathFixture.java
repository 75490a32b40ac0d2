package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.PledgeResponse;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Condition;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A home and a participant, with clients for them, and the set-up steps that {@link PathsBenchmark} repeats. */
final class PathFixture implements AutoCloseable {
    static final int HOME = 0;
    static final int PARTICIPANT = 1;

    private static final int CONNECTION_COUNT = 3;
    private static final Duration OPEN_DURATION = Duration.ofHours(1);
    private static final Duration WINDOW_LENGTH = Duration.ofMinutes(15);
    private static final int MAX_OUTSTANDING_PLEDGES = 10_000;

    /** Keeps the names of several runs on one cluster apart. */
    private final String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);

    private final ClusterClients clients;
    private final HttpSender http;
    private final StreamSender stream;

    PathFixture(Cluster cluster) {
        if (cluster.getOrganizations().size() < 2) {
            throw new IllegalArgumentException(cluster.getDirectory() + " has 1 organization, and this needs 2");
        }
        clients = new ClusterClients(cluster, CONNECTION_COUNT);
        http = new HttpSender(cluster, listTokens());
        stream = new StreamSender(clients);
    }

    Cluster getCluster() {
        return clients.getCluster();
    }

    TrothClient getClient(int organizationIndex) {
        return clients.getClient(organizationIndex, 0);
    }

    /** The fixture closes the sender. */
    PledgeSender getSender(LoadOptions.Transport transport) {
        return switch (transport) {
            case STREAM -> stream;
            case UNARY -> new UnarySender(clients, listTokens());
            case HTTP -> http;
        };
    }

    void drainBody(int organizationIndex, String target) {
        ClusterOrganization organization = getOrganization(organizationIndex);
        http.drainBody(organization.getUrls().getFirst() + target, organization.adminToken());
    }

    String createName(String label) {
        return runId + '-' + label;
    }

    /** Returns the id of a new resource of the participant, which no pledge here exhausts. */
    String putResource(String label) {
        return await(getClient(PARTICIPANT)
                        .putResource(PutResourceRequest.newBuilder()
                                .setName(createName(label))
                                .setTerms(ResourceTerms.newBuilder().setCapacityKw(1_000_000_000))
                                .build()))
                .getId();
    }

    /** Opens a round that outlasts the benchmark. */
    CompletableFuture<Round> openRound(String label, int connectionKey) {
        return openRound(label, connectionKey, System.currentTimeMillis() + OPEN_DURATION.toMillis());
    }

    CompletableFuture<Round> openRound(String label, int connectionKey, long deadlineMillis) {
        long startMillis = deadlineMillis + WINDOW_LENGTH.toMillis();
        return clients.getClient(HOME, connectionKey)
                .openRound(OpenRoundRequest.newBuilder()
                        .setName(createName(label))
                        .setTerms(RoundTerms.newBuilder()
                                .setTargetKw(1)
                                .setDeadlineMillis(deadlineMillis)
                                .setWindow(Window.newBuilder()
                                        .setStartMillis(startMillis)
                                        .setEndMillis(startMillis + WINDOW_LENGTH.toMillis())))
                        .build());
    }

    /** Returns once the participant has released the round's pledges. */
    void cancelRound(String roundId) {
        await(getClient(HOME)
                .cancelRound(CancelRoundRequest.newBuilder().setRoundId(roundId).build()));
        await(getClient(PARTICIPANT).awaitOutcome(roundId));
    }

    /** Streams the pledges from 0 to {@code pledgeCount - 1}, and returns once all are accepted. */
    void fillRound(String roundId, String resourceId, int pledgeCount) {
        RequestPipeline.sendAll(
                pledgeCount, MAX_OUTSTANDING_PLEDGES, index -> submit(stream, roundId, resourceId, index));
    }

    /** The future fails unless the pledge is accepted. */
    static CompletableFuture<PledgeResponse> submit(PledgeSender sender, String roundId, String resourceId, int index) {
        SubmitPledgeRequest request = createPledge(roundId, resourceId, index);
        return sender.submit(PARTICIPANT, index % CONNECTION_COUNT, request).thenApply(response -> {
            if (!response.isAccepted()) {
                throw new IllegalStateException(
                        "pledge " + request.getName() + " was not accepted: " + response.error());
            }
            return response;
        });
    }

    static SubmitPledgeRequest createPledge(String roundId, String resourceId, int index) {
        return SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(getPledgeName(roundId, index))
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(resourceId)
                        .setKw(1)
                        .setCondition(Condition.newBuilder().setTotalAtLeastKw(1)))
                .build();
    }

    static String getPledgeName(String roundId, int index) {
        return Identifiers.getName(roundId) + '-' + index;
    }

    @Override
    public void close() {
        stream.close();
        http.close();
        clients.close();
    }

    private ClusterOrganization getOrganization(int index) {
        return getCluster().getOrganizations().get(index);
    }

    /** A sender chooses both the token and the connection by a pledge's resource index. */
    private List<String> listTokens() {
        return Collections.nCopies(
                CONNECTION_COUNT, getOrganization(PARTICIPANT).adminToken());
    }
}
