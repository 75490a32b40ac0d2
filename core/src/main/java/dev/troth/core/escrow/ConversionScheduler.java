package dev.troth.core.escrow;

import java.util.ArrayDeque;
import java.util.Queue;

/** Converts {@link CommittedHolds} as fast as new pledges arrive, so that only a burst of outcomes leaves a backlog. */
final class ConversionScheduler {
    private static final long BASE_COUNT = 64;
    private static final long COUNT_PER_NEW_PLEDGE = 2;

    private final Queue<ResourceActor> queue = new ArrayDeque<>();
    private long remainingCount = BASE_COUNT;

    void addResource(ResourceActor resource) {
        if (!resource.awaitsConversion) {
            resource.awaitsConversion = true;
            queue.add(resource);
        }
    }

    void addPledgeAllowance() {
        remainingCount += COUNT_PER_NEW_PLEDGE;
    }

    void endBlock() {
        while (remainingCount > 0 && !queue.isEmpty()) {
            ResourceActor resource = queue.remove();
            resource.awaitsConversion = false;
            remainingCount -= resource.getHoldings().convertHolds();
        }
        remainingCount = BASE_COUNT;
    }
}
