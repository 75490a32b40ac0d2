package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.home.day.DayTask;
import dev.troth.core.machine.StateMachine;
import dev.troth.core.round.BackgroundDecision;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.SliceVerdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic function from an organization's blocks to their headers, in three stages: {@link #prepare}, {@link
 * #execute} and {@link #seal}. Call each stage serially and in height order. The stages share no mutable state, so
 * each may run on its own thread, ahead of the next.
 */
public final class BlockExecutor {
    private final StateReader store;
    private final long heapBudgetBytes;
    private @Nullable ChainState loadedChainState;
    private long loadedNextTimerMillis;
    private long loadedLeaderTerm;
    private BlockVerifier verifier;
    private StateMachine machine;
    private BlockSealer sealer;

    private BlockExecutor(StateReader store, long heapBudgetBytes) {
        this.store = store;
        this.heapBudgetBytes = heapBudgetBytes;
        loadCheckpoint();
    }

    /** Continues from the checkpoint that the store has now. No block may be in any stage. */
    public void loadCheckpoint() {
        loadedChainState = ChainRows.readChainState(store);
        verifier = new BlockVerifier(loadedChainState, store);
        machine = StateMachine.load(store);
        machine.setHeapBudget(heapBudgetBytes);
        sealer = new BlockSealer(loadedChainState, store);
        loadedNextTimerMillis = machine.getNextTimerMillis();
        loadedLeaderTerm = machine.getLeaderTerm();
    }

    /** Continues from the checkpoint in {@code store}. An empty store is the state before genesis. */
    public static BlockExecutor load(StateReader store) {
        return load(store, 0);
    }

    /** As above, with a {@linkplain StateMachine#setHeapBudget heap budget}. */
    public static BlockExecutor load(StateReader store, long heapBudgetBytes) {
        return new BlockExecutor(store, heapBudgetBytes);
    }

    public long getLoadedHeight() {
        return loadedChainState == null ? 0 : loadedChainState.getHeight();
    }

    /** Returns null if the store was empty. */
    public @Nullable ChainState getLoadedChainState() {
        return loadedChainState;
    }

    public long getLoadedLeaderTerm() {
        return loadedLeaderTerm;
    }

    public long getLoadedNextTimerMillis() {
        return loadedNextTimerMillis;
    }

    /**
     * Parses the block, verifies its slices, and prefetches what its execution reads from the store.
     *
     * @param storedHeight the last checkpoint in the store, read before this call
     */
    public PreparedBlock prepare(long height, ByteString blockBytes, long storedHeight) {
        VerifiedBlock verified = verifier.verify(height, blockBytes);
        List<Delivery> deliveries = verified.listAcceptedSlices().stream()
                .map(SliceVerdict.Accepted::delivery)
                .toList();
        return new PreparedBlock(
                verified, machine.prepare(height, verified.block(), deliveries, verified.inboxState(), storedHeight));
    }

    public ExecutedBlock execute(PreparedBlock block) {
        return new ExecutedBlock(block.verified, machine.execute(block.input));
    }

    /** See {@link StateMachine#prepareDecisions}. */
    public boolean prepareDecisions() {
        return machine.prepareDecisions();
    }

    /** See {@link StateMachine#listDayTasks}. */
    public List<DayTask> listDayTasks() {
        return machine.listDayTasks();
    }

    /** See {@link StateMachine#listBackgroundDecisions}. */
    public List<BackgroundDecision> listBackgroundDecisions() {
        return machine.listBackgroundDecisions();
    }

    public SealedBlock seal(ExecutedBlock block) {
        return sealer.seal(block);
    }

    /** Use the result on the thread that calls {@link #execute}. */
    public StateQueries getQueries() {
        return machine.getQueries();
    }
}
