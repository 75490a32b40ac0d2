package dev.troth.node.replica;

import dev.troth.node.peer.PeerStreams;
import dev.troth.node.replica.health.KnownLeaders;
import dev.troth.node.replication.LogStatus;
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
    private final KnownLeaders knownLeaders = new KnownLeaders();

    private boolean isRunning;
    private boolean isComplete;

    RestartSurvey(SerialExecutor executor, ReplicatedLog log, PeerStreams peers, Runnable completionListener) {
        this.executor = executor;
        this.log = log;
        this.peers = peers;
        this.completionListener = completionListener;
    }

    void onLeaderChanged(LogStatus status) {
        knownLeaders.recordStatus(status);
    }

    /** Returns whether a leader may extend a log whose last block is of {@code lastBlockTerm}, and otherwise starts the survey. */
    boolean allowsProposal(long lastBlockTerm) {
        isComplete |= knownLeaders.includesTerm(lastBlockTerm);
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
