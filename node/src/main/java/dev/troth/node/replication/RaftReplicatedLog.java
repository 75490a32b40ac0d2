package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.troth.node.detector.FailureDetector;
import dev.troth.node.detector.MonitoredReplica;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.group.TermSource;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.DeclaredDisks;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.RaftEntry;
import dev.troth.proto.RaftEnvelope;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.StateProbe;
import dev.troth.protocol.ApiErrors;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The thread-safe interface to a {@link GroupMember}: it moves calls and messages to one executor, and reports changes. */
public final class RaftReplicatedLog implements ReplicatedLog {
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    /** Messages that arrive while this much is waiting for a stalled disk are dropped; their senders repeat them. */
    private static final long MAX_QUEUED_BYTES = 32 << 20;

    private static final int QUEUED_MESSAGE_OVERHEAD_BYTES = 256;

    private final Environment environment;
    private final GroupMesh mesh;
    private final String replicaId;
    private final KeySet initialKeySet;
    private final LogOptions options;
    private final ObservedExecutor executor;
    private final FailureDetector detector;
    private final CommittedBlocks blocks = new CommittedBlocks();
    private final ReadHeights readHeights;
    private final AtomicLong queuedBytes = new AtomicLong();

    private volatile @Nullable GroupMember member;
    private volatile @Nullable Listener listener;
    private long reportedLeadingTerm;
    private volatile long initialTerm;
    private volatile LogStatus status =
            new LogStatus(ReplicaRole.REPLICA_ROLE_RECOVERING, 0, null, 0, "reading the log from disk", List.of());

    /** @param initialKeySet the key set of epoch 0, which need not list this replica */
    public RaftReplicatedLog(Environment environment, GroupMesh mesh, String replicaId, KeySet initialKeySet) {
        this(environment, mesh, replicaId, initialKeySet, LogOptions.DEFAULT);
    }

    public RaftReplicatedLog(
            Environment environment, GroupMesh mesh, String replicaId, KeySet initialKeySet, LogOptions options) {
        this.environment = environment;
        this.mesh = mesh;
        this.replicaId = replicaId;
        this.initialKeySet = initialKeySet;
        this.options = options;
        executor = new ObservedExecutor(
                environment.createLogExecutor("raft"), environment::getMonotonicNanos, this::reportChanges);
        detector = new FailureDetector(environment, mesh, replicaId, new MonitoredLog());
        readHeights = new ReadHeights(environment, executor, mesh, replicaId, this::getParticipant);
        mesh.setDisconnectListener(senderId -> {
            detector.onDisconnected(senderId);
            executor.execute(() -> runIfParticipating(participant -> participant.onDisconnected(senderId)));
        });
        mesh.setProgressListener(peerId -> {
            detector.onLinkProgress(peerId);
            executor.execute(() -> runIfParticipating(participant -> participant.onLinkProgress(peerId)));
        });
        mesh.setTermSource(new StatusTermSource());
        register(GroupChannel.RAFT, RaftEnvelope.parser(), this::receiveEnvelope);
        register(GroupChannel.READ_INDEX, StateProbe.parser(), this::receiveReadProbe);
        register(GroupChannel.RECOVERY, StateProbe.parser(), (senderId, probe) -> {
            if (member != null) {
                member.receiveRecoveryProbe(senderId, probe);
            }
        });
    }

    @Override
    public void start(Listener logListener, long certifiedHeight) {
        // This precedes the first connection, so that a revoked replica is never trusted again after a restart.
        var membership = new MembershipStore(environment, mesh, GroupMesh.getMemberIds(initialKeySet));
        executor.execute(() -> {
            listener = logListener;
            GroupMember started = new GroupMember(
                    environment,
                    executor,
                    mesh,
                    replicaId,
                    initialKeySet,
                    options,
                    blocks,
                    membership,
                    certifiedHeight,
                    logListener::readArchivedBlock,
                    logListener::hasSigningKey);
            initialTerm = started.readInitialTerm(logListener::readLeaderTerm);
            member = started;
            executor.repeat(TICK_INTERVAL, () -> {
                readHeights.retryRounds();
                runIfParticipating(participant ->
                        participant.setAllowedLeaderDelay(Duration.ofNanos(detector.getAllowedLeaderDelayNanos())));
                started.tick();
                // A removed replica does not participate, and must know of its removal after a restart without the
                // others.
                if (mesh.getMemberDirectory().isRevoked(replicaId)
                        && membership.hasDataCopy()
                        && membership.hasHostCopy()) {
                    membership.saveMemberDirectory();
                }
            });
        });
    }

    @Override
    public void propose(long term, ByteString block) {
        detector.recordActivity();
        executor.execute(() -> runIfParticipating(participant -> participant.propose(term, block)));
    }

