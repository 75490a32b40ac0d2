package dev.troth.core.escrow;

import dev.troth.core.owner.grant.PoolKey;
import dev.troth.core.pool.Profile;

/**
 * A pool as a rival of the claims of rules version 4 and 5 on its resource.
 *
 * @param demand what it keeps or waits for, beyond {@code declined}; nothing if its home cannot be expected to answer
 * @param releasable what its home would release for an earlier claim
 */
record PoolDemand(PoolKey key, Profile demand, Profile releasable, Profile declined) {
    /** A claim precedes the pool of its own home and deadline. */
    boolean precedes(RoundPledges round) {
        return key.compareTo(round.getPoolKey()) < 0;
    }
}
