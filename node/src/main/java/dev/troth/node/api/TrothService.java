package dev.troth.node.api;

import static dev.troth.node.api.RequestCosts.ARCHIVE_COST;
import static dev.troth.node.api.RequestCosts.REQUEST_COST;
import static java.util.Objects.requireNonNull;

import dev.troth.core.rules.Feature;
import dev.troth.core.view.CommandResult;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.node.api.feed.AgentGrants;
import dev.troth.node.api.feed.ArchivedGrants;
import dev.troth.node.api.feed.EffectFeed;
import dev.troth.node.api.feed.FormerAgents;
import dev.troth.node.api.feed.RecoveryFence;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.group.MemberAddresses;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.Network;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.BundleChunk;
import dev.troth.proto.Caller;
import dev.troth.proto.CancelRoundRequest;
import dev.troth.proto.CheckResourceResponse;
import dev.troth.proto.Command;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.DeclineResourceRequest;
import dev.troth.proto.DeclineResourceResponse;
import dev.troth.proto.DeleteResourceRequest;
import dev.troth.proto.EndRoundRequest;
import dev.troth.proto.Event;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.GetAdmissionRequest;
import dev.troth.proto.GetPledgeRequest;
import dev.troth.proto.GetPledgesRequest;
import dev.troth.proto.GetPledgesResponse;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.GetStatusRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.ListPledgesRequest;
import dev.troth.proto.ListPledgesResponse;
import dev.troth.proto.ListResourcesRequest;
import dev.troth.proto.ListResourcesResponse;
import dev.troth.proto.ListRoundUpdatesRequest;
import dev.troth.proto.ListRoundUpdatesResponse;
import dev.troth.proto.ListRoundsRequest;
import dev.troth.proto.ListRoundsResponse;
import dev.troth.proto.ListTokensRequest;
import dev.troth.proto.ListTokensResponse;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Organization;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeBatch;
import dev.troth.proto.PledgeResultBatch;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Receipt;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ReportDeliveriesRequest;
import dev.troth.proto.ReportDeliveriesResponse;
import dev.troth.proto.ReportDeliveryRequest;
import dev.troth.proto.ReportDeliveryResponse;
import dev.troth.proto.Resource;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.RespondToEffectsRequest;
import dev.troth.proto.RespondToEffectsResponse;
import dev.troth.proto.RestoreResourceRequest;
import dev.troth.proto.RetireOrganizationRequest;
import dev.troth.proto.Retirement;
import dev.troth.proto.RevokeTokenRequest;
import dev.troth.proto.Round;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Token;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The client API of one replica, with one method for each RPC of {@code api.proto}. Any thread may call it. A future
 * fails with {@link ApiException}, and completes on one of the replica's executors, which callers must not block.
 * Cancelling it ends a long poll; a command runs on.
 */
public final class TrothService {
    private final ReplicaService replica;
    private final ReplicaConfig config;
    private final Network network;
    private final SerialExecutor executor;
    private final ApiMemory memory = new ApiMemory();
    private final AdmissionControl admission = memory.getRequestPool();
    private final FairExecutor parser;
    private final ScanQueue scans;
    private final HeapBudget heap;
    private final OrganizationTime time;
    private final TokenTable tokens;
    private final FormerAgents formerAgents;
    private final AccessControl access;
    private final CommandRunner commands;
    private final Administration administration;
    private final RegistryService registry;
    private final PledgeDispatcher pledges;

    private final PledgeDecoder decoder;
    private final StateReads stateReads;
    private final PledgeReads pledgeReads;
    private final EffectCommands effectCommands;
    private final RoundReads roundReads;
    private final RecoveryFence recoveryFence;
    private final EffectReads effectReads;
    private final RoundFeedReads roundFeedReads;
    private final ArchiveReads archiveReads;
    private final OutcomeSubscriptions outcomes;
    private volatile FeedCounts feedCounts = FeedCounts.NONE;
    private volatile BooleanSupplier isWarmingUp = () -> false;

