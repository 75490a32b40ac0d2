package dev.troth.core.closing;

import dev.troth.core.actor.Holders;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.SelectionLimit;
import java.util.BitSet;
import java.util.List;

/**
 * The limits that one evaluation reads of a round's pools, by claim. It notes each grant and each rival that made a
 * difference, so that the event states just what its replay needs.
 */
final class PoolReading {
    final long[] totalKw;
    final long[] availableKw;
    final long[] attainableKw;

    private final List<Claim> claims;
    private final List<? extends PooledClaim> pooled;
    private final BitSet lackingGrants = new BitSet(0);
    private final BitSet contested = new BitSet(0);

    PoolReading(ClosingRound round, HomeContext home) {
        ClosingState state = round.getClosingState();
        claims = state.getClaims().listAll();
        pooled = loadClaims(round, home);
        totalKw = state.getSelections().getTotalsKw();
        availableKw = new long[totalKw.length];
        attainableKw = new long[totalKw.length];
        for (int index = 0; index < totalKw.length; index++) {
            attainableKw[index] = Math.clamp(pooled.get(index).getAttainableKw(), 0, totalKw[index]);
            availableKw[index] = Math.clamp(pooled.get(index).getAvailableKw(), 0, attainableKw[index]);
        }
    }

    static List<? extends PooledClaim> loadClaims(ClosingRound round, HomeContext home) {
        if (round.getPledges().getShared().isEmpty()) {
            return List.of();
        }
        List<? extends PooledClaim> pooled = home.pools().loadClaims(round);
        home.searchSteps().accept(home.pools().takeStepCount());
        return pooled;
    }

    /** Returns the part of {@code neededKw} that the claim is granted. */
    long readGrantedKw(int claimIndex, long neededKw) {
        long grantedKw = Math.max(0, pooled.get(claimIndex).getGrantedKw());
        if (grantedKw >= neededKw) {
            return neededKw;
        }
        lackingGrants.set(claimIndex);
        return grantedKw;
    }

    /** Returns the granted part of each element of {@code limitsKw}. */
    long[] readGrantedKw(long[] limitsKw) {
        long[] grantedKw = new long[limitsKw.length];
        for (int index = 0; index < limitsKw.length; index++) {
            grantedKw[index] = readGrantedKw(index, limitsKw[index]);
        }
        return grantedKw;
    }

    boolean isGranted(long[] neededKw) {
        for (int index = 0; index < neededKw.length; index++) {
            if (readGrantedKw(index, neededKw[index]) < neededKw[index]) {
                return false;
            }
        }
        return true;
    }

    boolean isContested(long[] neededKw) {
        for (int index = 0; index < neededKw.length; index++) {
            if (neededKw[index] > 0 && pooled.get(index).isContested()) {
                contested.set(index);
                return true;
            }
        }
        return false;
    }

    boolean hasProvisionalLimit() {
        for (int index = 0; index < totalKw.length; index++) {
            if (isProvisional(index)) {
                return true;
            }
        }
        return false;
    }

    ClaimLimits toClaimLimits(long[] selectableKw) {
        return new ClaimLimits(
                claim -> selectableKw[claim.index],
                claim -> attainableKw[claim.index],
                claim -> listTakerIds(claim.index));
    }

    /** @param withinKw the limits of a finalization's selection, and otherwise {@link #totalKw} */
    RoundEvent.Builder addLimits(RoundEvent.Builder event, long[] withinKw) {
        for (int index = 0; index < totalKw.length; index++) {
            boolean lacksGrant = lackingGrants.get(index);
            if (availableKw[index] == totalKw[index] && !lacksGrant && !contested.get(index)) {
                continue;
            }
            SelectionLimit.Builder limit = SelectionLimit.newBuilder()
                    .setResource(claims.get(index).resourceId)
                    .setGrantedKw(lacksGrant ? readGrantedKw(index, totalKw[index]) : totalKw[index])
                    .setAvailableKw(availableKw[index])
                    .setAttainableKw(attainableKw[index])
                    .setProvisional(isProvisional(index))
                    .setContested(contested.get(index));
            if (lacksGrant || availableKw[index] < attainableKw[index]) {
                limit.addAllHolderIds(Holders.limitList(pooled.get(index).listHolderIds(), index));
            }
            if (event.getDecided().hasSummary()) {
                limit.addAllTakenBy(listTakerIds(index));
            }
            if (event.getDecided().getSummary().getCommittedKw() > 0) {
                limit.setSelectedWithinKw(withinKw[index]);
            }
            event.addLimits(limit);
        }
        return event;
    }

    private boolean isProvisional(int index) {
        return availableKw[index] < totalKw[index] && pooled.get(index).isProvisional();
    }

    private List<String> listTakerIds(int index) {
        return attainableKw[index] < totalKw[index]
                ? Holders.limitList(pooled.get(index).listTakerIds(), index)
                : List.of();
    }
}
