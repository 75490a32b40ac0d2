package dev.troth.testkit.load;

import dev.troth.checker.evidence.Evidence;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.checker.history.ReplicaLog;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.protocol.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Copies the effect feeds and the logs of a running cluster into an {@link Evidence} directory. */
public final class LogExporter {
    private static final int MAX_READ_EFFECT_COUNT = 50_000;
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(20);

    /** Consecutive pages of a feed come from different replicas. */
    private static final int CONNECTION_COUNT = 3;

    private final ClusterClients clients;
    private final History history = new History();
    private final List<String> unavailableReplicas = new ArrayList<>();

    private LogExporter(ClusterClients clients) {
        this.clients = clients;
    }

    /**
     * Call it after the last run on the cluster. Returns the replicas whose last block it could not read, each with the cause.
     *
     * @param onBlock receives each block, from several threads
     */
    public static List<String> exportLogs(Cluster cluster, Evidence evidence, Consumer<ArchivedBlock> onBlock)
            throws IOException {
        try (ClusterClients clients = new ClusterClients(cluster, CONNECTION_COUNT)) {
            return new LogExporter(clients).export(evidence, onBlock);
        }
    }

    private List<String> export(Evidence evidence, Consumer<ArchivedBlock> onBlock) throws IOException {
        IntStream.range(0, clients.getOrganizationCount()).parallel().forEach(this::readEffects);
        evidence.addHistory(history, Long.MIN_VALUE);
        // Each replica's last block is read before the full logs, so that it cannot be ahead of them.
        List<ReplicaLog> lastBlocks = readLastBlocks();
        Map<String, TrothClient> clientsById = new HashMap<>();
        for (int index = 0; index < clients.getOrganizationCount(); index++) {
            clientsById.put(clients.getOrganizationId(index), clients.getClient(index, 0));
        }
        evidence.writeLogs(
                clients.getCluster().getFederation(),
                (id, height) -> new RemoteLog(Objects.requireNonNull(clientsById.get(id)), height, onBlock),
                lastBlocks);
        return unavailableReplicas;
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