    /** Registers listeners with {@code replica}, so call it before {@link Replica#start}. */
    public TrothService(Environment environment, Replica replica) {
        this.replica = replica;
        config = replica.getConfig();
        network = environment.getNetwork();
        executor = environment.createExecutor("api");
        scans = new ScanQueue(executor);
        parser = new FairExecutor(environment.createExecutor("api-parse"));
        Executor queryExecutor = environment.createExecutor("api-query");
        time = new OrganizationTime(replica);
        tokens = new TokenTable(
                replica.getStateReader(),
                replica.getHistory().getChainState(),
                replica.getConfig().adminToken());
        replica.setTokenFinder(secretHash -> Optional.ofNullable(tokens.find(secretHash)));
        recoveryFence = new RecoveryFence(replica.getStateReader());
        var historyExecutor = new FairExecutor(environment.createExecutor("api-history"));
        EffectFeed feed =
                new EffectFeed(replica.getStateReader(), step -> runIndexStep(replica, historyExecutor, step));
        feed.startIndexing(time.getBlockMillis());
        formerAgents = new FormerAgents(replica.getStateReader(), feed);
        AgentGrants grants = new AgentGrants(
                replica.getStateReader(),
                replica.getHistory().getChainState(),
                replica.getConfig().getInitialRules());
        access = new AccessControl(
                replica,
                tokens,
                new TokenLease(environment, replica),
                memory,
                environment.createExecutor("api-tokens"));
        executor.repeat(TokenLease.RENEWAL_INTERVAL, access::renewLease);
        executor.repeat(TokenLease.RENEWAL_INTERVAL, access::endUnauthenticatedCalls);
        heap = new HeapBudget(environment.getMaxHeapBytes());
        memory.setMaxTotalBytes(heap.getApiBytes());
        commands = new CommandRunner(replica, access, heap);
        administration =
                new Administration(environment, replica, replica.getConfig().signingKeys(), tokens, access, commands);
        WaitRegistry roundWaiters = new WaitRegistry(environment, executor);
        ReceiptReader receipts = new ReceiptReader(replica, environment.createExecutor("api-receipts"));
        var registryFollower = new RegistryFollower(environment, executor, replica, replica.getStateReader(), receipts);
        registryFollower.refreshIfStored();
        registry = new RegistryService(replica, network, access, commands, administration, registryFollower);
        pledges = new PledgeDispatcher(environment, executor, replica, receipts, roundWaiters, heap);

        SerialExecutor bulkExecutor = environment.createExecutor("api-bulk");
        SerialExecutor smallViewExecutor = environment.createExecutor("api-rounds");
        decoder = new PledgeDecoder(bulkExecutor);
        var formerReads = new FormerAgentReads(replica, formerAgents, queryExecutor);
        stateReads = new StateReads(replica, queryExecutor, smallViewExecutor, bulkExecutor, receipts, formerReads);
        pledgeReads = new PledgeReads(replica, queryExecutor, smallViewExecutor, bulkExecutor, receipts, formerReads);
        effectCommands = new EffectCommands(replica, access, commands, recoveryFence, smallViewExecutor, decoder);
        roundReads = new RoundReads(replica, executor, smallViewExecutor, bulkExecutor, receipts, roundWaiters);
        var scopes = new ScopeCache(replica.getHistory().getCertifiedHeight());
        effectReads = new EffectReads(
                environment,
                replica,
                feed,
                grants,
                formerReads,
                scopes,
                memory.getPollPool(),
                queryExecutor,
                historyExecutor,
                new WaitRegistry(environment, executor));
        if (!grants.isRestored()) {
            new ArchivedGrants(
                            replica.getHistory(),
                            environment.createExecutor("history-grants"),
                            grants,
                            subjects -> executor.execute(() -> effectReads.signalAgents(subjects)))
                    .startScan();
        }
        RoundFeed roundFeed =
                new RoundFeed(replica.getStateReader(), replica.getHistory().getCertifiedHeight());
        var eligibilities = new EligibilityCache(replica, smallViewExecutor);
        roundFeedReads = new RoundFeedReads(
                environment,
                replica,
                roundFeed,
                new ArchivedRoundUpdates(replica, bulkExecutor),
                memory,
                eligibilities,
                smallViewExecutor,
                executor);
        archiveReads = new ArchiveReads(replica, bulkExecutor);
        outcomes = new OutcomeSubscriptions(replica.getOrganizationId(), roundFeedReads, recoveryFence, executor);
        // The projections come first, so that a request that a block wakes finds them up to date.
        replica.addListener(tokens);
        replica.addListener(recoveryFence);
        replica.addListener(feed);
        replica.addListener(grants);
        replica.addListener(formerAgents);
        replica.addListener(block -> scopes.applyPuts(block.height(), AgentGrants.listPuts(block)));
        replica.addListener(eligibilities);
        replica.addListener(roundFeed);
        replica.addListener(registryFollower);
        replica.addListener(block -> {
            long certifiedAtMillis = environment.getWallMillis();
            executor.execute(() -> onCertified(block, certifiedAtMillis));
        });
    }

