package dev.troth.node.transfer;

import dev.troth.core.rules.Feature;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replication.LogOptions;
import dev.troth.node.replication.LogStatus;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Federation;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.SourceProbe;
import dev.troth.proto.SourceReport;
import dev.troth.proto.StateTraffic;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this replica copies another's state instead of executing the blocks that it lacks, and serves its own.
 *
 * <p>A verified copy is installed by a restart, so nothing else in the replica sees its state jump. The restart recovers the
 * log as every start does, and therefore waits until the other replicas would answer that recovery.
 */
public final class StateTransfer implements BlockListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
    /** Executing a history takes about this many times as long as copying its state (journal/state-transfer.md). */
    private static final int EXECUTION_COST_RATIO = 16;
    /** The least lag that is worth a restart, in snapshot intervals of the log. */
    private static final int MIN_LAG_INTERVALS = 8;
    /** The same for a replica that lacks most of the history, and so has little state to load again. */
    private static final int MIN_EMPTY_LAG_INTERVALS = 2;

    /**
     * The replica, as a transfer sees it.
     *
     * @param storeExecutor runs every write to the store
     * @param storedHeight the last checkpoint in the store
     * @param requestCheckpoint makes this replica, if it leads, propose a checkpoint block above the given height
     */
    public record Host(
            Federation federation,
            String organizationId,
            LogOptions logOptions,
            BlockHistory history,
            Supplier<LogStatus> logStatus,
            Supplier<Collection<String>> otherMemberIds,
            Executor storeExecutor,
            LongSupplier storedHeight,
            LongConsumer requestCheckpoint) {}

    private final Environment environment;
    private final GroupLinks links;
    private final Host host;
    private final SerialExecutor executor;
    private final SnapshotServer server;
    private final SourceTable sources;
    private final TransferAttempt.Context attemptContext;

    private @Nullable TransferAttempt attempt;
    private boolean probed;
    /** False until the other replicas have had a tick to answer a probe. */
    private volatile boolean copyUnavailable;

    private volatile String progress = "";

    public StateTransfer(Environment environment, GroupLinks links, Host host) {
        this.environment = environment;
        this.links = links;
        this.host = host;
        executor = environment.createExecutor("state-transfer");
        server = new SnapshotServer(environment, executor, links, host);
        sources = new SourceTable(environment::getMonotonicNanos);
        attemptContext = new TransferAttempt.Context(
                environment,
                executor,
                environment.createExecutor("state-verification"),
                links,
                new CopyVerifier(host.federation(), host.organizationId(), environment.getRandom()),
                host.logOptions().batchBytes() / 4,
                this::advanceAttempt);
    }

    /** Call it before the links start. */
    public void start() {
        GroupMessages.registerHandler(
                links, GroupChannel.STATE_TRANSFER, StateTraffic.parser(), executor, this::onTraffic);
        executor.repeat(TICK_INTERVAL, this::onTick);
    }

    /** Returns whether a copy is expected to replace the state, so that executing blocks would only slow it down. */
    public boolean isReplacingExecution() {
        return !copyUnavailable && isWorthCopying(host.logStatus().get().committedHeight());
    }

    /** Returns an empty string if this replica is not receiving a state. */
    public String describeProgress() {
        return progress;
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        if (block.sealed().getCheckpoint() != null
                && block.sealed().getChainState().getRules().has(Feature.WHOLE_STATE_DIGEST)) {
            executor.execute(() -> server.onCheckpointCertified(block.height(), block.certificate()));
        }
    }

    private void onTraffic(String senderId, StateTraffic traffic) {
        switch (traffic.getKindCase()) {
            case PROBE -> sendReport(senderId);
            case SNAPSHOT_REQUEST -> server.onSnapshotRequest(senderId, traffic.getSnapshotRequest());
            case CHUNK_REQUEST -> server.onChunkRequest(senderId, traffic.getChunkRequest());
            case CHECKPOINT_AFTER_HEIGHT -> host.requestCheckpoint().accept(traffic.getCheckpointAfterHeight());
            case REPORT -> {
                sources.addReport(senderId, traffic.getReport());
                if (allowsRecovery()) {
                    startAttempt();
                }
            }
            case MANIFEST, CHUNK -> {
                if (attempt != null && attempt.getSourceId().equals(senderId)) {
                    attempt.onTraffic(traffic);
                }
            }
            case KIND_NOT_SET -> {}
        }
    }

    private void sendReport(String replicaId) {
        SourceReport.Builder report = SourceReport.newBuilder()
                .setSnapshotHeight(server.getSnapshotHeight())
                .setRecovered(host.logStatus().get().role() != ReplicaRole.REPLICA_ROLE_RECOVERING);
        links.send(
                replicaId,
                GroupChannel.STATE_TRANSFER,
                StateTraffic.newBuilder().setReport(report).build().toByteString());
    }

    private void onTick() {
        server.deleteIdleSnapshot();
        if (attempt != null) {
            attempt.onTick();
        } else if (probed) {
            startAttempt();
        }
        advanceAttempt();
        probed = attempt != null || isWorthCopying(host.logStatus().get().committedHeight());
        if (probed) {
            links.broadcast(
                    GroupChannel.STATE_TRANSFER,
                    StateTraffic.newBuilder()
                            .setProbe(SourceProbe.getDefaultInstance())
                            .build()
                            .toByteString());
        }
    }

    private void startAttempt() {
        LogStatus log = host.logStatus().get();
        if (attempt == null && isWorthCopying(log.committedHeight())) {
            long minHeight = (host.history().getCertifiedHeight() + log.committedHeight()) / 2;
            sources.selectSource(minHeight, log.leaderId()).ifPresent(sourceId -> {
                LOGGER.info(
                        "Copying the state of {}: certified_height={} committed_height={}",
                        sourceId,
                        host.history().getCertifiedHeight(),
                        log.committedHeight());
                attempt = new TransferAttempt(attemptContext, sourceId, minHeight);
                advanceAttempt();
            });
        }
    }

    private void advanceAttempt() {
        if (attempt != null && attempt.getPhase() != TransferAttempt.Phase.VERIFYING) {
            if (attempt.getPhase() == TransferAttempt.Phase.FAILED) {
                LOGGER.warn("This replica {}", attempt.describe());
                sources.recordFailure(attempt.getSourceId());
                attempt.deleteCopy();
                attempt = null;
                startAttempt();
            } else if (attempt.getHeight() > 0
                    && attempt.getHeight() <= host.history().getCertifiedHeight()) {
                attempt.deleteCopy();
                attempt = null;
            } else if (attempt.getPhase() == TransferAttempt.Phase.VERIFIED && mayRestart()) {
                LOGGER.info(
                        "Restarting with the verified state of {}: height={}",
                        attempt.getSourceId(),
                        attempt.getHeight());
                environment.getStateCopies().restartReplica();
            }
        }
        boolean installable = attempt != null
                && (attempt.getPhase() == TransferAttempt.Phase.VERIFIED ? mayRestart() : allowsRecovery());
        copyUnavailable = probed && !installable;
        progress = attempt == null ? "" : attempt.describe();
    }

    private boolean isWorthCopying(long height) {
        long lag = height - host.history().getCertifiedHeight();
        long minLagIntervals = lag > height / 2 ? MIN_EMPTY_LAG_INTERVALS : MIN_LAG_INTERVALS;
        return lag >= Math.max(minLagIntervals * host.logOptions().snapshotInterval(), height / EXECUTION_COST_RATIO);
    }

    private boolean mayRestart() {
        return host.logStatus().get().role() == ReplicaRole.REPLICA_ROLE_FOLLOWER && allowsRecovery();
    }

    private boolean allowsRecovery() {
        return sources.allowsRecovery(host.otherMemberIds().get());
    }
}
