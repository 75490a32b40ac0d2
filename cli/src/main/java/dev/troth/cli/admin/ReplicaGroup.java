package dev.troth.cli.admin;

import static dev.troth.client.TrothClient.await;

import dev.troth.cli.common.ConnectionOptions;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks each of an organization's replicas for its own status, which a client with failover cannot do. */
final class ReplicaGroup implements AutoCloseable {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** The latest key set that any replica reports, and the status of each of its members by replica id. */
    record View(KeySet keySet, Map<String, ReplicaStatus> statuses) {
        boolean isReady(String replicaId) {
            ReplicaStatus status = statuses.get(replicaId);
            return status != null && status.getReady() && status.getKeySet().getEpoch() == keySet.getEpoch();
        }

        Member getMember(String replicaId) {
            return keySet.getMembersList().stream()
                    .filter(member -> member.getId().equals(replicaId))
                    .findFirst()
                    .orElseThrow(
                            () -> InputErrors.create("replica=" + replicaId + " is not one of " + statuses.keySet()));
        }
    }

    private final ConnectionOptions connection;
    private final String organizationId;
    private final Map<String, TrothClient> clientsByUrl = new LinkedHashMap<>();

    ReplicaGroup(ConnectionOptions connection, String organizationId) {
        this.connection = connection;
        this.organizationId = organizationId;
    }

    /** Starts from the configured URLs, and follows the key set to replicas that were added since. */
    View fetchView() {
        Map<String, CompletableFuture<ReplicaStatus>> requests = new HashMap<>();
        List<CompletableFuture<ReplicaStatus>> initial = connection.listUrls(organizationId).stream()
                .map(url -> requests.computeIfAbsent(url, this::requestStatus))
                .toList();
        KeySet keySet = initial.stream()
                .map(request -> request.exceptionally(_ -> ReplicaStatus.getDefaultInstance())
                        .join())
                .filter(ReplicaStatus::hasKeySet)
                .map(ReplicaStatus::getKeySet)
                .max(Comparator.comparingLong(KeySet::getEpoch))
                .orElseGet(() -> await(initial.getFirst()).getKeySet());
        keySet.getMembersList().forEach(member -> requests.computeIfAbsent(member.getUrl(), this::requestStatus));
        Map<String, ReplicaStatus> statuses = new LinkedHashMap<>();
        for (Member member : keySet.getMembersList()) {
            statuses.put(member.getId(), resolveStatus(member, Objects.requireNonNull(requests.get(member.getUrl()))));
        }
        return new View(keySet, statuses);
    }

    /**
     * Returns the URL at which a replica answers under its own id. The configured URLs are tried too, because a
     * recovering replica may report a key set from before it was added.
     */
    String findUrl(String replicaId) {
        List<String> urls = Stream.concat(
                        connection.listUrls(organizationId).stream(),
                        fetchView().keySet().getMembersList().stream().map(Member::getUrl))
                .distinct()
                .toList();
        List<CompletableFuture<String>> replicaIds = urls.stream()
                .map(url -> requestStatus(url)
                        .thenApply(ReplicaStatus::getReplicaId)
                        .exceptionally(_ -> ""))
                .toList();
        for (int index = 0; index < urls.size(); index++) {
            if (replicaIds.get(index).join().equals(replicaId)) {
                return urls.get(index);
            }
        }
        throw InputErrors.create("replica=" + replicaId + " does not answer at any of " + urls);
    }

    /** Returns the first view that meets {@code condition}, or the last one when {@code timeout} elapses. */
    View pollUntil(Predicate<View> condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (true) {
            boolean expired = System.nanoTime() - startNanos >= timeout.toNanos();
            try {
                View view = fetchView();
                if (expired || condition.test(view)) {
                    return view;
                }
            } catch (ApiException e) {
                if (expired || !e.getError().getRetryable()) {
                    throw e;
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private ReplicaStatus resolveStatus(Member member, CompletableFuture<ReplicaStatus> request) {
        String failure;
        try {
            ReplicaStatus status = await(request);
            if (status.getReplicaId().equals(member.getId())) {
                return status;
            }
            failure = member.getUrl() + " is served by " + status.getReplicaId();
        } catch (ApiException e) {
            failure = e.getError().getMessage();
        }
        return ClusterMonitor.createDownStatus(organizationId, member.getId(), failure);
    }

    private CompletableFuture<ReplicaStatus> requestStatus(String url) {
        return clientsByUrl
                .computeIfAbsent(
                        url,
                        _ -> connection
                                .createBuilder(organizationId)
                                .setUrls(List.of(url))
                                .setTimeout(STATUS_TIMEOUT)
                                .build())
                .getStatus();
    }

    @Override
    public void close() {
        clientsByUrl.values().forEach(TrothClient::close);
    }
}
