package dev.troth.cli.admin;

import dev.troth.cli.common.ConnectionOptions;
import dev.troth.client.MembershipView;
import dev.troth.client.TrothClient;
import dev.troth.node.deployment.StatusClient;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds an organization's current replicas, and the status of each. */
final class ReplicaGroup implements AutoCloseable {

    static final Duration POLL_INTERVAL = Duration.ofMillis(200);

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

    private final String organizationId;
    private final List<String> configuredUrls;
    private final String token;
    private final ConnectionOptions connection;
    private final TrothClient organization;
    /** Null with --skip-membership-check. */
    private @Nullable MembershipView membership;

    private StatusClient client;

    ReplicaGroup(ConnectionOptions connection, TrothClient organization, String organizationId) {
        this.connection = connection;
        this.organization = organization;
        this.organizationId = organizationId;
        this.configuredUrls = connection.listUrls(organizationId);
        this.token = connection.readToken(organizationId);
        this.membership = connection.skipsMembershipCheck()
                ? null
                : organization.fetchMembership().join();
        this.client = connection.createStatusClient(
                organizationId, membership == null ? Set.of() : membership.formerMemberIds());
    }

    View fetchView() {
        updateMembership();
        Map<String, ReplicaStatus> statusesByUrl = fetchStatuses();
        KeySet keySet = findLatestKeySet(statusesByUrl)
                .orElseThrow(() -> ApiErrors.createException(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        statusesByUrl.values().stream()
                                .map(ReplicaStatus::getWaitReason)
                                .collect(Collectors.joining("; ", "no replica gave its status: ", ""))));
        Map<String, ReplicaStatus> statuses = new LinkedHashMap<>();
        for (Member member : keySet.getMembersList()) {
            ReplicaStatus status = statusesByUrl.getOrDefault(member.getUrl(), ReplicaStatus.getDefaultInstance());
            statuses.put(member.getId(), StatusClient.attributeStatus(status, organizationId, member.getId()));
        }
        return new View(keySet, statuses);
    }

    /** Fails unless a majority confirms the members within the timeout. Without that, the key set can be of any earlier epoch. */
    View fetchConfirmedView() {
        View view = pollUntil(_ -> membership == null || membership.isConfirmed(), connection.getTimeout());
        if (membership != null && !membership.isConfirmed()) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "no majority confirms the members (see --skip-membership-check): "
                            + membership.unconfirmedReason());
        }
        return view;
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
                if (expired) {
                    throw e;
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Returns each member's status, with the progress of a scrub that started at most {@code maxAge} ago. */
    List<ReplicaStatus> scrubArchives(List<Member> members, Duration maxAge) {
        updateMembership();
        List<CompletableFuture<ReplicaStatus>> requests = members.stream()
                .map(member -> sendRequest(member.getUrl(), () -> client.scrubArchive(member.getUrl(), token, maxAge))
                        .thenApply(status -> StatusClient.attributeStatus(status, organizationId, member.getId())))
                .toList();
        return requests.stream().map(CompletableFuture::join).toList();
    }

    /** Starts from the configured URLs, and follows the key set to replicas that were added since. */
    private Map<String, ReplicaStatus> fetchStatuses() {
        Map<String, ReplicaStatus> statusesByUrl = new LinkedHashMap<>();
        List<String> urls = Stream.concat(
                        configuredUrls.stream(),
                        membership == null
                                ? Stream.of()
                                : membership.keySet().getMembersList().stream().map(Member::getUrl))
                .distinct()
                .toList();
        while (!urls.isEmpty()) {
            Map<String, CompletableFuture<ReplicaStatus>> requests = new LinkedHashMap<>();
            urls.forEach(url -> requests.put(url, sendRequest(url, () -> client.fetchStatus(url, token))));
            requests.forEach((url, request) -> statusesByUrl.put(url, request.join()));
            urls = findLatestKeySet(statusesByUrl).orElse(KeySet.getDefaultInstance()).getMembersList().stream()
                    .map(Member::getUrl)
                    .filter(url -> !statusesByUrl.containsKey(url))
                    .toList();
        }
        return statusesByUrl;
    }

    /** Replaces the HTTP client after a removal, because it may have a connection to the removed replica. */
    private void updateMembership() {
        if (membership != null) {
            Set<String> previousIds = membership.formerMemberIds();
            membership = organization.fetchMembership().join();
            if (!membership.formerMemberIds().equals(previousIds)) {
                client.close();
                client = connection.createStatusClient(organizationId, membership.formerMemberIds());
            }
        }
    }

    private CompletableFuture<ReplicaStatus> sendRequest(
            String url, Supplier<CompletableFuture<ReplicaStatus>> requestWithToken) {
        return membership == null || membership.isConfirmed()
                ? requestWithToken.get()
                : client.fetchPublicStatus(
                        url,
                        "no majority confirms the members, so the token was not sent (see --skip-membership-check): "
                                + membership.unconfirmedReason());
    }

    private Optional<KeySet> findLatestKeySet(Map<String, ReplicaStatus> statusesByUrl) {
        if (membership != null && !membership.isConfirmed()) {
            boolean hasAnswer = statusesByUrl.values().stream()
                    .anyMatch(status -> status.getRole() != ReplicaRole.REPLICA_ROLE_UNSPECIFIED);
            return hasAnswer ? Optional.of(membership.keySet()) : Optional.empty();
        }
        return statusesByUrl.values().stream()
                .filter(ReplicaStatus::hasKeySet)
                .map(ReplicaStatus::getKeySet)
                .max(Comparator.comparingLong(KeySet::getEpoch));
    }

    @Override
    public void close() {
        client.close();
    }
}
