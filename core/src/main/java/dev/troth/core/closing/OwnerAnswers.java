package dev.troth.core.closing;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.RoundEvent;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Which pledges of a closing round can carry its target, given their owners' answers to probes, for one evaluation. */
final class OwnerAnswers {
    interface GrantTest {
        boolean isGranted(Claim claim, long kw);
    }

    private final ClosingRound round;
    private final HomeContext home;
    private final ClosingState state;
    private final ToLongFunction<Claim> attainableKw;
    private final BitSet responsive;

    OwnerAnswers(ClosingRound round, HomeContext home, ToLongFunction<Claim> attainableKw, GrantTest grants) {
        this.round = round;
        this.home = home;
        this.attainableKw = attainableKw;
        state = round.getClosingState();
        BitSet overdue = selectByOwner(home.freshness()::isOverdue);
        // A round that needs no freshness still needs its grants, so it does not count on one that an overdue owner
        // owes.
        if (!round.getTerms().getConfirmFirmPledges()) {
            overdue = PledgeSets.filter(
                    PledgeSets.intersect(overdue, getActive()),
                    index -> state.getClaims()
                            .testClaim(
                                    index,
                                    claim -> !grants.isGranted(
                                            claim, round.getPledges().getKw(index))));
        }
        responsive = PledgeSets.subtract(getActive(), overdue);
    }

    /** Returns the pledges that may carry the target once their owners are fresh. */
    BitSet getResponsive() {
        return responsive;
    }

    BitSet findFresh(long readyMillis) {
        return round.getTerms().getConfirmFirmPledges()
                ? PledgeSets.subtract(
                        getActive(),
                        selectByOwner(id -> !home.freshness().isFresh(id, state.subtractBacklog(readyMillis))))
                : getActive();
    }

    /** A capped round waits for every owner that may answer in time, or it would call pledges in the order of the answers. */
    boolean awaitsMeritOrder(long sinceMillis) {
        if (round.getTerms().getCapKw() == 0
                || home.nowMillis() >= ClosingTimes.getCutoffMillis(round, sinceMillis)
                || home.nowMillis() >= ClosingTimes.getStalenessCutoffMillis(round, home)) {
            return false;
        }
        BitSet stale = PledgeSets.subtract(state.getSelections().findPossible(attainableKw), findFresh(sinceMillis));
        boolean awaitsOverdueOwners = !state.isGraceElapsed()
                && home.nowMillis() < ClosingTimes.getCutoffMillis(round, state.getAttemptStartMillis());
        return awaitsOverdueOwners ? !stale.isEmpty() : stale.intersects(responsive);
    }

    /** An overdue owner is not awaited, or a pledge that requires it would make the round expire. */
    boolean awaitsAnswerBeforeDeferral(RoundEvent decision, BitSet selected, BitSet fresh) {
        return home.nowMillis() >= ClosingTimes.getDeferralLimitMillis(round)
                && PledgeSets.subtract(responsive, fresh).intersects(selected)
                && decision.getDecided().getDispositions().getDetailsList().stream()
                        .anyMatch(DispositionDetail::getDeferred);
    }

    private BitSet getActive() {
        return state.getSelections().getActive();
    }

    private BitSet selectByOwner(Predicate<String> isSelectedId) {
        ClosingPledges pledges = round.getPledges();
        BitSet owners =
                PledgeSets.filter(pledges.getOwners(), owner -> isSelectedId.test(round.getOrganizationId(owner)));
        return owners.isEmpty() ? owners : pledges.selectByOwner(owners::get);
    }
}
