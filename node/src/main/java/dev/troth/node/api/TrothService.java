package dev.troth.node.api;

import static dev.troth.node.api.AdmissionControl.ARCHIVE_COST;
import static dev.troth.node.api.AdmissionControl.PAGE_COST;
import static dev.troth.node.api.AdmissionControl.PLEDGE_COST;
import static dev.troth.node.api.AdmissionControl.REQUEST_COST;
import static java.util.Objects.requireNonNull;

import dev.troth.core.block.ChainState;
import dev.troth.core.validation.Limits;
import dev.troth.core.validation.Validation;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.IssuedEffect;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.api.feed.EffectFeed;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.BundleChunk;
import dev.troth.proto.Caller;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.Command;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Event;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Round;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Token;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.TokenSecrets;
import dev.troth.protocol.json.InputErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The client API of one replica, with one method for each RPC of {@code api.proto}. Any thread may call it. A future
 * fails with {@link ApiException}, and completes on one of the replica's executors, which callers must not block.
 */
public final class TrothService {
    private static final long ADMISSION_CAPACITY_BYTES = 128 << 20;

    /** A separate pool, so that a stream at its share still delivers its batches and gets a refusal for each pledge. */
    private static final long BODY_CAPACITY_BYTES = 64 << 20;

    private final Environment environment;
    private final ReplicaService replica;
    private final Supplier<List<SigningKey>> signingKeys;
    private final SerialExecutor executor;
    private final AdmissionControl admission = new AdmissionControl(ADMISSION_CAPACITY_BYTES);
    private final AdmissionControl bodyAdmission = new AdmissionControl(BODY_CAPACITY_BYTES);
    private final AccessControl access;
    private final WaitRegistry roundWaiters;
    private final PledgeDispatcher pledges;

    private final StateReads stateReads;
    private final EffectReads effectReads;
    private final ArchiveReads archiveReads;
    private final OutcomeSubscriptions outcomes;
    private final AtomicLong effectCount = new AtomicLong();
    private final AtomicLong lateEffectCount = new AtomicLong();
    private volatile long lastLateEffectMillis;

    /** Registers listeners with {@code replica}, so call it before {@link Replica#start}. */
    public TrothService(Environment environment, Replica replica) {
        this.environment = environment;
        this.replica = replica;
        signingKeys = replica.getConfig().signingKeys();
        executor = environment.createExecutor("api");
        Executor queryExecutor = environment.createExecutor("api-query");
        TokenTable tokens =
                new TokenTable(replica.getStateReader(), replica.getConfig().adminToken());
        EffectFeed feed = new EffectFeed(replica.getStateReader());
        access = new AccessControl(replica, tokens, new TokenLease(environment, replica), admission);
        executor.repeat(TokenLease.RENEWAL_INTERVAL, access::renewLease);
        roundWaiters = new WaitRegistry(environment, executor);
        ReceiptReader receipts = new ReceiptReader(replica, environment.createExecutor("api-receipts"));
        pledges = new PledgeDispatcher(environment, executor, replica, receipts, roundWaiters);

        Executor bulkExecutor = environment.createExecutor("api-bulk");
        stateReads = new StateReads(
                replica, queryExecutor, environment.createExecutor("api-rounds"), bulkExecutor, receipts, roundWaiters);
        effectReads = new EffectReads(replica, feed, queryExecutor, new WaitRegistry(environment, executor));
        archiveReads = new ArchiveReads(replica, bulkExecutor);
        outcomes = new OutcomeSubscriptions(executor);
        // The projections come first, so that a request that a block wakes finds them up to date.
        replica.addListener(tokens);
        replica.addListener(feed);
        replica.addListener(block -> executor.execute(() -> onCertified(block)));
    }

    /** Returns the holder of a bearer token. The future is already complete if this replica knows the token. */
    public CompletableFuture<Caller> authenticate(String secret) {
        return access.authenticate(secret);
    }

    public BodyAccount createBodyAccount() {
        return new BodyAccount(bodyAdmission);
    }

