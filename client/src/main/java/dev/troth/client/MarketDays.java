package dev.troth.client;

import dev.troth.proto.DayResult;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundTermsOrBuilder;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Times;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/** Builds the terms of rounds with intervals and of their pledges, and converts their costs. Intervals count from 0. */
public final class MarketDays {
    /** 1,000 kW x 3,600,000 ms. */
    private static final BigDecimal KW_MILLIS_PER_MWH = BigDecimal.valueOf(3_600_000_000L);

    private MarketDays() {}

    /**
     * Returns terms for one local day, to which the caller adds the deadline.
     *
     * @throws IllegalArgumentException unless there is one target for each interval. A clock change makes 92 or 100 quarters.
     */
    public static RoundTerms.Builder createDayTerms(
            LocalDate date, ZoneId zone, Duration interval, List<Long> targetsKw) {
        ZonedDateTime start = date.atStartOfDay(zone);
        ZonedDateTime end = date.plusDays(1).atStartOfDay(zone);
        Duration length = Duration.between(start, end);
        if (!interval.multipliedBy(targetsKw.size()).equals(length)) {
            throw new IllegalArgumentException("targetsKw has %d elements for intervals of %s, but %s lasts %s in %s"
                    .formatted(targetsKw.size(), interval, date, length, zone));
        }
        return RoundTerms.newBuilder()
                .setWindow(Window.newBuilder()
                        .setStartMillis(start.toInstant().toEpochMilli())
                        .setEndMillis(end.toInstant().toEpochMilli()))
                .setIntervals(Intervals.newBuilder()
                        .setDurationMillis(interval.toMillis())
                        .addAllTargetKw(targetsKw));
    }

    /** Throws an IllegalArgumentException unless the round has these intervals. */
    public static Window getIntervalWindow(RoundTermsOrBuilder round, int firstIndex, int intervalCount) {
        int totalCount = round.getIntervals().getTargetKwCount();
        if (firstIndex < 0 || intervalCount < 1 || intervalCount > totalCount - firstIndex) {
            throw new IllegalArgumentException(
                    "firstIndex=%d and intervalCount=%d are not within the round's %d intervals"
                            .formatted(firstIndex, intervalCount, totalCount));
        }
        long durationMillis = round.getIntervals().getDurationMillis();
        long startMillis = round.getWindow().getStartMillis() + firstIndex * durationMillis;
        return Window.newBuilder()
                .setStartMillis(startMillis)
                .setEndMillis(startMillis + intervalCount * durationMillis)
                .build();
    }

    /**
     * Returns a copy of {@code pledge} for each run of {@code runLength} intervals within its window, or else the round's.
     * A run starts every {@code step} intervals. Runs that overlap need a group.
     *
     * @throws IllegalArgumentException if no run fits
     */
    public static List<PledgeTerms> createRuns(RoundTermsOrBuilder round, PledgeTerms pledge, int runLength, int step) {
        if (step < 1 || runLength < 1) {
            throw new IllegalArgumentException("runLength=" + runLength + " and step=" + step + " must be at least 1");
        }
        Window span = getPledgeWindow(round, pledge);
        int firstIndex = findBoundaryIndex(round, span.getStartMillis());
        int endIndex = findBoundaryIndex(round, span.getEndMillis());
        if (runLength > endIndex - firstIndex) {
            throw new IllegalArgumentException(
                    "a run of %d intervals does not fit a window of %d".formatted(runLength, endIndex - firstIndex));
        }
        return IntStream.rangeClosed(0, (endIndex - firstIndex - runLength) / step)
                .mapToObj(run -> pledge.toBuilder()
                        .setWindow(getIntervalWindow(round, firstIndex + run * step, runLength))
                        .build())
                .toList();
    }

    /** Returns the window in which the pledge would deliver: its own, or else the round's. */
    public static Window getPledgeWindow(RoundTermsOrBuilder round, PledgeTerms pledge) {
        return pledge.hasWindow() ? pledge.getWindow() : round.getWindow();
    }

    /** Converts a cost, a bound or a share of {@link DayResult} to minor currency units, with 34 digits. */
    public static BigDecimal convertToMinorUnits(RoundTermsOrBuilder round, String cost) {
        return new BigDecimal(cost)
                .multiply(BigDecimal.valueOf(round.getIntervals().getDurationMillis()))
                .divide(KW_MILLIS_PER_MWH, MathContext.DECIMAL128);
    }

    /**
     * Returns the most by which the cost can exceed the optimum, as a fraction of the larger magnitude of the cost and the
     * bound. It is empty for a result without a bound.
     */
    public static OptionalDouble computeGap(DayResult result) {
        if (result.getLowerBound().isEmpty()) {
            return OptionalDouble.empty();
        }
        var cost = new BigInteger(result.getCost());
        var bound = new BigInteger(result.getLowerBound());
        return OptionalDouble.of(cost.subtract(bound).doubleValue()
                / cost.abs().max(bound.abs()).max(BigInteger.ONE).doubleValue());
    }

    private static int findBoundaryIndex(RoundTermsOrBuilder round, long timeMillis) {
        if (round.getIntervals().getDurationMillis() <= 0) {
            throw new IllegalArgumentException("the round has no intervals");
        }
        long offsetMillis = timeMillis - round.getWindow().getStartMillis();
        if (offsetMillis < 0
                || timeMillis > round.getWindow().getEndMillis()
                || offsetMillis % round.getIntervals().getDurationMillis() != 0) {
            throw new IllegalArgumentException("the pledge's window has " + Times.formatTime(timeMillis)
                    + ", which is no boundary of the round's intervals");
        }
        return (int) (offsetMillis / round.getIntervals().getDurationMillis());
    }
}
