package dev.troth.core.clearing;

import static dev.troth.core.clearing.LargestSum.computeGcd;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cheapest amounts whose total is in a range, ignoring conditions, by dynamic programming. Row {@code k} has
 * the totals that the {@code k} cheapest pledges can reach. Its bit {@code b} says that {@code b} units of a budget
 * remain. The budget is either the cap, which called units consume, or the excess of a prefix over the target, which
 * released units consume, whichever is smaller.
 */
final class TotalTable {
    /** Bounds the memory of one table to 40 MB. A table of 300 pledges and 800 MW has at most 3.75 million words. */
    private static final long MAX_WORD_COUNT = 5_000_000;

    private static final long WORDS_PER_STEP = 8;
    private static final long STEPS_PER_SHIFT = 4;

    /** The cheapest first. */
    private final int[] pledges;

    private final long[] minUnits;
    private final long[] maxUnits;
    /** Element {@code k} is the sum of the first {@code k} elements of {@link #maxUnits}. */
    private final long[] prefixUnits;

    private final long unitKw;
    private final long targetUnits;
    private final long capUnits;
    private final long stepLimit;
    private final List<BitSet> rows = new ArrayList<>();
    private long budgetUnits;
    private boolean countsReleasedUnits;
    private long stepCount;
    private boolean isLimited;

    /** @param pledges pledges that add to the total, the cheapest first; {@code minKw} and {@code maxKw} are by index */
    TotalTable(int[] pledges, long[] minKw, long[] maxKw, long targetKw, long capKw, long stepLimit) {
        this.pledges = pledges;
        this.stepLimit = stepLimit;
        long positiveTargetKw = Math.max(0, targetKw);
        long divisor = 0;
        for (int index : pledges) {
            divisor = computeGcd(maxKw[index], divisor);
            if (minKw[index] < maxKw[index]) {
                divisor = computeGcd(positiveTargetKw, computeGcd(minKw[index], divisor));
            }
        }
        unitKw = Math.max(1, divisor);
        minUnits = new long[pledges.length];
        maxUnits = new long[pledges.length];
        prefixUnits = new long[pledges.length + 1];
        for (int row = 0; row < pledges.length; row++) {
            minUnits[row] = minKw[pledges[row]] / unitKw;
            maxUnits[row] = maxKw[pledges[row]] / unitKw;
            prefixUnits[row + 1] = prefixUnits[row] + maxUnits[row];
        }
        targetUnits = Math.ceilDiv(positiveTargetKw, unitKw);
        capUnits = Math.min(Math.floorDiv(capKw, unitKw), prefixUnits[pledges.length]);
        stepCount = pledges.length;
    }

    /** Returns a copy of {@code baseKw} with the cheapest amounts of the table's pledges, or null if it finds none. */
    long @Nullable [] findCheapest(long[] baseKw) {
        if (targetUnits > capUnits) {
            return null;
        }
        int rowCount = 0;
        while (prefixUnits[rowCount] < targetUnits) {
            rowCount++;
        }
        for (int addedCount = 1; !buildRows(rowCount); addedCount *= 2) {
            if (isLimited || !countsReleasedUnits || rowCount == pledges.length) {
                return null;
            }
            rowCount = Math.min(pledges.length, rowCount + addedCount);
        }
        long[] amountsKw = baseKw.clone();
        long keptUnits = 0;
        for (int row = pledges.length - 1; row >= 0; row--) {
            long units = 0;
            if (row + 1 < rows.size() && !hasFit(row, keptUnits)) {
                long cheaperUnits = findLargestTotal(row, capUnits - keptUnits - minUnits[row]);
                units = Math.max(minUnits[row], targetUnits - keptUnits - cheaperUnits);
            }
            amountsKw[pledges[row]] = units * unitKw;
            keptUnits += units;
        }
        return amountsKw;
    }

    long getStepCount() {
        return stepCount;
    }

    /** Returns whether amounts may exist although {@link #findCheapest} returned null. */
    boolean isLimited() {
        return isLimited;
    }

    /** Adds rows until one has a fit, and returns whether one has. A table of called units can use all pledges. */
    private boolean buildRows(int rowCount) {
        countsReleasedUnits = prefixUnits[rowCount] - targetUnits < capUnits;
        budgetUnits = countsReleasedUnits ? prefixUnits[rowCount] - targetUnits : capUnits;
        long rowWordCount = budgetUnits / Long.SIZE + 1;
        rows.clear();
        for (int row = 0; row <= (countsReleasedUnits ? rowCount : pledges.length); row++) {
            if ((row + 1) * rowWordCount > MAX_WORD_COUNT || stepCount >= stepLimit) {
                isLimited = true;
                return false;
            }
            rows.add(row == 0 ? createFirstRow() : addPledge(rows.getLast(), minUnits[row - 1], maxUnits[row - 1]));
            if (hasFit(row, 0)) {
                return true;
            }
        }
        return false;
    }

    private BitSet createFirstRow() {
        var row = new BitSet();
        row.set((int) budgetUnits);
        return row;
    }

    private BitSet addPledge(BitSet row, long min, long max) {
        BitSet next = consumeUnits(row, countsReleasedUnits ? 0 : min);
        long amountCount = Math.min(max - min, budgetUnits) + 1;
        for (long addedCount = 1; addedCount < amountCount; addedCount *= 2) {
            next.or(consumeUnits(next, Math.min(addedCount, amountCount - addedCount)));
        }
        next.or(consumeUnits(row, countsReleasedUnits ? max : 0));
        return next;
    }

    private BitSet consumeUnits(BitSet row, long units) {
        stepCount += STEPS_PER_SHIFT + Math.max(0, row.length() - units) / Long.SIZE / WORDS_PER_STEP;
        return units >= row.length() ? new BitSet(0) : row.get((int) units, row.length());
    }

    private boolean hasFit(int row, long keptUnits) {
        long totalUnits = findLargestTotal(row, capUnits - keptUnits);
        return totalUnits >= 0 && totalUnits + keptUnits >= targetUnits;
    }

    /** Returns the largest total in a row that is at most {@code limitUnits}, or -1. */
    private long findLargestTotal(int row, long limitUnits) {
        if (!countsReleasedUnits) {
            int bit = rows.get(row).nextSetBit((int) (capUnits - Math.max(-1, limitUnits)));
            return bit < 0 ? -1 : capUnits - bit;
        }
        long offsetUnits = prefixUnits[row] - budgetUnits;
        int bit = rows.get(row).previousSetBit((int) Math.clamp(limitUnits - offsetUnits, -1, budgetUnits));
        return bit < 0 ? -1 : offsetUnits + bit;
    }
}
