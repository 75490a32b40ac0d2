package dev.troth.core.escrow;

import static dev.troth.proto.ErrorCode.ERROR_CODE_CAPACITY_IN_USE;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import dev.troth.proto.ApiError;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.ApiErrors;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The capacity rules for a new pledge and for new resource terms. At every instant, committed + firm + the largest
 * one-round sum of live shared pledges must fit, ignoring shared pledges that can no longer fit.
 */
final class Admission {
    private Admission() {}

    /**
     * Returns why the pledge does not fit, or null.
     *
     * @param heldKw what the pledge adds: {@code terms.kw}, or for a replacement the increase
     */
    static @Nullable ApiError checkPledge(ResourceActor resource, Participation round, PledgeTerms terms, long heldKw) {
        if (heldKw == 0) {
            return null;
        }
        Holdings holdings = resource.getHoldings();
        Window window = round.getWindow();
        boolean shared = terms.getEscrow() == ESCROW_SHARED;
        long freeKw = shared ? getSharedLimitKw(holdings, round) : getFirmLimitKw(holdings, window, heldKw);
        if (heldKw <= freeKw) {
            return null;
        }
        Capacity capacity = holdings.getCapacity();
        List<String> holderIds =
                holdings.listHolderIds(capacity.getConflictSpan(window), claim -> !shared || claim.round.equals(round));
        return ApiErrors.create(
                ERROR_CODE_INSUFFICIENT_CAPACITY,
                "kw=" + terms.getKw() + " needs " + heldKw + " kW more of resource " + resource.getId() + " in window "
                        + Windows.format(window) + ", but " + Math.max(0, freeKw) + " kW is free"
                        + (capacity.hasEnergyBudget() ? " within its capacity and energy budgets" : "")
                        + describeHolders(holderIds)
                        + (shared || holderIds.isEmpty()
                                ? ""
                                : "; to offer the same capacity to several rounds, use escrow=SHARED in each"));
    }

    /** Returns the largest firm pledge, up to {@code ceilingKw}, that leaves every lock and every fitting claim intact. */
    static long getFirmLimitKw(Holdings holdings, Window window, long ceilingKw) {
        Capacity capacity = holdings.getCapacity();
        long limitKw = Math.min(ceilingKw, capacity.getUnlockedKw(window));
        if (!holdings.hasClaims()) {
            return limitKw;
        }
        long unreservedKw = capacity.getUnreservedKw(window);
        Window span = capacity.getConflictSpan(window);
        for (SharedClaim claim : holdings.getClaims()) {
            // Claims come largest first. Without energy budgets, kW in different windows are comparable.
            if (limitKw <= 0 || (!capacity.hasEnergyBudget() && claim.sharedKw + limitKw <= unreservedKw)) {
                break;
            }
            Window claimWindow = claim.round.getWindow();
            long fittingKw =
                    Windows.overlap(span, claimWindow) ? claim.getFittingKw(capacity.getUnreservedKw(claimWindow)) : 0;
            if (fittingKw > 0) {
                limitKw = Math.min(limitKw, capacity.getUnreservedKwBeside(window, claimWindow, fittingKw));
            }
        }
        return limitKw;
    }

    /** Returns why {@code terms} are below what is held, locked, or committed for a window that has not ended; or null. */
    static @Nullable ApiError checkTerms(ResourceActor resource, ResourceTerms terms, long nowMillis) {
        Holdings holdings = resource.getHoldings();
        Capacity remaining = holdings.createCapacity(terms, /* withDeclined= */ false);
        Stream<Window> reserved = holdings.getReservations().stream()
                .filter(reservation -> reservation.firmKw > 0
                        || (reservation.committedKw > reservation.declinedKw
                                && reservation.window.getEndMillis() > nowMillis))
                .map(reservation -> reservation.window);
        Stream<Window> locked = holdings.getClaims().stream()
                .filter(claim -> claim.lockedKw > 0)
                .map(claim -> claim.round.getWindow());
        return Stream.concat(reserved, locked)
                .filter(window -> remaining.getUnlockedKw(window) < 0)
                .findFirst()
                .map(window -> ApiErrors.create(
                        ERROR_CODE_CAPACITY_IN_USE,
                        "capacity_kw, schedule or energy_budgets of resource " + resource.getId()
                                + " would be below what is held, locked or committed in window "
                                + Windows.format(window)
                                + describeHolders(holdings.listHolderIds(
                                        remaining.getConflictSpan(window), claim -> claim.lockedKw > 0))
                                + "; withdraw the pledges or decline the effects first"))
                .orElse(null);
    }

    private static long getSharedLimitKw(Holdings holdings, Participation round) {
        long unreservedKw = holdings.getCapacity().getUnreservedKw(round.getWindow());
        SharedClaim claim = holdings.findClaim(round);
        return unreservedKw - (claim == null ? 0 : claim.getFittingKw(unreservedKw));
    }

    private static String describeHolders(List<String> roundIds) {
        return roundIds.isEmpty() ? "" : "; the holders include " + String.join(", ", roundIds);
    }
}
