package dev.troth.solver;

import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.day.DayConditions;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.MarketDay;
import dev.troth.core.day.Relaxation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The pledges that a search may change, indexed for drawing at random. Immutable. */
final class SearchSpace {
    /** Pledge indexes, together and by interval. */
    static final class Pool {
        private final int[] indexes;
        private final ImmutableIntArray[] indexesByInterval;

        Pool(MarketDay day, int[] indexes) {
            this.indexes = indexes;
            var builders = new ImmutableIntArray.Builder[day.getTerms().getIntervalCount()];
            Arrays.setAll(builders, _ -> ImmutableIntArray.builder(0));
            for (int index : indexes) {
                for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
                    builders[interval].add(index);
                }
            }
            indexesByInterval = Arrays.stream(builders)
                    .map(ImmutableIntArray.Builder::build)
                    .toArray(ImmutableIntArray[]::new);
        }

        int size() {
            return indexes.length;
        }

        /** Returns a pledge that covers {@code interval}, or any pledge if that is NONE. Returns NONE if there is none. */
        int drawPledge(int interval, SplittableRandom random) {
            if (interval == NONE) {
                return indexes.length == 0 ? NONE : indexes[random.nextInt(indexes.length)];
            }
            ImmutableIntArray covering = indexesByInterval[interval];
            return covering.isEmpty() ? NONE : covering.get(random.nextInt(covering.length()));
        }
    }

    private final MarketDay day;
    private final Relaxation relaxation;
    private final BitSet dispatched;
    private final Pool all;
    private final Pool marginal;
    private final Pool lines;

    /** By counter: the pledges of a resource that a condition names. */
    private final ImmutableIntArray[] pledgesByResource;

    /** @param dispatched the pledges whose amounts {@link IntervalDispatch} may choose instead */
    SearchSpace(MarketDay day, Relaxation relaxation, PriceSearch prices, BitSet dispatched) {
        this.day = day;
        this.relaxation = relaxation;
        this.dispatched = dispatched;
        int[] indexes = IntStream.range(0, day.getPledgeCount())
                .filter(index -> relaxation.getUpperKw(index) > 0 && !dispatched.get(index))
                .toArray();
        all = new Pool(day, indexes);
        marginal = createPool(indexes, prices::isMarginal);
        lines = createPool(
                indexes, index -> !day.getLimitUsage(index).supplied().isEmpty());
        DayConditions conditions = day.getConditions();
        var builders = new ImmutableIntArray.Builder[conditions.getCounterCount()];
        Arrays.setAll(builders, _ -> ImmutableIntArray.builder(0));
        for (int index : indexes) {
            if (conditions.isCounterRead(conditions.getResourceCounter(index))) {
                builders[conditions.getResourceCounter(index)].add(index);
            }
        }
        pledgesByResource =
                Arrays.stream(builders).map(ImmutableIntArray.Builder::build).toArray(ImmutableIntArray[]::new);
    }

    /** Returns the pledges for one interval that only their {@code min_kw}, the total and the zone limits constrain. */
    static BitSet findIndependentPledges(MarketDay day, Relaxation relaxation) {
        DayConditions conditions = day.getConditions();
        // A condition that is true without any called pledge needs no more than the minimum total.
        var empty = new DaySelection(day);
        var independent = new BitSet();
        for (int index = 0; index < day.getPledgeCount(); index++) {
            independent.set(
                    index,
                    relaxation.getUpperKw(index) > 0
                            && day.getLength(index) == 1
                            && day.addsToTotal(index)
                            && day.getGroupIndex(index) == NONE
                            && day.getLimitUsage(index).supplied().isEmpty()
                            && !conditions.isPledgeRead(index)
                            && !conditions.isCounterRead(conditions.getResourceCounter(index))
                            && empty.findUnmetInterval(index) == NONE);
        }
        return independent;
    }

    MarketDay getDay() {
        return day;
    }

    long getUpperKw(int index) {
        return relaxation.getUpperKw(index);
    }

    IntStream streamDispatched() {
        return dispatched.stream();
    }

    boolean isDispatched(int index) {
        return dispatched.get(index);
    }

    Pool getAll() {
        return all;
    }

    Pool getMarginal() {
        return marginal;
    }

    Pool getLines() {
        return lines;
    }

    ImmutableIntArray getResourcePledges(int counter) {
        return pledgesByResource[counter];
    }

    private Pool createPool(int[] indexes, IntPredicate filter) {
        return new Pool(day, Arrays.stream(indexes).filter(filter).toArray());
    }
}