    public boolean isServing() {
        return replica.isServing();
    }

    /** Returns the time of the last certified block, or 0 before the first. */
    public long getBlockTimeMillis() {
        ChainState chain = replica.getHistory().getChainState();
        return chain == null ? 0 : chain.getTimeMillis();
    }

    /**
     * A request without {@code if_version} is submitted with 0, the version of a resource that does not exist. It then
     * creates the resource or finds equal terms, so it cannot overwrite a later request however long it is delayed.
     */
    public CompletableFuture<Resource> putResource(Caller caller, PutResourceRequest request) {
        PutResourceRequest versioned =
                request.toBuilder().setIfVersion(request.getIfVersion()).build();
        return execute(caller, Permission.USE_RESOURCES, Command.newBuilder().setPutResource(versioned))
                .thenApply(result -> ((CommandResult.OfResource) result).resource())
                .exceptionallyCompose(
                        failure -> CompletableFuture.failedFuture(explainMissingVersion(request, failure)));
    }

    public CompletableFuture<Resource> getResource(Caller caller, GetResourceRequest request) {
        return access.runRead(caller, Permission.READ, REQUEST_COST, () -> stateReads.getResource(caller, request));
    }

    public CompletableFuture<ListResourcesResponse> listResources(Caller caller, ListResourcesRequest request) {
        return access.runRead(caller, Permission.READ, PAGE_COST, () -> stateReads.listResources(caller, request));
    }

    public CompletableFuture<Round> openRound(Caller caller, OpenRoundRequest request) {
        return executeOnRound(caller, Command.newBuilder().setOpenRound(request));
    }

    public CompletableFuture<Round> cancelRound(Caller caller, CancelRoundRequest request) {
        return executeOnRound(caller, Command.newBuilder().setCancelRound(request));
    }

    public CompletableFuture<Round> getRound(Caller caller, GetRoundRequest request) {
        return access.runLongPoll(caller, () -> stateReads.getRound(caller, request));
    }

    public CompletableFuture<ListRoundsResponse> listRounds(Caller caller, ListRoundsRequest request) {
        return access.runRead(caller, Permission.READ, PAGE_COST, () -> stateReads.listRounds(request));
    }

    /** Throws {@link ApiException} if the stream is refused. */
    public void watchOutcomes(Caller caller, ResponseStream<OutcomeBatch> output) {
        access.openStream(caller, Permission.READ, REQUEST_COST, output);
        // A replica that is behind would otherwise report old outcomes as new ones.
        Futures.onCompletion(
                replica.read(false, _ -> true), _ -> executor.execute(() -> outcomes.subscribe(output)), output::end);
    }

    /** Waits for the home's answer, or reports PENDING after a timeout. A refusal fails the future. */
    public CompletableFuture<Pledge> submitPledge(Caller caller, SubmitPledgeRequest request) {
        return dispatch(caller, Command.newBuilder().setSubmitPledge(request).build());
    }

    /** Throws {@link ApiException} if the stream is refused. */
    public PledgeIntake streamPledges(Caller caller, ResponseStream<EncodedResults> output) {
        access.openStream(caller, Permission.USE_RESOURCES, REQUEST_COST, output);
        return new PledgeIntake(caller, output, executor, admission, pledges);
    }

    /** Waits for the home's answer, or reports {@code change_pending} after a timeout. A refusal fails the future. */
    public CompletableFuture<Pledge> withdrawPledge(Caller caller, WithdrawPledgeRequest request) {
        return dispatch(caller, Command.newBuilder().setWithdrawPledge(request).build());
    }

    public CompletableFuture<Pledge> getPledge(Caller caller, GetPledgeRequest request) {
        return access.runRead(caller, Permission.READ, REQUEST_COST, () -> stateReads.getPledge(caller, request));
    }

    public CompletableFuture<ListEffectsResponse> listEffects(Caller caller, ListEffectsRequest request) {
        return access.runLongPoll(caller, () -> effectReads.listEffects(caller, request));
    }