    /** Waits while a state transfer copies the history, because the step would read it from the source a second time. */
    private void runIndexStep(Replica source, FairExecutor historyExecutor, Runnable step) {
        if (source.isCopyingHistory()) {
            executor.schedule(Duration.ofSeconds(1), () -> runIndexStep(source, historyExecutor, step));
        } else {
            // No token has an empty name.
            historyExecutor.executeTask("", step);
        }
    }

    /** Returns the holder of a bearer token. The future is already complete if this replica knows the token. */
    public CompletableFuture<Caller> authenticate(String secret) {
        return access.authenticate(secret);
    }

    /** Runs {@code parsing} on one thread, on which tokens take turns. The body stays charged until it has ended. */
    public CompletableFuture<Void> parseLargeBody(Caller caller, long bodyBytes, Runnable parsing) {
        String tokenName = caller.getTokenName();
        return memory.getBodyPool()
                .run(
                        tokenName,
                        bodyBytes,
                        0,
                        () -> CompletableFuture.runAsync(parsing, task -> parser.executeTask(tokenName, task)));
    }

    public ApiMemory getMemory() {
        return memory;
    }

    public long getFreeHeapBytes() {
        return heap.getFreeBytes();
    }

    public void setWarmupStatus(BooleanSupplier isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
    }

    /** Takes no token. */
    public CompletableFuture<MembershipProof> proveMembership(ProveMembershipRequest request) {
        Receipt caReceipt = registry.getFollower().findCaReceipt();
        CompletableFuture<MembershipProof> proof = replica.proveMembership(request);
        return caReceipt == null
                ? proof
                : proof.thenApply(
                        found -> found.toBuilder().setCaReceipt(caReceipt).build());
    }

    public RegistryService getRegistry() {
        return registry;
    }

    public boolean isServing() {
        return replica.isServing();
    }

    /** Answers an SDK's probe. A load balancer gets {@link #isServing}, because a suspicion can be brief, and can be permanent. */
    public boolean isPreferable() {
        return replica.isServing() && !replica.isSuspected();
    }

    /** Returns the time of the last certified block, or 0 before the first. */
    public long getBlockTimeMillis() {
        return time.getBlockMillis();
    }

    /** The lease of {@code meter_ids} comes first, so that no capacity is added for a meter that another resource holds. */
    public CompletableFuture<Resource> putResource(Caller caller, PutResourceRequest request) {
        return request.getMeterIdsCount() == 0
                ? commands.putResource(caller, request)
                : checkResource(caller, request)
                        .thenCompose(_ -> registry.leaseMeters(caller, RegistryService.createLease(request)))
                        .thenCompose(_ -> commands.putResource(
                                caller, request.toBuilder().clearMeterIds().build()))
                        .thenCompose(registry::addMeterCount);
    }

    public CompletableFuture<Resource> deleteResource(Caller caller, DeleteResourceRequest request) {
        return runWithContingencies(
                "deleting a resource",
                () -> commands.execute(
                                caller,
                                Permission.ADMINISTER,
                                Command.newBuilder().setDeleteResource(request))
                        .thenApply(result -> ((CommandResult.OfResource) result).resource()));
    }

