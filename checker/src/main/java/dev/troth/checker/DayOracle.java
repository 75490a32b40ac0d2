package dev.troth.checker;

import dev.troth.proto.Offer;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ZoneLimit;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The constraints and the cost of a round with intervals or zone limits, by their definitions. Amounts are by pledge index. */
final class DayOracle {
    /** Enumerating more pledges would take seconds. */
    static final int MAX_ENUMERATED_COUNT = 8;

    private static final long MILLIS_PER_HOUR = 3_600_000;

    private record GroupKey(String resource, PledgeGroup terms) {}

    private final DayIntervals intervals;
    private final List<Offer> offers;
    private final ConditionOracle conditions;

    DayOracle(DayIntervals intervals, RoundSolver solver) {
        this.intervals = intervals;
        offers = solver.offers;
        conditions = solver.conditions;
    }

    /** Returns the first constraint of a decision that {@code kw} violates. */
    Optional<String> findViolation(long[] kw) {
        BitSet called = SelectionOracle.selectCalled(kw);
        if (called.stream()
                .anyMatch(index -> kw[index] < Terms.getMinKw(getTerms(index))
                        || kw[index] > getTerms(index).getKw())) {
            return Optional.of("a pledge's min_kw or kw");
        }
        List<Long> totalsKw = listTotalsKw(kw);
        if (IntStream.range(0, totalsKw.size()).anyMatch(t -> totalsKw.get(t) < intervals.getMinKw(t))) {
            return Optional.of("an interval's target");
        }
        return findExceededLimit(kw, called)
                .or(() -> Optional.of("a group").filter(_ -> exceedsGroup(kw)))
                .or(() -> Optional.of("a condition")
                        .filter(_ ->
                                !conditions.solve(called, index -> kw[index]).equals(called)));
    }

    /** Returns a hard limit that {@code kw} exceeds, in an interval and a zone to which one of {@code causes} adds. */
    Optional<String> findExceededLimit(long[] kw, BitSet causes) {
        BitSet called = SelectionOracle.selectCalled(kw);
        List<Long> totalsKw = listTotalsKw(kw);
        if (causes.stream()
                .flatMap(index -> intervals.streamIntervals(getTerms(index)))
                .anyMatch(interval -> totalsKw.get(interval) > intervals.getMaxKw(interval))) {
            return Optional.of("max_kw");
        }
        for (ZoneLimit limit : intervals.terms().getZoneLimitsList()) {
            long[] excessKw = new long[intervals.getCount()];
            called.stream().forEach(index -> {
                long sign = (isInZone(index, limit) ? 1L : 0)
                        - (getTerms(index).getResource().equals(limit.getResource()) ? 1 : 0);
                intervals.streamIntervals(getTerms(index)).forEach(t -> excessKw[t] += sign * kw[index]);
            });
            if (causes.stream()
                    .filter(index -> isInZone(index, limit))
                    .flatMap(index -> intervals.streamIntervals(getTerms(index)))
                    .anyMatch(t -> excessKw[t]
                            > (limit.getIntervalMaxKwCount() > 0 ? limit.getIntervalMaxKw(t) : limit.getMaxKw()))) {
                return Optional.of("the limit of zone " + limit.getZone());
            }
        }
        return Optional.empty();
    }

    boolean exceedsGroup(long[] kw) {
        Map<GroupKey, List<Integer>> membersByGroup = new HashMap<>();
        SelectionOracle.selectCalled(kw).stream()
                .filter(index -> getTerms(index).hasGroup())
                .forEach(index -> membersByGroup
                        .computeIfAbsent(
                                new GroupKey(
                                        getTerms(index).getResource(),
                                        getTerms(index).getGroup()),
                                _ -> new ArrayList<>())
                        .add(index));
        long intervalMillis = intervals.getStartMillis(1) - intervals.getStartMillis(0);
        for (Map.Entry<GroupKey, List<Integer>> entry : membersByGroup.entrySet()) {
            PledgeGroup group = entry.getKey().terms;
            BitSet covered = new BitSet();
            long kwIntervals = 0;
            for (int index : entry.getValue()) {
                for (int interval : intervals.streamIntervals(getTerms(index)).toArray()) {
                    if (covered.get(interval)) {
                        return true;
                    }
                    covered.set(interval);
                    kwIntervals += kw[index];
                }
            }
            if ((group.getMaxCount() != 0 && entry.getValue().size() > group.getMaxCount())
                    || (group.getMaxKwh() != 0 && kwIntervals * intervalMillis > group.getMaxKwh() * MILLIS_PER_HOUR)) {
                return true;
            }
        }
        return false;
    }

    List<Long> listTotalsKw(long[] kw) {
        return conditions.listIntervalKw(intervals, SelectionOracle.selectCalled(kw), index -> kw[index]);
    }

    BigInteger computeCost(long[] kw) {
        BigInteger cost = BigInteger.ZERO;
        for (int index = 0; index < kw.length; index++) {
            long length = kw[index] == 0
                    ? 0
                    : intervals.streamIntervals(getTerms(index)).count();
            cost = cost.add(multiply(getTerms(index).getPricePerMwh(), kw[index] * length));
        }
        List<Long> totalsKw = listTotalsKw(kw);
        long shortfallPrice = intervals.terms().getIntervals().getShortfall().getPricePerMwh();
        for (int interval = 0; interval < totalsKw.size(); interval++) {
            cost = cost.add(
                    multiply(shortfallPrice, Math.max(0, intervals.getTargetKw(interval) - totalsKw.get(interval))));
        }
        return cost;
    }

    /** Visits each valid selection of {@code candidates} in which every called amount is a {@code min_kw} or a {@code kw}. */
    void visitSelections(BitSet candidates, Consumer<long[]> visitor) {
        visitSelections(candidates, candidates.nextSetBit(0), new long[offers.size()], visitor);
    }

    private void visitSelections(BitSet candidates, int index, long[] kw, Consumer<long[]> visitor) {
        if (index < 0) {
            if (findViolation(kw).isEmpty()) {
                visitor.accept(kw);
            }
            return;
        }
        LongStream.of(Terms.getMinKw(getTerms(index)), getTerms(index).getKw(), 0)
                .distinct()
                .forEach(amountKw -> {
                    kw[index] = amountKw;
                    visitSelections(candidates, candidates.nextSetBit(index + 1), kw, visitor);
                });
    }

    private boolean isInZone(int index, ZoneLimit limit) {
        Offer offer = offers.get(index);
        return conditions.addsToTotal(index)
                && (offer.getZone().equals(limit.getZone())
                        || offer.getZonesList().contains(limit.getZone()));
    }

    private PledgeTerms getTerms(int index) {
        return offers.get(index).getTerms();
    }

    private static BigInteger multiply(long first, long second) {
        return BigInteger.valueOf(first).multiply(BigInteger.valueOf(second));
    }
}
