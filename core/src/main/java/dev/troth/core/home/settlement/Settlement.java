package dev.troth.core.home.settlement;

import com.google.protobuf.ByteString;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.state.Prefetcher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.RoundRow;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a decided round awaits from its participants, which it identifies by their indexes in the audience. */
public final class Settlement {
    private final int[] pledgeCounts;
    private final BitSet unapplied;
    private final BitSet deferred;

    /** The effects whose Activate has not been answered. */
    private final BitSet activating;

    /** The committed pledges that have lost their condition. */
    private final BitSet lost;

    /** What each Applied must repeat; empty if the round's rules have none, or once all have arrived. */
    private byte[] outcomeHash;

    /** Null if the round's rules have none, or once every Applied has arrived. */
    private @Nullable AppliedHashes appliedHashes;

    private boolean noticeDue;

    /** Starts to await an Applied from each organization whose element of {@code pledgeCounts} is positive. */
    public Settlement(
            int[] pledgeCounts,
            int audienceSize,
            BitSet deferred,
            ByteString outcomeHash,
            @Nullable AppliedHashes appliedHashes) {
        this.outcomeHash = outcomeHash.toByteArray();
        activating = new BitSet(0);
        lost = new BitSet(0);
        this.pledgeCounts = pledgeCounts;
        unapplied = PledgeSets.select(audienceSize, ownerIndex -> pledgeCounts[ownerIndex] > 0);
        this.deferred = deferred;
        this.appliedHashes = unapplied.isEmpty() ? null : appliedHashes;
    }

    public Settlement(RoundRow row) {
        pledgeCounts =
                row.getPledgeCountsList().stream().mapToInt(Integer::intValue).toArray();
        unapplied = PledgeSets.decode(row.getUnapplied());
        deferred = PledgeSets.decode(row.getDeferred());
        activating = PledgeSets.decode(row.getActivating());
        lost = PledgeSets.decode(row.getLost());
        outcomeHash = row.getOutcomeHash().toByteArray();
        appliedHashes = row.getAppliedHashes().isEmpty() ? null : new AppliedHashes(row);
        noticeDue = row.getNoticeDue();
    }

    public void writeTo(RoundRow.Builder row) {
        for (int pledgeCount : pledgeCounts) {
            row.addPledgeCounts(pledgeCount);
        }
        row.setUnapplied(PledgeSets.encode(unapplied))
                .setDeferred(PledgeSets.encode(deferred))
                .setActivating(PledgeSets.encode(activating))
                .setLost(PledgeSets.encode(lost))
                .setOutcomeHash(getOutcomeHash())
                .setNoticeDue(noticeDue);
        if (appliedHashes != null) {
            appliedHashes.writeTo(row);
        }
    }

    public void recordApplied(int ownerIndex) {
        unapplied.clear(ownerIndex);
        if (unapplied.isEmpty()) {
            outcomeHash = new byte[0];
            appliedHashes = null;
        }
    }

    /** Stops awaiting {@code owners}, which have {@code pledges}. One that has not applied the outcome never counts as if it had. */
    public void removeOwners(BitSet owners, BitSet pledges) {
        PledgeSets.intersect(owners, unapplied).stream().forEach(ownerIndex -> {
            pledgeCounts[ownerIndex] = 0;
            recordApplied(ownerIndex);
        });
        deferred.andNot(pledges);
        activating.andNot(pledges);
    }

    public void recordActivated(BitSet indexes, boolean expectsAnswer) {
        deferred.andNot(indexes);
        if (expectsAnswer) {
            activating.or(indexes);
        }
    }

    public void recordActivationApplied(BitSet indexes) {
        activating.andNot(indexes);
    }

    /** Records that a committed pledge will not be delivered. */
    public void recordDeclined(int index) {
        deferred.clear(index);
        noticeDue = true;
    }

    /** A call changes the kW that remain, so a notice follows it. */
    public void recordCall(BitSet indexes) {
        activating.or(indexes);
        noticeDue = true;
    }

    public void recordNotice(BitSet newlyLost) {
        lost.or(newlyLost);
        deferred.andNot(newlyLost);
        noticeDue = false;
    }

    public boolean isNoticeDue() {
        return noticeDue;
    }

    public ByteString getOutcomeHash() {
        return ByteString.copyFrom(outcomeHash);
    }

    /** Returns whether the round awaits an Applied of the owner with the two hashes at these offsets of {@code bytes}. */
    public boolean awaitsHashes(int ownerIndex, byte[] bytes, int outcomeHashOffset, int pledgesHashOffset) {
        return appliedHashes != null
                && awaitsApplied(ownerIndex)
                && Arrays.equals(outcomeHash, 0, Hashes.SIZE, bytes, outcomeHashOffset, outcomeHashOffset + Hashes.SIZE)
                && hasPledgesHash(ownerIndex, bytes, pledgesHashOffset);
    }

    /** Requires that the round awaits a {@code pledges_hash} of the owner. */
    public boolean hasPledgesHash(int ownerIndex, byte[] bytes, int offset) {
        return Objects.requireNonNull(appliedHashes).hasHash(ownerIndex, bytes, offset)
                || Mutation.APPLIED_HASH_UNCHECKED.isActive();
    }

    /** Prefetches what the owner's Applied reads. */
    public void prefetchApplied(int ownerIndex, Prefetcher prefetcher) {
        if (appliedHashes != null && awaitsApplied(ownerIndex)) {
            prefetcher.touch(outcomeHash[0] + (long) deferred.length());
            appliedHashes.prefetchHash(ownerIndex, prefetcher);
        }
    }

    /** The caller must not change the set. */
    public BitSet getActivating() {
        return activating;
    }

    /** The caller must not change the set. */
    public BitSet getLost() {
        return lost;
    }

    public int getPledgeCount(int ownerIndex) {
        return pledgeCounts[ownerIndex];
    }

    public boolean awaitsApplied(int ownerIndex) {
        return unapplied.get(ownerIndex);
    }

    public boolean hasApplied(int ownerIndex) {
        return pledgeCounts[ownerIndex] > 0 && !unapplied.get(ownerIndex);
    }

    public boolean isComplete() {
        return unapplied.isEmpty()
                && deferred.isEmpty()
                && (activating.isEmpty() || Mutation.SETTLED_BEFORE_ACTIVATION.isActive());
    }

    /** Returns the indexes of the committed pledges that wait for Activate. The caller must not change the set. */
    public BitSet getDeferred() {
        return deferred;
    }
}
