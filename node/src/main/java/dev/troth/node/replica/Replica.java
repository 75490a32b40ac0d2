package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.block.ChainState;
import dev.troth.core.block.Checkpoint;
import dev.troth.core.block.SealedBlock;
import dev.troth.core.store.StateReader;
import dev.troth.core.store.StateStore;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.StateQueries;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.history.Projection;
import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replication.RaftReplicatedLog;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.node.transfer.StateTransfer;
import dev.troth.proto.ArchiveStatus;
import dev.troth.proto.BlockSignature;
import dev.troth.proto.Caller;
import dev.troth.proto.Certificate;
import dev.troth.proto.Command;
import dev.troth.proto.ImportSliceRequest;
import dev.troth.proto.KeySet;
import dev.troth.proto.KeySetTraffic;
import dev.troth.proto.OperatorAction;
import dev.troth.proto.RefusedBatches;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.RulesTraffic;
import dev.troth.proto.TransferResponse;
import dev.troth.proto.TransferTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects the parts of one replica. A block's results leave the pipeline only in {@link #publishBlock}. */
public final class Replica implements ReplicaService {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final ReplicaConfig config;
    private final Stages stages;
    private final StateStore store;
    private final BlockExecutor executor;
    private final GroupMesh links;
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final BlockTransferClient transfers;
    private final BlockStorage blocks;
    private final ArchivedHistory history;
    private final MembershipTracker membership;
    private final CheckpointWriter checkpoints;
    private final PeerStreams peers;
    private final Certifier certifier;
    private final CertificateFetcher certificates;
    private final RulesActivator activator;
    private final StageTimer timer;
    private final BlockProposer proposer;
    private final StateTransfer stateTransfer;
    private final ExecutionPipeline pipeline;
    private final CommandRouter router;
    private final HeightWaiters waiters;
    private final CertifiedReads reads;
    private final Readiness readiness;
    private final KeySetGuard keySetGuard;
    private final List<BlockListener> listeners = new ArrayList<>();

    /** Begins to load the last checkpoint. Nothing else runs until {@link #start}. */
    public Replica(Environment environment, ReplicaConfig config) {
        this.environment = environment;
        this.config = config;
        String replicaId = config.replicaId();
        KeySet initialKeySet = config.getInitialKeySet();
        stages = Stages.create(environment);
        store = environment.openStateStore();
        executor = BlockExecutor.open(store, environment.createExecutor("home"));
        stages.prepare().execute(executor::loadActors);
        links = new GroupMesh(environment, config.organizationId(), replicaId, initialKeySet);
        log = new RaftReplicatedLog(environment, links, replicaId, initialKeySet, config.logOptions());
        clock = new GroupClock(environment, links, replicaId, initialKeySet);
        transfers = new BlockTransferClient(environment, links, links::getConnectedReplicaIds);
        blocks = BlockStorage.open(environment, config, stages.archive(), links, log, executor.getLoadedChainState());
        history = blocks.history();
        membership = new MembershipTracker(config, environment.getNetwork(), links, log, clock, history);
        checkpoints = new CheckpointWriter(stages, store, history);
        peers = new PeerStreams(
                environment,
                config.organizationId(),
                replicaId,
                config.federation(),
                links,
                history,
                store,
                config.signingKeys());
        BlockSigner signer = new BlockSigner(config);
        certifier = new Certifier(stages.publish(), links, signer, executor.getLoadedHeight(), this::publishBlock);
        certificates = new CertificateFetcher(certifier, transfers, history);
        activator = new RulesActivator(
                replicaId, config.maxRules(), links, environment::getMonotonicNanos, membership::listMemberIds);
        timer = new StageTimer(environment::getMonotonicNanos);
        proposer = new BlockProposer(
                environment,
                stages.propose(),
                config,
                log,
                clock,
                peers,
                checkpoints,
                activator,
                timer,
                executor,
                blocks.archive().getHeight());
        stateTransfer = new StateTransfer(environment, links, createTransferHost());
        pipeline = new ExecutionPipeline(
                stages,
                new BlockSource(history, log, transfers, stateTransfer::isReplacingExecution),
                executor,
                certifier,
                checkpoints,
                timer,
                (block, timers) -> {
                    log.setExecutedHeight(block.getHeight());
                    proposer.onSealed(block, timers);
                });
        var forwarder = new CommandForwarder(replicaId, links, proposer, this::onCommandsRefused);
        router = new CommandRouter(
                environment::getMonotonicNanos,
                environment.getRandom().nextLong(),
                stages.publish(),
                replicaId,
                forwarder::forwardCommands);
        waiters = new HeightWaiters(environment, executor.getLoadedHeight());
        reads = new CertifiedReads(stages, log, executor, pipeline, waiters);
        readiness = new Readiness(
                config,
                stages.publish(),
                log,
                clock,
                history,
                signer,
                blocks.repair(),
                stateTransfer,
                executor::hasLoadedActors);
        keySetGuard = new KeySetGuard(replicaId, stages.publish(), links, signer, readiness::isCaughtUp);
        addListener(peers);
        addListener(stateTransfer);
        log.getHealth().setListener(peers::setUnavailableReplicas);
    }

