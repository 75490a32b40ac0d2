package dev.troth.core.escrow;

import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.day.DayCandidate;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.IntervalSelection;
import dev.troth.core.day.MarketDay;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Evaluates {@link OwnConditions} in each interval of a day. One further candidate an interval stands for the others. */
final class DayLosses {
    private DayLosses() {}

    /**
     * Returns those of {@code delivering} whose conditions are false even if all other organizations deliver. Both sets have
     * positions in {@code accepted}.
     *
     * @param totalsKw the round's committed kW, by interval
     */
    static BitSet findLost(
            Participation round,
            List<OwnPledge> accepted,
            IntToLongFunction committedKw,
            List<Long> totalsKw,
            BitSet delivering) {
        if (delivering.stream().noneMatch(position -> accepted.get(position).hasCondition())) {
            return new BitSet(0);
        }
        var terms = new DayTerms(round.getTerms());
        var own = new OwnConditions(round, accepted, committedKw, 0, ConditionInputs.getDefaultInstance());
        // A pledge without a commitment matters only as a link in a chain of replacements.
        int[] positions = PledgeSets.select(
                        accepted.size(),
                        position -> committedKw.applyAsLong(position) > 0
                                || accepted.get(position).isWithdrawn())
                .stream()
                .toArray();
        List<DayCandidate> candidates = new ArrayList<>();
        long[] calledKw = new long[positions.length + totalsKw.size()];
        BitSet holding = new BitSet();
        holding.set(positions.length, calledKw.length);
        for (int interval = 0; interval < totalsKw.size(); interval++) {
            calledKw[positions.length + interval] = totalsKw.get(interval);
        }
        for (int index = 0; index < positions.length; index++) {
            Candidate pledge = own.get(positions[index]);
            Window window = accepted.get(positions[index]).getWindow();
            candidates.add(new DayCandidate(pledge.id(), pledge.terms(), pledge.product(), List.of(), window, null));
            calledKw[index] = committedKw.applyAsLong(positions[index]);
            holding.set(index, delivering.get(positions[index]));
            int end = pledge.product().isEmpty() ? 0 : terms.findBoundary(window.getEndMillis());
            for (int interval = terms.findBoundary(window.getStartMillis()); interval < end; interval++) {
                calledKw[positions.length + interval] -= calledKw[index];
            }
        }
        PledgeTerms others = PledgeTerms.newBuilder().setResource(":").build();
        for (int interval = 0; interval < totalsKw.size(); interval++) {
            Window window = Windows.create(terms.getBoundaryMillis(interval), terms.getBoundaryMillis(interval + 1));
            candidates.add(new DayCandidate("", others, terms.getProduct(), List.of(), window, null));
        }
        BitSet solved =
                new IntervalSelection(new MarketDay(terms, candidates), index -> calledKw[index]).solve(holding);
        BitSet lost = new BitSet();
        PledgeSets.subtract(holding, solved).get(0, positions.length).stream()
                .forEach(index -> lost.set(positions[index]));
        return lost;
    }
}
