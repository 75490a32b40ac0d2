package dev.troth.node.deployment;

import dev.troth.proto.ApiError;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.protocol.json.Json;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Asks individual replicas for their own status, once each, which a client with failover and retries cannot do. */
public final class StatusClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int HTTP_OK = 200;
    private static final int HTTP_UNAUTHORIZED = 401;
    private static final int HTTP_UNAVAILABLE = 503;

    private final HttpsSender sender;

    public StatusClient(String caCertificatesPem) {
        this(caCertificatesPem, Set.of());
    }

    /** Sends nothing to a server whose certificate names one of {@code formerMemberIds}. */
    public StatusClient(String caCertificatesPem, Set<String> formerMemberIds) {
        sender = new HttpsSender(caCertificatesPem, formerMemberIds, InetAddress::getAllByName);
    }

    /**
     * Sends a placeholder for the token. A recovering replica still says what it waits for. Any other that answers gets the role
     * UNKNOWN, and {@code explanation} as its wait reason.
     */
    public CompletableFuture<ReplicaStatus> fetchPublicStatus(String url, String explanation) {
        ReplicaStatus unknown = ReplicaStatus.newBuilder()
                .setRole(ReplicaRole.REPLICA_ROLE_UNKNOWN)
                .setWaitReason(explanation)
                .build();
        return sendRequest(
                url,
                "/v1/status",
                List.of("none"),
                HttpRequest.newBuilder(),
                status -> status.getWaitReason().contains(" is not ready: ") ? status : unknown);
    }

    /** Sends no token. */
    CompletableFuture<HttpResponse<byte[]>> requestMembershipProof(String url, String nonce, long knownEpoch) {
        try {
            URI uri = URI.create(url).resolve("/v1/membership?nonce=" + nonce + "&known_epoch=" + knownEpoch);
            return sender.sendRequest(
                    HttpRequest.newBuilder(uri).timeout(REQUEST_TIMEOUT).build());
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Never fails: without an answer, the status holds only the cause, as its wait reason. */
    public CompletableFuture<ReplicaStatus> fetchStatus(String url, String token) {
        return fetchStatus(url, List.of(token));
    }

    /** Uses each of {@code tokens} only if the replica does not accept those before it. */
    CompletableFuture<ReplicaStatus> fetchStatus(String url, List<String> tokens) {
        return sendRequest(url, "/v1/status", tokens, HttpRequest.newBuilder(), UnaryOperator.identity());
    }

    /** Like {@link #fetchStatus}, with the progress of a scrub of the archive that started at most {@code maxAge} ago. */
    public CompletableFuture<ReplicaStatus> scrubArchive(String url, String token, Duration maxAge) {
        String body = Json.print(ScrubArchiveRequest.newBuilder().setMaxAgeMillis(maxAge.toMillis()));
        return sendRequest(
                url,
                "/v1/archive/scrub",
                List.of(token),
                HttpRequest.newBuilder()
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(body)),
                UnaryOperator.identity());
    }

    private CompletableFuture<ReplicaStatus> sendRequest(
            String url,
            String path,
            List<String> tokens,
            HttpRequest.Builder builder,
            UnaryOperator<ReplicaStatus> answerMapper) {
        try {
            builder.uri(URI.create(url).resolve(path));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.completedFuture(createFailure(url, "the URL is malformed: " + e.getMessage()));
        }
        HttpRequest request = builder.setHeader("Authorization", "Bearer " + tokens.getFirst())
                .timeout(REQUEST_TIMEOUT)
                .build();
        return sender.sendRequest(request)
                .thenCompose(response -> response.statusCode() == HTTP_UNAUTHORIZED && tokens.size() > 1
                        ? sendRequest(url, path, tokens.subList(1, tokens.size()), builder, answerMapper)
                        : CompletableFuture.completedFuture(answerMapper.apply(parseStatus(url, response))))
                .exceptionally(
                        error -> createFailure(url, error instanceof CompletionException ? error.getCause() : error));
    }

    /** Returns {@code status} if that replica gave it, and otherwise a status that reports the replica as down or recovering. */
    public static ReplicaStatus attributeStatus(ReplicaStatus status, String organizationId, String replicaId) {
        if (status.getOrganizationId().equals(organizationId)
                && status.getReplicaId().equals(replicaId)) {
            return status;
        }
        return ReplicaStatus.newBuilder()
                .setOrganizationId(organizationId)
                .setReplicaId(replicaId)
                .setRole(status.getReplicaId().isEmpty() ? status.getRole() : ReplicaRole.REPLICA_ROLE_UNSPECIFIED)
                .setWaitReason(
                        status.getReplicaId().isEmpty()
                                ? status.getWaitReason()
                                : "its URL is served by " + status.getOrganizationId() + ":" + status.getReplicaId())
                .build();
    }

    /** A replica that has not caught up cannot check a token, and tells only what it waits for. */
    private static ReplicaStatus parseStatus(String url, HttpResponse<byte[]> response) {
        if (response.statusCode() == HTTP_OK) {
            return Json.parse(response.body(), ReplicaStatus.newBuilder()).build();
        }
        String message = Json.parse(response.body(), ApiError.newBuilder()).getMessage();
        return response.statusCode() == HTTP_UNAVAILABLE
                ? ReplicaStatus.newBuilder()
                        .setRole(ReplicaRole.REPLICA_ROLE_RECOVERING)
                        .setWaitReason(message)
                        .build()
                : createFailure(url, message);
    }

    private static ReplicaStatus createFailure(String url, @Nullable Object cause) {
        return ReplicaStatus.newBuilder()
                .setWaitReason(url + ": " + (cause instanceof ConnectException ? "cannot connect" : cause))
                .build();
    }

    @Override
    public void close() {
        sender.close();
    }
}
