package dev.troth.core.escrow;

import dev.troth.core.state.Prefetcher;
import dev.troth.core.validation.Limits;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.math.BigInteger;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A resource's power and energy limits, less what is reserved (committed or held firm) and locked. Every answer is the
 * constant kW that still fits throughout a window, so the escrow rules treat both limits as one. An answer is negative
 * where the limits were lowered below a declined commitment.
 */
final class Capacity {
    private static final BigInteger MILLIS_PER_HOUR = BigInteger.valueOf(3_600_000);
    private static final BigInteger MAX_KW = BigInteger.valueOf(Limits.MAX_CAPACITY_KW);

    /** Amounts are in kW ms. Commitments made before the budget existed are not bounded by it, hence BigInteger. */
    private static final class EnergyPeriod {
        final Window period;
        final long budgetKwh;
        BigInteger unreserved;
        BigInteger locked = BigInteger.ZERO;
        /** A part of {@link #locked}. */
        BigInteger precommitted = BigInteger.ZERO;

        EnergyPeriod(EnergyBudget budget) {
            period = budget.getPeriod();
            budgetKwh = budget.getEnergyKwh();
            unreserved = BigInteger.valueOf(budgetKwh).multiply(MILLIS_PER_HOUR);
        }

        BigInteger getEnergy(Window window, long kw) {
            return BigInteger.valueOf(kw).multiply(BigInteger.valueOf(Windows.getOverlapMillis(period, window)));
        }

        /** Returns the kW that {@code window} can draw if {@code spent} is also used. */
        long getFreeKw(Window window, BigInteger spent) {
            BigInteger remaining = unreserved.subtract(spent);
            return remaining.signum() < 0
                    ? -1
                    : remaining.divide(getEnergy(window, 1)).min(MAX_KW).longValueExact();
        }

        /** Returns the energy of the locks that {@code level} includes. */
        BigInteger getLockedEnergy(UsageLevel level) {
            return switch (level) {
                case RESERVED -> BigInteger.ZERO;
                case PRECOMMITTED -> precommitted;
                case LOCKED -> locked;
            };
        }

        EnergyBalance toBalance() {
            BigInteger remaining = unreserved.subtract(locked).max(BigInteger.ZERO);
            return EnergyBalance.newBuilder()
                    .setPeriod(period)
                    .setEnergyKwh(budgetKwh)
                    .setRemainingKwh(remaining.divide(MILLIS_PER_HOUR).longValueExact())
                    .build();
        }
    }

    private final long defaultKw;
    /** A schedule step is entered as a reservation of its difference from {@link #defaultKw}. */
    private final UsageCache usage;

    private final boolean hasEnergyBudget;
    private final NavigableMap<Long, EnergyPeriod> periodsByEnd = new TreeMap<>();

    Capacity(ResourceTerms terms) {
        UsageTree schedule = new UsageTree();
        defaultKw = terms.getCapacityKw();
        terms.getScheduleList().forEach(step -> schedule.add(step.getWindow(), defaultKw - step.getCapacityKw(), 0, 0));
        usage = new UsageCache(schedule);
        hasEnergyBudget = terms.getEnergyBudgetsCount() > 0;
        terms.getEnergyBudgetsList()
                .forEach(budget -> periodsByEnd.put(budget.getPeriod().getEndMillis(), new EnergyPeriod(budget)));
    }

    void add(Window window, long reservedKw, long lockedKw) {
        if (reservedKw == 0 && lockedKw == 0) {
            return;
        }
        usage.add(window, reservedKw, 0, lockedKw);
        for (EnergyPeriod period : listPeriods(window)) {
            period.unreserved = period.unreserved.subtract(period.getEnergy(window, reservedKw));
            period.locked = period.locked.add(period.getEnergy(window, lockedKw));
        }
    }

    /** Marks {@code kw} of the locks in {@code window} as precommitted. */
    void addPrecommitted(Window window, long kw) {
        if (kw == 0) {
            return;
        }
        usage.add(window, 0, kw, 0);
        for (EnergyPeriod period : listPeriods(window)) {
            period.precommitted = period.precommitted.add(period.getEnergy(window, kw));
        }
    }

    void prefetchWindow(Window window, Prefetcher prefetcher) {
        usage.prefetchWindow(window, prefetcher);
    }

    boolean hasEnergyBudget() {
        return hasEnergyBudget;
    }

    /** Omits the periods that have ended, because their commitments may have been pruned. */
    List<EnergyBalance> listEnergyBalances(long nowMillis) {
        return periodsByEnd.tailMap(nowMillis, false).values().stream()
                .map(EnergyPeriod::toBalance)
                .toList();
    }

    /** Returns what fits beside commitments and firm holds. */
    long getUnreservedKw(Window window) {
        return getFreeKw(window, UsageLevel.RESERVED);
    }

    /** Returns what fits beside commitments, firm holds and precommitted locks. No lock request can get more. */
    long getAttainableKw(Window window) {
        return getFreeKw(window, UsageLevel.PRECOMMITTED);
    }

    /** Returns what fits beside commitments, firm holds and locks. */
    long getUnlockedKw(Window window) {
        return getFreeKw(window, UsageLevel.LOCKED);
    }

    /** Returns the most that {@code window} can reserve while {@code otherKw}, which fits now, fits in {@code other}. */
    long getUnreservedKwBeside(Window window, Window other, long otherKw) {
        long freeKw = Long.MAX_VALUE;
        if (Windows.overlap(window, other)) {
            long startMillis = Math.max(window.getStartMillis(), other.getStartMillis());
            long endMillis = Math.min(window.getEndMillis(), other.getEndMillis());
            freeKw = defaultKw - usage.getPeakKw(Windows.create(startMillis, endMillis), UsageLevel.RESERVED) - otherKw;
        }
        for (EnergyPeriod period : listPeriods(window)) {
            if (Windows.overlap(period.period, other)) {
                freeKw = Math.min(freeKw, period.getFreeKw(window, period.getEnergy(other, otherKw)));
            }
        }
        return freeKw;
    }

    /** Returns {@code window} extended to whole energy periods. It overlaps exactly the windows that compete with it. */
    Window getConflictSpan(Window window) {
        List<EnergyPeriod> periods = listPeriods(window);
        if (periods.isEmpty()) {
            return window;
        }
        return Windows.create(
                Math.min(window.getStartMillis(), periods.getFirst().period.getStartMillis()),
                Math.max(window.getEndMillis(), periods.getLast().period.getEndMillis()));
    }

    private long getFreeKw(Window window, UsageLevel level) {
        long freeKw = defaultKw - usage.getPeakKw(window, level);
        for (EnergyPeriod period : listPeriods(window)) {
            freeKw = Math.min(freeKw, period.getFreeKw(window, period.getLockedEnergy(level)));
        }
        return freeKw;
    }

    private List<EnergyPeriod> listPeriods(Window window) {
        if (!hasEnergyBudget) {
            return List.of();
        }
        return periodsByEnd.tailMap(window.getStartMillis(), false).values().stream()
                .takeWhile(period -> period.period.getStartMillis() < window.getEndMillis())
                .toList();
    }
}