    public CompletableFuture<CheckResourceResponse> checkResource(Caller caller, PutResourceRequest request) {
        long costBytes = REQUEST_COST + request.getSerializedSize();
        return access.runRead(caller, Permission.USE_RESOURCES, costBytes, () -> {
            registry.requireValidMeters(caller, request);
            return stateReads.checkResource(
                    caller, request.toBuilder().clearMeterIds().build(), heap.getFreeBytes(), scans);
        });
    }

    public CompletableFuture<Resource> getResource(Caller caller, GetResourceRequest request) {
        return access.runRead(
                caller,
                Permission.READ,
                RequestCosts.VIEW_COST,
                () -> stateReads.getResource(caller, request).thenCompose(registry::addMeterCount));
    }

    public CompletableFuture<ListResourcesResponse> listResources(Caller caller, ListResourcesRequest request) {
        return access.runRead(
                caller,
                Permission.READ,
                RequestCosts.estimateListing(request.getLimit()),
                () -> stateReads.listResources(caller, request));
    }

    public CompletableFuture<Round> openRound(Caller caller, OpenRoundRequest request) {
        return executeOnRound(caller, Command.newBuilder().setOpenRound(request));
    }

    public CompletableFuture<Round> cancelRound(Caller caller, CancelRoundRequest request) {
        return executeOnRound(caller, Command.newBuilder().setCancelRound(request));
    }

    public CompletableFuture<Round> endRound(Caller caller, EndRoundRequest request) {
        return runWithContingencies(
                "ending a round",
                () -> executeOnRound(caller, Command.newBuilder().setEndRound(request)));
    }

    public CompletableFuture<Round> getRound(Caller caller, GetRoundRequest request) {
        return access.runLongPoll(
                caller, request.getWaitMillis(), callEnded -> roundReads.getRound(caller, request, callEnded));
    }

    public CompletableFuture<ListRoundsResponse> listRounds(Caller caller, ListRoundsRequest request) {
        return access.runRead(
                caller,
                Permission.READ,
                RequestCosts.estimateListing(request.getLimit()),
                () -> stateReads.listRounds(request));
    }

    public CompletableFuture<ListRoundUpdatesResponse> listRoundUpdates(
            Caller caller, ListRoundUpdatesRequest request) {
        return access.runLongPoll(caller, request.getWaitMillis(), callEnded -> {
            RecoveryFence.Read read = recoveryFence.beginRead(request.getAfter(), request.getStale());
            return roundFeedReads
                    .listUpdates(
                            caller,
                            request.toBuilder().setAfter(read.getFeedCursor()).build(),
                            callEnded)
                    .thenApply(page -> page.toBuilder()
                            .setNextCursor(read.formatNextCursor(page.getNextCursor()))
                            .build());
        });
    }

    /** Throws {@link ApiException} if the stream is refused. */
    public void watchOutcomes(Caller caller, WatchOutcomesRequest request, ResponseStream<OutcomeBatch> output) {
        access.openStream(caller, Permission.READ, REQUEST_COST, output);
        outcomes.subscribe(caller.getTokenName(), request, output);
    }

    /** Waits for the home's answer, or reports PENDING after a timeout. A refusal fails the future. */
    public CompletableFuture<Pledge> submitPledge(Caller caller, SubmitPledgeRequest request) {
        return dispatch(
                caller,
                Permission.USE_RESOURCES,
                Command.newBuilder().setSubmitPledge(request).build());
    }

