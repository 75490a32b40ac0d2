package dev.troth.core.home.grant;

import dev.troth.core.closing.PooledClaim;
import dev.troth.proto.Window;
import java.util.List;

/** One round's part of one pool. {@link HomePool#divide} derives the limits from the three amounts that are stored. */
final class PoolShare implements PooledClaim {
    final PooledRound round;
    final HomePool pool;

    /** A division reads it of every share, and would miss the cache twice through the round. */
    private final Window window;

    // As in PooledRoundRow.
    long totalKw;
    long declinedKw;
    long demandKw;

    private long grantedKw;
    private long availableKw;
    private long attainableKw;
    private boolean isProvisional;
    private boolean isContested;
    private boolean lacksGrant;

    PoolShare(PooledRound round, HomePool pool) {
        this.round = round;
        this.pool = pool;
        window = round.window;
    }

    Window getWindow() {
        return window;
    }

    /** Returns whether the change can lead to another request or to an event of the round. */
    boolean setLimits(
            long newGrantedKw, long newAvailableKw, long newAttainableKw, boolean provisional, boolean contested) {
        // A selection stays valid and the best while it is available.
        boolean changesSelection = newAvailableKw > availableKw || newAvailableKw < Math.min(availableKw, demandKw);
        boolean changesWait = newGrantedKw != grantedKw
                || newAttainableKw != attainableKw
                || provisional != isProvisional
                || contested != isContested;
        grantedKw = newGrantedKw;
        availableKw = newAvailableKw;
        attainableKw = newAttainableKw;
        isProvisional = provisional;
        isContested = contested;
        round.lackingGrantCount += (grantedKw < demandKw ? 1 : 0) - (lacksGrant ? 1 : 0);
        lacksGrant = grantedKw < demandKw;
        return changesSelection || (changesWait && round.mayBeReady());
    }

    @Override
    public long getDemandKw() {
        return demandKw;
    }

    @Override
    public long getGrantedKw() {
        return grantedKw;
    }

    @Override
    public long getAvailableKw() {
        return availableKw;
    }

    @Override
    public long getAttainableKw() {
        return attainableKw;
    }

    @Override
    public boolean isProvisional() {
        return isProvisional;
    }

    @Override
    public boolean isContested() {
        return isContested;
    }

    @Override
    public List<String> listHolderIds() {
        return pool.listHolderIds(this);
    }

    @Override
    public List<String> listTakerIds() {
        return pool.listTakerIds(this);
    }
}
