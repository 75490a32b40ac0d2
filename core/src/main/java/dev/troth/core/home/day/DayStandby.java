package dev.troth.core.home.day;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Longs;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.day.AmountBounds;
import dev.troth.core.day.DaySelection;
import dev.troth.core.day.DayTerms;
import dev.troth.core.day.IntervalSelection;
import dev.troth.core.day.MarketDay;
import dev.troth.core.validation.Limits;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.StandbyCall;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Retains and calls the standby of a round with intervals or zone limits. No such pledge has a condition. */
public final class DayStandby {
    /**
     * What a finalized round can still count on.
     *
     * @param live the committed pledges that are not cancelled. They count toward every limit, because their plants may act
     * @param expected those of {@code live} that are not silent, and so count toward the targets
     */
    public record Effects(BitSet live, BitSet expected) {}

    private final RoundTerms round;
    private final DayState state;
    private final MarketDay day;
    private final DayTerms terms;
    private final IntToLongFunction committedKw;

    /** @param committedKw by pledge, including earlier calls */
    public DayStandby(RoundTerms round, DayState state, IntToLongFunction committedKw) {
        this.round = round;
        this.state = state;
        this.committedKw = committedKw;
        day = state.getModel().get();
        terms = day.getTerms();
    }

    /** Retains the consenting surplus pledges in merit order, each if its group allows it and one of its intervals lacks standby. */
    static BitSet selectRetained(DayAttempt attempt, long[] calledKw) {
        BitSet retained = new BitSet();
        long standbyKw = attempt.getTerms().getStandbyKw();
        if (standbyKw == 0) {
            return retained;
        }
        MarketDay day = attempt.getVerifier().getDay();
        var groups = new DaySelection(day, calledKw);
        long[] retainedKw = new long[day.getTerms().getIntervalCount()];
        BitSet consenting = PledgeSets.filter(
                attempt.getVerifier().copyCallable(),
                index -> calledKw[index] == 0
                        && day.consentsToStandby(index)
                        && day.addsToTotal(index)
                        && AmountBounds.computeSoleUpperKw(day, index) >= day.getMinKw(index));
        for (int index : sortByMerit(day, consenting)) {
            long kw = day.getPledgedKw(index);
            if (groups.getGroupAllowanceKw(index) >= kw
                    && streamIntervals(day, index).anyMatch(interval -> retainedKw[interval] < standbyKw)) {
                retained.set(index);
                groups.setKw(index, kw);
                streamIntervals(day, index).forEach(interval -> retainedKw[interval] += kw);
            }
        }
        return retained;
    }

    /** Returns those of {@code callable} that a call would reach only after their window. */
    public BitSet selectEnded(BitSet callable, long nowMillis) {
        return PledgeSets.filter(callable, index -> nowMillis >= getCallLimitMillis(day.getEndInterval(index)));
    }

