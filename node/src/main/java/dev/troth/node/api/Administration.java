package dev.troth.node.api;

import static dev.troth.node.api.RequestCosts.REQUEST_COST;

import dev.troth.core.organization.Tokens;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.deployment.Federations;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.Organization;
import dev.troth.proto.Reachability;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Role;
import dev.troth.proto.Token;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.TokenSecrets;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The admin's commands: tokens, keys, membership and recovery. Thread-safe. */
final class Administration {
    private static final Duration MAX_SIGNATURE_AGE = Duration.ofMinutes(5);
    /** Tokens have a share of the heap of their own, so that rounds which fill the rest cannot prevent a rotation. */
    private static final int TOKEN_HEAP_DIVISOR = 8;

    private final Environment environment;
    private final ReplicaService replica;
    private final Supplier<List<SigningKey>> signingKeys;
    private final TokenTable tokens;
    private final AccessControl access;
    private final CommandRunner commands;
    private final long maxLiveTokenCount;

    Administration(
            Environment environment,
            ReplicaService replica,
            Supplier<List<SigningKey>> signingKeys,
            TokenTable tokens,
            AccessControl access,
            CommandRunner commands) {
        maxLiveTokenCount = Math.max(TokenTable.BASE_BYTES, environment.getMaxHeapBytes() / TOKEN_HEAP_DIVISOR)
                / TokenTable.TOKEN_BYTES;
        this.environment = environment;
        this.replica = replica;
        this.signingKeys = signingKeys;
        this.tokens = tokens;
        this.access = access;
        this.commands = commands;
    }

    CompletableFuture<Token> createToken(Caller caller, CreateTokenRequest request) {
        String secret =
                request.getSecret().isEmpty() ? TokenSecrets.generate(environment.getRandom()) : request.getSecret();
        return access.runCommand(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST,
                        () -> submitRegistration(caller, TokenRegistrations.createCommand(request, secret)))
                .thenApply(result -> ((CommandResult.OfToken) result)
                        .token().toBuilder().setSecret(secret).build());
    }

