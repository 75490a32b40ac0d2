package dev.troth.testkit.load;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.ApiException;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** After the load has stopped, samples the read paths, resends some pledges, and runs the history checker. */
final class RunVerifier {
    private static final int RESENT_PLEDGE_COUNT = 2_000;
    private static final int READ_ROUND_COUNT = 200;
    private static final int MAX_READ_EFFECT_COUNT = 50_000;
    private static final Duration QUIESCENCE_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_QUIESCENCE_POLL_COUNT = 30;
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(20);

    private final Workload workload;
    private final RequestFactory requests;
    private final ClusterClients clients;
    private final PledgeLog pledges;
    private final History history;
    private final List<String> unavailableReplicas = new ArrayList<>();

    RunVerifier(
            Workload workload, RequestFactory requests, ClusterClients clients, PledgeLog pledges, History history) {
        this.workload = workload;
        this.requests = requests;
        this.clients = clients;
        this.pledges = pledges;
        this.history = history;
    }

    /** Adds this run's replies, resends and reads to the history. */
    void collectObservations(PledgeSender sender) {
        history.recordSeries(workload.pledges().size(), this::createReply);
        resendPledges(sender);
        waitUntilQuiescent();
        readRounds();
    }

    /** Call it after the last run on the cluster, because it reads each effect feed to its end. {@code onBlock} receives each block that the checker reads, from several threads. */
    CheckReport checkHistory(HistoryChecker checker, Consumer<ArchivedBlock> onBlock) {
        IntStream.range(0, clients.getOrganizationCount()).parallel().forEach(this::readEffects);
        // Each replica's last block is read before the full logs, so that it cannot be ahead of them.
        List<ReplicaLog> lastBlocks = readLastBlocks();
        List<ReplicaLog> logs = new ArrayList<>();
        Map<String, TrothClient> clientsById = new HashMap<>();
        for (int index = 0; index < clients.getOrganizationCount(); index++) {
            TrothClient client = clients.getClient(index, 0);
            clientsById.put(clients.getOrganizationId(index), client);
            logs.add(new ReplicaLog(clients.getOrganizationId(index), "any", () -> new RemoteLog(client, 1, onBlock)));
        }
        logs.addAll(lastBlocks);
        return checker.withLaterBlocks(
                        (id, height) -> new RemoteLog(Objects.requireNonNull(clientsById.get(id)), height, onBlock))
                .check(history, logs);
    }

    /** Returns the replicas whose last block {@link #checkHistory} could not read, each with the cause. */
    synchronized List<String> getUnavailableReplicas() {
        return List.copyOf(unavailableReplicas);
    }

    private Observation createReply(int index) {
        return new Observation.PledgeReply(
                clients.getOrganizationId(
                        workload.getOrganizationIndex(workload.pledges().get(index))),
                requests.createPledgeRequest(index),
                pledges.getStatus(index),
                pledges.getErrorCode(index),
                pledges.getKeptReceipt(index));
    }

    /** A name is an idempotency key at any age, so a second answer must agree with the log as the first did. */
    private void resendPledges(PledgeSender sender) {
        int pledgeCount = workload.pledges().size();
        int count = Math.min(pledgeCount, RESENT_PLEDGE_COUNT);
        RequestPipeline.sendAll(count, position -> {
            int index = (int) ((long) position * pledgeCount / count);
            PlannedPledge pledge = workload.pledges().get(index);
            int organizationIndex = workload.getOrganizationIndex(pledge);
            SubmitPledgeRequest request = requests.createPledgeRequest(index);
            return sender.submit(organizationIndex, pledge.resourceIndex(), request)
                    .thenAccept(response -> {
                        if (pledges.isAccepted(index) && !response.isAccepted()) {
                            throw new IllegalStateException(
                                    "accepted pledge " + request.getName() + " was resent and got " + response.error());
                        }
                        history.record(new Observation.PledgeReply(
                                clients.getOrganizationId(organizationIndex),
                                request,
                                response.status(),
                                PledgeSender.getErrorCode(response),
                                response.receipt()));
                    });
        });
    }

