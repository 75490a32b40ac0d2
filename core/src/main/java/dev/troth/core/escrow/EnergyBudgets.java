package dev.troth.core.escrow;

import dev.troth.core.validation.Limits;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What remains of energy budgets whose periods are disjoint. Adding or testing a window takes logarithmic time, however
 * many periods it overlaps.
 *
 * <p>For each {@link UsageLevel}, a period's remaining energy is kept as a quotient and a remainder of its length. The
 * quotient is the kW that fit throughout the period. A window lowers it by its own kW in every period that it contains,
 * which is a range addition, so only its first and its last period need a division.
 */
final class EnergyBudgets {
    private static final long MILLIS_PER_HOUR = 3_600_000;
    private static final int LEVEL_COUNT = UsageLevel.values().length;

    private final List<EnergyBudget> budgets;
    private final long[] startMillis;
    private final long[] endMillis;
    /** The part of each period's consumed energy whose commitments were pruned. */
    private final long[] prunedKwMillis;

    /** The part of {@link #prunedKwMillis} that is known to be declined. */
    private final long[] declinedKwMillis;
    /** The negated quotients, by the index of the period in place of a time. */
    private final UsageTree quotients = new UsageTree();
    /** For each period, one for each level. */
    private final long[] remainders;

    /** @param budgets in ascending order */
    EnergyBudgets(List<EnergyBudget> budgets, Map<Window, PeriodEnergy> prunedByPeriod) {
        this.budgets = budgets;
        startMillis = new long[budgets.size()];
        endMillis = new long[budgets.size()];
        prunedKwMillis = new long[budgets.size()];
        declinedKwMillis = new long[budgets.size()];
        remainders = new long[budgets.size() * LEVEL_COUNT];
        for (int index = 0; index < budgets.size(); index++) {
            Window period = budgets.get(index).getPeriod();
            startMillis[index] = period.getStartMillis();
            endMillis[index] = period.getEndMillis();
            PeriodEnergy pruned = prunedByPeriod.getOrDefault(period, PeriodEnergy.getDefaultInstance());
            prunedKwMillis[index] = pruned.getKwMillis();
            declinedKwMillis[index] = pruned.getDeclinedKwMillis();
            long remaining = budgets.get(index).getEnergyKwh() * MILLIS_PER_HOUR - prunedKwMillis[index];
            long lengthMillis = getLengthMillis(index);
            quotients.add(index, index + 1L, -Math.floorDiv(remaining, lengthMillis), 0, 0);
            Arrays.fill(
                    remainders, index * LEVEL_COUNT, (index + 1) * LEVEL_COUNT, Math.floorMod(remaining, lengthMillis));
        }
    }

    /** Returns {@code kwMillis + kw * millis}, or {@link Long#MAX_VALUE} if that is less. It exceeds every budget. */
    static long addEnergy(long kwMillis, long kw, long millis) {
        return kw > (Long.MAX_VALUE - kwMillis) / millis ? Long.MAX_VALUE : kwMillis + kw * millis;
    }

