package dev.troth.core.round;

import dev.troth.proto.RoundRow;
import java.util.BitSet;

/** What a decided round awaits from its participants, which it identifies by their indexes in the audience. */
final class Settlement {
    private final int[] pledgeCounts;
    private final BitSet unapplied;
    private final BitSet deferred;

    /** Starts to await an Applied from each organization that has one of {@code pledges}. */
    Settlement(AcceptedPledges pledges, int audienceSize, BitSet deferred) {
        pledgeCounts = new int[audienceSize];
        unapplied = new BitSet(audienceSize);
        this.deferred = deferred;
        for (int index = 0; index < pledges.size(); index++) {
            int ownerIndex = pledges.getOwnerIndex(index);
            if (pledgeCounts[ownerIndex]++ == 0) {
                unapplied.set(ownerIndex);
            }
        }
    }

    Settlement(RoundRow row) {
        pledgeCounts =
                row.getPledgeCountsList().stream().mapToInt(Integer::intValue).toArray();
        unapplied = PledgeSets.decode(row.getUnapplied());
        deferred = PledgeSets.decode(row.getDeferred());
    }

    void writeTo(RoundRow.Builder row) {
        for (int pledgeCount : pledgeCounts) {
            row.addPledgeCounts(pledgeCount);
        }
        row.setUnapplied(PledgeSets.encode(unapplied)).setDeferred(PledgeSets.encode(deferred));
    }

    void recordApplied(int ownerIndex) {
        unapplied.clear(ownerIndex);
    }

    void recordActivated(BitSet indexes) {
        deferred.andNot(indexes);
    }

    int getPledgeCount(int ownerIndex) {
        return pledgeCounts[ownerIndex];
    }

    boolean awaitsApplied(int ownerIndex) {
        return unapplied.get(ownerIndex);
    }

    boolean hasApplied(int ownerIndex) {
        return pledgeCounts[ownerIndex] > 0 && !unapplied.get(ownerIndex);
    }

    boolean isComplete() {
        return unapplied.isEmpty() && deferred.isEmpty();
    }

    /** Returns the indexes of the committed pledges that wait for Activate. The caller must not change the set. */
    BitSet getDeferred() {
        return deferred;
    }
}
