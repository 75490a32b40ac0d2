package dev.troth.core.escrow;

import dev.troth.core.clearing.Selection;
import dev.troth.core.clearing.Solver;
import dev.troth.core.validation.Limits;
import dev.troth.proto.ConditionInputs;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the committed pledges whose conditions this organization's own declines, or other members' abandonments and loss
 * reports, have made false. It assumes that all other pledges are delivered, so each loss is proven without the home.
 *
 * @param indexes the lost pledges, by {@link OwnPledge#getIndex}
 * @param maxRemainingKw the most of the round's committed kW that can still hold
 */
record LostConditions(BitSet indexes, long maxRemainingKw) {

    /**
     * Parses no condition unless a committed pledge is declined, or a member has abandoned the round.
     *
     * @param accepted every accepted pledge of this organization, in the order of acceptance
     * @param committedKw the amount of each, by its position in {@code accepted}
     * @param totalKw the outcome's committed kW
     * @param intervalKw the same by interval; empty in a round without intervals
     */
    static LostConditions findLost(
            Participation round,
            List<OwnPledge> accepted,
            IntToLongFunction committedKw,
            long totalKw,
            List<Long> intervalKw,
            ConditionInputs inputs,
            Predicate<OwnPledge> isDeclined) {
        if (!mayHaveLosses(round, accepted, isDeclined)) {
            return new LostConditions(new BitSet(0), totalKw);
        }
        if (round.getTerms().getStandbyKw() == 0) {
            return solve(round, accepted, committedKw, totalKw, intervalKw, inputs, isDeclined);
        }
        // A call may restore a condition, so only one that is false whatever the home calls is lost.
        long[] possibleKw = IntStream.range(0, accepted.size())
                .mapToLong(position -> {
                    OwnPledge pledge = accepted.get(position);
                    return isCallable(round, pledge) ? pledge.getKw() : committedKw.applyAsLong(position);
                })
                .toArray();
        return solve(
                round,
                accepted,
                position -> possibleKw[position],
                2 * Limits.MAX_TOTAL_KW,
                Collections.nCopies(intervalKw.size(), 2 * Limits.MAX_TOTAL_KW),
                ConditionInputs.getDefaultInstance(),
                isDeclined);
    }

    /** Returns whether a call of standby may commit {@code pledge} at its offered amount. */
    static boolean isCallable(Participation round, OwnPledge pledge) {
        return round.getTerms().getStandbyKw() != 0
                && !pledge.isWithdrawn()
                && pledge.hasOptions()
                && pledge.getTerms().getStandby();
    }

    private static boolean mayHaveLosses(
            Participation round, List<OwnPledge> accepted, Predicate<OwnPledge> isDeclined) {
        for (OwnPledge pledge : accepted) {
            if (isDeclined.test(pledge)) {
                return true;
            }
        }
        return round.hasPeerLosses() || !round.getAbandonedWithoutOutcomeBy().isEmpty();
    }

    private static LostConditions solve(
            Participation round,
            List<OwnPledge> accepted,
            IntToLongFunction committedKw,
            long totalKw,
            List<Long> intervalKw,
            ConditionInputs inputs,
            Predicate<OwnPledge> isDeclined) {
        BitSet delivering = new BitSet();
        boolean hasDecline = false;
        long ownKw = 0;
        for (int position = 0; position < accepted.size(); position++) {
            OwnPledge pledge = accepted.get(position);
            if (committedKw.applyAsLong(position) > 0) {
                hasDecline |= isDeclined.test(pledge);
                delivering.set(position, !isDeclined.test(pledge) && !pledge.hasLostCondition());
                ownKw += pledge.getCountedKw() > 0 ? committedKw.applyAsLong(position) : 0;
            }
        }
        BitSet lost = new BitSet();
        if (!hasDecline
                && !round.hasPeerLosses()
                && round.getAbandonedWithoutOutcomeBy().isEmpty()) {
            return new LostConditions(lost, totalKw);
        }
        if (!intervalKw.isEmpty()) {
            DayLosses.findLost(round, accepted, committedKw, intervalKw, delivering).stream()
                    .forEach(position -> lost.set(accepted.get(position).getIndex()));
            return new LostConditions(lost, totalKw);
        }
        int othersPosition = accepted.size();
        long othersKw = Math.max(0, totalKw - ownKw);
        delivering.set(othersPosition);
        Selection selection = Solver.compile(
                        round.getTerms(),
                        round.getRules(),
                        new OwnConditions(round, accepted, committedKw, othersKw, inputs))
                .restoreSelection(
                        othersPosition + 1,
                        position -> position == othersPosition ? othersKw : committedKw.applyAsLong(position));
        BitSet holding = selection.solveRestored(delivering);
        delivering.andNot(holding);
        delivering.clear(othersPosition);
        delivering.stream().forEach(position -> lost.set(accepted.get(position).getIndex()));
        return new LostConditions(lost, selection.getTotalKw(holding));
    }
}
