package dev.troth.core.escrow;

import dev.troth.core.rules.Feature;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * A claim that waits for a larger grant. No later round gets a lock in its {@code span}.
 *
 * @param recallsLocks whether its last report shows that it needs more than is unlocked
 */
record GrantDemand(RoundPledges round, Window span, boolean recallsLocks) {
    /** Returns the demands by priority, or none if {@code resource} has no lock or lock request that they could affect. */
    static List<GrantDemand> listAll(ResourceActor resource, BlockContext block) {
        if (!competesWithLocks(resource, block)) {
            return List.of();
        }
        Holdings holdings = resource.getHoldings();
        List<GrantDemand> demands = new ArrayList<>();
        for (Grant grant : holdings.getGrants().listByPriority()) {
            long lackingKw = grant.getLackingKw(block.timeMillis());
            if (lackingKw > 0) {
                demands.add(new GrantDemand(
                        grant.round,
                        holdings.getCapacity().getConflictSpan(grant.getWindow()),
                        grant.isWaiting() && lackingKw > grant.getUnlockedKw()));
            }
        }
        return demands;
    }

    /** Returns whether {@link #listAll} visits every grant of {@code resource}. */
    static boolean competesWithLocks(ResourceActor resource, BlockContext block) {
        return resource.hasGrants()
                && block.rules().has(Feature.MERGED_PRIORITY)
                && (resource.hasLockRequests()
                        || !resource.getLockQueue().recallable.isEmpty());
    }
}
