package dev.troth.core.round;

import java.util.BitSet;

/** What closing reads of all of a round's pledges at once. Nothing stores it. Callers must not change a field. */
final class PledgeSummary {
    final BitSet owners;
    final BitSet shared;
    int pledgeCount;
    int sharedCount;
    boolean hasConditions;

    PledgeSummary() {
        owners = new BitSet();
        shared = new BitSet();
    }

    PledgeSummary(PledgeSummary source) {
        owners = (BitSet) source.owners.clone();
        shared = (BitSet) source.shared.clone();
        pledgeCount = source.pledgeCount;
        sharedCount = source.sharedCount;
        hasConditions = source.hasConditions;
    }

    /** Adds the remaining pledges of the chunk that has the index {@link #pledgeCount}. */
    void addPledges(PledgeChunk chunk) {
        for (int position = pledgeCount % PledgeChunk.CAPACITY; position < chunk.size(); position++, pledgeCount++) {
            owners.set(chunk.getOwnerIndex(position));
            hasConditions |= chunk.hasFlag(position, PledgeChunk.CONDITIONAL);
            if (chunk.hasFlag(position, PledgeChunk.SHARED)) {
                shared.set(pledgeCount);
                sharedCount++;
            }
        }
    }
}
