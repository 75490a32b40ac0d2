package dev.troth.checker;

import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the cap rule of rules version 5 by its definition in docs/conditions.md. It lists every selection of a small
 * round. In a larger one whose conditions the target implies, it lists the reachable totals anew for each trial. It
 * shares no code with the home's search. A pledge's index is its number minus 1.
 */
public final class SelectionOracle {
    private static final long MAX_SELECTION_COUNT = 50_000;
    /** Of the square of the number of pledges, times their kW. */
    private static final long MAX_TOTALS_WORK = 2_000_000_000L;

    // The rounds in which the home's search must not reach its step limit.
    private static final int EXACT_PLEDGE_COUNT = 12;
    private static final long EXACT_TABLE_SIZE = 300 * 800_000L;

    /** Shared pledges of one resource, which together may have at most {@code limitKw}. */
    public record Claim(BitSet pledges, long limitKw) {}

    private final RoundTerms terms;
    private final List<Offer> offers;
    private final ConditionOracle conditions;
    private final BitSet confirmed;
    private final BitSet candidates;
    private final List<Claim> contested;
    private final boolean isSubsetSum;
    /** The selections of confirmed pledges that meet the target, whatever the cap. Null if there are too many to list. */
    private final @Nullable List<long[]> selections;

    /**
     * @param active the pledges that are neither withdrawn nor declined
     * @param confirmed the pledges that may carry the target
     */
    public SelectionOracle(
            RoundTerms terms,
            List<Offer> offers,
            Map<String, Integer> indexesById,
            BitSet active,
            BitSet confirmed,
            List<Claim> claims) {
        this(
                terms,
                offers,
                new ConditionOracle(terms, new RulesVersion(5), offers, indexesById),
                active,
                confirmed,
                claims);
    }

    SelectionOracle(
            RoundTerms terms,
            List<Offer> offers,
            ConditionOracle conditions,
            BitSet active,
            BitSet confirmed,
            List<Claim> claims) {
        this.terms = terms;
        this.offers = offers;
        this.conditions = conditions;
        this.confirmed = confirmed;
        var fitting = (BitSet) active.clone();
        claims.forEach(claim -> claim.pledges().stream()
                .filter(index -> getTerms(index).getKw() > claim.limitKw())
                .forEach(fitting::clear));
        candidates = conditions.solve(fitting);
        contested = claims.stream().filter(claim -> !fits(claim, candidates)).toList();
        isSubsetSum = contested.isEmpty()
                && candidates.stream().allMatch(index -> conditions.holdsAtTotal(index, terms.getTargetKw()));
        int[] variables = candidates.stream()
                .filter(index -> confirmed.get(index)
                        && (conditions.addsToTotal(index)
                                || contested.stream()
                                        .anyMatch(claim -> claim.pledges().get(index))))
                .toArray();
        double selectionCount = Arrays.stream(variables)
                .mapToDouble(index -> getTerms(index).getKw() - getMinKw(index) + 2)
                .reduce(1, (first, second) -> first * second);
        selections = selectionCount * Math.max(1, offers.size() / 16) > MAX_SELECTION_COUNT
                ? null
                : listSelections(variables);
    }

    /** Returns whether the documentation promises a result without {@code search_limited}. */
    public boolean isExactInstance() {
        return candidates.cardinality() <= EXACT_PLEDGE_COUNT
                || (isSubsetSum
                        && candidates.cardinality() * Math.max(terms.getCapKw(), terms.getMaxKw()) <= EXACT_TABLE_SIZE);
    }

    /** Returns whether {@link #findSmallestTotalKw} may be called. */
    public boolean isDecidable() {
        double count = candidates.cardinality();
        return selections != null
                || (isSubsetSum && count * count * conditions.getTotalKw(candidates) <= MAX_TOTALS_WORK);
    }

    /** Returns the smallest total of a selection that meets the target, or {@link Long#MAX_VALUE} if none does. */
    public long findSmallestTotalKw() {
        return findSmallestTotalKw(listOfferedKw(candidates));
    }

    /**
     * Describes how a finalization departs from the definition.
     *
     * @param selected the pledges that are committed, surplus or on standby
     * @param calledKw by index
     */
    public Optional<String> findViolation(BitSet selected, long[] calledKw) {
        Optional<String> substitute = findCheaperSubstitute(calledKw);
        if (substitute.isPresent() || !isDecidable()) {
            return substitute;
        }
        long capKw = Math.max(terms.getCapKw(), findSmallestTotalKw());
        Predicate<long[]> hasValidSelection = boundsKw -> findSmallestTotalKw(boundsKw) <= capKw;
        if (!contested.isEmpty()
                && conditions.getTotalKw(candidates) > capKw
                && capKw == terms.getCapKw()
                && capKw > terms.getTargetKw()) {
            long[] expectedKw = packClaims(lowerCandidates(hasValidSelection));
            return Arrays.equals(expectedKw, calledKw)
                    ? Optional.empty()
                    : Optional.of("called %s kW of contested claims, but the merit order calls %s kW"
                            .formatted(Arrays.toString(calledKw), Arrays.toString(expectedKw)));
        }
        if (selections != null && conditions.getTotalKw(candidates) > terms.getCapKw()) {
            int[] order = MeritOrderOracle.sortMostExpensiveFirst(offers, conditions, candidates);
            long[] cheapestKw = selections.stream()
                    .filter(amountsKw -> sumKw(amountsKw) <= capKw)
                    .map(amountsKw -> Arrays.stream(order)
                            .mapToLong(index -> amountsKw[index])
                            .toArray())
                    .min(Arrays::compare)
                    .orElse(new long[order.length]);
            for (int position = 0; position < order.length; position++) {
                if (cheapestKw[position] > 0 && !selected.get(order[position])) {
                    return Optional.of(
                            "left out number %d of the cheapest valid selection".formatted(order[position] + 1));
                }
            }
        }
        var expected = MeritOrderOracle.runVersion5Pass(terms, capKw, offers, conditions, selected, hasValidSelection);
        return expected.describeDifference(selected, index -> calledKw[index]);
    }

