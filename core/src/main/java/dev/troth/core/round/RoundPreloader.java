package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Reads the rounds of an overdue owner from the store, in the seconds until it counts as unreachable and each of them needs a
 * warning. It only fills a cache, so no output depends on it.
 */
final class RoundPreloader {
    /** About a millisecond, for which the next block may wait. */
    private static final int ROUNDS_PER_STEP = 32;

    private final ActorTable<RoundActor> rounds;
    private final OwnerMonitor owners;
    private final Queue<String> pendingRoundIds = new ArrayDeque<>();
    private BitSet queuedOwners = new BitSet();

    RoundPreloader(ActorTable<RoundActor> rounds, OwnerMonitor owners) {
        this.rounds = rounds;
        this.owners = owners;
    }

    /** Loads a few rounds while the cache is below {@code maxBytes}, and returns whether more are pending. */
    boolean runStep(long nowMillis, LongSupplier maxBytes) {
        BitSet overdueOwners = owners.findOverdueOwners(nowMillis);
        if (overdueOwners.isEmpty()) {
            pendingRoundIds.clear();
            if (!owners.hasDueRound(nowMillis)) {
                rounds.clearPreloaded();
            }
        }
        BitSet newOwners = (BitSet) overdueOwners.clone();
        newOwners.andNot(queuedOwners);
        queuedOwners = overdueOwners;
        if (!newOwners.isEmpty()) {
            pendingRoundIds.addAll(owners.listMonitoredRoundIds(newOwners, nowMillis));
        }
        for (int count = 0; count < ROUNDS_PER_STEP && !pendingRoundIds.isEmpty(); count++) {
            if (!rounds.preloadRetired(pendingRoundIds.remove(), maxBytes.getAsLong())) {
                pendingRoundIds.clear();
            }
        }
        return !pendingRoundIds.isEmpty();
    }
}
