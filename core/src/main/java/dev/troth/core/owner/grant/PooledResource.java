package dev.troth.core.owner.grant;

import dev.troth.core.pool.Profile;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.Window;
import java.util.List;

/** What the rules of pools read of a resource. The order of a list of claims may differ between replicas. */
public interface PooledResource {
    /**
     * One round's shared pledges on the resource, or the grant or a lock of a round before rules version 6.
     *
     * @param pledgedKw the live pledges, including the pending ones; 0 for a grant or a lock
     * @param demandKw what the round holds or waits for
     * @param heldKw its grant or its locks
     * @param declinedKw the part of {@code heldKw} that never becomes free
     * @param isRecallOverdue whether its home has ignored a recall
     */
    record Claim(
            PoolKey key,
            boolean isPooled,
            Window window,
            long pledgedKw,
            long demandKw,
            long heldKw,
            long declinedKw,
            boolean isRecallOverdue) {}

    String getId();

    ResourcePools getPools();

    /** Returns whether a change of the resource awaits its pass. */
    boolean isPassPending();

    int getSharedPledgeCount();

    /** Returns the claims with a live pledge whose windows overlap {@code span}. */
    List<Claim> listClaims(Window span);

    /** Returns {@link #listUnpooledClaims}, and the live pledges of the rounds up to {@code lastDeadlineMillis}. */
    List<Claim> listClaimsUntil(long lastDeadlineMillis);

    /** Returns the grants, the locks and the lock requests of rules before version 6. */
    List<Claim> listUnpooledClaims();

    /** Returns the live pledges of the pool's rounds, at least where it occupies any kW. */
    Profile sumPledges(Pool pool);

    /** Returns the constant kW that fit beside all that is reserved, granted or locked, in power and energy. It can be negative. */
    long getUngrantedKw(Window window);

    /** Returns {@code window}, extended to whole budget periods. */
    Window getConflictSpan(Window window);

    /**
     * Returns the power that is free throughout {@code window} beside commitments and firm holds. It can be negative.
     *
     * @param excludesGrants whether it is also beside all pools, grants and locks
     */
    long getFreePowerKw(Window window, boolean excludesGrants);

    /** As {@link #getFreePowerKw}, for each budget period that {@code span} overlaps. No amount is negative. */
    List<EnergyLimit> listFreeEnergy(Window span, boolean excludesGrants);

    /** Returns the ids of a few rounds that have committed or firm capacity in {@code span}. */
    List<String> listTakerIds(Window span);
}