    /** An idle organization produces no blocks. If that never happens, the checker reports what is unfinished. */
    private void waitUntilQuiescent() {
        List<Long> previousHeights = List.of();
        for (int poll = 0; poll < MAX_QUIESCENCE_POLL_COUNT; poll++) {
            List<Long> heights = IntStream.range(0, clients.getOrganizationCount())
                    .mapToObj(index -> clients.getClient(index, 0).getStatus())
                    .toList()
                    .stream()
                    .map(status -> TrothClient.await(status).getCertifiedHeight())
                    .toList();
            if (heights.equals(previousHeights)) {
                return;
            }
            previousHeights = heights;
            LockSupport.parkNanos(QUIESCENCE_INTERVAL.toNanos());
        }
    }

    /** Counts back from the last round, so that the sample includes a stampede. */
    private void readRounds() {
        List<String> roundIds = requests.getRoundIds();
        int count = Math.min(roundIds.size(), READ_ROUND_COUNT);
        RequestPipeline.sendAll(count, position -> {
            int index = roundIds.size() - 1 - position * roundIds.size() / count;
            return CompletableFuture.allOf(
                    readRound(workload.rounds().get(index).homeIndex(), position, roundIds.get(index)),
                    readRound(position % clients.getOrganizationCount(), position, roundIds.get(index)));
        });
    }

    private CompletableFuture<?> readRound(int organizationIndex, int key, String roundId) {
        return clients.getClient(organizationIndex, key)
                .getRound(GetRoundRequest.newBuilder().setRoundId(roundId).build())
                .thenAccept(round ->
                        history.record(new Observation.RoundRead(clients.getOrganizationId(organizationIndex), round)));
    }

    /** Reads consecutive pages from different replicas, because a cursor must be valid at all of them. */
    private void readEffects(int organizationIndex) {
        // Other traffic can add entries after the last page, so the feed is complete only through this block.
        long height = TrothClient.await(clients.getClient(organizationIndex, 0).getStatus())
                .getCertifiedHeight();
        List<ListEffectsResponse> pages = new ArrayList<>();
        int effectCount = 0;
        String cursor = "";
        boolean complete = false;
        for (int pageIndex = 0; !complete && effectCount < MAX_READ_EFFECT_COUNT; pageIndex++) {
            ListEffectsResponse page = TrothClient.await(clients.getClient(organizationIndex, pageIndex)
                    .listEffects(ListEffectsRequest.newBuilder()
                            .setAfter(cursor)
                            .setIncludeWarnings(false)
                            .setLimit(1_000)
                            .build()));
            pages.add(page);
            effectCount += page.getEffectsCount();
            complete = page.getEffectsCount() + page.getNoticesCount() == 0;
            cursor = page.getNextCursor();
        }
        history.record(new Observation.EffectFeedRead(
                clients.getOrganizationId(organizationIndex),
                pages,
                complete ? height : 0,
                /* includesWarnings= */ false));
    }

    private List<ReplicaLog> readLastBlocks() {
        return clients.getCluster().getReplicas().parallelStream()
                .map(replica -> new ReplicaLog(replica.getOrganizationId(), replica.getId(), readLastBlock(replica)))
                .toList();
    }

    private List<ArchivedBlock> readLastBlock(ClusterReplica replica) {
        ClusterOrganization organization = clients.getCluster().getOrganization(replica.getOrganizationId());
        try (TrothClient client = clients.createClient(organization, List.of(replica.getUrl()), REPLICA_TIMEOUT)) {
            ListBlocksRequest.Builder request =
                    ListBlocksRequest.newBuilder().setFirstHeight(1).setLimit(1);
            request.setFirstHeight(
                    TrothClient.await(client.listBlocks(request.build())).getCertifiedHeight());
            return TrothClient.await(client.listBlocks(request.build())).getBlocksList();
        } catch (ApiException exception) {
            synchronized (this) {
                unavailableReplicas.add(replica + ": " + exception.getMessage());
            }
            return List.of();
        }
    }
}
