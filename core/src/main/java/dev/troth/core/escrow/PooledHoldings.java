package dev.troth.core.escrow;

import dev.troth.core.actor.EventLog;
import dev.troth.core.owner.grant.Pool;
import dev.troth.core.owner.grant.PooledResource;
import dev.troth.core.owner.grant.ResourcePools;
import dev.troth.core.pool.Profile;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A resource as the rules of pools read it. */
record PooledHoldings(ResourceActor resource, EventLog log) implements PooledResource {
    @Override
    public String getId() {
        return resource.getId();
    }

    @Override
    public ResourcePools getPools() {
        return resource.getHoldings().getPools();
    }

    @Override
    public boolean isPassPending() {
        return resource.hasUnsatisfiedPool() && resource.lockPassMillis <= log.getTimeMillis();
    }

    @Override
    public int getSharedPledgeCount() {
        return resource.getHoldings().getSharedPledgeCount();
    }

    @Override
    public List<Claim> listClaims(Window span) {
        List<Claim> claims = new ArrayList<>(2);
        resource.getHoldings()
                .getClaims()
                .streamOverlapping(span)
                .forEach(claimed -> claimed.visitClaims(claim -> claims.add(describePledges(claim))));
        return claims;
    }

    @Override
    public List<Claim> listClaimsUntil(long lastDeadlineMillis) {
        List<Claim> claims = listUnpooledClaims();
        for (SharedClaim claim : resource.getHoldings().getClaims().listAll()) {
            if (claim.round.getDeadlineMillis() <= lastDeadlineMillis) {
                claims.add(describePledges(claim));
            }
        }
        return claims;
    }

    @Override
    public List<Claim> listUnpooledClaims() {
        List<Claim> claims = new ArrayList<>();
        for (Grant grant : resource.getHoldings().getGrants().listByPriority()) {
            long lackingKw = grant.isRecallOverdue() ? 0 : grant.getLackingKw(log.getTimeMillis());
            claims.add(new Claim(
                    grant.round.getPoolKey(),
                    /* isPooled= */ false,
                    grant.getWindow(),
                    /* pledgedKw= */ 0,
                    Math.max(grant.getHeldKw(), grant.getGrantedKw() + lackingKw),
                    grant.getHeldKw(),
                    grant.getDeclinedKw(),
                    grant.isRecallOverdue()));
        }
        LockQueue queue = resource.getLockQueue();
        queue.recallable.forEach(holder -> claims.add(describeLock(holder, holder.getKw())));
        if (resource.hasLockRequests()) {
            queue.listRequests()
                    .forEach(requests -> requests.waiters.forEach(waiter -> claims.add(describeLock(waiter, 0))));
        }
        return claims;
    }

    @Override
    public Profile sumPledges(Pool pool) {
        return resource.getHoldings().sumPledges(pool);
    }

    @Override
    public long getUngrantedKw(Window window) {
        return resource.getHoldings().getCapacity().getUnlockedKw(window);
    }

    @Override
    public Window getConflictSpan(Window window) {
        return resource.getHoldings().getCapacity().getConflictSpan(window);
    }

    @Override
    public long getFreePowerKw(Window window, boolean excludesGrants) {
        return resource.getHoldings().getCapacity().getFreePowerKw(window, getLevel(excludesGrants));
    }

    @Override
    public List<EnergyLimit> listFreeEnergy(Window span, boolean excludesGrants) {
        return resource.getHoldings().getCapacity().listFreeEnergy(span, getLevel(excludesGrants));
    }

    @Override
    public List<String> listTakerIds(Window span) {
        return resource.getHoldings().listHolderIds(span, Stream.empty());
    }

    private static UsageLevel getLevel(boolean excludesGrants) {
        return excludesGrants ? UsageLevel.LOCKED : UsageLevel.PRECOMMITTED;
    }

    private static Claim describePledges(SharedClaim claim) {
        RoundPledges round = claim.round;
        return new Claim(round.getPoolKey(), round.isPooled(), round.getWindow(), claim.sharedKw, 0, 0, 0, false);
    }

    private static Claim describeLock(OwnPledge pledge, long lockedKw) {
        return new Claim(
                pledge.getRound().getPoolKey(), false, pledge.getWindow(), 0, pledge.getKw(), lockedKw, 0, false);
    }
}
