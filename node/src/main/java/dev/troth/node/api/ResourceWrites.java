package dev.troth.node.api;

import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a {@code PutResource} that its client has abandoned from overwriting that client's next one.
 *
 * <p>A request without {@code if_version} gets the version that a linearizable read returns, and is submitted only if
 * the client still waits <em>after</em> that read. The version then precedes every request that the client sends once
 * it has given up, however long this one spent in a socket buffer or spends on its way to the leader.
 *
 * <p>One subject's such requests for one resource run one at a time. Otherwise all would read the same version, and
 * each success would log a conflict for every other request.
 */
final class ResourceWrites {
    private static final Duration CONFLICT_TIMEOUT = Duration.ofSeconds(5);

    private record QueueKey(String subject, String resourceName) {}

    /** Completes when the last request of each queue has ended. */
    private final Map<QueueKey, CompletableFuture<?>> queueTails = new ConcurrentHashMap<>();

    private final Environment environment;
    private final ReplicaService replica;

    ResourceWrites(Environment environment, ReplicaService replica) {
        this.environment = environment;
        this.replica = replica;
    }

    /** {@code request} is valid. */
    CompletableFuture<CommandResult> put(Caller caller, PutResourceRequest request, ClientProbe client) {
        if (request.hasIfVersion()) {
            return submit(caller, request);
        }
        long deadlineNanos = environment.getMonotonicNanos() + CONFLICT_TIMEOUT.toNanos();
        var key = new QueueKey(caller.getSubject(), request.getName());
        // Dependent stages complete iteratively. Callbacks would overflow the stack when a long queue times out.
        var predecessor = new CompletableFuture<CompletableFuture<?>>();
        CompletableFuture<CommandResult> result = predecessor
                .thenCompose(previous -> previous.handle((_, _) -> true))
                .thenCompose(_ -> putAtCurrentVersion(caller, request, client, deadlineNanos));
        CompletableFuture<?> previousTail = queueTails.put(key, result);
        predecessor.complete(previousTail == null ? CompletableFuture.completedFuture(true) : previousTail);
        return result.whenComplete((_, _) -> queueTails.remove(key, result));
    }

    private CompletableFuture<CommandResult> putAtCurrentVersion(
            Caller caller, PutResourceRequest request, ClientProbe client, long deadlineNanos) {
        if (environment.getMonotonicNanos() - deadlineNanos > 0) {
            return createUnavailable("other requests kept changing resource " + request.getName() + " for "
                    + CONFLICT_TIMEOUT.toSeconds() + " s");
        }
        return replica.read(false, queries -> readVersion(queries, request.getName()))
                .thenCompose(version -> client.isWaiting()
                        .thenCompose(waiting -> waiting
                                ? submit(
                                        caller,
                                        request.toBuilder()
                                                .setIfVersion(version)
                                                .build())
                                : createUnavailable("the client did not confirm that it still waits")))
                .thenCompose(result -> isVersionConflict(result)
                        ? putAtCurrentVersion(caller, request, client, deadlineNanos)
                        : CompletableFuture.completedFuture(result));
    }

    private CompletableFuture<CommandResult> submit(Caller caller, PutResourceRequest request) {
        return replica.submit(
                        caller,
                        List.of(Command.newBuilder().setPutResource(request).build()))
                .thenApply(List::getFirst);
    }

    private static long readVersion(StateQueries queries, String name) {
        Resource resource = queries.getResource(name);
        return resource == null ? 0 : resource.getVersion();
    }

    private static boolean isVersionConflict(CommandResult result) {
        return result instanceof CommandResult.Refused(ApiError error)
                && error.getCode() == ErrorCode.ERROR_CODE_INVALID_STATE;
    }

    private static CompletableFuture<CommandResult> createUnavailable(String cause) {
        return CompletableFuture.failedFuture(
                ApiErrors.createException(ErrorCode.ERROR_CODE_UNAVAILABLE, cause + "; this request changed nothing"));
    }
}
