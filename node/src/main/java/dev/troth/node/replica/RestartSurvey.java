package dev.troth.node.replica;

import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.node.runtime.SerialExecutor;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the first block after a restart of the whole group until the peers have reported what they hold, because the disks may be
 * snapshots. Each process completes at most one survey. Confined to the propose executor.
 */
final class RestartSurvey {
    private final SerialExecutor executor;
    private final ReplicatedLog log;
    private final PeerStreams peers;
    private final Runnable completionListener;
    /** The first term whose leader this process has known. */
    private long firstLeaderTerm = Long.MAX_VALUE;

    private boolean isRunning;
    private boolean isComplete;

    RestartSurvey(SerialExecutor executor, ReplicatedLog log, PeerStreams peers, Runnable completionListener) {
        this.executor = executor;
        this.log = log;
        this.peers = peers;
        this.completionListener = completionListener;
    }

    void onLeaderKnown(long term) {
        firstLeaderTerm = Math.min(firstLeaderTerm, term);
    }

    /**
     * Returns whether a leader may extend a log whose last block is of {@code lastBlockTerm}, and otherwise starts the survey.
     * A block of a leader that this process has known shows that the group has been running.
     */
    boolean allowsProposal(long lastBlockTerm) {
        isComplete |= lastBlockTerm >= firstLeaderTerm;
        if (!isComplete && !isRunning) {
            isRunning = true;
            var _ = checkForRollback()
                    .whenComplete((_, failure) -> executor.execute(() -> {
                        isRunning = false;
                        if (failure == null) {
                            isComplete = true;
                            completionListener.run();
                        }
                    }));
        }
        return isComplete;
    }

    /** A declaration has made its own survey. The result fails if the check must be repeated. */
    private CompletableFuture<Void> checkForRollback() {
        return log.followsDeclaration()
                .thenCompose(isDeclared -> isDeclared
                        ? CompletableFuture.completedFuture(null)
                        : peers.checkForRollback(log::getReadHeight));
    }
}