    public CompletableFuture<Pledge> respondToEffect(Caller caller, RespondToEffectRequest request) {
        return execute(caller, Permission.USE_RESOURCES, Command.newBuilder().setRespondToEffect(request))
                .thenApply(result -> ((CommandResult.OfPledge) result).pledge().toProto());
    }

    public CompletableFuture<Token> createToken(Caller caller, CreateTokenRequest request) {
        String secret =
                request.getSecret().isEmpty() ? TokenSecrets.generate(environment.getRandom()) : request.getSecret();
        return access.runCommand(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST,
                        () -> submit(caller, TokenRegistrations.createCommand(request, secret)))
                .thenApply(result -> ((CommandResult.OfToken) result)
                        .token().toBuilder().setSecret(secret).build());
    }

    public CompletableFuture<Token> revokeToken(Caller caller, RevokeTokenRequest request) {
        return execute(caller, Permission.ADMINISTER, Command.newBuilder().setRevokeToken(request))
                .thenApply(result -> ((CommandResult.OfToken) result).token());
    }

    /** Needs no quorum. It costs nothing, so an overloaded caller can still probe. */
    public CompletableFuture<ReplicaStatus> getStatus(Caller caller) {
        return Futures.call(() -> {
            access.requireConfirmedToken(caller);
            ReplicaStatus status = replica.getStatus();
            return CompletableFuture.completedFuture(status.toBuilder()
                    .setClockTimeMillis(getClockTimeMillis(status))
                    .setCaller(caller)
                    .build());
        });
    }

    public CompletableFuture<Federation> getFederation(Caller caller) {
        return access.runRead(
                caller,
                Permission.READ,
                PAGE_COST,
                () -> replica.read(false, _ -> true)
                        .thenApply(_ -> requireNonNull(replica.getHistory().getChainState())
                                .getInboxState()
                                .getFederation()));
    }

    public CompletableFuture<KeySet> changeKeySet(Caller caller, KeySet keySet) {
        Command command = Command.newBuilder().setChangeKeySet(keySet).build();
        return access.runCommand(caller, Permission.ADMINISTER, REQUEST_COST + command.getSerializedSize(), () -> {
            requireValid(command);
            return replica.checkKeySet(keySet)
                    .thenCompose(_ -> submit(caller, command))
                    .thenApply(_ -> keySet);
        });
    }

    /** The state machine does not refuse this command from a revoked token, so a read checks the token first. */
    public CompletableFuture<Organization> addOrganization(Caller caller, Organization organization) {
        return access.runRead(
                        caller,
                        Permission.ADMINISTER,
                        REQUEST_COST + organization.getSerializedSize(),
                        () -> replica.read(false, _ -> true))
                .thenCompose(_ -> execute(
                        caller, Permission.ADMINISTER, Command.newBuilder().setAddOrganization(organization)))
                .thenApply(_ -> organization);
    }

