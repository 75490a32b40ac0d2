package dev.troth.core.day;

import static dev.troth.core.day.MarketDay.NONE;

import dev.troth.core.day.DayConditions.Link;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The selection that every replica can compute without a solver: it calls pledges in merit order, and then lowers them in
 * reverse order. It can miss a valid selection. Its result is part of the rules.
 */
public final class GreedyBaseline {
    /** Each pass calls replacements for the pledges whose conditions the previous one left false. */
    private static final int MAX_PASS_COUNT = 8;

    /** Limits the pledges that all attempts to call visit through links, for each pledge and link of the day. */
    private static final int VISITS_PER_ITEM = 32;

    private final MarketDay day;
    private final DayTerms terms;
    private final long[] upperKw;
    private final int[] meritOrder;
    private final boolean mayExceedMax;
    private final DaySelection selection;
    private long remainingVisits;

    private GreedyBaseline(MarketDay day, long[] upperKw, int[] meritOrder, boolean mayExceedMax) {
        this.day = day;
        terms = day.getTerms();
        this.upperKw = upperKw.clone();
        this.meritOrder = meritOrder;
        this.mayExceedMax = mayExceedMax;
        selection = new DaySelection(day);
        remainingVisits =
                VISITS_PER_ITEM * ((long) upperKw.length + day.getConditions().getLinkCount());
    }

    /**
     * Returns the called kW by pledge, or null if it finds no valid selection. It takes the cheaper of two variants: one keeps
     * {@code max_kw} throughout, and the other lets a block exceed it until the lowering makes room.
     */
    public static long @Nullable [] selectPledges(DayVerifier verifier) {
        MarketDay day = verifier.getDay();
        long[] upperKw = AmountBounds.computeUpperKw(day, verifier.copyCallable());
        int[] meritOrder = sortByMerit(day, upperKw);
        long[] best = null;
        for (boolean mayExceedMax : new boolean[] {false, true}) {
            long[] calledKw = new GreedyBaseline(day, upperKw, meritOrder, mayExceedMax).computeAmounts();
            if (verifier.findViolation(calledKw) == null
                    && (best == null || verifier.computeCost(calledKw).compareTo(verifier.computeCost(best)) < 0)) {
                best = calledKw;
            }
        }
        return best;
    }

    /** Puts other products first, because lines must precede their zones. Equal prices go by the higher mean target. */
    private static int[] sortByMerit(MarketDay day, long[] upperKw) {
        long[] targetSums = new long[day.getTerms().getIntervalCount() + 1];
        for (int interval = 1; interval < targetSums.length; interval++) {
            targetSums[interval] = targetSums[interval - 1] + day.getTerms().getTargetKw(interval - 1);
        }
        return IntStream.range(0, upperKw.length)
                .filter(index -> upperKw[index] > 0)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(day::addsToTotal)
                        .thenComparingLong(day::getPrice)
                        .thenComparingLong(index ->
                                (targetSums[day.getStartInterval(index)] - targetSums[day.getEndInterval(index)])
                                        / day.getLength(index)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private long[] computeAmounts() {
        for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
            for (int index : meritOrder) {
                if (isUseful(index)) {
                    callWithLinks(index);
                }
            }
            selection.releaseUnmetPledges();
            int releasedCount = selection.getChangeCount();
            for (int position = 0; position < releasedCount; position++) {
                upperKw[selection.getChangedIndex(position)] = 0;
            }
            selection.commitChanges();
            if (releasedCount == 0) {
                break;
            }
        }
        for (int position = meritOrder.length - 1; position >= 0; position--) {
            lowerPledge(meritOrder[position]);
        }
        return selection.copyAmounts();
    }

    private boolean isUseful(int index) {
        return selection.getCalledKw(index) < upperKw[index] && (!day.addsToTotal(index) || getSurplusKw(index) < 0);
    }

    /** Returns the least excess, in the pledge's window, over the total that is worth the pledge's price. */
    private long getSurplusKw(int index) {
        long surplusKw = Long.MAX_VALUE;
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            surplusKw = Math.min(
                    surplusKw, selection.getTotalKw(interval) - terms.getDemandKw(interval, day.getPrice(index)));
        }
        return surplusKw;
    }

    /** Calls the pledge for as much as fits, and its transitive links for what they need. Otherwise it changes nothing. */
    private void callWithLinks(int index) {
        var pending = new ArrayDeque<Link>();
        pending.add(new Link(index, index, Math.max(1, getFittingKw(index))));
        while (!pending.isEmpty()) {
            Link link = pending.remove();
            int required = link.required();
            long kw = Math.max(link.requiredKw(), day.getMinKw(required));
            if (selection.getCalledKw(required) >= kw) {
                continue;
            }
            if (kw > getFittingKw(required) || (required != index && remainingVisits <= 0)) {
                selection.rollBackChanges();
                return;
            }
            if (selection.getCalledKw(required) == 0) {
                var links = day.getConditions().listLinks(required);
                remainingVisits -= links.size();
                pending.addAll(links);
            }
            selection.setKw(required, kw);
        }
        selection.commitChanges();
    }

    private long getFittingKw(int index) {
        long roomKw = upperKw[index];
        var limits = day.getLimitUsage(index).consumed();
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            if (day.addsToTotal(index) && !mayExceedMax) {
                roomKw = Math.min(roomKw, terms.getMaxTotalKw(interval) - selection.getTotalKw(interval));
            }
            for (int position = 0; position < limits.length(); position++) {
                roomKw = Math.min(roomKw, selection.getHeadroomKw(limits.get(position), interval));
            }
        }
        return Math.min(
                selection.getCalledKw(index) + roomKw, Math.min(upperKw[index], selection.getGroupAllowanceKw(index)));
    }

    private void lowerPledge(int index) {
        long calledKw = selection.getCalledKw(index);
        if (calledKw == 0 || (!day.addsToTotal(index) && day.getPrice(index) < 0)) {
            return;
        }
        long spareKw = day.addsToTotal(index) ? Math.min(calledKw, getSurplusKw(index)) : calledKw;
        var limits = day.getLimitUsage(index).supplied();
        for (int interval = day.getStartInterval(index); interval < day.getEndInterval(index); interval++) {
            for (int position = 0; position < limits.length(); position++) {
                spareKw = Math.min(spareKw, selection.getHeadroomKw(limits.get(position), interval));
            }
        }
        if (spareKw > 0 && !(spareKw == calledKw && tryAmount(index, 0))) {
            tryAmount(index, Math.max(calledKw - spareKw, day.getMinKw(index)));
        }
    }

    /** Sets the amount unless that makes a condition false. */
    private boolean tryAmount(int index, long kw) {
        selection.setKw(index, kw);
        if (selection.pollUnmetPledge() != NONE) {
            selection.rollBackChanges();
            return false;
        }
        selection.commitChanges();
        return true;
    }
}
