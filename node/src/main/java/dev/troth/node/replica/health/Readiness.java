package dev.troth.node.replica.health;

import dev.troth.core.block.ChainState;
import dev.troth.node.clock.GroupClock;
import dev.troth.node.peer.HistoryStatus;
import dev.troth.node.replica.archive.ArchiveRepair;
import dev.troth.node.replica.archive.ArchiveScrubber;
import dev.troth.node.replica.archive.ArchivedHistory;
import dev.troth.node.replica.archive.InitialArchiveCheck;
import dev.troth.node.replica.certification.BlockSigner;
import dev.troth.node.replication.LogStatus;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.KeySet;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.ApiException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tracks whether a replica may answer, and explains why not. A replica cannot tell that its disk is old, so after every
 * start it answers nothing, stale reads included, until it has certified a height that the leader confirmed since.
 */
public final class Readiness {
    /** A replica that is further behind the log would only make its clients wait for a timeout. */
    public static final long MAX_LAG_BLOCKS = 256;

    /** Begins the {@code wait_reason} of a replica that has caught up through a state transfer. */
    public static final String COPYING_REASON = "it is copying the history from the other replicas";

    public static final String ROLLBACK_CHECK_REASON =
            "it waits for its leader's first block, before which a restarted group asks its peers for later blocks";

    private final String replicaId;
    private final KeySet initialKeySet;
    private final SerialExecutor executor;
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final ArchivedHistory history;
    private final BlockSigner signer;
    private final ArchiveRepair repair;
    private final ArchiveScrubber scrubber;
    private final InitialArchiveCheck archiveCheck;
    private final ProgressMonitor progress;
    private final LongSupplier maxReportedHeight;
    private final Supplier<String> disputeReason;
    private final BooleanSupplier isCopyingHistory;
    private volatile long requiredHeight = Long.MAX_VALUE;
    private final KnownLeaders knownLeaders = new KnownLeaders();
    private volatile long publishedHeight;
    private volatile long publishedLeaderTerm;
    private long minRequiredHeight = 1;
    private boolean probing;

    public Readiness(
            String replicaId,
            KeySet initialKeySet,
            SerialExecutor executor,
            ReplicatedLog log,
            GroupClock clock,
            ArchivedHistory history,
            BlockSigner signer,
            ArchiveRepair repair,
            ArchiveScrubber scrubber,
            InitialArchiveCheck archiveCheck,
            ProgressMonitor progress,
            LongSupplier maxReportedHeight,
            Supplier<String> disputeReason,
            BooleanSupplier isCopyingHistory,
            long loadedLeaderTerm) {
        this.publishedLeaderTerm = loadedLeaderTerm;
        this.disputeReason = disputeReason;
        this.replicaId = replicaId;
        this.initialKeySet = initialKeySet;
        this.executor = executor;
        this.log = log;
        this.clock = clock;
        this.history = history;
        this.signer = signer;
        this.repair = repair;
        this.scrubber = scrubber;
        this.archiveCheck = archiveCheck;
        this.progress = progress;
        this.maxReportedHeight = maxReportedHeight;
        this.isCopyingHistory = isCopyingHistory;
        this.publishedHeight = history.getCertifiedHeight();
    }

    /** Asks the leader for the height to catch up to, unless that is known and reads succeed. Call it on the publish executor. */
    public void probeLeader() {
        knownLeaders.recordStatus(log.getStatus());
        if ((requiredHeight != Long.MAX_VALUE && !progress.hasReadFailed())
                || probing
                || log.getStatus().leaderId() == null) {
            return;
        }
        probing = true;
        var _ = progress.requestReadHeight()
                .whenCompleteAsync(
                        (height, failure) -> {
                            probing = false;
                            if (failure == null) {
                                // An exception inside a future's stage would not halt the replica.
                                executor.execute(() -> acceptReadHeight(height));
                            }
                        },
                        executor);
    }

    private void acceptReadHeight(long height) {
        if (archiveCheck.allowsServingFrom(height)) {
            requiredHeight = Math.min(requiredHeight, Math.max(minRequiredHeight, height));
        }
    }

    public void onPublished(long height, long leaderTerm) {
        publishedLeaderTerm = leaderTerm;
        publishedHeight = height;
    }

    /** Returns whether {@code height} is known to have been committed after this process started. */
    public boolean isCommittedAfterStart(long height) {
        return height > requiredHeight;
    }

    /** Returns whether this process may have answered a request. */
    public boolean hasCaughtUpOnce() {
        return publishedHeight >= requiredHeight;
    }

    /** Thread-safe. */
    public HistoryStatus getHistoryStatus() {
        if (hasCaughtUpOnce()) {
            return HistoryStatus.CONFIRMED;
        }
        return log.getInitialTerm() == 0 ? HistoryStatus.RESTORED : HistoryStatus.UNCONFIRMED;
    }

    /** Answers nothing before a block above {@code height} is published. Call it on the publish executor, unless {@link #hasCaughtUpOnce}. */
    public void requireHeightAbove(long height) {
        minRequiredHeight = height + 1;
        if (requiredHeight < minRequiredHeight) {
            requiredHeight = minRequiredHeight;
        }
    }

