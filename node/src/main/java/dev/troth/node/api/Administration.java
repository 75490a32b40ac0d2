package dev.troth.node.api;

import static dev.troth.node.api.RequestCosts.REQUEST_COST;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.ImportSliceRequest;
import dev.troth.proto.ImportSliceResponse;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerStatus;
import dev.troth.proto.Reachability;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.TokenSecrets;
import dev.troth.protocol.json.InputErrors;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The admin's commands: tokens, keys, membership and recovery. Thread-safe. */
final class Administration {
    private final Environment environment;
    private final ReplicaService replica;
    private final Supplier<List<SigningKey>> signingKeys;
    private final AccessControl access;
    private final TokenTable tokens;
    private final CommandRunner commands;

    Administration(
            Environment environment,
            ReplicaService replica,
            Supplier<List<SigningKey>> signingKeys,
            AccessControl access,
            TokenTable tokens,
            CommandRunner commands) {
        this.tokens = tokens;
        this.environment = environment;
        this.replica = replica;
        this.signingKeys = signingKeys;
        this.access = access;
        this.commands = commands;
    }

    CompletableFuture<Token> createToken(Caller caller, CreateTokenRequest request) {
        String secret =
                request.getSecret().isEmpty() ? TokenSecrets.generate(environment.getRandom()) : request.getSecret();
        return access.runCommand(caller, Permission.ADMINISTER, REQUEST_COST, () -> {
                    Command command = TokenRegistrations.createCommand(request, secret);
                    return request.getExpiresAtMillis() == 0
                            ? commands.submit(caller, command)
                            : requireFeature(Feature.TOKEN_EXPIRY, "expires_at")
                                    .thenCompose(_ -> commands.submit(caller, command));
                })
                .thenApply(result -> ((CommandResult.OfToken) result)
                        .token().toBuilder().setSecret(secret).build());
    }

    CompletableFuture<Token> revokeToken(Caller caller, RevokeTokenRequest request) {
        return commands.execute(
                        caller, Permission.ADMINISTER, Command.newBuilder().setRevokeToken(request))
                .thenApply(result -> ((CommandResult.OfToken) result).token());
    }

    CompletableFuture<ListTokensResponse> listTokens(Caller caller, ListTokensRequest request) {
        return access.runRead(caller, Permission.ADMINISTER, RequestCosts.estimateListing(request.getLimit()), () -> {
            int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
            return replica.read(false, _ -> true).thenApply(_ -> {
                List<Token> page = tokens.listTokens(request.getAfter(), limit);
                return ListTokensResponse.newBuilder()
                        .addAllTokens(page)
                        .setNextCursor(page.size() < limit ? "" : page.getLast().getName())
                        .build();
            });
        });
    }

    CompletableFuture<KeySet> changeKeySet(Caller caller, KeySet keySet) {
        Command command = Command.newBuilder().setChangeKeySet(keySet).build();
        return access.runCommand(caller, Permission.ADMINISTER, RequestCosts.estimateCommand(command), () -> {
            commands.requireValid(command);
            return replica.checkKeySet(keySet)
                    .thenCompose(_ -> commands.submit(caller, command))
                    .thenApply(_ -> keySet);
        });
    }

    /** The state machine does not refuse this command from a revoked token, so a read checks the token first. */
    CompletableFuture<Organization> addOrganization(Caller caller, Organization organization) {
        return access.runRead(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST + organization.getSerializedSize(),
                        () -> replica.read(false, _ -> true))
                .thenCompose(_ -> commands.execute(
                        caller, Permission.ADMINISTER, Command.newBuilder().setAddOrganization(organization)))
                .thenApply(_ -> organization);
    }

    CompletableFuture<ReplicaStatus> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request) {
        return access.runCommand(caller, Permission.ADMINISTER, REQUEST_COST, () -> {
            String reason = request.getReason();
            if (reason.isBlank() || reason.length() > Limits.MAX_TEXT_LENGTH) {
                throw InputErrors.createMismatch("reason", "1 to " + Limits.MAX_TEXT_LENGTH + " characters", reason);
            }
            if (signingKeys.get().stream()
                    .noneMatch(
                            key -> SigningKey.isValidDiskIntact(key.getPublicKey(), reason, request.getSignature()))) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                        "signature is not by a key in this replica's signing_key_directory; run"
                                + " `troth replica declare-disk-intact` on its host");
            }
            return replica.declareDiskIntact(caller, reason).thenApply(_ -> replica.getStatus());
        });
    }

    CompletableFuture<ImportSliceResponse> importSlice(Caller caller, ImportSliceRequest request) {
        return access.runCommand(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST + request.getSerializedSize(),
                        () -> replica.importSlice(request))
                .thenApply(_ -> ImportSliceResponse.getDefaultInstance());
    }

    /** A retirement cannot be undone, so a mistyped id must not end the link to a working peer. */
    CompletableFuture<Retirement> retireOrganization(Caller caller, RetireOrganizationRequest request) {
        return access.runCommand(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST,
                        () -> requireFeature(Feature.RETIREMENT, "a retirement").thenCompose(_ -> {
                            if (!request.getForce()) {
                                requireUnreachable(request.getId());
                            }
                            return commands.submit(
                                    caller,
                                    Command.newBuilder()
                                            .setRetireOrganization(request)
                                            .build());
                        }))
                .thenApply(result -> ((CommandResult.OfRetirement) result).retirement());
    }

    private void requireUnreachable(String peerId) {
        for (PeerStatus peer : replica.getStatus().getPeersList()) {
            if (peer.getOrganizationId().equals(peerId)
                    && peer.getReachability() != Reachability.REACHABILITY_UNREACHABLE) {
                throw peer.getReachable()
                        ? ApiErrors.createException(
                                ErrorCode.ERROR_CODE_INVALID_ARGUMENT,
                                peerId + " is reachable; let it leave in order, or set force")
                        : ApiErrors.createException(
                                ErrorCode.ERROR_CODE_UNAVAILABLE,
                                "it is not known yet whether " + peerId + " is reachable");
            }
        }
    }

    /** A block of an earlier version would ignore {@code subject}. A version is never deactivated. */
    private CompletableFuture<Void> requireFeature(Feature feature, String subject) {
        return replica.read(false, _ -> true).thenRun(() -> {
            Rules rules =
                    Objects.requireNonNull(replica.getHistory().getChainState()).getRules();
            if (!rules.has(feature)) {
                throw InputErrors.create(subject + " does not exist in rules_version=" + rules.getVersion()
                        + "; upgrade every replica of " + replica.getOrganizationId() + " first");
            }
        });
    }
}
