package dev.troth.cli.day;

import dev.troth.proto.Intervals;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a round's terms one amount for each interval of its window, whose length a clock change can alter. */
public final class IntervalAmounts {
    private IntervalAmounts() {}

    /**
     * Repeats {@code target_kw}, {@code max_kw} and each list of one element for every interval, and adds the columns of
     * {@code targetsFile}. Requires the window and the duration of the intervals in {@code terms}.
     *
     * @return what was left out of the file, for the operator to check
     */
    public static List<String> fillAmounts(RoundTerms.Builder terms, @Nullable Path targetsFile, SheetFormat format) {
        int count = TargetSheet.countIntervals(terms);
        Intervals.Builder intervals = terms.getIntervalsBuilder();
        List<Long> targetsKw = repeatAmount(intervals.getTargetKwList(), terms.getTargetKw(), count);
        List<Long> maximumsKw = repeatAmount(intervals.getMaxKwList(), terms.getMaxKw(), count);
        terms.clearTargetKw().clearMaxKw();
        intervals.clearTargetKw().addAllTargetKw(targetsKw).clearMaxKw().addAllMaxKw(maximumsKw);
        if (intervals.hasShortfall()) {
            List<Long> minimumsKw = repeatAmount(intervals.getShortfall().getMinTotalKwList(), 0, count);
            intervals.getShortfallBuilder().clearMinTotalKw().addAllMinTotalKw(minimumsKw);
        }
        if (targetsFile == null) {
            return List.of();
        }
        List<String> notes = TargetSheet.readInto(terms, targetsFile, format);
        if (Stream.of(
                        intervals.getTargetKwCount(),
                        intervals.getMaxKwCount(),
                        intervals.getShortfall().getMinTotalKwCount())
                .anyMatch(size -> size > count)) {
            throw InputErrors.create(
                    "a target, a maximum or a minimum is given both in " + targetsFile + " and beside it; remove one");
        }
        return notes;
    }

    /** For a round without intervals: takes its amounts from the row of {@code targetsFile} that starts with its window. */
    public static void fillSingleAmounts(RoundTerms.Builder terms, Path targetsFile, SheetFormat format) {
        RoundTerms.Builder row = RoundTerms.newBuilder().setWindow(terms.getWindow());
        row.getIntervalsBuilder()
                .setDurationMillis(
                        terms.getWindow().getEndMillis() - terms.getWindow().getStartMillis());
        var _ = TargetSheet.readInto(row, targetsFile, format);
        terms.setTargetKw(row.getIntervals().getTargetKw(0));
        row.getIntervals().getMaxKwList().forEach(terms::setMaxKw);
        row.getZoneLimitsList()
                .forEach(limit ->
                        terms.addZoneLimitsBuilder().setZone(limit.getZone()).setMaxKw(limit.getIntervalMaxKw(0)));
    }

    private static List<Long> repeatAmount(List<Long> amountsKw, long defaultKw, int count) {
        if (amountsKw.size() == 1) {
            return Collections.nCopies(count, amountsKw.getFirst());
        }
        return amountsKw.isEmpty() && defaultKw != 0 ? Collections.nCopies(count, defaultKw) : List.copyOf(amountsKw);
    }
}