    /** As {@link #submitPledge} for each pledge. A refusal of one pledge is its result. */
    public CompletableFuture<PledgeResultBatch> submitPledges(Caller caller, PledgeBatch batch) {
        return Futures.call(() -> {
            ApiLimits.requireBatchSize("pledges", batch.getPledgesCount(), ApiLimits.MAX_BATCH_SIZE);
            var sink = new BatchPledgeSink(batch.getPledgesCount());
            var group = new PledgeCall.Group(caller, sink);
            List<PledgeCall.Submission> submissions = new ArrayList<>();
            long costBytes = REQUEST_COST;
            for (SubmitPledgeRequest request : batch.getPledgesList()) {
                Command command = Command.newBuilder().setSubmitPledge(request).build();
                costBytes += RequestCosts.estimatePledge(command);
                submissions.add(group.add(command, submissions.size(), 0));
            }
            return access.runCommand(caller, Permission.USE_RESOURCES, costBytes, () -> {
                if (submissions.isEmpty()) {
                    return CompletableFuture.completedFuture(PledgeResultBatch.getDefaultInstance());
                }
                pledges.dispatch(group, submissions);
                return sink.getResponse();
            });
        });
    }

    /** Throws {@link ApiException} if the stream is refused. */
    public PledgeIntake streamPledges(Caller caller, ResponseStream<EncodedResults> output) {
        access.openStream(caller, Permission.USE_RESOURCES, REQUEST_COST, output);
        return new PledgeIntake(caller, output, executor, admission, pledges);
    }

    /** Waits for the home's answer, or reports {@code change_pending} after a timeout. A refusal fails the future. */
    public CompletableFuture<Pledge> withdrawPledge(Caller caller, WithdrawPledgeRequest request) {
        return withdrawPledge(caller, request, Permission.USE_RESOURCES);
    }

    CompletableFuture<Pledge> withdrawPledge(Caller caller, WithdrawPledgeRequest request, Permission permission) {
        return dispatch(
                caller,
                permission,
                Command.newBuilder().setWithdrawPledge(request).build());
    }

    public CompletableFuture<Pledge> getPledge(Caller caller, GetPledgeRequest request) {
        return access.runRead(caller, Permission.READ, REQUEST_COST, () -> pledgeReads.getPledge(caller, request));
    }

    public CompletableFuture<ListPledgesResponse> listPledges(Caller caller, ListPledgesRequest request) {
        return access.runRead(
                caller,
                Permission.READ,
                RequestCosts.estimateListing(request.getLimit()),
                () -> pledgeReads.listPledges(caller, request));
    }

    public CompletableFuture<GetPledgesResponse> getPledges(Caller caller, GetPledgesRequest request) {
        return Futures.call(() -> {
            ApiLimits.requireBatchSize("pledges", request.getPledgesCount(), ApiLimits.MAX_LOOKUP_BATCH_SIZE);
            long costBytes = RequestCosts.estimateLookups(request, request.getPledgesCount());
            return access.runRead(caller, Permission.READ, costBytes, () -> pledgeReads.getPledges(caller, request));
        });
    }

    public CompletableFuture<ListEffectsResponse> listEffects(Caller caller, ListEffectsRequest request) {
        return listEffects(caller, request, /* includesLost= */ false);
    }

    CompletableFuture<ListEffectsResponse> listEffects(
            Caller caller, ListEffectsRequest request, boolean includesLost) {
        return access.runLongPoll(caller, request.getWaitMillis(), callEnded -> {
            RecoveryFence.Read read = recoveryFence.beginRead(request.getAfter(), request.getStale());
            return effectReads
                    .listEffects(
                            caller,
                            request.toBuilder().setAfter(read.getFeedCursor()).build(),
                            includesLost,
                            callEnded)
                    .thenApply(page -> page.toBuilder()
                            .setNextCursor(read.formatNextCursor(page.getNextCursor()))
                            .build());
        });
    }

    public CompletableFuture<Pledge> respondToEffect(Caller caller, RespondToEffectRequest request) {
        return effectCommands.respondToEffect(caller, request);
    }

    public CompletableFuture<RespondToEffectsResponse> respondToEffects(
            Caller caller, RespondToEffectsRequest request) {
        return Futures.call(() -> effectCommands.respondToEffects(caller, request));
    }

    public CompletableFuture<ReportDeliveryResponse> reportDelivery(Caller caller, ReportDeliveryRequest request) {
        return effectCommands.reportDelivery(caller, request);
    }

