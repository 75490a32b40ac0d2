package dev.troth.client;

import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.GetFederationRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.TrothGrpc;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Asks every replica for the federation until two report the same keys, so that no single one can forge a receipt. Two
 * URLs cannot tolerate both a crash and a forgery, so one response is enough while the other URL gives none.
 */
final class FederationFetch {
    /** @param isProvisional the other of two URLs has not responded, and must be asked again */
    record Result(Federation federation, boolean isProvisional) {}

    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private final Set<Federation> reportedKeys = ConcurrentHashMap.newKeySet();
    private final int replicaCount;
    private final CompletableFuture<Federation> firstResponse = new CompletableFuture<>();
    private final AtomicInteger completedCount = new AtomicInteger();
    private volatile String cause = "their responses differ";

    private FederationFetch(int replicaCount) {
        this.replicaCount = replicaCount;
    }

    static CompletableFuture<Result> fetchFederation(ReplicaPool pool, String token, Duration timeout) {
        List<ReplicaChannel> channels = pool.listDistinctChannels();
        var fetch = new FederationFetch(channels.size());
        for (ReplicaChannel channel : channels) {
            var call = new RetryingCall<>(
                    pool,
                    channel,
                    token,
                    TrothGrpc.getGetFederationMethod(),
                    GetFederationRequest::getDefaultInstance,
                    RetryingCall.Policy.forRead(timeout, 0));
            var _ = call.start()
                    .thenAccept(responses -> fetch.addResponse(responses.getFirst()))
                    .whenComplete((_, failure) -> fetch.recordCompletion(failure));
            var _ = fetch.result.whenComplete((_, _) -> call.expire());
        }
        Duration responseTimeout = SilenceCheck.NEW_CONNECTION_TIMEOUT.plus(pool.getFailoverTimeout());
        var _ = fetch.firstResponse.thenRun(
                () -> pool.getScheduler().runLater(fetch::acceptOnlyResponse, responseTimeout));
        return fetch.result;
    }

    private void addResponse(Federation federation) {
        // CAs and addresses have no part in a receipt, and can come from each replica's own federation file.
        Federation.Builder keys = federation.toBuilder();
        for (Organization.Builder organization : keys.getOrganizationsBuilderList()) {
            organization.clearCaCertificate();
            organization
                    .getKeySetBuilder()
                    .getMembersBuilderList()
                    .forEach(member -> member.clearUrl().clearPeerAddress());
        }
        if (!reportedKeys.add(keys.build()) || replicaCount == 1) {
            result.complete(new Result(federation, false));
        }
        firstResponse.complete(federation);
    }

    private void acceptOnlyResponse() {
        if (replicaCount == 2 && reportedKeys.size() == 1) {
            var _ = firstResponse.thenAccept(federation -> result.complete(new Result(federation, true)));
        }
    }

    private void recordCompletion(@Nullable Throwable failure) {
        if (failure != null) {
            cause = CallErrors.describe(CallErrors.extractError(failure));
        }
        if (completedCount.incrementAndGet() == replicaCount) {
            acceptOnlyResponse();
            result.completeExceptionally(ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "without setFederation, " + Math.min(2, replicaCount)
                            + " of the client's URLs must report the same receipt keys: " + cause));
        }
    }
}
