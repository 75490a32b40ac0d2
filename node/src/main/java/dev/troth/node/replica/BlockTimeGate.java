package dev.troth.node.replica;

import dev.troth.node.clock.GroupClock;
import dev.troth.node.replication.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;

/**
 * Sets the times of one term's blocks, and passes them to the log in order. A leader cannot notice that all of its clocks
 * stood still, or that it has lost its majority, and a logged block keeps its time however late it commits. So each block waits
 * for samples that were requested after its inputs had arrived. Runs on the propose executor.
 */
final class BlockTimeGate {
    private final ReplicatedLog log;
    private final GroupClock clock;
    private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>();

    private record PendingBlock(BlockDraft draft, long minTimeMillis, Future<Long> timeMillis) {}

    BlockTimeGate(ReplicatedLog log, GroupClock clock) {
        this.log = log;
        this.clock = clock;
    }

    void submitBlock(BlockDraft draft, long minTimeMillis) {
        pendingBlocks.add(new PendingBlock(draft, minTimeMillis, clock.requestBlockTime()));
    }

    /** Proposes the blocks whose times have been confirmed. */
    void releaseBlocks() {
        while (!pendingBlocks.isEmpty() && pendingBlocks.element().timeMillis().isDone()) {
            PendingBlock pending = pendingBlocks.remove();
            long timeMillis =
                    Math.max(pending.minTimeMillis(), pending.timeMillis().resultNow());
            BlockDraft draft = pending.draft().withTimeMillis(timeMillis);
            log.propose(draft.block().getLeaderTerm(), draft.serializeBlock());
        }
    }
}