    @Override
    public @Nullable ByteString readBlock(long height) {
        try {
            return blocks.readBlock(height);
        } catch (RuntimeException e) {
            environment.halt(e);
            throw e;
        }
    }

    @Override
    public CompletableFuture<Long> getReadHeight() {
        return readHeights.requestHeight();
    }

    @Override
    public void setRetainedHeight(long firstHeight) {
        blocks.setRetainedHeight(firstHeight);
    }

    @Override
    public long getDiscardedHeight() {
        return blocks.getDiscardedHeight();
    }

    @Override
    public void setArchivedHeight(long height, long lastHeight) {
        blocks.setArchivedHeight(height, lastHeight);
    }

    @Override
    public void setKeySet(KeySet keySet) {
        mesh.setKeySet(keySet);
    }

    @Override
    public CompletableFuture<Void> declareDiskIntact(boolean acceptsDataLoss, Runnable beforeEffect) {
        return applyDeclaration(started -> started.getDeclarationRules().findDiskRefusal(acceptsDataLoss), started -> {
            beforeEffect.run();
            started.declareDiskIntact(Objects.requireNonNull(listener)::readLeaderTerm);
        });
    }

    @Override
    public CompletableFuture<Void> declareGroupIntact(boolean acceptsDataLoss, Runnable beforeEffect) {
        return declareDiskIntact(acceptsDataLoss, () -> {
            beforeEffect.run();
            Objects.requireNonNull(member).declareOtherDisks(DeclaredDisks.DECLARED_DISKS_KEPT);
        });
    }

    @Override
    public CompletableFuture<Optional<RemainingHistory>> checkDiskDeclaration(boolean acceptsDataLoss) {
        return applyDeclaration(started -> started.getDeclarationRules().findDiskRefusal(acceptsDataLoss), _ -> {})
                .thenApplyAsync(
                        _ -> Objects.requireNonNull(member)
                                .getDeclarationRules()
                                .findRemainingHistory(),
                        executor);
    }

    @Override
    public CompletableFuture<Boolean> followsDeclaration() {
        return CompletableFuture.supplyAsync(
                () -> Objects.requireNonNull(member).followsDeclaration(), executor);
    }

    @Override
    public CompletableFuture<Optional<String>> findConflictingReplica(BlockHeader header) {
        var result = new CompletableFuture<Optional<String>>();
        // A plain task halts the replica on a disk error, which a future's stage would capture.
        executor.execute(() -> {
            var _ = Objects.requireNonNull(member)
                    .getComparison()
                    .findConflictingReplica(header)
                    .thenAccept(result::complete);
        });
        return result;
    }

    @Override
    public CompletableFuture<Void> checkSiteRecovery() {
        return applyDeclaration(started -> started.findSiteRefusal(Map.of()), _ -> {});
    }

    @Override
    public CompletableFuture<Void> recoverSite(Map<String, BlockHeader> unarchivedHeaders, Runnable beforeEffect) {
        return applyDeclaration(started -> started.findSiteRefusal(unarchivedHeaders), started -> {
            beforeEffect.run();
            Listener archive = Objects.requireNonNull(listener);
            started.recoverSite(archive::readLeaderTerm, archive::readTimeMillis);
        });
    }

    @Override
    public CompletableFuture<Void> authorizeFirstStart(Runnable beforeEffect) {
        return applyDeclaration(started -> started.getDeclarationRules().findFirstStartRefusal(), started -> {
            beforeEffect.run();
            started.authorizeFirstStart();
        });
    }

    @Override
    public void authorizeOwnFirstStart() {
        executor.execute(() -> Objects.requireNonNull(member).authorizeOwnFirstStart());
    }

    @Override
    public void setEligibility(Eligibility eligibility) {
        blocks.setEligibility(eligibility);
    }

    @Override
    public boolean isSuspected() {
        return detector.isSelfSuspected();
    }

    @Override
    public Executor getExecutor() {
        return executor;
    }

    @Override
    public @Nullable LogVerifier createVerifier() {
        return member == null ? null : member.createVerifier();
    }

    @Override
    public void rewriteLog(Runnable onRewritten) {
        executor.execute(() -> {
            Objects.requireNonNull(member).rewriteLog();
            onRewritten.run();
        });
    }

    @Override
    public void enableMirroring() {
        executor.execute(() -> Objects.requireNonNull(member).enableMirroring());
    }

    @Override
    public void transferLeadership() {
        executor.execute(() -> runIfParticipating(RaftParticipant::transferLeadership));
    }

    @Override
    public LogStatus getStatus() {
        return status;
    }

    @Override
    public long getInitialTerm() {
        GroupMember started = member;
        return started != null && started.hasMissedSiteRecovery() ? 0 : initialTerm;
    }

    @Override
    public long getHandshakeTerm(String memberId) {
        GroupMember started = member;
        return started == null ? Long.MAX_VALUE : started.getHandshakeTerm(memberId);
    }