    public ReplicaConfig getConfig() {
        return config;
    }

    public StageTimer getStageTimer() {
        return timer;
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

    public void start() {
        SerialExecutor transferExecutor = environment.createExecutor("transfer");
        BlockTransferServer transferServer = new BlockTransferServer(links, history, log);
        GroupMessages.registerHandler(
                links,
                GroupChannel.CERTIFICATION,
                BlockSignature.parser(),
                Runnable::run,
                (_, signature) -> certifier.onSignature(signature));
        GroupMessages.registerHandler(
                links, GroupChannel.KEY_SET, KeySetTraffic.parser(), stages.publish(), keySetGuard::onTraffic);
        GroupMessages.registerHandler(
                links, GroupChannel.RULES, RulesTraffic.parser(), stages.propose(), activator::onTraffic);
        GroupMessages.registerHandler(
                links, GroupChannel.BLOCK_TRANSFER, TransferTraffic.parser(), transferExecutor, (senderId, traffic) -> {
                    if (traffic.hasRequest()) {
                        transferServer.serve(senderId, traffic.getRequest());
                    } else {
                        onTransferResponse(traffic.getResponse());
                    }
                });

        membership.applyLoadedState();
        log.setExecutedHeight(executor.getLoadedHeight());
        log.start(new LogListener(), executor.getLoadedHeight() > 0 || history.hasBlock(1));
        blocks.start();
        stateTransfer.start();
        clock.start();
        peers.start();
        pipeline.start();
        var formerMembers = new FormerMemberFilter(history);
        environment
                .getNetwork()
                .listen(connection -> connection.getRemoteOrganizationId().equals(config.organizationId())
                        ? links.accept(connection)
                        : formerMembers.accept(connection, peers::accept));
        links.start();
        stages.publish().repeat(TICK_INTERVAL, formerMembers::closeRevokedConnections);
        stages.publish().repeat(TICK_INTERVAL, this::onTick);
    }

    /** Hands all work to the other replicas and stores nothing. End the process once the result completes. */
    public CompletableFuture<Void> drain() {
        return readiness.drain();
    }

    @Override
    public String getOrganizationId() {
        return config.organizationId();
    }

    @Override
    public void submit(Caller caller, List<Command> commands, CompletableFuture<List<CommandResult>> result) {
        if (readiness.isCaughtUp()) {
            router.submit(caller, commands, result);
        } else {
            result.completeExceptionally(readiness.createRefusal());
        }
    }

    @Override
    public <T> CompletableFuture<T> read(boolean stale, Function<StateQueries, T> query) {
        if (!readiness.isCaughtUp()) {
            return CompletableFuture.failedFuture(readiness.createRefusal());
        }
        return reads.read(stale, query);
    }

    @Override
    public CompletableFuture<Void> checkKeySet(KeySet next) {
        return read(/* stale= */ false, _ -> next)
                .thenComposeAsync(_ -> keySetGuard.checkKeySet(membership.listKeyEpochs(), next), stages.publish());
    }

    @Override
    public ReplicaStatus getStatus() {
        ReplicaStatus.Builder status = readiness
                .describe()
                .addAllPeers(peers.getPeerStatuses())
                .addAllRetiredPeerIds(peers.getRetiredIds())
                .addAllMembers(peers.getMemberStatuses());
        return VersionStatus.addVersions(status, config, history.getChainState())
                .build();
    }

    @Override
    public CompletableFuture<ArchiveStatus> scrubArchive(Duration maxAge) {
        return blocks.scrubber().scrubArchive(maxAge).thenApplyAsync(Function.identity(), stages.publish());
    }

    @Override
    public boolean isServing() {
        return readiness.isServing();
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
    public CompletableFuture<Void> importSlice(ImportSliceRequest part) {
        return peers.importSlice(part);
    }

    @Override
    public void requestAnnouncements(String homeId) {
        peers.requestFlush(homeId);
    }

    @Override
    public CompletableFuture<Void> declareDiskIntact(Caller caller, String reason) {
        log.declareDiskIntact();
        OperatorAction action = OperatorAction.newBuilder()
                .setReplicaId(config.replicaId())
                .setAction("declare-disk-intact")
                .setReason(reason)
                .build();
        CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
        router.submit(
                caller,
                List.of(Command.newBuilder().setRecordOperatorAction(action).build()),
                result);
        return result.thenAccept(_ -> {});
    }

    @Override
    public BlockHistory getHistory() {
        return history;
    }

    private StateTransfer.Host createTransferHost() {
        return new StateTransfer.Host(
                config.federation(),
                config.organizationId(),
                config.logOptions(),
                history,
                log::getStatus,
                membership::listOtherMemberIds,
                stages.checkpoint(),
                checkpoints::getStoredHeight,
                proposer::requestCheckpoint);
    }

    private void publishBlock(SealedBlock sealed, Certificate certificate) {
        timer.endStage(sealed.getHeight());
        ChainState previousState = history.getChainState();
        ChainState state = sealed.getChainState();
        CertifiedBlock block = new CertifiedBlock(
                sealed,
                certificate,
                sealed.toArchived(certificate),
                sealed.createProofs(certificate, history.getKeyHistory(config.organizationId())));
        history.append(block, pipeline::onArchived);
        membership.onPublished(previousState, sealed);
        router.onCertified(block);
        listeners.forEach(listener -> listener.onCertified(block));
        proposer.onCertified(state);
        Checkpoint checkpoint = sealed.getCheckpoint();
        if (checkpoint != null) {
            checkpoints.write(checkpoint);
        }
        waiters.onPublished(block.height());
        readiness.onPublished(block.height());
    }

    private void onTick() {
        router.expireRequests();
        waiters.expireWaiters();
        readiness.probeLeader();
        certificates.onTick();
    }

    private void onTransferResponse(TransferResponse response) {
        transfers.onResponse(response.getRequest().getPurpose(), response.getBlocksCount() > 0);
        switch (response.getRequest().getPurpose()) {
            case TRANSFER_PURPOSE_CERTIFY -> stages.publish().execute(() -> certificates.onResponse(response));
            case TRANSFER_PURPOSE_EXECUTE -> pipeline.onFetchResponse(response);
            case TRANSFER_PURPOSE_REPAIR -> blocks.repair().onResponse(response);
            case TRANSFER_PURPOSE_UNSPECIFIED, UNRECOGNIZED -> {}
        }
    }

    private void onCommandsRefused(RefusedBatches refused) {
        stages.publish().execute(() -> router.onRefused(refused));
    }

    private final class LogListener implements ReplicatedLog.Listener {
        @Override
        public void onReceived(ByteString block) {
            peers.verifyAhead(block);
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