    /** Runs the pass on all candidates, and counts each contested claim at no more than its largest sum that fits. */
    private long[] lowerCandidates(Predicate<long[]> hasValidSelection) {
        long[] boundsKw = listOfferedKw(candidates);
        for (int index : MeritOrderOracle.sortMostExpensiveFirst(offers, conditions, candidates)) {
            long[] trialKw = boundsKw.clone();
            if (boundsKw[index] == 0 || computeUpperBoundKw(boundsKw) <= terms.getCapKw()) {
                continue;
            }
            trialKw[index] = getMinKw(index);
            boolean prefersLowering = computeUpperBoundKw(trialKw) <= terms.getCapKw()
                    && conditions.holdsAtTotal(index, terms.getTargetKw())
                    && !isContested(index);
            trialKw[index] = 0;
            if (prefersLowering || !hasValidSelection.test(trialKw)) {
                trialKw[index] = boundsKw[index];
                while (trialKw[index] > getMinKw(index) && computeUpperBoundKw(trialKw) > terms.getCapKw()) {
                    trialKw[index]--;
                    if (!hasValidSelection.test(trialKw)) {
                        trialKw[index]++;
                        break;
                    }
                }
            }
            boundsKw = solveAmounts(trialKw);
        }
        return boundsKw;
    }

    private long computeUpperBoundKw(long[] boundsKw) {
        long totalKw = sumKw(boundsKw);
        for (Claim claim : contested) {
            var sumsKw = new TreeSet<>(List.of(0L));
            claim.pledges().stream()
                    .filter(index -> candidates.get(index) && conditions.addsToTotal(index))
                    .forEach(index -> sumsKw.addAll(sumsKw.stream()
                            .map(kw -> kw + getTerms(index).getKw())
                            .toList()));
            long claimKw = conditions.getTotalKw(claim.pledges(), index -> boundsKw[index]);
            totalKw -=
                    Math.max(0, claimKw - sumsKw.headSet(claim.limitKw(), true).last());
        }
        return totalKw;
    }

    /** Returns the valid subset that keeps the cheapest contested pledges. Those of another product come last. */
    private long[] packClaims(long[] boundsKw) {
        List<Integer> order = new ArrayList<>();
        Arrays.stream(MeritOrderOracle.sortMostExpensiveFirst(offers, conditions, candidates))
                .forEach(order::addFirst);
        candidates.stream().filter(index -> !conditions.addsToTotal(index)).forEach(order::add);
        order.removeIf(index -> boundsKw[index] == 0 || !isContested(index));
        return findPacking(boundsKw, order, 0).orElseThrow();
    }

    private Optional<long[]> findPacking(long[] boundsKw, List<Integer> order, int position) {
        long[] holdingKw = solveAmounts(boundsKw);
        var kept = new BitSet();
        order.subList(0, position).stream().filter(index -> boundsKw[index] > 0).forEach(kept::set);
        if (!isValid(holdingKw) || kept.stream().anyMatch(index -> holdingKw[index] == 0) || !fitsClaims(kept)) {
            return Optional.empty();
        }
        if (position == order.size()) {
            return Optional.of(holdingKw);
        }
        long[] droppedKw = boundsKw.clone();
        droppedKw[order.get(position)] = 0;
        return findPacking(boundsKw, order, position + 1).or(() -> findPacking(droppedKw, order, position + 1));
    }

    private long[] solveAmounts(long[] amountsKw) {
        long[] holdingKw = new long[amountsKw.length];
        conditions.solve(selectCalled(amountsKw), index -> amountsKw[index]).stream()
                .forEach(index -> holdingKw[index] = amountsKw[index]);
        return holdingKw;
    }

    private boolean isContested(int index) {
        return contested.stream().anyMatch(claim -> claim.pledges().get(index));
    }

    private boolean fitsClaims(BitSet members) {
        return contested.stream().allMatch(claim -> fits(claim, members));
    }

