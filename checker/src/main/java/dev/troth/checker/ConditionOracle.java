package dev.troth.checker;

import dev.troth.proto.Condition;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest set of pledges that satisfies its members' conditions, by the definition: remove a member whose
 * condition is false, until there is none. A pledge's index is its number minus 1.
 */
final class ConditionOracle {
    private final String product;
    private final boolean capped;
    /** Null without {@code intervals}. */
    private final @Nullable DayIntervals intervals;

    private final RulesVersion version;
    private final List<Offer> offers;
    private final Map<String, Integer> indexesById;
    private final Map<Integer, Integer> successorIndexes = new HashMap<>();
    private final boolean hasConditions;

    ConditionOracle(RoundTerms terms, RulesVersion version, List<Offer> offers, Map<String, Integer> indexesById) {
        this.product = Terms.getProduct(terms.getProduct());
        this.capped = terms.getCapKw() != 0 || Terms.needsSolver(terms);
        this.intervals = terms.hasIntervals() ? new DayIntervals(terms) : null;
        this.version = version;
        this.offers = offers;
        this.indexesById = indexesById;
        for (int index = 0; index < offers.size(); index++) {
            Integer replacedIndex = indexesById.get(offers.get(index).getTerms().getReplaces());
            if (replacedIndex != null && replacedIndex < index) {
                successorIndexes.put(replacedIndex, index);
            }
        }
        this.hasConditions = offers.stream().anyMatch(offer -> offer.getTerms().hasCondition());
    }

    /** Solves with every pledge at its full amount. */
    BitSet solve(BitSet candidates) {
        return solve(candidates, this::getOfferedKw);
    }

    BitSet solve(BitSet candidates, IntToLongFunction amountKw) {
        if (!hasConditions) {
            return (BitSet) candidates.clone();
        }
        if (intervals != null) {
            return solveByInterval(intervals, candidates, amountKw);
        }
        Members members = new Members(candidates, amountKw);
        // Alternating the direction removes a long chain of references in two passes, whichever way it points.
        boolean ascending = true;
        for (boolean changed = true; changed; ascending = !ascending) {
            changed = false;
            for (int step = 0; step < offers.size(); step++) {
                int index = ascending ? step : offers.size() - 1 - step;
                if (members.indexes.get(index)
                        && !members.satisfies(offers.get(index).getTerms().getCondition())) {
                    members.update(index, -1);
                    changed = true;
                }
            }
        }
        return members.indexes;
    }

    private BitSet solveByInterval(DayIntervals day, BitSet candidates, IntToLongFunction amountKw) {
        var members = new IntervalMembers(day, candidates, amountKw);
        for (boolean changed = true; changed; ) {
            changed = false;
            for (int index = candidates.nextSetBit(0); index >= 0; index = candidates.nextSetBit(index + 1)) {
                if (members.indexes.get(index) && !members.satisfies(index)) {
                    members.update(index, -1);
                    changed = true;
                }
            }
        }
        return members.indexes;
    }

    /** As {@link #matchHoldingBeside(BitSet)}, in each interval of the joining pledge, with {@code others} at {@code amountKw}. */
    IntPredicate matchHoldingBeside(DayIntervals day, BitSet others, IntToLongFunction amountKw) {
        if (!hasConditions) {
            return _ -> true;
        }
        var members = new IntervalMembers(
                day, others, index -> others.get(index) ? amountKw.applyAsLong(index) : getOfferedKw(index));
        return index -> {
            members.update(index, 1);
            boolean holds = members.satisfies(index);
            members.update(index, -1);
            return holds;
        };
    }

    /** Returns a test for whether the condition of a pledge outside {@code others} would hold if it alone joined them. */
    IntPredicate matchHoldingBeside(BitSet others) {
        if (!hasConditions) {
            return _ -> true;
        }
        Members members = new Members(others, this::getOfferedKw);
        return index -> {
            members.update(index, 1);
            boolean holds = members.satisfies(offers.get(index).getTerms().getCondition());
            members.update(index, -1);
            return holds;
        };
    }

    /** Returns whether a total of {@code totalKw} makes the pledge's condition true by itself. */
    boolean holdsAtTotal(int index, long totalKw) {
        Members members = new Members(new BitSet(), this::getOfferedKw);
        members.totalKw = totalKw;
        return members.satisfies(offers.get(index).getTerms().getCondition());
    }

    long getTotalKw(BitSet members) {
        return getTotalKw(members, this::getOfferedKw);
    }

    long getTotalKw(BitSet members, IntToLongFunction amountKw) {
        return intervals != null
                ? Collections.max(listIntervalKw(intervals, members, amountKw))
                : members.stream().filter(this::addsToTotal).mapToLong(amountKw).sum();
    }

