package dev.troth.node.api;

import com.google.protobuf.ByteString;
import dev.troth.core.organization.Tokens;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates callers, checks their roles and admits their requests. Thread-safe. */
final class AccessControl {
    /** The admission share of all requests whose token is not in the table. No token has this name. */
    static final String UNKNOWN_TOKEN = "";

    private final ReplicaService replica;
    private final TokenTable tokens;
    private final AdmissionControl admission;
    private final AdmissionControl polls;
    private final TokenLease lease;
    private final Executor storeExecutor;
    private final OrganizationTime time;

    /** The open streams and long polls, each keyed by the callback that ends it with an error. */
    private final Map<Consumer<ApiError>, Caller> openCalls = new LinkedHashMap<>();

    AccessControl(
            ReplicaService replica, TokenTable tokens, TokenLease lease, ApiMemory memory, Executor storeExecutor) {
        this.storeExecutor = storeExecutor;
        this.replica = replica;
        this.tokens = tokens;
        this.lease = lease;
        time = new OrganizationTime(replica);
        admission = memory.getRequestPool();
        polls = memory.getPollPool();
    }

    /** A token that another replica just created may be missing here, so a miss catches up before it refuses. */
    CompletableFuture<Caller> authenticate(String secret) {
        ByteString hash = TokenTable.hashSecret(secret);
        return Futures.call(() -> tokens.findResident(hash) != null
                ? CompletableFuture.completedFuture(getCaller(hash))
                : admission.run(
                        UNKNOWN_TOKEN,
                        RequestCosts.REQUEST_COST,
                        ApiMemory.COMMAND_RESERVE_BYTES,
                        () -> authenticateAfterMiss(hash)));
    }

    /** An ended token is refused without a quorum. */
    private CompletableFuture<Caller> authenticateAfterMiss(ByteString hash) {
        return CompletableFuture.supplyAsync(() -> tokens.find(hash) != null, storeExecutor)
                .thenCompose(
                        isKnown -> isKnown ? CompletableFuture.completedFuture(hash) : replica.read(false, _ -> hash))
                .thenApplyAsync(this::getCaller, storeExecutor);
    }

    /**
     * For disk declarations only. A replica with an empty or old disk lacks the newer tokens, and cannot catch up while it waits for
     * the declaration. It asks the other replicas for those.
     */
    CompletableFuture<Caller> authenticateDeclaration(String secret, long wallMillis) {
        ByteString hash = TokenTable.hashSecret(secret);
        Token known = tokens.find(hash);
        if (known != null) {
            return Futures.call(() -> CompletableFuture.completedFuture(toDeclarationCaller(known, wallMillis)));
        }
        if (replica.isCaughtUp()) {
            return authenticate(secret);
        }
        return Futures.call(() -> admission.run(
                UNKNOWN_TOKEN,
                RequestCosts.REQUEST_COST,
                ApiMemory.COMMAND_RESERVE_BYTES,
                () -> replica.findRemoteToken(hash)
                        .thenApply(token -> toDeclarationCaller(
                                token.orElseThrow(
                                        () -> ApiErrors.createException(
                                                ErrorCode.ERROR_CODE_UNAVAILABLE,
                                                "the bearer token is unknown to this replica and to those that it reaches, so nothing was declared;"
                                                        + " start another replica, or use an admin token that one of them has")),
                                wallMillis))));
    }