    /** Tests one consequence of the definition, which needs no enumeration. */
    private Optional<String> findCheaperSubstitute(long[] calledKw) {
        int[] order = MeritOrderOracle.sortMostExpensiveFirst(offers, conditions, candidates);
        long capKw = Math.max(terms.getCapKw(), sumKw(calledKw));
        for (int dearer = 0; dearer < order.length; dearer++) {
            for (int cheaper = dearer + 1; cheaper < order.length && calledKw[order[dearer]] > 0; cheaper++) {
                if (calledKw[order[cheaper]] > 0) {
                    continue;
                }
                long[] exchangedKw = calledKw.clone();
                exchangedKw[order[dearer]] = 0;
                exchangedKw[order[cheaper]] = Math.clamp(
                        calledKw[order[dearer]],
                        getMinKw(order[cheaper]),
                        getTerms(order[cheaper]).getKw());
                long totalKw = sumKw(exchangedKw);
                if (totalKw >= terms.getTargetKw()
                        && totalKw <= capKw
                        && isValid(exchangedKw)
                        && fitsClaims(selectCalled(exchangedKw))) {
                    return Optional.of("called number %d, which the cheaper number %d could replace"
                            .formatted(order[dearer] + 1, order[cheaper] + 1));
                }
            }
        }
        return Optional.empty();
    }

    private long findSmallestTotalKw(long[] boundsKw) {
        if (selections != null) {
            return selections.stream()
                    .filter(amountsKw ->
                            IntStream.range(0, amountsKw.length).allMatch(index -> amountsKw[index] <= boundsKw[index]))
                    .mapToLong(this::sumKw)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
        BigInteger totals = BigInteger.ONE;
        for (int index = 0; index < boundsKw.length; index++) {
            if (boundsKw[index] > 0 && confirmed.get(index) && conditions.addsToTotal(index)) {
                BigInteger added = totals.shiftLeft((int) getMinKw(index));
                for (long remainingKw = boundsKw[index] - getMinKw(index); remainingKw > 0; remainingKw /= 2) {
                    added = added.or(added.shiftLeft((int) Math.ceilDiv(remainingKw, 2)));
                }
                totals = totals.or(added);
            }
        }
        return totals.bitLength() <= terms.getTargetKw()
                ? Long.MAX_VALUE
                : terms.getTargetKw()
                        + totals.shiftRight((int) terms.getTargetKw()).getLowestSetBit();
    }

    private List<long[]> listSelections(int[] variables) {
        var members = (BitSet) candidates.clone();
        members.and(confirmed);
        List<long[]> listed = new ArrayList<>();
        addSelections(variables, 0, listOfferedKw(members), listed);
        return listed;
    }

    private void addSelections(int[] variables, int position, long[] amountsKw, List<long[]> listed) {
        if (position < variables.length) {
            int index = variables[position];
            for (long kw = 0; kw <= getTerms(index).getKw(); kw = Math.max(kw + 1, getMinKw(index))) {
                amountsKw[index] = kw;
                addSelections(variables, position + 1, amountsKw, listed);
            }
        } else if (sumKw(amountsKw) >= terms.getTargetKw()) {
            BitSet holding = conditions.solve(selectCalled(amountsKw), index -> amountsKw[index]);
            if (Arrays.stream(variables).allMatch(index -> amountsKw[index] == 0 || holding.get(index))
                    && contested.stream().allMatch(claim -> fits(claim, holding))) {
                long[] holdingKw = new long[amountsKw.length];
                holding.stream().forEach(index -> holdingKw[index] = amountsKw[index]);
                listed.add(holdingKw);
            }
        }
    }

    private boolean fits(Claim claim, BitSet members) {
        return claim.pledges().stream()
                        .filter(members::get)
                        .mapToLong(index -> getTerms(index).getKw())
                        .sum()
                <= claim.limitKw();
    }

    /** Ignores the cap and the claims. */
    private boolean isValid(long[] amountsKw) {
        BitSet members = selectCalled(amountsKw);
        BitSet holding = conditions.solve(members, index -> amountsKw[index]);
        members.and(confirmed);
        return conditions.getTotalKw(holding, index -> amountsKw[index]) == sumKw(amountsKw)
                && conditions.getTotalKw(
                                conditions.solve(members, index -> amountsKw[index]), index -> amountsKw[index])
                        >= terms.getTargetKw();
    }

    private long sumKw(long[] amountsKw) {
        return conditions.getTotalKw(selectCalled(amountsKw), index -> amountsKw[index]);
    }

    static BitSet selectCalled(long[] amountsKw) {
        var called = new BitSet();
        for (int index = 0; index < amountsKw.length; index++) {
            called.set(index, amountsKw[index] > 0);
        }
        return called;
    }

    private long[] listOfferedKw(BitSet members) {
        long[] amountsKw = new long[offers.size()];
        members.stream().forEach(index -> amountsKw[index] = getTerms(index).getKw());
        return amountsKw;
    }

    private long getMinKw(int index) {
        return conditions.addsToTotal(index)
                ? Terms.getMinKw(getTerms(index))
                : getTerms(index).getKw();
    }

    private PledgeTerms getTerms(int index) {
        return offers.get(index).getTerms();
    }
}
