package dev.troth.core.escrow;

import dev.troth.core.owner.resource.GroupEscrow;
import dev.troth.core.pool.Profile;
import dev.troth.core.state.Prefetcher;
import dev.troth.proto.EnergyBalance;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EnergyLimit;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A resource's power and energy limits, less what is reserved (committed or held firm) and locked. Every answer is the
 * constant kW that still fits throughout a window, so the escrow rules treat both limits as one. An answer is negative
 * where the limits were lowered below a declined or a past commitment.
 */
final class Capacity {
    private static final EnergyBudgets[] NO_BUDGETS = {};

    private final long defaultKw;
    /** A schedule step is entered as a reservation of its difference from {@link #defaultKw}. */
    private PowerUsage usage = new UsageSteps();
    /** One for each of {@link ResourceLimits#listBudgetLayers}. */
    private final EnergyBudgets[] layers;

    /** @param prunedEnergy what pruned commitments have consumed of the budgets */
    Capacity(ResourceLimits limits, List<PeriodEnergy> prunedEnergy) {

        defaultKw = limits.terms().getCapacityKw();
        limits.terms()
                .getScheduleList()
                .forEach(step -> addPower(step.getWindow(), defaultKw - step.getCapacityKw(), 0, 0));

        Map<Window, PeriodEnergy> prunedByPeriod = new TreeMap<>(Windows.BY_END);
        prunedEnergy.forEach(energy -> prunedByPeriod.put(energy.getPeriod(), energy));
        layers = limits.listBudgetLayers().stream()
                .map(budgets -> new EnergyBudgets(budgets, prunedByPeriod))
                .toList()
                .toArray(NO_BUDGETS);
    }

    /** {@code precommittedKw} marks that much of the locks in {@code window} as precommitted. */
    void add(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        if (reservedKw == 0 && precommittedKw == 0 && lockedKw == 0) {
            return;
        }
        addPower(window, reservedKw, precommittedKw, lockedKw);
        for (EnergyBudgets budgets : layers) {
            budgets.add(window, reservedKw, precommittedKw, lockedKw);
        }
    }

    /** Adds each step of {@code profile}, multiplied by these factors. */
    void add(Profile profile, int reservedFactor, int precommittedFactor, int lockedFactor) {
        for (Profile.Segment step : profile.listSegments()) {
            add(step.window(), reservedFactor * step.kw(), precommittedFactor * step.kw(), lockedFactor * step.kw());
        }
    }

    /** Ignores the energy budgets. */
    long getFreePowerKw(Window window, UsageLevel level) {
        return defaultKw - usage.getPeakKw(window, level);
    }

    /** Returns what remains of each budget that {@code span} overlaps, and 0 for an overdrawn one. */
    List<EnergyLimit> listFreeEnergy(Window span, UsageLevel level) {
        List<EnergyLimit> periods = new ArrayList<>(0);
        for (EnergyBudgets budgets : layers) {
            budgets.collectFreeEnergy(span, level, periods);
        }
        return periods;
    }

    /** Reserves what a group holds, or with a {@code sign} of -1 releases it. */
    void addGroup(GroupEscrow escrow, int sign) {
        escrow.getPower().forEach(step -> addPower(step.getWindow(), sign * step.getCapacityKw(), 0, 0));
        for (EnergyBudgets budgets : layers) {
            budgets.reserveEnergy(escrow.getSpan(), period -> sign * escrow.computeEnergyKwMillis(period));
        }
    }

    /** Removes the power of a commitment. Its energy stays consumed. */
    void pruneCommitment(Window window, long kw) {
        addPower(window, -kw, 0, 0);
        for (EnergyBudgets budgets : layers) {
            budgets.markPruned(window, kw);
        }
    }

    /** Notes that {@code kw} of a pruned commitment are declined. Their energy stays consumed. */
    void declinePruned(Window window, long kw) {
        for (EnergyBudgets budgets : layers) {
            budgets.markDeclined(window, kw);
        }
    }

