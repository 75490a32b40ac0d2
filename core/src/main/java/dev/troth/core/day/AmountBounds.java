package dev.troth.core.day;

import java.util.BitSet;

/** Upper bounds that hold in every valid selection. They tighten the lower bound, and narrow a search. */
public final class AmountBounds {
    private AmountBounds() {}

    /**
     * Returns, by pledge, at least the kW that any valid selection of {@code candidates} calls. It is 0 for a pledge whose
     * {@code min_kw} exceeds a limit by itself, or whose condition is false although all others are called.
     */
    public static long[] computeUpperKw(MarketDay day, BitSet candidates) {
        long[] upperKw = new long[day.getPledgeCount()];
        candidates.stream().forEach(index -> {
            long kw = computeSoleUpperKw(day, index);
            upperKw[index] = kw >= day.getMinKw(index) ? kw : 0;
        });
        var selection = new DaySelection(day, upperKw);
        selection.releaseUnmetPledges();
        return selection.copyAmounts();
    }

    /** Returns the pledged kW, lowered to the limits that the pledge would exceed by itself. */
    public static long computeSoleUpperKw(MarketDay day, int index) {
        DayTerms terms = day.getTerms();
        long kw = day.getPledgedKw(index);
        if (day.getGroupIndex(index) != MarketDay.NONE) {
            kw = Math.min(kw, day.getGroups().get(day.getGroupIndex(index)).getMaxEnergy() / day.getLength(index));
        }
        if (!day.addsToTotal(index)) {
            return kw;
        }
        var limits = day.getLimitUsage(index).consumed();
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            kw = Math.min(kw, terms.getMaxTotalKw(interval));
            for (int position = 0; position < limits.length(); position++) {
                if (terms.getZoneLimit(limits.get(position)).getResource().isEmpty()) {
                    kw = Math.min(kw, terms.getFixedLimitKw(limits.get(position), interval));
                }
            }
        }
        return kw;
    }
}
