package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.replica.health.Readiness;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.fault.FaultInjector;
import io.vertx.core.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Times the recovery of the first organization of a cluster that runs on this host, on whatever history it has. */
public final class RecoveryBenchmark implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofMinutes(30);
    private static final Duration ROUND_LIFETIME = Duration.ofSeconds(10);
    private static final int CONNECTION_COUNT = 3;

    /** An announcement and an outcome. */
    private static final int MESSAGES_PER_ROUND = 2;

    private final Cluster cluster;
    private final ClusterOrganization subject;
    private final ClusterMonitor monitor;
    private final ClusterClients clients;

    public RecoveryBenchmark(Cluster cluster) {
        if (!new UsageMonitor(cluster).isLocal()) {
            throw new IllegalArgumentException("every replica of " + cluster.getDirectory() + " must run on this host");
        }
        this.cluster = cluster;
        this.subject = cluster.getOrganizations().getFirst();
        this.monitor = new ClusterMonitor(cluster);
        this.clients = new ClusterClients(cluster, CONNECTION_COUNT);
    }

    public JsonObject measureReplicaRestart() {
        return measureStart(killReplicas(List.of(subject.replicas().getLast())));
    }

    public JsonObject measureOrganizationRestart() {
        return measureStart(killReplicas(subject.replicas()));
    }

    /** Deletes the data directory of one replica, which then recovers from the others. */
    public JsonObject measureEmptyDiskRestart() throws IOException {
        List<ClusterReplica> replicas = killReplicas(List.of(subject.replicas().getLast()));
        try (Stream<Path> paths = Files.walk(replicas.getFirst().getDataDirectory())) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
        return measureStart(replicas);
    }

    /** Pauses the organization while the second one opens rounds, which abort for lack of pledges. */
    public JsonObject measureBacklog(int messageCount) {
        if (cluster.getOrganizations().size() < 2) {
            throw new IllegalArgumentException("a backlog needs 2 organizations, but the cluster has 1");
        }
        ClusterOrganization sender = cluster.getOrganizations().get(1);
        prepareRun();
        int roundCount = Math.ceilDiv(messageCount, MESSAGES_PER_ROUND);
        long expectedCount =
                fetchCount(sender, subject, PeerStatus::getSentCount) + (long) roundCount * MESSAGES_PER_ROUND;
        long backlogCount;
        long startNanos;
        try (FaultInjector injector = new FaultInjector(cluster)) {
            injector.inject(Fault.Kind.PAUSE_ORGANIZATION, subject.replicas());
            RequestPipeline.sendAll(
                    roundCount, index -> clients.getClient(1, index).openRound(createRoundRequest()));
            waitUntil("the backlog", () -> fetchCount(sender, subject, PeerStatus::getSentCount) >= expectedCount);
            backlogCount = expectedCount - fetchCount(sender, subject, PeerStatus::getAcknowledgedCount);
            startNanos = System.nanoTime();
        }
        waitUntil("the delivery", () -> fetchCount(subject, sender, PeerStatus::getReceivedCount) >= expectedCount);
        double drainedMillis = getElapsedMillis(startNanos);
        waitUntil(
                "the acknowledgement",
                () -> fetchCount(sender, subject, PeerStatus::getAcknowledgedCount) >= expectedCount);
        return new JsonObject()
                .put("messages", backlogCount)
                .put("drained_ms", drainedMillis)
                .put("acknowledged_ms", getElapsedMillis(startNanos));
    }

    @Override
    public void close() {
        clients.close();
        monitor.close();
    }

    /** The write loads this process's client classes, which would otherwise count as recovery time. */
    private void prepareRun() {
        monitor.awaitReady(cluster.getReplicas(), TIMEOUT);
        writeResource(subject.replicas());
    }

    private List<ClusterReplica> killReplicas(List<ClusterReplica> replicas) {
        prepareRun();
        replicas.forEach(ClusterReplica::kill);
        return replicas;
    }

    private JsonObject measureStart(List<ClusterReplica> replicas) {
        long startNanos = System.nanoTime();
        cluster.launch(replicas);
        // Polling keeps the client's reconnection backoff out of the result.
        waitUntil(
                "the API",
                () -> monitor.fetchStatuses(replicas).stream()
                        .anyMatch(status -> status.getRole() != ReplicaRole.REPLICA_ROLE_UNSPECIFIED));
        double listeningMillis = getElapsedMillis(startNanos);
        waitUntil("the votes", () -> monitor.fetchStatuses(replicas).stream().anyMatch(RecoveryBenchmark::isVoting));
        double votingMillis = getElapsedMillis(startNanos);
        boolean isReady = monitor.fetchStatuses(replicas).stream().anyMatch(ReplicaStatus::getReady);
        writeResource(replicas);
        double firstWriteMillis = getElapsedMillis(startNanos);
        waitUntil("readiness", () -> monitor.fetchStatuses(replicas).stream().anyMatch(ReplicaStatus::getReady));

        return new JsonObject()
                .put("listening_ms", listeningMillis)
                .put("voting_ms", votingMillis)
                .put("first_write_ms", firstWriteMillis)
                .put("ready_ms", isReady ? votingMillis : getElapsedMillis(startNanos));
    }

    private static boolean isVoting(ReplicaStatus status) {
        return status.getReady() || status.getWaitReason().startsWith(Readiness.COPYING_REASON);
    }

    private void writeResource(List<ClusterReplica> replicas) {
        List<String> urls = replicas.stream().map(ClusterReplica::getUrl).toList();
        try (TrothClient client = clients.createClient(subject, urls, ClusterClients.REQUEST_TIMEOUT)) {
            await(client.putResource(PutResourceRequest.newBuilder()
                    .setName(UUID.randomUUID().toString())
                    .setTerms(ResourceTerms.newBuilder().setCapacityKw(1))
                    .build()));
        }
    }

    /** Returns the highest count that a replica of {@code organization} has certified on its streams with {@code peer}. */
    private long fetchCount(
            ClusterOrganization organization, ClusterOrganization peer, ToLongFunction<PeerStatus> getCount) {
        return monitor.fetchStatuses(organization.replicas()).stream()
                .flatMap(status -> status.getPeersList().stream())
                .filter(status -> status.getOrganizationId().equals(peer.id()))
                .mapToLong(getCount)
                .max()
                .orElse(0);
    }

    private static OpenRoundRequest createRoundRequest() {
        long deadlineMillis = System.currentTimeMillis() + ROUND_LIFETIME.toMillis();
        return OpenRoundRequest.newBuilder()
                .setName(UUID.randomUUID().toString())
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(1)
                        .setDeadlineMillis(deadlineMillis)
                        .setWindow(Window.newBuilder()
                                .setStartMillis(deadlineMillis)
                                .setEndMillis(deadlineMillis + ROUND_LIFETIME.toMillis())))
                .build();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new IllegalStateException(
                        "timed out after " + TIMEOUT.toMinutes() + " min waiting for " + description);
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private static double getElapsedMillis(long startNanos) {
        return Latencies.toMillis(System.nanoTime() - startNanos);
    }
}