    /** Returns whether this replica is known to hold the state and every block, so that another disk may be lost. */
    public boolean hasCompleteCopy() {
        return hasCaughtUpOnce() && getMissingDataReason().isEmpty();
    }

    public boolean isCaughtUp() {
        return publishedHeight >= Math.max(requiredHeight, getGroupHeight() - MAX_LAG_BLOCKS);
    }

    public boolean isCurrent() {
        return isCaughtUp() && !isDisputed();
    }

    /** After a restart of the whole group, the state may be that of snapshots until the leader has made a block. */
    public boolean allowsReads() {
        return isCurrent() && knownLeaders.includesTerm(publishedLeaderTerm);
    }

    /** Returns whether the log may be a second history. The replica then answers nothing but the retirement of a peer. */
    public boolean isDisputed() {
        return !disputeReason.get().isEmpty();
    }

    /** This replica's log knows only of the commits whose entries have reached it. */
    private long getGroupHeight() {
        return Math.max(log.getStatus().committedHeight(), maxReportedHeight.getAsLong());
    }

    /** Returns whether clients should use this replica. One with a damaged archive is not ready, but it still serves. */
    public boolean isServing() {
        return getWaitReason(log.getStatus()).isEmpty();
    }

    public ApiException createRefusal() {
        return ApiErrors.createException(
                ErrorCode.ERROR_CODE_UNAVAILABLE,
                "replica " + replicaId + " is not ready: " + getWaitReason(log.getStatus()));
    }

    public ReplicaStatus.Builder describe() {
        LogStatus logStatus = progress.isLogStalled() ? log.getStatus().withoutLeader() : log.getStatus();
        ChainState state = history.getChainState();
        String waitReason = getWaitReason(logStatus);
        if (waitReason.isEmpty()) {
            waitReason = getMissingDataReason();
        }
        if (waitReason.isEmpty()) {
            waitReason = progress.getStorageStallReason();
        }
        String leaderId = logStatus.leaderId();
        return ReplicaStatus.newBuilder()
                .setReplicaId(replicaId)
                .setRole(logStatus.role())
                .setReady(waitReason.isEmpty())
                .setWaitReason(waitReason)
                .setLeaderId(leaderId == null ? "" : leaderId)
                .setTerm(logStatus.term())
                .setCommittedHeight(logStatus.committedHeight())
                .setCertifiedHeight(publishedHeight)
                .setBlockTimeMillis(state == null ? 0 : state.getTimeMillis())
                .setClockSkewMillis(clock.getSkewMillis())
                .setKeySet(getKeySet())
                .addAllVoterIds(logStatus.voterIds());
    }

    public KeySet getKeySet() {
        ChainState state = history.getChainState();
        return state == null ? initialKeySet : state.getKeySet();
    }

    private String getMissingDataReason() {
        String lastingDamage = scrubber.describeLastingDamage();
        if (!lastingDamage.isEmpty()) {
            return lastingDamage + "; it serves meanwhile, but treat its disk as damaged, and erase no other";
        }
        if (isCopyingHistory.getAsBoolean() || history.lacksSkippedBlocks()) {
            return COPYING_REASON + ", and its archive lacks " + repair.getDamagedCount()
                    + " blocks; it votes and serves meanwhile, but erase no other disk";
        }
        Long damagedHeight = repair.findFirstDamagedHeight();
        if (damagedHeight != null) {
            return "its archive is damaged at height=" + damagedHeight + ", and it waits for another replica's"
                    + " copy; it serves meanwhile, but erase no other disk";
        }
        long discardedHeight = log.getDiscardedHeight();
        return history.getDurableHeight() >= discardedHeight
                ? ""
                : "its archive is not yet durable up to height=" + discardedHeight
                        + ", and its log lacks those blocks; it serves meanwhile, but erase no other disk";
    }

    private String getWaitReason(LogStatus logStatus) {
        if (logStatus.role() == ReplicaRole.REPLICA_ROLE_RECOVERING) {
            return logStatus.waitReason().isEmpty() ? "it is recovering its log" : logStatus.waitReason();
        }
        String stallReason = progress.getStallReason();
        if (!stallReason.isEmpty()) {
            return stallReason;
        }
        if (logStatus.leaderId() == null) {
            return "it knows of no leader, and waits for a majority of the replicas";
        }
        if (!isCaughtUp()) {
            return "it is catching up: certified_height=" + publishedHeight + " committed_height=" + getGroupHeight();
        }
        String dispute = disputeReason.get();
        if (!dispute.isEmpty()) {
            return dispute;
        }
        KeySet keySet = getKeySet();
        if (!signer.canSign(keySet.getMembersList())) {
            return "key epoch " + keySet.getEpoch() + " does not list it with a key from its signing_key_directory";
        }
        String failureReason = progress.getFailureReason();
        return failureReason.isEmpty() && !knownLeaders.includesTerm(publishedLeaderTerm)
                ? ROLLBACK_CHECK_REASON
                : failureReason;
    }
}
