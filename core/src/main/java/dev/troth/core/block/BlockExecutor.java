package dev.troth.core.block;

import com.google.protobuf.ByteString;
import dev.troth.core.machine.StateMachine;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.SliceVerdict;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic function from an organization's blocks to their headers, in three stages: {@link #prepare}, {@link
 * #execute} and {@link #seal}. Call each stage serially and in height order. The stages share no mutable state, so
 * each may run on its own thread, ahead of the next.
 */
public final class BlockExecutor {
    private final @Nullable ChainState loadedChainState;
    private final Supplier<StateMachine> machineLoader;
    private final BlockVerifier verifier;
    private final BlockSealer sealer;
    private volatile @Nullable StateMachine machine;

    private BlockExecutor(StateReader store, Executor homeExecutor) {
        loadedChainState = ChainRows.readChainState(store);
        verifier = new BlockVerifier(loadedChainState);
        machineLoader = () -> StateMachine.load(store, homeExecutor);
        sealer = new BlockSealer(loadedChainState, store);
    }

    /** Continues from the checkpoint in {@code store}. An empty store is the state before genesis. */
    public static BlockExecutor load(StateReader store) {
        return load(store, Runnable::run);
    }

    /** As above. {@link #execute} gives a part of its work to {@code homeExecutor}, and has the same results. */
    public static BlockExecutor load(StateReader store, Executor homeExecutor) {
        BlockExecutor executor = open(store, homeExecutor);
        executor.loadActors();
        return executor;
    }

    /** Like {@link #load}, but leaves the slow part to {@link #loadActors}. */
    public static BlockExecutor open(StateReader store, Executor homeExecutor) {
        return new BlockExecutor(store, homeExecutor);
    }

    /** Call it once, on any thread, before the first block or query. */
    public void loadActors() {
        machine = machineLoader.get();
    }

    public boolean hasLoadedActors() {
        return machine != null;
    }

    /** Returns the height of the checkpoint in {@code store}, or 0, without loading it. */
    public static long readStoredHeight(StateReader store) {
        ChainState state = ChainRows.readChainState(store);
        return state == null ? 0 : state.getHeight();
    }

    public long getLoadedHeight() {
        return loadedChainState == null ? 0 : loadedChainState.getHeight();
    }

    /** Returns null if the store was empty. */
    public @Nullable ChainState getLoadedChainState() {
        return loadedChainState;
    }

    /** See {@link StateMachine#listRoundTimerMillis}. Call it on the thread that executes blocks. */
    public long[] listRoundTimerMillis(int maxCount) {
        return getMachine().listRoundTimerMillis(maxCount);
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
        return new PreparedBlock(verified, getMachine().prepare(height, verified.block(), deliveries, storedHeight));
    }

    public ExecutedBlock execute(PreparedBlock block) {
        return new ExecutedBlock(block.verified, getMachine().execute(block.input));
    }

    public SealedBlock seal(ExecutedBlock block) {
        return sealer.seal(block);
    }

    /** Use the result on the thread that calls {@link #execute}. */
    public StateQueries getQueries() {
        return getMachine().getQueries();
    }

    private StateMachine getMachine() {
        return Objects.requireNonNull(machine, "loadActors has not returned");
    }
}