    public CompletableFuture<ReplicaStatus> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request) {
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

    public CompletableFuture<ReplicaStatus> scrubArchive(Caller caller, ScrubArchiveRequest request) {
        return access.runRead(caller, Permission.ADMINISTER, REQUEST_COST, () -> archiveReads.scrubArchive(request));
    }

    public CompletableFuture<ListBlocksResponse> listBlocks(Caller caller, ListBlocksRequest request) {
        return access.runRead(caller, Permission.READ_LOG, ARCHIVE_COST, () -> archiveReads.listBlocks(request));
    }

    /** The caller writes the bundle to {@code output} and ends it. Throws {@link ApiException} if it is refused. */
    public CompletableFuture<BundleSource> exportRound(
            Caller caller, ExportRoundRequest request, ResponseStream<BundleChunk> output) {
        access.openStream(caller, Permission.EXPORT, ARCHIVE_COST, output);
        return access.runRead(caller, Permission.EXPORT, REQUEST_COST, () -> archiveReads.exportRound(request));
    }

    /** Needs no quorum. */
    public CompletableFuture<MetricsSnapshot> readMetrics(Caller caller) {
        return access.runCommand(caller, Permission.READ, REQUEST_COST, () -> {
            access.requireConfirmedToken(caller);
            ReplicaStatus status = replica.getStatus();
            long nowMillis = getClockTimeMillis(status);
            return replica.read(true, queries -> MetricsSnapshot.Overdue.read(queries, nowMillis))
                    .handle((overdue, _) -> new MetricsSnapshot(
                            status,
                            overdue,
                            effectCount.get(),
                            lateEffectCount.get(),
                            lastLateEffectMillis,
                            admission.getUsedBytes() + bodyAdmission.getUsedBytes(),
                            admission.getRefusedCount() + bodyAdmission.getRefusedCount()));
        });
    }

    private long getClockTimeMillis(ReplicaStatus status) {
        return environment.getWallMillis() - status.getClockSkewMillis();
    }

    private void onCertified(CertifiedBlock block) {
        pledges.onCertified(block);
        BlockEvents events = block.output().events();
        // Listing parses the events, and most replicas have no request that waits for one.
        if (!roundWaiters.isEmpty() || outcomes.hasSubscribers()) {
            List<Event> roundEvents = events.list(Event.KindCase.PARTICIPATION);
            roundEvents.forEach(event -> roundWaiters.signal(event.getActorId()));
            outcomes.publish(roundEvents);
        }
        List<IssuedEffect> effects = block.output().effects();
        if (!effects.isEmpty()) {
            effectReads.onEffectsIssued(effects);
            effectCount.addAndGet(effects.size());
            long lateCount = effects.stream().filter(IssuedEffect::late).count();
            if (lateCount > 0) {
                lateEffectCount.addAndGet(lateCount);
                lastLateEffectMillis = block.sealed().getChainState().getTimeMillis();
            }
        }
        for (Event event : events.list(Event.KindCase.ORGANIZATION)) {
            if (event.getOrganization().hasTokenRevoked()) {
                access.endRevokedCalls();
            }
        }
    }

    private CompletableFuture<Pledge> dispatch(Caller caller, Command command) {
        return access.runCommand(
                caller, Permission.USE_RESOURCES, 2 * PLEDGE_COST + command.getSerializedSize(), () -> {
                    UnaryPledgeSink sink = new UnaryPledgeSink();
                    PledgeCall.Group group = new PledgeCall.Group(caller, sink);
                    pledges.dispatch(group, List.of(group.add(command, 0, 0)));
                    return sink.getResult();
                });
    }

    private CompletableFuture<Round> executeOnRound(Caller caller, Command.Builder command) {
        return execute(caller, Permission.MANAGE_ROUNDS, command)
                .thenCompose(result -> stateReads.toRound(((CommandResult.OfRound) result).round()));
    }

    private CompletableFuture<CommandResult> execute(Caller caller, Permission permission, Command.Builder builder) {
        Command command = builder.build();
        return access.runCommand(
                caller, permission, REQUEST_COST + command.getSerializedSize(), () -> submit(caller, command));
    }

    private void requireValid(Command command) {
        ApiError invalid = Validation.validateCommand(command, replica.getOrganizationId());
        if (invalid != null) {
            throw new ApiException(invalid);
        }
    }

    /** A refusal fails the future. */
    private CompletableFuture<CommandResult> submit(Caller caller, Command command) {
        requireValid(command);
        return replica.submit(caller, List.of(command)).thenApply(results -> requireAccepted(results.getFirst()));
    }

    private static ApiException explainMissingVersion(PutResourceRequest request, Throwable failure) {
        ApiError error = Futures.toApiError(failure);
        if (request.hasIfVersion() || error.getCode() != ErrorCode.ERROR_CODE_INVALID_STATE) {
            return new ApiException(error);
        }
        return ApiErrors.createException(
                error.getCode(),
                "if_version is required to change an existing resource, and defaults to 0: " + error.getMessage());
    }

    private static CommandResult requireAccepted(CommandResult result) {
        if (result instanceof CommandResult.Refused(ApiError error)) {
            throw new ApiException(error);
        }
        return result;
    }
}