    /** The amounts are those of {@link UsageTree#add}. */
    void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        if (Mutation.UNCOUNTED_RESERVED_ENERGY.isActive()) {
            reservedKw = 0;
        }
        int first = findFirst(window);
        int last = findLast(window);
        if (first <= last) {
            addToPeriod(first, getOverlapMillis(first, window), reservedKw, precommittedKw, lockedKw);
        }
        if (first < last) {
            addToPeriod(last, getOverlapMillis(last, window), reservedKw, precommittedKw, lockedKw);
        }
        if (first + 1 < last) {
            quotients.add(first + 1L, last, reservedKw, precommittedKw, lockedKw);
        }
    }

    /** Reserves, in each period that {@code span} overlaps, the kW x ms that {@code energy} returns for it. */
    void reserveEnergy(Window span, ToLongFunction<Window> energy) {
        int last = findLast(span);
        for (int index = findFirst(span); index <= last; index++) {
            addToPeriod(index, 1, energy.applyAsLong(budgets.get(index).getPeriod()), 0, 0);
        }
    }

    /** Notes that a commitment which stays consumed was pruned. It takes {@link #countPeriods} steps. */
    void markPruned(Window window, long kw) {
        int last = findLast(window);
        for (int index = findFirst(window); index <= last; index++) {
            prunedKwMillis[index] = addEnergy(prunedKwMillis[index], kw, getOverlapMillis(index, window));
        }
    }

    /** Notes that {@code kw} of a pruned commitment are declined. It takes {@link #countPeriods} steps. */
    void markDeclined(Window window, long kw) {
        int last = findLast(window);
        for (int index = findFirst(window); index <= last; index++) {
            declinedKwMillis[index] = Math.min(
                    prunedKwMillis[index], addEnergy(declinedKwMillis[index], kw, getOverlapMillis(index, window)));
        }
    }

    /** Adds the periods that have pruned energy. */
    void collectPrunedEnergy(Map<Window, PeriodEnergy> prunedByPeriod) {
        for (int index = 0; index < budgets.size(); index++) {
            if (prunedKwMillis[index] != 0) {
                Window period = budgets.get(index).getPeriod();
                prunedByPeriod.put(
                        period,
                        PeriodEnergy.newBuilder()
                                .setPeriod(period)
                                .setKwMillis(prunedKwMillis[index])
                                .setDeclinedKwMillis(declinedKwMillis[index])
                                .build());
            }
        }
    }

    void collectFreeEnergy(Window span, UsageLevel level, List<EnergyLimit> periods) {
        int last = findLast(span);
        for (int index = findFirst(span); index <= last; index++) {
            periods.add(EnergyLimit.newBuilder()
                    .setStartMillis(startMillis[index])
                    .setEndMillis(endMillis[index])
                    .setKwMillis(Math.max(0, getRemainingKwMillis(index, level)))
                    .build());
        }
    }

    int countPeriods(Window window) {
        return findLast(window) - findFirst(window) + 1;
    }

    /** Returns the constant kW that {@code window} can draw, or -1 if one of its periods is overdrawn. */
    long getFreeKw(Window window, UsageLevel level) {
        return getFreeKw(findFirst(window), findLast(window), window, level, window, 0);
    }

    /** Returns what {@code window} can reserve in the periods that it shares with {@code otherKw}, which fits now. */
    long getUnreservedKwBeside(Window window, Window other, long otherKw) {
        int first = Math.max(findFirst(window), findFirst(other));
        int last = Math.min(findLast(window), findLast(other));
        return getFreeKw(first, last, window, UsageLevel.RESERVED, other, otherKw);
    }

    /** Returns the smallest window that contains {@code span} and each period that {@code window} overlaps. */
    Window extendSpan(Window span, Window window) {
        int first = findFirst(window);
        int last = findLast(window);
        return first > last
                ? span
                : Windows.create(
                        Math.min(span.getStartMillis(), startMillis[first]),
                        Math.max(span.getEndMillis(), endMillis[last]));
    }

    /** As {@link #extendSpan}, for the overdrawn periods only. {@code window} contains all but its first and last. */
    Window extendSpanIfOverdrawn(Window span, Window window) {
        int first = findFirst(window);
        int last = findLast(window);
        return first > last
                ? span
                : Windows.create(
                        Math.min(span.getStartMillis(), isOverdrawn(first) ? startMillis[first] : Long.MAX_VALUE),
                        Math.max(span.getEndMillis(), isOverdrawn(last) ? endMillis[last] : 0));
    }

    /** Ignores the periods that have ended. */
    @Nullable
    EnergyBudget findOverdrawn(long nowMillis) {
        for (int index = countAtMost(endMillis, nowMillis); index < budgets.size(); index++) {
            if (isOverdrawn(index)) {
                return budgets.get(index);
            }
        }
        return null;
    }

    private boolean isOverdrawn(int index) {
        return getRemainingKwMillis(index, UsageLevel.LOCKED) < 0;
    }

    /** Omits the periods that have ended. */
    List<EnergyBalance> listBalances(long nowMillis) {
        List<EnergyBalance> balances = new ArrayList<>();
        for (int index = countAtMost(endMillis, nowMillis); index < budgets.size(); index++) {
            balances.add(EnergyBalance.newBuilder()
                    .setPeriod(budgets.get(index).getPeriod())
                    .setEnergyKwh(budgets.get(index).getEnergyKwh())
                    .setRemainingKwh(Math.max(0, getRemainingKwMillis(index, UsageLevel.LOCKED)) / MILLIS_PER_HOUR)
                    .build());
        }
        return balances;
    }

    /** Both windows overlap the periods {@code first} to {@code last}, and so contain all but those two. */
    private long getFreeKw(int first, int last, Window window, UsageLevel level, Window other, long otherKw) {
        if (first > last) {
            return Long.MAX_VALUE;
        }
        long freeKw = Math.min(Limits.MAX_CAPACITY_KW, getFreeKwInPeriod(first, window, level, other, otherKw));
        if (first < last) {
            freeKw = Math.min(freeKw, getFreeKwInPeriod(last, window, level, other, otherKw));
        }
        if (first + 1 < last) {
            freeKw = Math.min(freeKw, Math.max(-1, -quotients.getPeakKw(first + 1L, last, level) - otherKw));
        }
        return freeKw;
    }

    private long getFreeKwInPeriod(int index, Window window, UsageLevel level, Window other, long otherKw) {
        long remaining = getRemainingKwMillis(index, level) - otherKw * getOverlapMillis(index, other);
        return remaining < 0 ? -1 : remaining / getOverlapMillis(index, window);
    }

    /** Returns -1 for an overdrawn period, whose exact amount may not fit in 64 bits. */
    private long getRemainingKwMillis(int index, UsageLevel level) {
        long quotient = -quotients.getValueKw(index, level);
        return quotient < 0 ? -1 : quotient * getLengthMillis(index) + remainders[getRemainderIndex(index, level)];
    }

    private void addToPeriod(int index, long overlapMillis, long reservedKw, long precommittedKw, long lockedKw) {
        long reserved = subtractEnergy(index, UsageLevel.RESERVED, reservedKw, overlapMillis);
        long precommitted = subtractEnergy(index, UsageLevel.PRECOMMITTED, reservedKw + precommittedKw, overlapMillis);
        long locked = subtractEnergy(
                index,
                UsageLevel.LOCKED,
                Mutation.UNCOUNTED_LOCKED_ENERGY.isActive() ? reservedKw : reservedKw + lockedKw,
                overlapMillis);
        quotients.add(index, index + 1L, reserved, precommitted - reserved, locked - reserved);
    }

    /** Updates the remainder, and returns by how much the quotient falls. The square of a length fits in 64 bits. */
    private long subtractEnergy(int index, UsageLevel level, long kw, long overlapMillis) {
        long lengthMillis = getLengthMillis(index);
        long remaining = remainders[getRemainderIndex(index, level)] - kw % lengthMillis * overlapMillis;
        remainders[getRemainderIndex(index, level)] = Math.floorMod(remaining, lengthMillis);
        return kw / lengthMillis * overlapMillis - Math.floorDiv(remaining, lengthMillis);
    }

    private int findFirst(Window window) {
        return countAtMost(endMillis, window.getStartMillis());
    }

    private int findLast(Window window) {
        return countAtMost(startMillis, window.getEndMillis() - 1) - 1;
    }

    private long getLengthMillis(int index) {
        return endMillis[index] - startMillis[index];
    }

    private long getOverlapMillis(int index, Window window) {
        return Math.min(endMillis[index], window.getEndMillis())
                - Math.max(startMillis[index], window.getStartMillis());
    }

    private static int getRemainderIndex(int index, UsageLevel level) {
        return index * LEVEL_COUNT
                + switch (level) {
                    case RESERVED -> 0;
                    case PRECOMMITTED -> 1;
                    case LOCKED -> 2;
                };
    }

    private static int countAtMost(long[] ascending, long value) {
        int index = Arrays.binarySearch(ascending, value);
        return index < 0 ? -index - 1 : index + 1;
    }
}