    /** A declaration takes effect without a block, and without a majority this replica's clock is the only one. */
    private Caller toDeclarationCaller(Token token, long wallMillis) {
        Caller caller = toCaller(token);
        if (!time.isKnown() && Tokens.isExpired(token.getExpiresAtMillis(), wallMillis)) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAUTHENTICATED,
                    "token " + token.getName() + " has expired by this replica's clock, and the majority's time is"
                            + " unknown; use another admin token, such as one without expires_at. If this replica's time="
                            + Instant.ofEpochMilli(wallMillis)
                            + " is wrong, correct its clock, or start a majority of the replicas");
        }
        return caller;
    }

    <T> CompletableFuture<T> runCommand(
            Caller caller, Permission permission, long costBytes, Supplier<CompletableFuture<T>> command) {
        return runAdmitted(admission, caller, permission, costBytes, 0, command);
    }

    /**
     * Begins the read under a valid lease, which bounds the age of a stale read.
     *
     * <p>Checks the token again afterwards, under a valid lease: the read may have caught this replica up to the token's
     * revocation, or may be stale. A refusal is checked too, because {@code NOT_FOUND} also reveals state.
     */
    <T> CompletableFuture<T> runRead(
            Caller caller, Permission permission, long costBytes, Supplier<CompletableFuture<T>> read) {
        return runAdmitted(
                admission,
                caller,
                permission,
                costBytes,
                ApiMemory.COMMAND_RESERVE_BYTES,
                () -> readUnderLease(caller, read));
    }

    private <T> CompletableFuture<T> readUnderLease(Caller caller, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<T> response =
                lease.isValid() ? read.get() : lease.renewLease().thenCompose(_ -> read.get());
        return response.handle((_, failure) -> lease.isValid() || isIndependentOfState(failure))
                .thenCompose(mayRespond -> mayRespond ? CompletableFuture.allOf() : lease.renewLease())
                .thenCompose(_ -> {
                    requireUnexpiredToken(caller);
                    return response;
                });
    }

    /**
     * Runs a read that may wait for an event. It ends early for the same causes as a stream, and if the result is
     * cancelled. {@code read} gets a stage that completes then, and must stop waiting, which releases its charge.
     */
    <T> CompletableFuture<T> runLongPoll(
            Caller caller, long waitMillis, Function<CompletionStage<?>, CompletableFuture<T>> read) {
        CompletableFuture<T> response = new CompletableFuture<>();
        Consumer<ApiError> endCall = error -> response.completeExceptionally(new ApiException(error));
        Futures.onCompletion(
                waitMillis == 0
                        ? runRead(caller, Permission.READ, RequestCosts.REQUEST_COST, () -> read.apply(response))
                        : runAdmitted(
                                polls,
                                caller,
                                Permission.READ,
                                RequestCosts.REQUEST_COST,
                                0,
                                () -> readUnderLease(caller, () -> read.apply(response))),
                response::complete,
                endCall);
        trackCall(caller, response, endCall);
        return response;
    }

    private <T> CompletableFuture<T> runAdmitted(
            AdmissionControl pool,
            Caller caller,
            Permission permission,
            long costBytes,
            long reservedBytes,
            Supplier<CompletableFuture<T>> action) {
        return Futures.call(() -> {
            requireValidToken(caller);
            permission.require(caller);
            return pool.run(caller.getTokenName(), costBytes, reservedBytes, action);
        });
    }

    /**
     * Admits a stream until it closes, its token is revoked or expires, or the lease expires. Throws {@link ApiException} if it is
     * refused.
     */
    void openStream(Caller caller, Permission permission, long costBytes, ResponseStream<?> stream) {
        requireUnexpiredToken(caller);
        permission.require(caller);
        admission.acquire(caller.getTokenName(), costBytes);
        Futures.runFinally(stream.getClosed(), () -> admission.release(caller.getTokenName(), costBytes));
        trackCall(caller, stream.getClosed(), stream::end);
    }

    void endUnauthenticatedCalls() {
        copyOpenCalls().forEach(this::endIfUnauthenticated);
    }

    /** Call it every {@link TokenLease#RENEWAL_INTERVAL}. A failure after the lease has expired ends all open calls. */
    void renewLease() {
        Futures.onCompletion(lease.renewLease(), _ -> {}, cause -> {
            if (!lease.isValid()) {
                ApiError error = ApiErrors.create(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "this replica has not been up to date with a leader for " + TokenLease.DURATION.toSeconds()
                                + " s (" + cause.getMessage() + "); try another replica");
                copyOpenCalls().keySet().forEach(endCall -> endCall.accept(error));
            }
        });
    }

    /**
     * For status and metrics. They need no lease, because they diagnose a replica that cannot renew it. Until the replica
     * has caught up, however, its table may be of any age.
     */
    void requireConfirmedToken(Caller caller) {
        if (!replica.isCaughtUp()) {
            ReplicaStatus status = replica.getStatus();
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAVAILABLE,
                    "replica " + status.getReplicaId() + " is not ready: " + status.getWaitReason());
        }
        requireUnexpiredToken(caller);
    }

    /** Suffices for a command, whose block checks the expiry again. */
    private void requireValidToken(Caller caller) {
        throwIfRefused(checkToken(tokens.findByName(caller.getTokenName())));
    }

    private void requireUnexpiredToken(Caller caller) {
        throwIfRefused(checkTokenAndTime(caller));
    }

    private static void throwIfRefused(@Nullable ApiError error) {
        if (error != null) {
            throw new ApiException(error);
        }
    }

    private void trackCall(Caller caller, CompletionStage<?> closed, Consumer<ApiError> endCall) {
        synchronized (this) {
            openCalls.put(endCall, caller);
        }
        Futures.runFinally(closed, () -> removeCall(endCall));
        // A revocation may have been certified since the call was admitted.
        endIfUnauthenticated(endCall, caller);
    }

    private void endIfUnauthenticated(Consumer<ApiError> endCall, Caller caller) {
        ApiError error = checkTokenAndTime(caller);
        if (error != null) {
            endCall.accept(error);
        }
    }

    private synchronized void removeCall(Consumer<ApiError> endCall) {
        openCalls.remove(endCall);
    }

    private synchronized Map<Consumer<ApiError>, Caller> copyOpenCalls() {
        return new LinkedHashMap<>(openCalls);
    }

    private static boolean isIndependentOfState(@Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof ApiException exception
                && switch (exception.getError().getCode()) {
                    case ERROR_CODE_OVERLOADED, ERROR_CODE_UNAVAILABLE -> true;
                    default -> false;
                };
    }

    private Caller getCaller(ByteString secretHash) {
        Token token = tokens.find(secretHash);
        if (token == null) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_UNAUTHENTICATED,
                    "the bearer token in the Authorization header is unknown to " + replica.getOrganizationId());
        }
        return toCaller(token);
    }

    Caller toCaller(Token token) {
        throwIfRefused(checkToken(token));
        return Caller.newBuilder()
                .setTokenName(token.getName())
                .setRole(token.getRole())
                .setSubject(token.getSubject())
                .build();
    }

    /** As {@link #checkToken}, and refuses a token with an expiry while the organization's time is unknown. */
    private @Nullable ApiError checkTokenAndTime(Caller caller) {
        Token token = tokens.findByName(caller.getTokenName());
        boolean isUndecided = token != null && token.getExpiresAtMillis() != 0 && !time.isKnown();
        ApiError error = checkToken(token);
        return error == null && isUndecided ? time.createUnknownError() : error;
    }

    /** Expiry follows the group's clock, so neither this replica's clock nor an idle log extends a token. */
    private @Nullable ApiError checkToken(@Nullable Token token) {
        if (token == null) {
            return null;
        }
        if (token.getRevoked()) {
            return ApiErrors.create(ErrorCode.ERROR_CODE_UNAUTHENTICATED, "token " + token.getName() + " is revoked");
        }
        return isExpired(token) ? Tokens.createExpiredError(token.getName(), token.getExpiresAtMillis()) : null;
    }

    /** Reads the clock, which takes a lock, only for a token that can expire. */
    private boolean isExpired(Token token) {
        return token.getExpiresAtMillis() != 0
                && Tokens.isExpired(token.getExpiresAtMillis(), time.getLowerBoundMillis());
    }
}
