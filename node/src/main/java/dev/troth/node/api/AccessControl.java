package dev.troth.node.api;

import com.google.protobuf.ByteString;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Authenticates callers, checks their roles and admits their requests. Thread-safe. */
final class AccessControl {
    /** The admission share of all requests whose token is not in the table. No token has this name. */
    static final String UNKNOWN_TOKEN = "";

    private final ReplicaService replica;
    private final TokenTable tokens;
    private final AdmissionControl admission;
    private final Map<ResponseStream<?>, Caller> callersByStream = new LinkedHashMap<>();

    AccessControl(ReplicaService replica, TokenTable tokens, AdmissionControl admission) {
        this.replica = replica;
        this.tokens = tokens;
        this.admission = admission;
    }

    /** A token that another replica just created may be missing here, so a miss catches up before it refuses. */
    CompletableFuture<Caller> authenticate(String secret) {
        ByteString hash = TokenTable.hashSecret(secret);
        return Futures.call(() -> tokens.find(hash) != null
                ? CompletableFuture.completedFuture(getCaller(hash))
                : admission.run(
                        UNKNOWN_TOKEN,
                        AdmissionControl.REQUEST_COST,
                        () -> replica.read(false, _ -> hash).thenApply(this::getCaller)));
    }

    <T> CompletableFuture<T> runCommand(
            Caller caller, Permission permission, long costBytes, Supplier<CompletableFuture<T>> command) {
        return Futures.call(() -> {
            requireNotRevoked(caller);
            permission.require(caller);
            return admission.run(caller.getTokenName(), costBytes, command);
        });
    }

    /** Checks the token again afterwards: the read may have caught this replica up to the token's revocation. */
    <T> CompletableFuture<T> runRead(
            Caller caller, Permission permission, long costBytes, Supplier<CompletableFuture<T>> read) {
        return runCommand(caller, permission, costBytes, read).thenApply(result -> {
            requireNotRevoked(caller);
            return result;
        });
    }

    /** Admits a stream until it closes or its token is revoked. Throws {@link ApiException} if it is refused. */
    synchronized void openStream(Caller caller, Permission permission, long costBytes, ResponseStream<?> stream) {
        requireNotRevoked(caller);
        permission.require(caller);
        admission.acquire(caller.getTokenName(), costBytes);
        callersByStream.put(stream, caller);
        Futures.runFinally(stream.getClosed(), () -> {
            removeStream(stream);
            admission.release(caller.getTokenName(), costBytes);
        });
    }

    synchronized void endRevokedStreams() {
        new LinkedHashMap<>(callersByStream).forEach((stream, caller) -> {
            if (tokens.isRevoked(caller.getTokenName())) {
                stream.end(createRevokedError(caller.getTokenName()));
            }
        });
    }

    /** For a request that reads no state: until the replica has caught up, its table may lack the token's revocation. */
    void requireConfirmedToken(Caller caller) {
        if (!replica.isCaughtUp()) {
            ReplicaStatus status = replica.getStatus();
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "replica " + status.getReplicaId() + " is not ready: " + status.getWaitReason());
        }
        requireNotRevoked(caller);
    }

    private void requireNotRevoked(Caller caller) {
        if (tokens.isRevoked(caller.getTokenName())) {
            throw new ApiException(createRevokedError(caller.getTokenName()));
        }
    }

    private synchronized void removeStream(ResponseStream<?> stream) {
        callersByStream.remove(stream);
    }

    private Caller getCaller(ByteString secretHash) {
        Token token = tokens.find(secretHash);
        if (token == null) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAUTHENTICATED,
                    "the bearer token in the Authorization header is unknown to " + replica.getOrganizationId());
        }
        if (token.getRevoked()) {
            throw new ApiException(createRevokedError(token.getName()));
        }
        return Caller.newBuilder()
                .setTokenName(token.getName())
                .setRole(token.getRole())
                .setSubject(token.getSubject())
                .build();
    }

    private static ApiError createRevokedError(String tokenName) {
        return ApiErrors.create(ErrorCode.ERROR_CODE_UNAUTHENTICATED, "token " + tokenName + " is revoked");
    }
}