    public CompletableFuture<ReportDeliveriesResponse> reportDeliveries(
            Caller caller, ReportDeliveriesRequest request) {
        return Futures.call(() -> effectCommands.reportDeliveries(caller, request));
    }

    public CompletableFuture<DeclineResourceResponse> declineResource(Caller caller, DeclineResourceRequest request) {
        return access.runCommand(
                caller,
                Permission.RESPOND,
                REQUEST_COST,
                () -> new ResourceOutage(this, replica, scans, caller, request).reportOutage());
    }

    public CompletableFuture<Resource> restoreResource(Caller caller, RestoreResourceRequest request) {
        return access.runCommand(
                caller, Permission.RESPOND, REQUEST_COST, () -> ResourceOutage.restoreResource(this, caller, request));
    }

    /** Runs {@code command} unless the organization's rules version would ignore it. */
    private <T> CompletableFuture<T> runWithContingencies(String subject, Supplier<CompletableFuture<T>> command) {
        var requirement = new FeatureRequirement(subject, Feature.CONTINGENCIES);
        return requirement.isUnmet(replica) ? requirement.refuseAfterRead(replica) : command.get();
    }

    public CompletableFuture<Token> createToken(Caller caller, CreateTokenRequest request) {
        return administration.createToken(caller, request);
    }

    /** For a login, whose caller has no token yet. */
    public CompletableFuture<Token> createTokenAs(String adminTokenName, CreateTokenRequest request) {
        return administration.createTokenAs(adminTokenName, request);
    }

    public CompletableFuture<ListTokensResponse> listTokens(Caller caller, ListTokensRequest request) {
        return administration.listTokens(caller, request);
    }

    public CompletableFuture<Token> revokeToken(Caller caller, RevokeTokenRequest request) {
        return administration.revokeToken(caller, request);
    }

    /** Needs no quorum. It costs nothing, so an overloaded caller can still probe. */
    public CompletableFuture<ReplicaStatus> getStatus(Caller caller, GetStatusRequest request) {
        List<String> formerIds = request.getIncludeFormerMembers() ? replica.getFormerMemberIds() : List.of();
        return getStatus(caller)
                .thenApply(status ->
                        status.toBuilder().addAllFormerMemberIds(formerIds).build());
    }

    public CompletableFuture<ReplicaStatus> getStatus(Caller caller) {
        return Futures.call(() -> {
            access.requireConfirmedToken(caller);
            ReplicaStatus status = replica.getStatus();
            return CompletableFuture.completedFuture(status.toBuilder()
                    .setClockTimeMillis(time.isKnown() ? time.getMillis() : 0)
                    .setCaller(caller)
                    .setWarmingUp(isWarmingUp.getAsBoolean())
                    .build());
        });
    }

    /** Returns a status that has only {@code ready}, in a time that does not grow with the federation. */
    public CompletableFuture<ReplicaStatus> getReadiness(Caller caller) {
        return Futures.call(() -> {
            access.requireConfirmedToken(caller);
            return CompletableFuture.completedFuture(
                    ReplicaStatus.newBuilder().setReady(isPreferable()).build());
        });
    }

    public CompletableFuture<Federation> getFederation(Caller caller) {
        return access.runRead(
                caller,
                Permission.READ,
                RequestCosts.VIEW_COST,
                () -> replica.read(false, _ -> true).thenApply(_ -> describeFederation()));
    }

    /** Returns the admitted organizations with the CAs and the initial addresses that this replica uses. */
    private Federation describeFederation() {
        Federation logged = requireNonNull(replica.getHistory().getChainState())
                .getInboxState()
                .getFederation();
        Federation.Builder federation = network.applyCaOverrides(config.applyConfiguredCas(logged)).toBuilder();
        for (Organization.Builder organization : federation.getOrganizationsBuilderList()) {
            organization.setKeySet(MemberAddresses.correctAddresses(
                    organization.getId(), organization.getKeySet(), config.federation()));
        }
        return federation.build();
    }

    public CompletableFuture<KeySet> changeKeySet(Caller caller, KeySet keySet) {
        return administration.changeKeySet(caller, keySet);
    }

