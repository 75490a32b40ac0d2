package dev.troth.node.transfer;

import dev.troth.core.block.ChainState;
import dev.troth.core.digest.LivePages;
import dev.troth.core.digest.StoredSum;
import dev.troth.core.rules.Feature;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateStore;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupMesh;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.MemberStatus;
import dev.troth.proto.StateTraffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that lacks most of the history continue from the other replicas' checkpoint, and serves such replicas.
 * A transfer has four steps: collect offers, download the live state, install it, and copy the history. Execution pauses
 * while the first three make progress. If one of them fails, the replica executes blocks and tries again later. journal/state-transfer.md
 * has the reasoning.
 */
public final class StateTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(20);
    private static final Duration OFFER_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration INSTALLATION_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(1);
    private static final String CANNOT_SKIP_REASON =
            "the replica has caught up, or must compare its blocks with evidence";

    private final Environment environment;
    private final SerialExecutor executor;
    private final GroupMesh links;
    private final Federation federation;
    private final String organizationId;
    private final long minSkippedBlockCount;
    private final ReadThroughStore store;
    private final RetainedSnapshots snapshots;
    private final SourceClient client;
    private final ExecutionPause pause;

    private volatile @Nullable SourceSet sources;

    /** Stays true after an installation, of which a process has at most one. */
    private volatile boolean isAttempting;

    private volatile long nextBlockHeight;
    private volatile long availableBlockHeight;
    private volatile long nextAttemptNanos;

    private volatile ProjectionSum projections = new ProjectionSum();
    private volatile Supplier<List<MemberStatus>> memberStatuses = List::of;

    // Confined to the executor.
    private long retryDelayNanos = MIN_RETRY_DELAY.toNanos();
    private long stepStartNanos;
    private long scannedBytes;

    /** A replica that is at most {@code minSkippedBlockCount} blocks behind executes them. */
    public StateTransfer(
            Environment environment,
            GroupMesh links,
            Federation federation,
            String organizationId,
            long minSkippedBlockCount) {
        this.environment = environment;
        this.links = links;
        this.federation = federation;
        this.organizationId = organizationId;
        this.minSkippedBlockCount = minSkippedBlockCount;
        executor = environment.createExecutor("state-transfer");
        store = new ReadThroughStore(environment.openStateStore());
        snapshots = new RetainedSnapshots(store, environment::getMonotonicNanos);
        client = new SourceClient(environment, links);
        pause = new ExecutionPause(
                environment::getMonotonicNanos, () -> links.getMaxRoundTrip(listConnectedMemberIds()));
        nextAttemptNanos = environment.getMonotonicNanos();
    }

    /** Returns the store that the replica must use. A read can block on the other replicas while {@link #isCopyingHistory}. */
    public StateStore getStore() {
        return store;
    }

    public boolean isCopyingHistory() {
        return !store.isComplete();
    }

    /** Call it before the links and the execution start. {@code keyHistory} is that of this organization. */
    public void start(
            @Nullable ChainState loadedState,
            Supplier<List<Certificate>> keyHistory,
            Supplier<List<MemberStatus>> members) {
        memberStatuses = members;
        if (loadedState != null) {
            projections = ProjectionSum.loadSum(store, loadedState.getHeight());
            onCheckpointCertified(loadedState, null);
            snapshots.retainSnapshot(loadedState.getHeight());
            snapshots.restoreSnapshots(loadedState.getKeySet().getMembersList().stream()
                    .map(Member::getId)
                    .toList());
        }
        var server = new SnapshotServer(environment, links, snapshots, keyHistory, this::getCopiedHeight);
        links.register(GroupChannel.STATE_TRANSFER, (senderId, bytes) -> {
            StateTraffic traffic = GroupMessages.parse(StateTraffic.parser(), senderId, bytes);
            if (traffic != null && traffic.hasRequest()) {
                server.receiveRequest(senderId, traffic.getRequest());
            } else if (traffic != null) {
                SourceSet current = sources;
                if (current != null) {
                    current.recordResponse(senderId);
                }
                client.receiveResponse(senderId, traffic.getResponse());
            }
        });
    }

    /** Call it for each checkpoint block, before its rows are stored. */
    public void onCheckpointCertified(ChainState state, @Nullable Certificate certificate) {
        if (state.getRules().has(Feature.LIVE_STATE_DIGEST)) {
            snapshots.addCheckpoint(state.getHeight(), certificate);
        }
    }

    /** Writes the checkpoint at {@code height}. Calls must be serial. */
    public void storeCheckpoint(long height, List<EncodedRow> rows) {
        snapshots.recordChanges(rows);
        rows.forEach(row -> projections.applyChange(store, row));
        List<EncodedRow> batch = new ArrayList<>(rows);
        batch.add(projections.toRow(height));
        store.write(batch);
        snapshots.retainSnapshot(height);
        snapshots.closeExpiredSnapshots(this::mayBeCopying);
        snapshots.limitUndoLogs(environment::getUsableStateBytes);
    }

    /**
     * Returns whether the replica may execute the block at {@code nextHeight} now, and starts a transfer if that saves
     * over half of the blocks up to {@code availableHeight}. Calls must be serial.
     */
    public boolean allowsExecution(long nextHeight, long availableHeight, StateInstaller installer) {
        nextBlockHeight = nextHeight;
        availableBlockHeight = availableHeight;
        if (!isAttempting
                && availableHeight - nextHeight > Math.max(minSkippedBlockCount, nextHeight)
                && environment.getMonotonicNanos() - nextAttemptNanos >= 0
                && installer.canSkipBlocks()) {
            isAttempting = true;
            pause.renewPause();
            var offers = new OfferCollector(client, federation, organizationId);
            executor.execute(() -> beginStep(() -> collectOffers(offers, installer)));
            return false;
        }
        return !pause.isActive();
    }

    /** Blocks until the store has the pledges of the installed checkpoint's live rounds. Call it before loading that checkpoint. */
    public void fetchLivePages() {
        store.fetchRows(LivePages.listKeys(store));
    }

    /** The replica calls this when it has loaded the installed checkpoint. */
    public void resumeExecution() {
        pause.endPause();
    }

    private long getCopiedHeight() {
        SourceSet current = sources;
        return current != null && isCopyingHistory() ? current.getHeight() : 0;
    }

    private boolean mayBeCopying(String replicaId) {
        return memberStatuses.get().stream()
                .anyMatch(member ->
                        member.getReplicaId().equals(replicaId) && (!member.getReporting() || member.getIncomplete()));
    }

    /** A former member stays connected only until it is revoked, so it is no source. */
    private List<String> listConnectedMemberIds() {
        return links.getConnectedReplicaIds().stream().filter(links::isMember).toList();
    }

    private void collectOffers(OfferCollector offers, StateInstaller installer) {
        List<String> connectedIds = listConnectedMemberIds();
        offers.requestOffers(connectedIds);
        offers.retainMembers(links::isMember);
        // Their next renewal may come only after this replica has executed past that checkpoint.
        offers.visitCopiedHeights((readerId, height) -> snapshots.reserveFutureSnapshot(height, readerId));
        if (!installer.canSkipBlocks()) {
            endAttempt(CANNOT_SKIP_REASON);
            return;
        }
        if (offers.countAnswers() < links.getKeySet().getMembersCount() - 1
                && !isStepOlderThan(OFFER_TIMEOUT
                        .multipliedBy(offers.countAnswers() == 1 && connectedIds.size() > 1 ? 3 : 1)
                        .plus(links.getMaxRoundTrip(connectedIds).multipliedBy(2)))) {
            pause.endPauseIfIdle("the offer of a member");
            repeatStep(() -> collectOffers(offers, installer));
            return;
        }
        OfferCollector.Selection selection = offers.selectCheckpoint(nextBlockHeight);
        if (selection == null) {
            endAttempt("no two replicas offer the same certified checkpoint of rules version 4");
            return;
        }
        client.dropCalls();
        // After a failed copy, the next start must be able to choose another source.
        List<String> sourceIds = new ArrayList<>(selection.sourceIds());
        Collections.shuffle(sourceIds, environment.getRandom());
        var selected = new SourceSet(
                environment::getMonotonicNanos,
                client,
                this::listConnectedMemberIds,
                selection.certified().height(),
                sourceIds);
        sources = selected;
        pause.renewPause();
        LOGGER.info("Downloading the live state: height={} replicas={}", selected.getHeight(), sourceIds);
        var download = new LiveStateDownload(executor, selected, selection.certified(), selection.projectionDigest());
        downloadLiveState(new Attempt(selection, selected, download, installer));
    }

    private void downloadLiveState(Attempt attempt) {
        LiveStateDownload download = attempt.download();
        List<EncodedRow> rows = download.pollRows();
        String obstacle = findObstacle(attempt);
        if (rows != null) {
            beginStep(() -> pauseForInstallation(rows, attempt));
        } else if (obstacle != null || !download.continueDownload()) {
            download.cancel();
            endAttempt(obstacle != null ? obstacle : "no responsive source still has the live state");
        } else {
            long previousBytes = scannedBytes;
            scannedBytes = client.getScannedBytes();
            if (scannedBytes > previousBytes || links.hasInboundBacklog(download.getSourceId())) {
                pause.renewPause();
            }
            pause.endPauseIfIdle("the live state from " + download.getSourceId());
            repeatStep(() -> downloadLiveState(attempt));
        }
    }

    /** Returns why {@code attempt} can no longer install its checkpoint, or null. */
    private @Nullable String findObstacle(Attempt attempt) {
        if (!attempt.installer().canSkipBlocks()) {
            return CANNOT_SKIP_REASON;
        }
        if (nextBlockHeight > attempt.sources().getHeight()) {
            return "the execution has reached the checkpoint";
        }
        return attempt.sources().canAnswerReads() ? null : "too few sources still have the checkpoint";
    }

    /** Keeps the downloaded {@code rows} until the log has committed their height, and the delay after an idle pause has passed. */
    private void pauseForInstallation(List<EncodedRow> rows, Attempt attempt) {
        long height = attempt.sources().getHeight();
        String obstacle = findObstacle(attempt);
        if (obstacle != null || isStepOlderThan(INSTALLATION_TIMEOUT)) {
            endAttempt(obstacle != null ? obstacle : "the replica could not skip to height=" + height + " in time");
        } else if (availableBlockHeight >= height && environment.getMonotonicNanos() - nextAttemptNanos >= 0) {
            pause.renewPause();
            installLiveState(rows, attempt);
        } else {
            pause.endPauseIfIdle("the Raft log to commit height=" + height);
            repeatStep(() -> pauseForInstallation(rows, attempt));
        }
    }

    /** Requires an active pause. */
    private void installLiveState(List<EncodedRow> rows, Attempt attempt) {
        String obstacle = findObstacle(attempt);
        if (obstacle != null) {
            endAttempt(obstacle);
            return;
        }
        if (pause.endPauseIfIdle(
                "the certificates of the executed blocks, the Raft log, or the others' confirmation of the archive")) {
            delayNextAttempt();
            repeatStep(() -> pauseForInstallation(rows, attempt));
            return;
        }
        StoredSum certified = attempt.selection().certified();
        var remote = new RemoteSnapshot(environment, attempt.sources(), store::isComplete);
        Runnable storeWriter = () -> {
            snapshots.closeAllSnapshots();
            store.installRows(rows, remote);
            projections = ProjectionSum.loadSum(store, certified.height());
            rows.clear();
        };
        attempt.installer()
                .tryInstall(
                        certified.height(),
                        attempt.selection().keyHistory(),
                        storeWriter,
                        isInstalled -> executor.execute(() -> {
                            if (isInstalled) {
                                copyHistory(new HistoryCopy(
                                        executor,
                                        attempt.sources(),
                                        remote,
                                        store,
                                        certified,
                                        attempt.download().getProjectionSum()));
                            } else {
                                repeatStep(() -> installLiveState(rows, attempt));
                            }
                        }));
    }

    private void copyHistory(HistoryCopy copy) {
        if (!store.isComplete()) {
            copy.continueCopy();
            repeatStep(() -> copyHistory(copy));
        }
    }

    private void endAttempt(String reason) {
        LOGGER.info("Executing blocks instead of a state transfer: {}", reason);
        client.dropCalls();
        sources = null;
        delayNextAttempt();
        pause.endPause();
        isAttempting = false;
    }

    private void delayNextAttempt() {
        nextAttemptNanos = environment.getMonotonicNanos() + retryDelayNanos;
        retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY.toNanos());
    }

    private void beginStep(Runnable step) {
        stepStartNanos = environment.getMonotonicNanos();
        step.run();
    }

    private boolean isStepOlderThan(Duration age) {
        return environment.getMonotonicNanos() - stepStartNanos >= age.toNanos();
    }

    private void repeatStep(Runnable step) {
        SourceSet current = sources;
        if (current != null) {
            current.repeatRequests();
        } else {
            client.repeatOverdueRequests();
        }
        executor.schedule(TICK_INTERVAL, step);
    }

    private record Attempt(
            OfferCollector.Selection selection,
            SourceSet sources,
            LiveStateDownload download,
            StateInstaller installer) {}
}