    CompletableFuture<Token> createTokenAs(String adminTokenName, CreateTokenRequest request) {
        return replica.read(false, _ -> true).thenCompose(_ -> {
            Token admin = tokens.findByName(adminTokenName);
            if (admin == null || admin.getRevoked() || admin.getRole() != Role.ROLE_ADMIN) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_INVALID_STATE,
                        "single_sign_on.admin_token_name=" + adminTokenName + " names no valid admin token");
            }
            return createToken(access.toCaller(admin), request);
        });
    }

    /** Earlier rules would ignore {@code expires_at}, and register a token that never expires. */
    private CompletableFuture<CommandResult> submitRegistration(Caller caller, Command command) {
        requireExpiryWithinCallers(caller, command.getRegisterToken().getExpiresAtMillis());
        requireAdmissible(command.getRegisterToken());
        if (command.getRegisterToken().getExpiresAtMillis() == 0) {
            return commands.submit(caller, command);
        }
        return replica.read(false, _ -> true).thenCompose(_ -> {
            int version = replica.getStatus().getRulesVersion();
            if (!Rules.decode(version).has(Feature.TOKEN_EXPIRY)) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_INVALID_STATE,
                        "expires_at requires rules version 4, but " + replica.getOrganizationId() + " runs version "
                                + version);
            }
            return commands.submit(caller, command);
        });
    }

    /** A token's expiry never changes, so this check needs no block. */
    private void requireExpiryWithinCallers(Caller caller, long expiresAtMillis) {
        Token creator = tokens.findByName(caller.getTokenName());
        long limitMillis = creator == null ? 0 : creator.getExpiresAtMillis();
        if (limitMillis != 0 && (expiresAtMillis == 0 || expiresAtMillis > limitMillis)) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "token " + caller.getTokenName() + " expires at " + Instant.ofEpochMilli(limitMillis)
                            + ", so a token that it creates needs an expires_at that is no later");
        }
    }

    /** A request for an existing name adds nothing, and its block answers it. */
    private void requireAdmissible(RegisterToken registration) {
        String name = registration.getHolder().getTokenName();
        if (tokens.findByName(name) != null) {
            return;
        }
        // The block refuses this too, but may have to scan all tokens for it.
        Token owner = tokens.find(registration.getSecretHash());
        if (owner != null && !owner.getName().equals(name)) {
            throw new ApiException(Tokens.createReusedSecretError(name));
        }
        if (tokens.getLiveCount() >= maxLiveTokenCount
                && !tokens.hasExpiryBy(new OrganizationTime(replica).getLowerBoundMillis())) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_OVERLOADED,
                    "the organization has the " + maxLiveTokenCount + " valid tokens that this replica's heap allows;"
                            + " retry after some have expired, revoke some, or give the replicas a larger heap");
        }
    }

    CompletableFuture<ListTokensResponse> listTokens(Caller caller, ListTokensRequest request) {
        return access.runRead(caller, Permission.ADMINISTER, RequestCosts.estimateListing(request.getLimit()), () -> {
            int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
            return replica.read(false, _ -> true).thenApply(_ -> {
                long nowMillis = new OrganizationTime(replica).getMillis();
                List<Token> found = tokens.listTokens(request.getAfter(), limit + 1);
                ListTokensResponse.Builder page = ListTokensResponse.newBuilder();
                found.stream()
                        .limit(limit)
                        .forEach(token -> page.addTokens(
                                token.toBuilder().setExpired(Tokens.isExpired(token.getExpiresAtMillis(), nowMillis))));
                return page.setNextCursor(
                                found.size() > limit ? found.get(limit - 1).getName() : "")
                        .build();
            });
        });
    }

    /** Only a request by another admin token proves that somebody has that token's secret. */
    CompletableFuture<Token> revokeToken(Caller caller, RevokeTokenRequest request) {
        Command command = Command.newBuilder().setRevokeToken(request).build();
        return access.runCommand(caller, Permission.ADMINISTER, RequestCosts.estimateCommand(command), () -> {
                    if (request.getName().equals(caller.getTokenName())) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_INVALID_STATE,
                                "token name=" + request.getName()
                                        + " cannot revoke itself, because it may be the last admin token"
                                        + " whose secret is known; send this request with another admin token");
                    }
                    return commands.submit(caller, command);
                })
                .thenApply(result -> ((CommandResult.OfToken) result).token());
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

    /** Rules versions 1 and 2 do not refuse this command from a revoked token, so a read checks the token first. */
    CompletableFuture<Organization> addOrganization(Caller caller, Organization organization) {
        return access.runRead(caller, Permission.ADMINISTER, REQUEST_COST + organization.getSerializedSize(), () -> {
                    commands.requireValid(Command.newBuilder()
                            .setAddOrganization(organization)
                            .build());
                    requireConnectable(organization);
                    return replica.read(false, _ -> true);
                })
                .thenCompose(_ -> {
                    if (replica.isRetired(organization.getId())) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_INVALID_STATE,
                                "organization id=" + organization.getId()
                                        + " is retired, which is permanent; it can join again only under a new id");
                    }
                    return commands.execute(
                            caller, Permission.ADMINISTER, Command.newBuilder().setAddOrganization(organization));
                })
                .thenApply(_ -> organization);
    }

    void requireConnectable(Organization organization) {
        String defect = Federations.findConnectionDefect(organization);
        if (defect == null) {
            defect = environment.getNetwork().findCaDefect(organization);
        }
        if (defect != null) {
            throw InputErrors.create(defect);
        }
    }

    CompletableFuture<Retirement> retireOrganization(Caller caller, RetireOrganizationRequest request) {
        Command command = Command.newBuilder().setRetireOrganization(request).build();
        return access.runCommand(caller, Permission.ADMINISTER, RequestCosts.estimateCommand(command), () -> {
                    commands.requireValid(command);
                    if (!request.getForce()
                            && replica.getStatus().getPeersList().stream()
                                    .anyMatch(peer -> peer.getOrganizationId().equals(request.getId())
                                            && peer.getReachability() != Reachability.REACHABILITY_UNREACHABLE)) {
                        throw ApiErrors.createException(
                                ErrorCode.ERROR_CODE_INVALID_STATE,
                                request.getId()
                                        + " is not known to be unreachable, and a retirement is permanent; let it run `troth organization leave`, or set force");
                    }
                    return commands.submit(caller, command);
                })
                .thenApply(result -> ((CommandResult.OfRetirement) result).retirement());
    }

    CompletableFuture<Caller> authenticateDeclaration(String secret) {
        return access.authenticateDeclaration(secret, environment.getWallMillis());
    }

    CompletableFuture<ReplicaStatus> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request) {
        return access.runCommand(caller, Permission.ADMINISTER, REQUEST_COST, () -> {
            String reason = request.getReason();
            if (reason.isBlank() || reason.length() > Limits.MAX_TEXT_LENGTH) {
                throw InputErrors.createMismatch("reason", "1 to " + Limits.MAX_TEXT_LENGTH + " characters", reason);
            }
            requireSignature(request);
            return replica.declareDiskIntact(caller, request).thenApply(_ -> replica.getStatus());
        });
    }

    private void requireSignature(DeclareDiskIntactRequest request) {
        if (signingKeys.get().stream()
                .noneMatch(key -> SigningKey.isValidTimedDeclaration(key.getPublicKey(), request))) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "timed_signature is not by a key in this replica's signing_key_directory; run `troth replica "
                            + (request.getBootstrap() ? "bootstrap" : "declare-disk-intact")
                            + "` of release 0.3.0 or later on its host");
        }
        Instant signedAt = Instant.ofEpochMilli(request.getSignedAtMillis());
        Instant now = Instant.ofEpochMilli(environment.getWallMillis());
        if (Duration.between(signedAt, now).abs().compareTo(MAX_SIGNATURE_AGE) > 0) {
            throw ApiErrors.createException(
                    ErrorCode.ERROR_CODE_PERMISSION_DENIED,
                    "signed_at=" + signedAt + " is more than " + MAX_SIGNATURE_AGE.toMinutes()
                            + " minutes from this replica's clock=" + now);
        }
    }
}