    List<Long> listIntervalKw(DayIntervals day, BitSet members, IntToLongFunction amountKw) {
        long[] totalsKw = new long[day.getCount()];
        members.stream()
                .filter(this::addsToTotal)
                .forEach(index -> day.streamIntervals(offers.get(index).getTerms())
                        .forEach(interval -> totalsKw[interval] += amountKw.applyAsLong(index)));
        return Arrays.stream(totalsKw).boxed().toList();
    }

    boolean addsToTotal(int index) {
        return Terms.getProduct(offers.get(index).getProduct()).equals(product);
    }

    private long getOfferedKw(int index) {
        return offers.get(index).getTerms().getKw();
    }

    /** The sums of an interval count the pledges that cover it, while a required pledge can be in any. */
    private final class IntervalMembers {
        final BitSet indexes = new BitSet();
        private final DayIntervals day;
        private final List<Members> sums;

        IntervalMembers(DayIntervals day, BitSet candidates, IntToLongFunction amountKw) {
            this.day = day;
            sums = Stream.generate(() -> new Members(indexes, new BitSet(), amountKw))
                    .limit(day.getCount())
                    .toList();
            candidates.stream().forEach(index -> update(index, 1));
        }

        void update(int index, int sign) {
            day.streamIntervals(offers.get(index).getTerms())
                    .forEach(interval -> sums.get(interval).update(index, sign));
        }

        boolean satisfies(int index) {
            PledgeTerms terms = offers.get(index).getTerms();
            return day.streamIntervals(terms)
                    .allMatch(interval -> sums.get(interval).satisfies(terms.getCondition()));
        }
    }

    private final class Members {
        final BitSet indexes;
        private final IntToLongFunction amountKw;
        private final Map<String, Long> totalKwByZone = new HashMap<>();
        private final Map<String, Integer> pledgeCountsByResource = new HashMap<>();
        private final Map<String, Long> totalKwByResource = new HashMap<>();
        private long totalKw;

        Members(BitSet candidates, IntToLongFunction amountKw) {
            this(new BitSet(), candidates, amountKw);
        }

        Members(BitSet indexes, BitSet candidates, IntToLongFunction amountKw) {
            this.indexes = indexes;
            this.amountKw = amountKw;
            candidates.stream().forEach(index -> update(index, 1));
        }

        /** Adds the pledge if {@code sign} is 1, and removes it if -1. */
        void update(int index, int sign) {
            Offer offer = offers.get(index);
            indexes.set(index, sign > 0);
            String resource = offer.getTerms().getResource();
            pledgeCountsByResource.merge(resource, sign, Integer::sum);
            pledgeCountsByResource.remove(resource, 0);
            long kw = sign * amountKw.applyAsLong(index);
            totalKwByResource.merge(resource, kw, Long::sum);
            if (addsToTotal(index)) {
                totalKw += kw;
                totalKwByZone.merge(offer.getZone(), kw, Long::sum);
            }
        }

        boolean satisfies(Condition condition) {
            return switch (condition.getKindCase()) {
                case KIND_NOT_SET -> true;
                case TOTAL_AT_LEAST_KW -> totalKw >= condition.getTotalAtLeastKw();
                case ZONE_TOTAL_AT_LEAST ->
                    totalKwByZone.getOrDefault(condition.getZoneTotalAtLeast().getZone(), 0L)
                            >= condition.getZoneTotalAtLeast().getKw();
                case PARTICIPANTS_AT_LEAST -> pledgeCountsByResource.size() >= condition.getParticipantsAtLeast();
                case REQUIRES_PLEDGE -> containsLatestVersion(condition.getRequiresPledge(), condition.getMinKw());
                case REQUIRES_RESOURCE ->
                    totalKwByResource.getOrDefault(condition.getRequiresResource(), 0L)
                            >= Math.max(1, condition.getMinKw());
                case ALL_OF ->
                    countSatisfied(condition.getAllOf().getConditionsList())
                            == condition.getAllOf().getConditionsCount();
                case ANY_OF -> countSatisfied(condition.getAnyOf().getConditionsList()) > 0;
                case AT_LEAST ->
                    countSatisfied(condition.getAtLeast().getConditionsList())
                            >= condition.getAtLeast().getCount();
            };
        }

        private long countSatisfied(List<Condition> conditions) {
            return conditions.stream().filter(this::satisfies).count();
        }

        private boolean containsLatestVersion(String pledgeId, long minKw) {
            Integer index = indexesById.get(pledgeId);
            if (index == null) {
                return false;
            }
            int latestIndex = index;
            while (successorIndexes.containsKey(latestIndex)) {
                latestIndex = successorIndexes.get(latestIndex);
            }
            return indexes.get(latestIndex)
                    && amountKw.applyAsLong(latestIndex) >= (minKw != 0 ? minKw : getDefaultMinKw(index));
        }

        private long getDefaultMinKw(int namedIndex) {
            PledgeTerms named = offers.get(namedIndex).getTerms();
            if (!version.includesVersion2()) {
                return 0;
            }
            return capped ? Terms.getMinKw(named) : named.getKw();
        }
    }
}