    /** Returns when {@link #selectEnded} next has a member. */
    public long getNextEndMillis(BitSet callable) {
        return callable.stream()
                .mapToLong(index -> getCallLimitMillis(day.getEndInterval(index)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Fills the intervals that miss their target, the earliest first, and returns null if no pledge helps.
     *
     * @param preferred the callable pledges that precede {@code others}
     * @param standDownMillis the intervals from this time on need no call
     */
    public @Nullable StandbyCall selectCall(
            Effects effects, BitSet preferred, BitSet others, long nowMillis, long standDownMillis) {
        int[] openIntervals = IntStream.range(0, terms.getIntervalCount())
                .filter(interval -> nowMillis < getCallLimitMillis(interval + 1)
                        && terms.getBoundaryMillis(interval) < standDownMillis)
                .toArray();
        var call = new Call(effects, openIntervals, preferred, others);
        // The first pass assumes that it restores every dependent. The second replaces those that it has not.
        call.fillIntervals(effects.expected);
        BitSet displaced = new BitSet();
        if (!day.getConditions().isEmpty()) {
            BitSet unmet = PledgeSets.subtract(effects.live, call.solveWith(effects.live));
            unmet.stream().forEach(index -> call.usage.setKw(index, 0));
            call.fillIntervals(call.solveWith(effects.expected));
            BitSet restored = PledgeSets.intersect(unmet, call.solveWith(effects.live));
            restored.stream().forEach(index -> call.usage.setKw(index, committedKw.applyAsLong(index)));
            if (restored.stream().anyMatch(index -> call.getRoomKw(index) < 0)) {
                displaced = restored;
            }
        }
        if (call.calledKw.isEmpty()) {
            return null;
        }
        long[] remainingKw = call.computeTotalsKw(call.solveWith(PledgeSets.subtract(effects.live, displaced)));
        StandbyCall.Builder event = StandbyCall.newBuilder().setRemainingKw(Longs.max(remainingKw));
        if (round.hasIntervals()) {
            event.addAllIntervalRemainingKw(Longs.asList(remainingKw));
        }
        PledgeSets.forEachNumber(displaced, event::addDisplacedNumbers);
        call.calledKw.forEach((index, kw) -> event.addNumbers(index + 1).addCalledKw(kw));
        return event.build();
    }

    /** Returns why the round lacks {@code required_kw} after {@code call}, or null. An interval needs at most its target. */
    public @Nullable String describeMissingKw(BitSet live, @Nullable StandbyCall call) {
        long[] remainingKw;
        if (call == null) {
            var selection = new IntervalSelection(day, committedKw);
            remainingKw = selection.computeTotalsKw(selection.solve(live));
        } else {
            remainingKw = round.hasIntervals()
                    ? Longs.toArray(call.getIntervalRemainingKwList())
                    : new long[] {call.getRemainingKw()};
        }
        for (int interval = 0; interval < remainingKw.length; interval++) {
            if (remainingKw[interval] < Math.min(round.getRequiredKw(), getNeededKw(interval))) {
                return remainingKw[interval] + " kW remain of required_kw=" + round.getRequiredKw()
                        + (round.hasIntervals() ? " in interval " + interval : "");
            }
        }
        return null;
    }

    private long getNeededKw(int interval) {
        return round.hasIntervals()
                ? Math.min(terms.getTargetKw(interval), state.getRow().getCommittedKw(interval))
                : round.getTargetKw();
    }

    private long getCallLimitMillis(int endInterval) {
        return round.hasIntervals()
                ? terms.getBoundaryMillis(endInterval) - Limits.DELIVERY_MARGIN_MILLIS
                : round.getWindow().getEndMillis();
    }

    private static int[] sortByMerit(MarketDay day, BitSet pledges) {
        return pledges.stream()
                .boxed()
                .sorted(Comparator.comparingLong(day::getPrice))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static IntStream streamIntervals(MarketDay day, int index) {
        return IntStream.range(day.getStartInterval(index), day.getEndInterval(index));
    }

    /** A call under construction. */
    private final class Call {
        final SortedMap<Integer, Long> calledKw = new TreeMap<>();
        /** What counts toward the limits. A silent line supplies nothing. */
        final DaySelection usage;

        private final int[] openIntervals;
        private final BitSet preferred;
        private final BitSet others;
        private int @Nullable [] order;

        Call(Effects effects, int[] openIntervals, BitSet preferred, BitSet others) {
            this.openIntervals = openIntervals;
            this.preferred = preferred;
            this.others = others;
            usage = DaySelection.restoreDecided(
                    day,
                    PledgeSets.filter(effects.live, index -> day.addsToTotal(index) || effects.expected.get(index)),
                    committedKw);
        }

        void fillIntervals(BitSet counted) {
            long[] totalsKw = computeTotalsKw(counted);
            for (int interval : openIntervals) {
                for (int position = 0;
                        totalsKw[interval] < getNeededKw(interval) && position < getOrder().length;
                        position++) {
                    int index = getOrder()[position];
                    if (day.coversInterval(index, interval) && getLackingKw(index, interval, totalsKw) > 0) {
                        raiseAmount(index, interval, totalsKw);
                    }
                }
            }
        }

        /** Returns the members of {@code pledges} and of the call whose conditions hold. */
        BitSet solveWith(BitSet pledges) {
            return new IntervalSelection(day, this::getKw).solve(addCalled(pledges));
        }

        long[] computeTotalsKw(BitSet pledges) {
            return day.computeTotalsKw(addCalled(pledges), this::getKw);
        }

        /** Returns how many more kW of the pledge fit in every limit. */
        long getRoomKw(int index) {
            long roomKw = Long.MAX_VALUE;
            ImmutableIntArray limits = day.getLimitUsage(index).consumed();
            int limitCount = Mutation.CALL_IGNORES_ZONE_LIMITS.isActive() ? 0 : limits.length();
            for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
                roomKw = Math.min(roomKw, terms.getMaxTotalKw(interval) - usage.getTotalKw(interval));
                for (int position = 0; position < limitCount; position++) {
                    roomKw = Math.min(roomKw, usage.getHeadroomKw(limits.get(position), interval));
                }
            }
            return roomKw;
        }

        /** Calls what the pledge's worst interval from {@code firstInterval} on lacks, as far as that fits. */
        private void raiseAmount(int index, int firstInterval, long[] totalsKw) {
            long previousKw = calledKw.getOrDefault(index, 0L);
            long lackingKw = Arrays.stream(openIntervals)
                    .filter(interval -> interval >= firstInterval && day.coversInterval(index, interval))
                    .mapToLong(interval -> getLackingKw(index, interval, totalsKw))
                    .reduce(0, Math::max);
            long kw = Math.min(
                    Math.clamp(previousKw + lackingKw, day.getMinKw(index), day.getPledgedKw(index)),
                    previousKw + getRoomKw(index));
            if (kw > previousKw && kw >= day.getMinKw(index)) {
                calledKw.put(index, kw);
                usage.setKw(index, kw);
                streamIntervals(day, index).forEach(interval -> totalsKw[interval] += kw - previousKw);
            }
        }

        /** A pledge above the price of a shortfall restores only the interval's minimum. */
        private long getLackingKw(int index, int interval, long[] totalsKw) {
            return Math.min(getNeededKw(interval), terms.getDemandKw(interval, day.getPrice(index)))
                    - totalsKw[interval];
        }

        private int[] getOrder() {
            if (order == null) {
                order = IntStream.concat(
                                Arrays.stream(sortByMerit(day, preferred)), Arrays.stream(sortByMerit(day, others)))
                        .toArray();
            }
            return order;
        }

        private long getKw(int index) {
            long kw = committedKw.applyAsLong(index);
            return kw > 0 || calledKw.isEmpty() ? kw : calledKw.getOrDefault(index, 0L);
        }

        private BitSet addCalled(BitSet pledges) {
            BitSet result = (BitSet) pledges.clone();
            calledKw.keySet().forEach(result::set);
            return result;
        }
    }
}