    private CompletableFuture<Void> applyDeclaration(
            Function<GroupMember, @Nullable String> refusalFinder, Consumer<GroupMember> effect) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        executor.execute(() -> {
            GroupMember started = Objects.requireNonNull(member);
            String refusal = started.findAbandonedDiskRefusal();
            if (refusal == null) {
                refusal = refusalFinder.apply(started);
            }
            if (refusal == null) {
                effect.accept(started);
                result.complete(null);
            } else {
                result.completeExceptionally(ApiErrors.createException(
                        ErrorCode.ERROR_CODE_INVALID_STATE,
                        "replica " + replicaId + " refuses the declaration: " + refusal));
            }
        });
        return result;
    }

    private <T> void register(GroupChannel channel, Parser<T> parser, BiConsumer<String, T> receiver) {
        mesh.register(channel, (senderId, bytes) -> {
            T message = queuedBytes.get() < MAX_QUEUED_BYTES ? GroupMessages.parse(parser, senderId, bytes) : null;
            if (message != null) {
                long size = bytes.size() + (long) QUEUED_MESSAGE_OVERHEAD_BYTES;
                queuedBytes.addAndGet(size);
                executor.execute(() -> {
                    queuedBytes.addAndGet(-size);
                    receiver.accept(senderId, message);
                });
            }
        });
    }

    private void receiveEnvelope(String senderId, RaftEnvelope envelope) {
        for (RaftEntry entry : envelope.getAppend().getEntriesList()) {
            if (listener != null && entry.hasBlock()) {
                detector.recordActivity();
                listener.onReceived(entry.getBlock().getData());
            } else if (entry.hasKeySet()) {
                mesh.setKeySet(entry.getKeySet());
            }
        }
        runIfParticipating(participant -> participant.receive(senderId, envelope));
    }

    private void receiveReadProbe(String senderId, StateProbe probe) {
        readHeights.receive(senderId, probe);
        if (probe.hasState()) {
            runIfParticipating(participant -> participant.onProbeReply(senderId));
        }
    }

    private @Nullable RaftParticipant getParticipant() {
        return member == null ? null : member.getParticipant();
    }

    private void runIfParticipating(Consumer<RaftParticipant> action) {
        RaftParticipant participant = getParticipant();
        if (participant != null) {
            action.accept(participant);
        }
    }

    private void reportChanges() {
        if (member == null || listener == null) {
            return;
        }
        member.advance();
        readHeights.answerProbes();
        LogStatus previous = status;
        LogStatus current = member.getStatus();
        status = current;
        if (current.committedHeight() > previous.committedHeight()) {
            listener.onCommitted(current.committedHeight());
        }
        if (current.term() != previous.term() || !Objects.equals(current.leaderId(), previous.leaderId())) {
            listener.onLeaderChanged(current.term(), current.leaderId());
        }
        RaftParticipant participant = member.getParticipant();
        if (participant != null && participant.isLeading() && reportedLeadingTerm != current.term()) {
            reportedLeadingTerm = current.term();
            listener.onLeading(current.term(), current.committedHeight());
        }
    }

    private final class MonitoredLog implements MonitoredReplica {
        @Override
        public State getState() {
            LogStatus current = status;
            GroupMember started = member;
            Listener startedListener = listener;
            long syncNanos = started == null ? 0 : TimeUnit.MICROSECONDS.toNanos(started.getMinSyncMicros());
            return new State(
                    current.term(),
                    replicaId.equals(current.leaderId()) ? null : current.leaderId(),
                    current.role() != ReplicaRole.REPLICA_ROLE_RECOVERING
                            && current.voterIds().contains(replicaId)
                            && blocks.getEligibility() != Eligibility.UNABLE,
                    current.committedHeight(),
                    startedListener == null ? 0 : startedListener.getExecutedHeight(),
                    syncNanos,
                    Math.max(syncNanos, executor.getTaskAgeNanos()));
        }

        @Override
        public void replaceLeader(long term) {
            executor.execute(() -> runIfParticipating(participant -> participant.replaceLeader(term)));
        }

        @Override
        public void setFailedIds(List<String> failedIds) {
            Objects.requireNonNull(listener).onMembersFailed(failedIds);
        }
    }

    private final class StatusTermSource implements TermSource {
        @Override
        public long getTerm() {
            return status.term();
        }

        /** A restored backup has no term. A group that is recovering may have to continue from it, and so needs its members. */
        @Override
        public boolean mayHaveMissedSiteRecovery(long remoteTerm) {
            LogStatus current = status;
            return GroupMember.hasSiteRecoveryBetween(remoteTerm, current.term())
                    && (remoteTerm > 0 || current.role() != ReplicaRole.REPLICA_ROLE_RECOVERING);
        }
    }
}
