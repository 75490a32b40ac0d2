package dev.troth.core.home.grant;

import dev.troth.core.closing.ClaimTotal;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.closing.GrantPools;
import dev.troth.proto.PooledRoundRow;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;

/** An undecided round's shares of the pools of its deadline, by claim. */
final class PooledRound implements GrantPools.Membership {
    final ClosingRound round;
    final Window window;

    /** Maintained by {@link PoolShare}. */
    int lackingGrantCount;

    private final DeadlinePools pools;
    private final List<PoolShare> shares = new ArrayList<>();

    /** The round's pledge version that {@link #shares} reflect. It only spares a comparison, so it is not stored. */
    private long pledgeVersion = -1;

    private boolean isSubscribed;

    PooledRound(ClosingRound round, DeadlinePools pools) {
        this.round = round;
        this.pools = pools;
        window = pools.internWindow(round.getTerms().getWindow());
        round.getClosingState().joinPools(this);
    }

    void restoreRow(PooledRoundRow row) {
        isSubscribed = row.getSubscribed();
        List<ClaimTotal> totals = round.getClosingState().listClaimTotals();
        for (int index = 0; index < row.getDemandKwCount(); index++) {
            PoolShare share = addShare(totals.get(index));
            share.totalKw = row.getTotalKw(index);
            share.declinedKw = row.getDeclinedKw(index);
            share.pool.setDemand(share, row.getDemandKw(index));
        }
    }

    /** Brings the shares up to date with the round's pledges and with their pools. */
    void updateShares() {
        long currentVersion = round.getClosingState().getPledgeVersion();
        if (pledgeVersion != currentVersion) {
            pledgeVersion = currentVersion;
            List<ClaimTotal> totals = round.getClosingState().listClaimTotals();
            for (int index = 0; index < totals.size(); index++) {
                ClaimTotal total = totals.get(index);
                PoolShare share = index < shares.size() ? shares.get(index) : addShare(total);
                share.pool.setPledges(share, total.activeKw(), total.declinedKw());
            }
        }
        divideChangedPools();
    }

    /** Returns whether any amount rose. */
    boolean setDemand(long[] demandKw) {
        boolean hasRisen = false;
        boolean isLimited = false;
        for (int index = 0; index < demandKw.length; index++) {
            PoolShare share = shares.get(index);
            hasRisen |= demandKw[index] > share.demandKw;
            isLimited |= share.getAvailableKw() < share.totalKw;
            share.pool.setDemand(share, demandKw[index]);
        }
        // Under contention, each replacement that turns out to be taken would cost another round trip.
        if (isLimited && !isSubscribed) {
            isSubscribed = true;
            shares.forEach(share -> share.pool.subscribe());
            pools.markChanged();
        }
        divideChangedPools();
        return hasRisen;
    }

    /** Returns false while only a change of its selection or its last missing grant can let the round proceed. */
    boolean mayBeReady() {
        return !round.isOpen()
                && (lackingGrantCount == 0 || round.getClosingState().isGraceElapsed());
    }

    @Override
    public List<PoolShare> listClaims() {
        return shares;
    }

    @Override
    public void applyDecision(long[] debitKw) {
        for (int index = 0; index < shares.size(); index++) {
            shares.get(index).pool.removeShare(shares.get(index), debitKw[index]);
        }
        pools.removeRound(this);
    }

    PooledRoundRow toRow() {
        PooledRoundRow.Builder row =
                PooledRoundRow.newBuilder().setRoundId(round.getId()).setSubscribed(isSubscribed);
        for (PoolShare share : shares) {
            row.addDemandKw(share.demandKw).addTotalKw(share.totalKw).addDeclinedKw(share.declinedKw);
        }
        return row.build();
    }

    private PoolShare addShare(ClaimTotal total) {
        PoolShare share = new PoolShare(this, pools.getOrCreatePool(total.ownerId(), total.resourceId()));
        shares.add(share);
        share.pool.addShare(share);
        return share;
    }

    private void divideChangedPools() {
        boolean isOpen = round.isOpen();
        for (PoolShare share : shares) {
            share.pool.updateLimits(share, isOpen);
        }
    }
}
