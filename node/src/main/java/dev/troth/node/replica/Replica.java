package dev.troth.node.replica;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateStore;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.MembershipChallenge;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.day.DayDriver;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.health.LeaderDrain;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replica.admin.FormerMemberFilter;
import dev.troth.node.replica.admin.KeyHistoryExchange;
import dev.troth.node.replica.admin.KeySetGuard;
import dev.troth.node.replica.admin.MembershipProver;
import dev.troth.node.replica.admin.MemorySettingPoller;
import dev.troth.node.replica.admin.RecoveryOverrides;
import dev.troth.node.replica.admin.RulesActivator;
import dev.troth.node.replica.admin.SiteRecovery;
import dev.troth.node.replica.admin.SnapshotCheck;
import dev.troth.node.replica.admin.TokenLookup;
import dev.troth.node.replica.archive.ArchiveRepair;
import dev.troth.node.replica.archive.ArchiveScrubber;
import dev.troth.node.replica.archive.ArchivedHistory;
import dev.troth.node.replica.archive.BlockRebuilder;
import dev.troth.node.replica.archive.BlockTransferClient;
import dev.troth.node.replica.archive.BlockTransferServer;
import dev.troth.node.replica.archive.CertificateFetcher;
import dev.troth.node.replica.archive.CertificateRecovery;
import dev.troth.node.replica.archive.EpochEndBarrier;
import dev.troth.node.replica.archive.InitialArchiveCheck;
import dev.troth.node.replica.archive.SegmentOffloader;
import dev.troth.node.replica.archive.SkippedBlockVerifier;
import dev.troth.node.replica.archive.SpareBlockCopier;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.node.replica.certification.Certifier;
import dev.troth.node.replica.health.ProgressMonitor;
import dev.troth.node.replica.health.Readiness;
import dev.troth.node.replica.request.CommandRouter;
import dev.troth.node.replica.request.HeightWaiters;
import dev.troth.node.replica.request.QueryScheduler;
import dev.troth.node.replication.RaftReplicatedLog;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.OffloadSettings;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.runtime.Stages;
import dev.troth.node.transfer.StateInstaller;
import dev.troth.node.transfer.StateTransfer;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockSignature;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.CommandTraffic;
import dev.troth.proto.DeclareDiskIntactRequest;
import dev.troth.proto.Federation;
import dev.troth.proto.ForwardedBatches;
import dev.troth.proto.KeySet;
import dev.troth.proto.KeySetTraffic;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.RefusedBatches;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RulesTraffic;
import dev.troth.proto.Token;
import dev.troth.proto.TransferRequest;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of an organization. This class connects the parts and routes their messages; {@link #publishBlock} is the
 * only point at which a block's results leave the pipeline.
 */
public final class Replica implements ReplicaService {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final ReplicaConfig config;
    private final Stages stages;
    private final StateTransfer stateTransfer;
    private final StateStore store;
    private final BlockExecutor executor;
    private final GroupMesh links;
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final BlockTransferClient transfers;
    private final BlockArchive archive;
    private final ArchiveRepair repair;
    private final BlockRebuilder rebuilder;
    private final ArchiveScrubber scrubber;
    private final ArchivedHistory history;
    private final InitialArchiveCheck archiveCheck;
    private final CheckpointWriter checkpoints;
    private final PeerStreams peers;
    private final BlockSigner signer;
    private final Certifier certifier;
    private final CertificateFetcher certificates;
    private final RulesActivator activator;
    private final MemorySettingPoller memorySetting;
    private final StageTimer timer;
    private final BlockProposer proposer;
    private final ExecutionPipeline pipeline;
    private final CommandRouter router;
    private final HeightWaiters waiters;
    private final QueryScheduler queryScheduler;
    private final ProgressMonitor progress;
    private final Readiness readiness;
    private final OverdueEffectDecliner overdueEffects;
    private final OutcomeForwarder outcomeForwarder;
    private final DayDriver dayDriver;
    private final KeySetGuard keySetGuard;
    private final TokenLookup tokenLookup;
    private final MembershipProver membership;
    private final RecoveryOverrides declarations;
    private final SnapshotCheck snapshotCheck;
    private final long initialCertifiedHeight;
    private final List<BlockListener> listeners = new ArrayList<>();
    private volatile @Nullable SpareBlockCopier spareCopier;
    /** Confined to the publish executor. */
    private boolean isLogMirrored;

    /** Loads the last checkpoint. Nothing runs until {@link #start}. */
    public Replica(Environment environment, ReplicaConfig config) {
        this.environment = environment;
        this.config = config;
        String replicaId = config.replicaId();
        KeySet initialKeySet = config.getInitialKeySet();
        stages = Stages.create(environment);

        links = new GroupMesh(environment, config.organizationId(), replicaId, initialKeySet);
        stateTransfer = new StateTransfer(
                environment,
                links,
                config.federation(),
                config.organizationId(),
                /* minSkippedBlockCount= */ config.logOptions().snapshotInterval() / 4);
        store = stateTransfer.getStore();
        executor = BlockExecutor.load(store, new HeapBudget(environment.getMaxHeapBytes()).getMaxChargedBytes());
        log = new RaftReplicatedLog(environment, links, replicaId, initialKeySet, config.logOptions());
        clock = new GroupClock(environment, links, replicaId, initialKeySet);
        transfers = new BlockTransferClient(environment, links, links::getConnectedReplicaIds);
        archive =
                BlockArchive.open(environment.openDisk(BlockArchive.DIRECTORY_NAME), environment.getBlocksPerSegment());
        OffloadSettings offload = environment.getOffloadSettings();
        if (offload != null) {
            archive.setStore(offload.store());
        }
        repair = new ArchiveRepair(archive, stages.archive(), transfers);
        scrubber = new ArchiveScrubber(environment, replicaId, archive, stages.archive(), repair, log);
        history = new ArchivedHistory(
                archive,
                stages.archive(),
                () -> environment.createExecutor("history-read"),
                repair,
                executor.getLoadedChainState(),
                log::setArchivedHeight);
        archiveCheck = new InitialArchiveCheck(history, log, transfers);
        signer = new BlockSigner(replicaId, config.signingKeys());
        rebuilder = new BlockRebuilder(
                environment,
                history,
                repair,
                log,
                transfers,
                signer,
                new HeapBudget(environment.getMaxHeapBytes()).getMaxChargedBytes());
        checkpoints = new CheckpointWriter(environment, stages, stateTransfer, history);
        peers = new PeerStreams(
                environment,
                config.organizationId(),
                replicaId,
                config.federation(),
                links,
                history,
                store,
                config.signingKeys());
        var barrier = new EpochEndBarrier(stages.publish(), history, this::publishBlock);
        certifier = new Certifier(stages.publish(), links, signer, executor.getLoadedHeight(), barrier::onCertified);
        certificates = new CertificateFetcher(certifier, transfers, history);
        activator = new RulesActivator(
                replicaId, config.maxRules(), links, environment::getMonotonicNanos, this::listMemberIds);
        memorySetting = new MemorySettingPoller(
                replicaId, config.pledgeMemoryGib(), links, environment::getMonotonicNanos, this::listMemberIds);
        timer = new StageTimer(environment::getMonotonicNanos);
        var solver = new BackgroundSolver(environment.createExecutor("solve"));
        proposer = new BlockProposer(
                environment,
                stages.propose(),
                config,
                log,
                clock,
                peers,
                checkpoints,
                activator,
                memorySetting,
                timer,
                solver,
                executor,
                archive.getHeight());
        router = new CommandRouter(
                environment::getMonotonicNanos,
                environment.getRandom().nextLong(),
                stages.publish(),
                replicaId,
                this::forwardCommands);
        queryScheduler = new QueryScheduler(stages.fold(), environment::getMonotonicNanos);
        waiters = new HeightWaiters(environment, executor.getLoadedHeight());
        progress = new ProgressMonitor(environment, replicaId, stages, log, clock, history::getCertifiedHeight);
        readiness = new Readiness(
                replicaId,
                initialKeySet,
                stages.publish(),
                log,
                clock,
                history,
                signer,
                repair,
                scrubber,
                archiveCheck,
                progress,
                peers::getMaxReportedHeight,
                peers::describeDispute,
                stateTransfer::isCopyingHistory,
                executor.getLoadedLeaderTerm());
        overdueEffects =
                new OverdueEffectDecliner(environment, replicaId, stages.publish(), links, clock, readiness, router);
        outcomeForwarder = new OutcomeForwarder(
                stages.publish(),
                stages.archive(),
                history,
                router,
                () -> replicaId.equals(log.getStatus().leaderId()));
        dayDriver = new DayDriver(
                environment,
                stages.publish(),
                router::submit,
                () -> replicaId.equals(log.getStatus().leaderId()));
        pipeline = new ExecutionPipeline(
                stages,
                new BlockSource(history, log, transfers),
                stateTransfer,
                executor,
                certifier,
                checkpoints,
                timer,
                solver,
                dayDriver,
                overdueEffects::inspectBlock,
                proposer::onSealed);
        keySetGuard = new KeySetGuard(replicaId, stages.publish(), links, signer, waiters, readiness::isCaughtUp);
        tokenLookup = new TokenLookup(stages.publish(), links);
        membership = new MembershipProver(
                environment.createExecutor("membership"),
                links,
                signer,
                nonce -> new MembershipChallenge(config.federation().getId(), config.organizationId(), nonce),
                () -> history.getKeyHistory(config.organizationId()));
        initialCertifiedHeight = Math.max(archive.getHeight(), executor.getLoadedHeight());
        snapshotCheck = new SnapshotCheck(peers, log);
        declarations = new RecoveryOverrides(
                environment.openDisk(RecoveryOverrides.DIRECTORY_NAME),
                environment.getRandom(),
                replicaId,
                log,
                new SiteRecovery(config.federation(), history, initialCertifiedHeight, peers, log, snapshotCheck),
                router,
                stages.publish());
        peers.setHistoryStatus(readiness::getHistoryStatus);
        peers.setTerms(log::getInitialTerm, () -> log.getStatus().term(), log::getHandshakeTerm);
        peers.setContacts(config.peerContacts());
        peers.subscribeToFailureNotices();
        // Two groups that restart together answer each other's rollback checks before either allows reads.
        peers.setReadBarrier(() -> guardRead(readiness.isCurrent(), () -> waitForReadHeight(/* stale= */ false)));
        addListener(peers);
    }

    public ReplicaConfig getConfig() {
        return config;
    }

    public StageTimer getStageTimer() {
        return timer;
    }

    public int getOffloadedSegmentCount() {
        return archive.getOffloadedSegmentCount();
    }

    /** Returns whether a read of the store's history can block on another replica. */
    public boolean isCopyingHistory() {
        return stateTransfer.isCopyingHistory();
    }

    public StateReader getStateReader() {
        return store;
    }

    /** Call it before {@link #start}. A {@link Projection} is also stored with each checkpoint. */
    public void addListener(BlockListener listener) {
        listeners.add(listener);
        if (listener instanceof Projection projection) {
            checkpoints.addProjection(projection);
        }
    }

    /** Call it before {@link #start}. {@code finder} takes the hash of a secret, and answers the other replicas' {@link #findRemoteToken}. */
    public void setTokenFinder(Function<ByteString, Optional<Token>> finder) {
        tokenLookup.setLocalFinder(finder);
    }

    public void start() {
        SerialExecutor transferExecutor = environment.createExecutor("transfer");
        BlockTransferServer transferServer =
                new BlockTransferServer(transferExecutor, links, history, log, certifier, rebuilder);
        Supplier<BiConsumer<String, TransferRequest>> offloadedBlockServer =
                Suppliers.memoize(this::createOffloadedBlockServer);
        registerHandler(GroupChannel.CERTIFICATION, BlockSignature.parser(), Runnable::run, (senderId, message) -> {
            if (message.hasUnsignedUntilMillis()) {
                stages.publish().execute(() -> overdueEffects.onReport(senderId, message));
            } else {
                certifier.onSignature(message);
                rebuilder.onSignature(message);
            }
        });
        var keyHistory = new KeyHistoryExchange(
                config.federation().getId(), config.organizationId(), links, history::getKeyHistory);
        links.setStaleRevocationListener(
                (receiverId, epoch) -> transferExecutor.execute(() -> keyHistory.sendEpochEnds(receiverId, epoch)));
        links.register(GroupChannel.MEMBERSHIP, membership::receiveTraffic);
        links.register(GroupChannel.KEY_HISTORY, keyHistory::receiveEpochEnd);
        registerHandler(GroupChannel.KEY_SET, KeySetTraffic.parser(), stages.publish(), (senderId, traffic) -> {
            if (traffic.hasTokenLookup()) {
                tokenLookup.onTraffic(senderId, traffic.getTokenLookup());
            } else {
                keySetGuard.onTraffic(senderId, traffic);
            }
        });
        registerHandler(GroupChannel.RULES, RulesTraffic.parser(), stages.propose(), (senderId, traffic) -> {
            if (traffic.getPledgeMemoryGib() == 0) {
                activator.onTraffic(senderId, traffic);
            } else {
                memorySetting.onTraffic(senderId, traffic);
            }
        });
        registerHandler(GroupChannel.COMMANDS, CommandTraffic.parser(), Runnable::run, this::onCommandTraffic);
        registerHandler(
                GroupChannel.BLOCK_TRANSFER, TransferTraffic.parser(), transferExecutor, (senderId, traffic) -> {
                    if (traffic.hasRequest()
                            && history.isOffloaded(traffic.getRequest().getFirstHeight())) {
                        offloadedBlockServer.get().accept(senderId, traffic.getRequest());
                    } else if (traffic.hasRequest()) {
                        transferServer.serve(senderId, traffic.getRequest());
                    } else {
                        onTransferResponse(senderId, transfers.onResponse(senderId, traffic.getResponse()));
                    }
                });

        ChainState loadedState = executor.getLoadedChainState();
        trustOrganizations(loadedState == null ? config.federation() : getFederation(loadedState));
        if (loadedState != null) {
            applyKeySet(loadedState.getKeySet());
        }
        stateTransfer.start(
                loadedState, () -> history.getKeyHistory(config.organizationId()), peers::getMemberStatuses);
        // Until the spare copier has run, no archived block is known to have another copy.
        log.setRetainedHeight(1);
        log.start(new LogListener(), initialCertifiedHeight);
        history.start();
        repair.start(rebuilder::onRepairFailed);
        scrubber.start();
        startOffloader();
        spareCopier = SpareBlockCopier.start(
                environment, history, repair, log, peers::getMemberStatuses, readiness::isCaughtUp);
        clock.start();
        progress.start();
        peers.start();
        var installer = new Installer();
        pipeline.start(
                (nextHeight, availableHeight) -> stateTransfer.allowsExecution(nextHeight, availableHeight, installer));
        var formerMembers = new FormerMemberFilter(history, peers::receiveKeyHistory);
        environment
                .getNetwork()
                .listen(connection -> connection.getRemoteOrganizationId().equals(config.organizationId())
                        ? links.accept(connection)
                        : formerMembers.accept(connection, peers::accept));
        links.start();
        stages.publish().repeat(TICK_INTERVAL, formerMembers::closeRevokedConnections);
        stages.publish().repeat(TICK_INTERVAL, this::onTick);
    }

    /** Lets the group begin a history once a majority has called this, unless it is known to have one. Call it after {@link #start}. */
    public void authorizeFirstStart() {
        log.authorizeOwnFirstStart();
    }

    /** Prepares a planned stop. The future completes once this replica is not needed as the leader, or after a second. */
    public CompletableFuture<Void> drain() {
        return LeaderDrain.drain(environment.createExecutor("drain"), log, config.replicaId());
    }

    @Override
    public OptionalLong getTimeMillis() {
        return clock.getTimeMillis();
    }

    @Override
    public String getOrganizationId() {
        return config.organizationId();
    }

    @Override
    public void submit(Caller caller, List<Command> commands, CompletableFuture<List<CommandResult>> result) {
        if (readiness.isCaughtUp()
                && progress.getStallReason().isEmpty()
                && (!readiness.isDisputed() || commands.stream().allMatch(Command::hasRetireOrganization))) {
            router.submit(caller, commands, result);
            progress.getPipelineWatchdog().watchResult(result);
        } else {
            result.completeExceptionally(readiness.createRefusal());
        }
    }

    @Override
    public <T> CompletableFuture<T> read(boolean stale, Function<StateQueries, T> query) {
        record Observation<T>(T result, long height) {}
        // The fold runs ahead of certification, so the result is held until the state that it observed is certified.
        return guardRead(
                readiness.allowsReads(),
                () -> waitForReadHeight(stale)
                        .thenApplyAsync(
                                _ -> new Observation<>(
                                        query.apply(executor.getQueries()), pipeline.getExecutedHeight()),
                                queryScheduler)
                        .thenComposeAsync(
                                observation -> waiters.waitForHeight(observation.height())
                                        .thenApply(_ -> observation.result()),
                                stages.publish()));
    }

    @Override
    public <T> CompletableFuture<T> readCertified(boolean stale, Supplier<T> query) {
        return guardRead(
                readiness.allowsReads(),
                () -> waitForReadHeight(stale).thenApplyAsync(_ -> query.get(), stages.publish()));
    }

    private <T> CompletableFuture<T> guardRead(boolean isAllowed, Supplier<CompletableFuture<T>> read) {
        return isAllowed
                ? progress.getPipelineWatchdog().guardRequest(read)
                : CompletableFuture.failedFuture(readiness.createRefusal());
    }

    private CompletableFuture<Void> waitForReadHeight(boolean stale) {
        return (stale ? CompletableFuture.completedFuture(0L) : progress.requestReadHeight())
                .thenComposeAsync(waiters::waitForHeight, stages.publish());
    }

    @Override
    public CompletableFuture<Void> checkKeySet(KeySet next) {
        return read(/* stale= */ false, _ -> next)
                .thenComposeAsync(
                        _ -> keySetGuard.checkKeySet(listKeyEpochs(), history.getCertifiedHeight(), next),
                        stages.publish());
    }

    @Override
    public CompletableFuture<Optional<Token>> findRemoteToken(ByteString secretHash) {
        return CompletableFuture.completedFuture(secretHash).thenComposeAsync(tokenLookup::findToken, stages.publish());
    }

    @Override
    public CompletableFuture<MembershipProof> proveMembership(ProveMembershipRequest request) {
        return membership.proveMembership(request);
    }

    /** Returns whether the group is known to have removed this replica, and to need it no more. Thread-safe. */
    public boolean isRevoked() {
        return links.getMemberDirectory().isRevoked(config.replicaId());
    }

    /** Returns whether this replica has just started, and may be about to hear of its removal. Thread-safe. */
    public boolean isAwaitingFirstContact() {
        return links.isAwaitingFirstContact();
    }

    @Override
    public List<String> getFormerMemberIds() {
        return links.getMemberDirectory().getFormerIds();
    }

    @Override
    public ReplicaStatus getStatus() {
        List<MemberStatus> members = peers.getMemberStatuses();
        SpareBlockCopier copier = spareCopier;
        ReplicaStatus.Builder status = readiness
                .describe()
                .setOrganizationId(config.organizationId())
                .addAllPeers(peers.getPeerStatuses())
                .addAllRetirements(peers.listRetirements())
                .addAllMembers(members)
                .setCompleteCopyCount((int) members.stream()
                        .filter(member -> member.getReporting() && !member.getIncomplete())
                        .count())
                .setSpareBytes(copier == null ? 0 : copier.getSizeBytes())
                .setDamagedBlockCount(repair.getDamagedCount());
        return VersionStatus.addVersions(status, config, history.getChainState())
                .build();
    }

    @Override
    public CompletableFuture<ArchiveStatus> scrubArchive(Duration maxAge) {
        return scrubber.scrubArchive(maxAge).thenApplyAsync(Function.identity(), stages.publish());
    }

    @Override
    public boolean isServing() {
        return readiness.isServing();
    }

    @Override
    public boolean isSuspected() {
        return log.isSuspected();
    }

    @Override
    public boolean isCaughtUp() {
        return readiness.isCaughtUp();
    }

    @Override
    public boolean isReachable(String organizationId) {
        return organizationId.equals(config.organizationId()) || peers.isReachable(organizationId);
    }

    @Override
    public void requestAnnouncements(String homeId) {
        peers.requestFlush(homeId);
    }

    @Override
    public CompletableFuture<Void> declareDiskIntact(Caller caller, DeclareDiskIntactRequest request) {
        return declarations.applyDeclaration(caller, request);
    }

    @Override
    public BlockHistory getHistory() {
        return history;
    }

    private <T> void registerHandler(
            GroupChannel channel, Parser<T> parser, Executor handlerExecutor, BiConsumer<String, T> handler) {
        links.register(channel, (senderId, bytes) -> {
            T message = GroupMessages.parse(parser, senderId, bytes);
            if (message != null) {
                handlerExecutor.execute(() -> handler.accept(senderId, message));
            }
        });
    }

    private void startOffloader() {
        OffloadSettings settings = environment.getOffloadSettings();
        if (settings != null) {
            var owner = new SegmentOffloader.Owner(
                    config.federation(),
                    config.organizationId(),
                    config.replicaId(),
                    () -> config.replicaId().equals(log.getStatus().leaderId()),
                    checkpoints::getStoredHeight,
                    peers::isFullyRetired,
                    peers::listDisputedHeights);
            new SegmentOffloader(environment, settings, owner, archive, history, repair).start();
        }
    }

    /** It has an executor of its own, so that a slow store delays no request for a recent block. */
    private BiConsumer<String, TransferRequest> createOffloadedBlockServer() {
        SerialExecutor serverExecutor = environment.createExecutor("history-transfer");
        var server = new BlockTransferServer(serverExecutor, links, history, log, certifier, rebuilder);
        return (senderId, request) -> serverExecutor.execute(() -> server.serve(senderId, request));
    }

    private void publishBlock(SealedBlock sealed, Certificate certificate) {
        timer.endStage(sealed.getHeight());
        BlockStageEvent event = BlockStageEvent.beginStage("publish");
        ChainState previousState = history.getChainState();
        ChainState state = sealed.getChainState();
        CertifiedBlock block = new CertifiedBlock(
                sealed,
                certificate,
                sealed.toArchived(certificate),
                sealed.createProofs(certificate, history.getKeyHistory(config.organizationId())));
        history.append(block, pipeline::onArchived);
        if (sealed.getHeader().hasNextKeySet()) {
            applyKeySet(state.getKeySet());
        }
        if (previousState == null
                || getFederation(previousState).getOrganizationsCount()
                        != getFederation(state).getOrganizationsCount()) {
            trustOrganizations(getFederation(state));
        }
        if (!isLogMirrored && state.getRules().includes(Rules.VERSION_4)) {
            isLogMirrored = true;
            log.enableMirroring();
        }
        rebuilder.setLiveChargedBytes(block.output().chargedBytes());
        router.onCertified(block);
        listeners.forEach(listener -> listener.onCertified(block));
        proposer.onCertified(state);
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            stateTransfer.onCheckpointCertified(state, certificate);
            checkpoints.write(checkpoint, block.output().commonDeadlineMillis());
        }
        waiters.onPublished(block.height());
        readiness.onPublished(block.height(), sealed.getBlock().getLeaderTerm());
        overdueEffects.onPublished(block.height());
        outcomeForwarder.onPublished(block.output().unforwardedOutcomes());
        event.endStage(sealed.getHeight());
    }

    private void trustOrganizations(Federation admitted) {
        environment.getNetwork().setFederation(config.applyConfiguredCas(admitted));
    }

    private static Federation getFederation(ChainState state) {
        return state.getInboxState().getFederation();
    }

    private List<KeySet> listKeyEpochs() {
        return KeySets.listEpochs(config.getInitialKeySet(), history.getKeyHistory(config.organizationId()));
    }

    /** A learner is in the key set before it votes, and a former member votes for a while after it has left. */
    private Collection<String> listMemberIds() {
        Set<String> ids = new HashSet<>(log.getStatus().voterIds());
        readiness.getKeySet().getMembersList().forEach(member -> ids.add(member.getId()));
        return ids;
    }

    private void applyKeySet(KeySet keySet) {
        links.setKeySet(keySet);
        log.setKeySet(keySet);
        clock.setKeySet(keySet);
    }

    /** Without a chain state, the member statuses are those of the initial key set, whose members may have been replaced. */
    private List<MemberStatus> listHeapMembers() {
        KeySet keySet = links.getKeySet();
        return history.getChainState() == null
                        && keySet.getEpoch() > config.getInitialKeySet().getEpoch()
                ? GroupHeap.listMembersForEmptyReplica(keySet, peers.getReportedStatuses())
                : peers.getMemberStatuses();
    }

    private void onTick() {
        var groupHeap = new GroupHeap(
                config.replicaId(),
                environment.getMaxHeapBytes(),
                listHeapMembers(),
                log.getStatus().voterIds());
        groupHeap.checkOwnHeap();
        proposer.setGroupHeapBytes(groupHeap.getMajorityHeapBytes());
        overdueEffects.onTick();
        outcomeForwarder.onTick();
        dayDriver.onTick();
        router.expireRequests(links.getMaxRoundTrip(links.getConnectedReplicaIds()));
        waiters.expireWaiters();
        readiness.probeLeader();
        certificates.onTick();
        peers.setHasCompleteCopy(readiness.hasCompleteCopy());
        snapshotCheck.onTick();
        if (readiness.isCaughtUp()) {
            declarations.submitPendingBatches();
        }
    }

    private void onTransferResponse(String senderId, TransferResponse response) {
        switch (response.getRequest().getPurpose()) {
            case TRANSFER_PURPOSE_CERTIFY ->
                stages.publish().execute(() -> {
                    archiveCheck.onResponse(senderId, response);
                    certificates.onResponse(response);
                });
            case TRANSFER_PURPOSE_EXECUTE -> {
                pipeline.onFetchResponse(response);
                rebuilder.onFetchResponse(response);
            }
            case TRANSFER_PURPOSE_REPAIR -> {
                repair.onResponse(
                        response,
                        new SkippedBlockVerifier(
                                history,
                                config.federation().getId(),
                                config.organizationId(),
                                config.getInitialKeySet()));
                new CertificateRecovery(history, rebuilder, certifier, config.getInitialKeySet())
                        .onRepairResponse(response);
            }
            case TRANSFER_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> {}
        }
    }

    private void forwardCommands(String leaderId, ForwardedBatches batches) {
        sendCommandTraffic(
                leaderId, CommandTraffic.newBuilder().setForwarded(batches).build());
    }

    private void sendCommandTraffic(String replicaId, CommandTraffic traffic) {
        if (replicaId.equals(config.replicaId())) {
            onCommandTraffic(replicaId, traffic);
        } else {
            links.send(replicaId, GroupChannel.COMMANDS, traffic.toByteString());
        }
    }

    /** Any thread may call this. */
    private void onCommandTraffic(String senderId, CommandTraffic traffic) {
        if (traffic.hasRefused()) {
            stages.publish().execute(() -> router.onRefused(traffic.getRefused()));
        } else if (!proposer.offerCommands(traffic.getForwarded())) {
            RefusedBatches refused = RefusedBatches.newBuilder()
                    .setOrigin(traffic.getForwarded().getOrigin())
                    .addAllRequestNumbers(traffic.getForwarded().getRequestNumbersList())
                    .build();
            sendCommandTraffic(
                    senderId, CommandTraffic.newBuilder().setRefused(refused).build());
        }
    }

    private final class Installer implements StateInstaller {
        /** A process that has answered nothing has no command, read or subscription that a skipped block could complete. */
        @Override
        public boolean canSkipBlocks() {
            return config.maxRules().has(Feature.LIVE_STATE_DIGEST)
                    && !readiness.hasCaughtUpOnce()
                    && !peers.hasUnresolvedConflicts();
        }

        @Override
        public void tryInstall(
                long height, List<Certificate> keyHistory, Runnable storeWriter, Consumer<Boolean> resultListener) {
            stages.publish().execute(() -> {
                if (!canSkipBlocks() || !archiveCheck.confirmBlocksUpTo(height) || !pipeline.canSkipTo(height)) {
                    resultListener.accept(false);
                    return;
                }
                readiness.requireHeightAbove(height);
                stages.archive().execute(() -> {
                    history.skipTo(height);
                    storeWriter.run();
                    resultListener.accept(true);
                    pipeline.skipTo(height, state -> publishState(state, keyHistory), stateTransfer::resumeExecution);
                });
            });
        }

        private void publishState(ChainState state, List<Certificate> keyHistory) {
            history.installState(state, keyHistory);
            trustOrganizations(getFederation(state));
            listKeyEpochs().forEach(Replica.this::applyKeySet);
            listeners.forEach(listener -> listener.onStateInstalled(state));
        }
    }

    private final class LogListener implements ReplicatedLog.Listener {
        @Override
        public void onReceived(ByteString block) {
            peers.verifyAhead(block);
        }

        @Override
        public @Nullable ByteString readArchivedBlock(long height) {
            ArchivedBlock archived = history.findBlock(height);
            return archived == null ? null : archived.getBlock();
        }

        @Override
        public long readLeaderTerm(long height) {
            Block block = findParsedBlock(height);
            return block == null ? 0 : block.getLeaderTerm();
        }

        @Override
        public long readTimeMillis(long height) {
            Block block = findParsedBlock(height);
            return block == null ? 0 : block.getTimeMillis();
        }

        private @Nullable Block findParsedBlock(long height) {
            ArchivedBlock archived = history.findBlock(height);
            return archived == null
                    ? null
                    : GroupMessages.parse(Block.parser(), config.replicaId(), archived.getBlock());
        }

        @Override
        public boolean hasSigningKey(KeySet keySet) {
            return signer.canSign(keySet.getMembersList());
        }

        @Override
        public long getExecutedHeight() {
            return pipeline.getExecutedHeight();
        }

        @Override
        public void onMembersFailed(List<String> failedIds) {
            peers.setFailedMemberIds(failedIds);
        }

        @Override
        public void onCommitted(long height) {
            pipeline.onCommitted(height);
        }

        @Override
        public void onLeaderChanged(long term, @Nullable String leaderId) {
            stages.propose().execute(() -> proposer.onLeaderChanged(term));
            stages.publish().execute(() -> {
                router.onLeaderChanged(term, leaderId);
                readiness.probeLeader();
            });
        }

        @Override
        public void onLeading(long term, long committedHeight) {
            stages.propose().execute(() -> proposer.onLeading(term, committedHeight));
        }
    }
}
