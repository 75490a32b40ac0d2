package dev.troth.node.deployment;

import dev.troth.proto.Federation;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the status of a cluster's replicas, and waits for them to become ready. */
public final class ClusterMonitor implements AutoCloseable {
    public static final String TOKEN_VARIABLE = "TROTH_TOKEN";
    public static final String ORGANIZATION_VARIABLE = "TROTH_ORGANIZATION";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration LINK_TIMEOUT = Duration.ofSeconds(15);
    private static final int LOG_TAIL_LINE_COUNT = 5;

    /** A replica can ask for a bootstrap briefly, until it learns that the others have recorded the first start. */
    private static final int MAX_BOOTSTRAP_POLL_COUNT = 100;

    private final Cluster cluster;
    private final Map<String, MemberStatusClient> clientsByOrganizationId = new ConcurrentHashMap<>();

    public ClusterMonitor(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns one status for each replica. One that does not answer has no role, and the cause as its wait reason. */
    public List<ReplicaStatus> fetchStatuses(List<ClusterReplica> replicas) {
        Map<String, CompletableFuture<Void>> checks = new HashMap<>();
        List<CompletableFuture<ReplicaStatus>> statuses = replicas.stream()
                .map(replica -> checks.computeIfAbsent(
                                replica.getOrganizationId(), id -> getClient(id).confirmMembers())
                        .thenCompose(_ -> getClient(replica.getOrganizationId())
                                .fetchStatus(replica.getUrl(), listTokens(replica)))
                        .thenApply(status ->
                                StatusClient.attributeStatus(status, replica.getOrganizationId(), replica.getId())))
                .toList();
        return statuses.stream().map(CompletableFuture::join).toList();
    }

    private MemberStatusClient getClient(String organizationId) {
        return clientsByOrganizationId.computeIfAbsent(organizationId, _ -> {
            Federation federation = cluster.getFederation();
            Organization organization = federation.getOrganizationsList().stream()
                    .filter(listed -> listed.getId().equals(organizationId))
                    .findFirst()
                    .orElseThrow(() -> new DeploymentException(
                            cluster.getFederationFile() + " does not list organization=" + organizationId));
            return new MemberStatusClient(cluster, federation, organization);
        });
    }

    /** The variable may hold the successor of a revoked admin token. It goes only to the organization that is named as its issuer. */
    private List<String> listTokens(ClusterReplica replica) {
        String adminToken = cluster.getOrganization(replica.getOrganizationId()).adminToken();
        String variable = System.getenv(TOKEN_VARIABLE);
        boolean isIssuer = replica.getOrganizationId().equals(System.getenv(ORGANIZATION_VARIABLE));
        return variable == null || variable.isBlank() || !isIssuer
                ? List.of(adminToken)
                : List.of(adminToken, variable.strip());
    }

    /** Waits until the replicas, which may run on any host, are ready. */
    public void awaitReady(List<ClusterReplica> replicas, Duration timeout) {
        requireNone(pollUntil(replicas, ReplicaStatus::getReady, timeout, _ -> {}), timeout);
    }

    /** Returns once no replica reports that it is warming up, or after {@code timeout}. */
    public void awaitWarmup(List<ClusterReplica> replicas, Duration timeout) {
        pollUntil(replicas, status -> !status.getWarmingUp(), timeout, _ -> {});
    }

    /**
     * Waits until replicas that run on this host are ready, and polls {@code processCheck}. It then waits a short time
     * for the links among their organizations, so that a first pledge is not refused; a partition is no failure.
     */
    void awaitStarted(List<ClusterReplica> replicas, Duration timeout, Consumer<ClusterReplica> processCheck) {
        requireNone(pollUntil(replicas, ReplicaStatus::getReady, timeout, processCheck), timeout);
        Set<String> organizationIds =
                replicas.stream().map(ClusterReplica::getOrganizationId).collect(Collectors.toSet());
        Predicate<ReplicaStatus> isLinked = status -> status.getPeersList().stream()
                .filter(peer -> organizationIds.contains(peer.getOrganizationId()))
                .allMatch(PeerStatus::getReachable);
        pollUntil(replicas, isLinked, LINK_TIMEOUT, processCheck);
    }

    private static void requireNone(List<ReplicaStatus> notReady, Duration timeout) {
        if (!notReady.isEmpty()) {
            throw new DeploymentException(notReady.stream()
                    .map(status -> "\n  %s:%s: %s"
                            .formatted(status.getOrganizationId(), status.getReplicaId(), status.getWaitReason()))
                    .collect(Collectors.joining("", "not ready after " + timeout.toSeconds() + " s:", "")));
        }
    }

    /** Returns the last status of each replica that did not meet the condition in time. */
    private List<ReplicaStatus> pollUntil(
            List<ClusterReplica> replicas,
            Predicate<ReplicaStatus> condition,
            Duration timeout,
            Consumer<ClusterReplica> processCheck) {
        long startNanos = System.nanoTime();
        List<ClusterReplica> remaining = replicas;
        Map<ClusterReplica, Integer> bootstrapPollCounts = new HashMap<>();
        while (true) {
            List<ReplicaStatus> statuses = fetchStatuses(remaining);
            List<ClusterReplica> unmet = new ArrayList<>();
            for (int index = 0; index < remaining.size(); index++) {
                processCheck.accept(remaining.get(index));
                if (isAwaitingBootstrap(statuses.get(index))
                        && bootstrapPollCounts.merge(remaining.get(index), 1, Integer::sum)
                                > MAX_BOOTSTRAP_POLL_COUNT) {
                    throw createBootstrapError(remaining.get(index));
                }
                if (!condition.test(statuses.get(index))) {
                    unmet.add(remaining.get(index));
                }
            }
            if (unmet.isEmpty() || System.nanoTime() - startNanos > timeout.toNanos()) {
                return statuses.stream().filter(condition.negate()).toList();
            }
            remaining = unmet;
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    List<ClusterReplica> listAwaitingBootstrap(List<ClusterReplica> replicas) {
        List<ReplicaStatus> statuses = fetchStatuses(replicas);
        return IntStream.range(0, replicas.size())
                .filter(index -> isAwaitingBootstrap(statuses.get(index)))
                .mapToObj(replicas::get)
                .toList();
    }

    private static boolean isAwaitingBootstrap(ReplicaStatus status) {
        return status.getWaitReason().contains("`troth replica bootstrap`");
    }

    private DeploymentException createBootstrapError(ClusterReplica replica) {
        return new DeploymentException(
                replica.getOrganizationId() + " has no history in " + cluster.getDirectory()
                        + ". If it has never run, here or from a copy of these files, repeat `troth cluster start` with --bootstrap");
    }

    static void requireRunning(ClusterReplica replica) {
        if (!replica.isRunning()) {
            throw new DeploymentException("%s has exited. %s ends with:\n%s"
                    .formatted(replica, replica.getLogFile(), replica.readLogTail(LOG_TAIL_LINE_COUNT)));
        }
    }

    @Override
    public void close() {
        clientsByOrganizationId.values().forEach(MemberStatusClient::close);
    }
}