    /** Returns what pruned commitments have consumed of each budget, where that is not 0. */
    List<PeriodEnergy> listPrunedEnergy() {
        Map<Window, PeriodEnergy> prunedByPeriod = new TreeMap<>(Windows.BY_END);
        for (EnergyBudgets budgets : layers) {
            budgets.collectPrunedEnergy(prunedByPeriod);
        }
        return List.copyOf(prunedByPeriod.values());
    }

    boolean isCompact() {
        return usage instanceof UsageSteps;
    }

    void prefetchWindow(Window window, Prefetcher prefetcher) {
        usage.prefetchWindow(window, prefetcher);
    }

    boolean hasEnergyBudget() {
        return layers.length > 0;
    }

    /** Returns the number of budgets that {@code window} overlaps. */
    int countPeriods(Window window) {
        int count = 0;
        for (EnergyBudgets budgets : layers) {
            count += budgets.countPeriods(window);
        }
        return count;
    }

    /** Omits the periods that have ended. */
    List<EnergyBalance> listEnergyBalances(long nowMillis) {
        return Arrays.stream(layers)
                .flatMap(budgets -> budgets.listBalances(nowMillis).stream())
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
            freeKw = defaultKw - usage.getPeakKw(Windows.intersect(window, other), UsageLevel.RESERVED) - otherKw;
        }
        for (EnergyBudgets budgets : layers) {
            freeKw = Math.min(freeKw, budgets.getUnreservedKwBeside(window, other, otherKw));
        }
        return freeKw;
    }

    /** Returns {@code window} extended to whole energy periods. It overlaps exactly the windows that compete with it. */
    Window getConflictSpan(Window window) {
        Window span = window;
        for (EnergyBudgets budgets : layers) {
            span = budgets.extendSpan(span, window);
        }
        return span;
    }

    /** Returns a budget whose period has not ended, and that is below what is reserved and locked, or null. */
    @Nullable
    EnergyBudget findOverdrawnBudget(long nowMillis) {
        return Arrays.stream(layers)
                .map(budgets -> budgets.findOverdrawn(nowMillis))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the window of each of {@code requested}, extended to the energy periods that are scarce: those that would be
     * overdrawn if each window locked its claims up to its unreserved power. Elsewhere, energy blocks none of them.
     */
    Map<Window, Window> mapScarceSpans(List<WindowClaims> requested) {
        requested.forEach(claimed -> addLockableEnergy(claimed, 1));
        Map<Window, Window> spansByWindow = new TreeMap<>(Windows.BY_END);
        for (WindowClaims claimed : requested) {
            Window span = claimed.getWindow();
            for (EnergyBudgets budgets : layers) {
                span = budgets.extendSpanIfOverdrawn(span, claimed.getWindow());
            }
            spansByWindow.put(claimed.getWindow(), span);
        }
        requested.forEach(claimed -> addLockableEnergy(claimed, -1));
        return spansByWindow;
    }

    private void addPower(Window window, long reservedKw, long precommittedKw, long lockedKw) {
        if (usage instanceof UsageSteps steps && steps.isFull()) {
            usage = new UsageCache(steps.toTree());
        }
        usage.add(window, reservedKw, precommittedKw, lockedKw);
    }

    private void addLockableEnergy(WindowClaims claimed, int sign) {
        long unreservedKw = defaultKw - usage.getPeakKw(claimed.getWindow(), UsageLevel.RESERVED);
        long lockableKw = Math.max(0, Math.min(claimed.heldKw, unreservedKw) - claimed.lockedKw);
        for (EnergyBudgets budgets : layers) {
            budgets.add(claimed.getWindow(), 0, 0, sign * lockableKw);
        }
    }

    private long getFreeKw(Window window, UsageLevel level) {
        long freeKw = getFreePowerKw(window, level);
        for (EnergyBudgets budgets : layers) {
            freeKw = Math.min(freeKw, budgets.getFreeKw(window, level));
        }
        return freeKw;
    }
}