    public CompletableFuture<Organization> addOrganization(Caller caller, Organization organization) {
        return administration.addOrganization(caller, organization);
    }

    public CompletableFuture<Receipt> getAdmission(Caller caller, GetAdmissionRequest request) {
        return access.runRead(caller, Permission.READ, REQUEST_COST, () -> stateReads.getAdmission(request.getId()));
    }

    public CompletableFuture<Retirement> retireOrganization(Caller caller, RetireOrganizationRequest request) {
        return runWithContingencies(
                "retiring an organization", () -> administration.retireOrganization(caller, request));
    }

    /** The result is valid for {@link #declareDiskIntact} only. */
    public CompletableFuture<Caller> authenticateDeclaration(String secret) {
        return administration.authenticateDeclaration(secret);
    }

    public CompletableFuture<ReplicaStatus> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request) {
        return administration.declareDiskIntact(caller, request);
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
        access.openStream(caller, Permission.EXPORT, REQUEST_COST, output);
        return access.runRead(caller, Permission.EXPORT, REQUEST_COST, () -> archiveReads.exportRound(request))
                .thenApply(source -> chargeExport(caller, source));
    }

    /**
     * Takes the export's last charge: {@code ARCHIVE_COST} may exceed a shrunken pool, which then refuses any further one.
     * The export's thread can outlive a cancelled stream, so the charge ends with the thread.
     */
    private BundleSource chargeExport(Caller caller, BundleSource source) {
        Charge charge = new Charge(admission, caller.getTokenName(), ARCHIVE_COST, ApiMemory.COMMAND_RESERVE_BYTES);
        return stream -> {
            try {
                source.writeTo(stream);
            } finally {
                charge.release();
            }
        };
    }

    /** Needs no quorum. */
    public CompletableFuture<MetricsSnapshot> readMetrics(Caller caller) {
        return access.runCommand(caller, Permission.READ, REQUEST_COST, () -> {
            access.requireConfirmedToken(caller);
            ReplicaStatus status = replica.getStatus();
            return replica.read(true, queries -> MetricsSnapshot.Overdue.read(queries, time.getMillis()))
                    .handle((overdue, _) -> new MetricsSnapshot(
                            status, overdue, feedCounts, memory.getUsedBytes(), memory.getRefusedCount()));
        });
    }

    private void onCertified(CertifiedBlock block, long certifiedAtMillis) {
        heap.setChargedBytes(block.output().chargedBytes()
                + Math.max(0, tokens.getChargedBytes() - TokenTable.BASE_BYTES)
                + formerAgents.getChargedBytes());
        heap.setRemainingGroupBytes(block.output().remainingBudgetBytes());
        memory.setMaxTotalBytes(heap.getApiBytes());
        pledges.onCertified(block);
        effectReads.onCertified(block);
        BlockEvents events = block.output().events();
        roundReads.signalWaiters(block.output().roundChanges());
        roundFeedReads.signalWaiters(block);
        outcomes.publish(block.height(), certifiedAtMillis, block.output().roundUpdates());
        feedCounts = feedCounts.addBlock(block.output());
        for (Event event : events.list(Event.KindCase.ORGANIZATION)) {
            if (event.getOrganization().hasTokenRevoked()) {
                access.endUnauthenticatedCalls();
            }
        }
    }

    private CompletableFuture<Pledge> dispatch(Caller caller, Permission permission, Command command) {
        return access.runCommand(caller, permission, RequestCosts.estimateUnaryPledge(command), () -> {
            UnaryPledgeSink sink = new UnaryPledgeSink(decoder);
            PledgeCall.Group group = new PledgeCall.Group(caller, sink);
            pledges.dispatch(group, List.of(group.add(command, 0, 0)));
            return sink.getResult();
        });
    }

    private CompletableFuture<Round> executeOnRound(Caller caller, Command.Builder command) {
        return commands.execute(caller, Permission.MANAGE_ROUNDS, command)
                .thenCompose(result -> roundReads.toRound(((CommandResult.OfRound) result).round()));
    }
}
