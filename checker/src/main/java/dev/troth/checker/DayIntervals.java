package dev.troth.checker;

import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The intervals of a round. One without {@code intervals} has a single one. */
record DayIntervals(RoundTerms terms) {
    int getCount() {
        return Math.max(1, terms.getIntervals().getTargetKwCount());
    }

    long getStartMillis(int interval) {
        Window window = terms.getWindow();
        return window.getStartMillis() + interval * ((window.getEndMillis() - window.getStartMillis()) / getCount());
    }

    Window getWindow(PledgeTerms pledge) {
        return pledge.hasWindow() ? pledge.getWindow() : terms.getWindow();
    }

    IntStream streamIntervals(Window window) {
        long durationMillis = getStartMillis(1) - getStartMillis(0);
        return IntStream.range((int) ((window.getStartMillis() - getStartMillis(0)) / durationMillis), (int)
                ((window.getEndMillis() - getStartMillis(0)) / durationMillis));
    }

    IntStream streamIntervals(PledgeTerms pledge) {
        return streamIntervals(getWindow(pledge));
    }

    long getTargetKw(int interval) {
        return terms.hasIntervals() ? terms.getIntervals().getTargetKw(interval) : terms.getTargetKw();
    }

    long getMinKw(int interval) {
        if (!terms.getIntervals().hasShortfall()) {
            return getTargetKw(interval);
        }
        List<Long> minimumsKw = terms.getIntervals().getShortfall().getMinTotalKwList();
        return minimumsKw.isEmpty() ? 0 : minimumsKw.get(interval);
    }

    long getMaxKw(int interval) {
        if (terms.getIntervals().getMaxKwCount() > 0) {
            return terms.getIntervals().getMaxKw(interval);
        }
        return terms.getMaxKw() == 0 ? Long.MAX_VALUE : terms.getMaxKw();
    }

    /** Returns what the interval must keep after an outcome with {@code committedKw}, which is empty without intervals. */
    long getNeededKw(int interval, List<Long> committedKw) {
        return committedKw.isEmpty()
                ? getTargetKw(interval)
                : Math.min(getTargetKw(interval), committedKw.get(interval));
    }

    /** Returns the first interval of {@code window} in which {@code currentKw} has the least margin. */
    int findWorstInterval(Window window, List<Long> committedKw, List<Long> currentKw) {
        return streamIntervals(window)
                .boxed()
                .min(Comparator.comparingLong(interval -> currentKw.get(interval) - getNeededKw(interval, committedKw)))
                .orElseThrow();
    }

    boolean missesTarget(Window window, List<Long> committedKw, List<Long> currentKw) {
        return streamIntervals(window)
                .anyMatch(interval -> currentKw.get(interval) < getNeededKw(interval, committedKw));
    }
}
