package dev.troth.core.day;

import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.util.List;

/**
 * What remains or is assured of a finalized round with intervals. A priced shortfall is no loss, so an interval misses its
 * target only if it is also below what the outcome committed.
 *
 * @param committedKw of the outcome, by interval
 */
public record IntervalTotals(RoundTerms terms, List<Long> committedKw, List<Long> currentKw) {
    /** Returns the amount that the interval must keep. */
    public long getNeededKw(int interval) {
        return Math.min(terms.getIntervals().getTargetKw(interval), committedKw.get(interval));
    }

    public boolean missesTarget(Window window) {
        return getMarginKw(findWorstInterval(window)) < 0;
    }

    /** Returns the current kW of the interval of {@code window} that has the least margin. */
    public long getCurrentKw(Window window) {
        return currentKw.get(findWorstInterval(window));
    }

    /** Returns the target of the interval of {@code window} that has the least margin. */
    public long getTargetKw(Window window) {
        return terms.getIntervals().getTargetKw(findWorstInterval(window));
    }

    public IntervalTotals withCurrentKw(List<Long> amountsKw) {
        return new IntervalTotals(terms, committedKw, amountsKw);
    }

    private int findWorstInterval(Window window) {
        int worst = countIntervalsUntil(window.getStartMillis());
        int end = countIntervalsUntil(window.getEndMillis());
        for (int interval = worst + 1; interval < end; interval++) {
            worst = getMarginKw(interval) < getMarginKw(worst) ? interval : worst;
        }
        return worst;
    }

    private int countIntervalsUntil(long millis) {
        return (int) ((millis - terms.getWindow().getStartMillis())
                / terms.getIntervals().getDurationMillis());
    }

    private long getMarginKw(int interval) {
        return currentKw.get(interval) - getNeededKw(interval);
    }
}
