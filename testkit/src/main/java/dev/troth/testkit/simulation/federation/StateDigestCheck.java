package dev.troth.testkit.simulation.federation;

import com.google.protobuf.ByteString;
import dev.troth.core.block.BlockExecutor;
import dev.troth.core.digest.StateSum;
import dev.troth.core.digest.StateSumTracker;
import dev.troth.core.store.StateReader;

/** Compares the digest that a replica has advanced through its checkpoints and restarts with that of its store's rows. */
final class StateDigestCheck {
    private StateDigestCheck() {}

    /** Requires a running process. */
    static void checkStore(RunContext context, SimulatedReplica replica) {
        StateReader store = replica.getStateReader();
        long height = BlockExecutor.load(store).getLoadedHeight();
        ByteString stored = new StateSumTracker(store, height).getDigest();
        if (!stored.equals(StateSum.computeSum(store).getDigest())) {
            throw context.createFailure(
                    "the state digest of " + replica + " at height=" + height + " is not that of its store's rows");
        }
    }
}
