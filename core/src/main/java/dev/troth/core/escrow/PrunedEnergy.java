package dev.troth.core.escrow;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EnergyTotal;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a resource's pruned commitments have consumed of the budgets that a put would set. It is exact, or else unknown.
 *
 * @param problem why the energy of some period is unknown, or null
 */
record PrunedEnergy(List<PeriodEnergy> periods, @Nullable String problem) {
    static final PrunedEnergy NONE = new PrunedEnergy(List.of(), null);

    static PrunedEnergy compute(ResourceActor resource, ResourceLimits limits, EnergyHistory history, Rules rules) {
        Holdings holdings = resource.getHoldings();
        long prunedUntilMillis = holdings.getPruning().getPrunedUntilMillis();
        long recordedFromMillis = Math.max(
                holdings.getPruning().getDiscardedUntilMillis(), EnergyHistory.getStartMillis(prunedUntilMillis));
        Map<Window, PeriodEnergy> energyByPart = mapCurrentEnergy(holdings);
        List<Window> periods = listAffectedPeriods(holdings, limits);
        List<Window> newPeriods = periods.stream()
                .filter(period -> !energyByPart.containsKey(clipPeriod(holdings, period)))
                .sorted(Comparator.comparingLong(Window::getStartMillis))
                .toList();
        if (!newPeriods.isEmpty()) {
            Window first = newPeriods.getFirst();
            if (first.getStartMillis() < recordedFromMillis) {
                return new PrunedEnergy(List.of(), describeUnrecorded(first, recordedFromMillis));
            }
            NavigableMap<Long, EnergyTotal> totalsByEnd =
                    history.readTotals(resource.getId(), Windows.create(first.getStartMillis(), prunedUntilMillis));
            for (Window period : newPeriods) {
                List<EnergyTotal> totals = listOverlapping(totalsByEnd, period);
                for (EnergyTotal total : totals) {
                    if (!isExact(total, period)) {
                        return new PrunedEnergy(List.of(), describeDivided(period, total.getWindow()));
                    }
                }
                PeriodEnergy.Builder energy =
                        PeriodEnergy.newBuilder().setKwMillis(sumEnergy(totals, period, EnergyTotal::getKwMillis));
                if (rules.has(Feature.DECLINED_BUDGET_ENERGY)) {
                    energy.setDeclinedKwMillis(sumEnergy(totals, period, EnergyTotal::getDeclinedKwMillis));
                }
                energyByPart.put(clipPeriod(holdings, period), energy.build());
            }
        }
        return new PrunedEnergy(
                periods.stream()
                        .map(period ->
                                Objects.requireNonNull(energyByPart.get(clipPeriod(holdings, period))).toBuilder()
                                        .setPeriod(period)
                                        .build())
                        .filter(energy -> energy.getKwMillis() != 0)
                        .toList(),
                null);
    }

    /**
     * Returns the energy that is not known to be declined in the budgets of {@code changed}, which are among those of
     * this result. It is unknown in a period from which rules version 1 discarded a commitment, even a current one.
     */
    PrunedEnergy subtractDeclined(ResourceActor resource, ResourceLimits changed, EnergyHistory history) {
        PruningState pruning = resource.getHoldings().getPruning();
        Set<Window> changedPeriods = new TreeSet<>(Windows.BY_END);
        changedPeriods.addAll(listAffectedPeriods(resource.getHoldings(), changed));
        if (problem != null || changedPeriods.isEmpty()) {
            return this;
        }
        Window first = Collections.min(changedPeriods, Comparator.comparingLong(Window::getStartMillis));
        if (first.getStartMillis() < pruning.getDiscardedUntilMillis()) {
            return new PrunedEnergy(List.of(), describeUnrecorded(first, pruning.getDiscardedUntilMillis()));
        }
        long startMillis =
                Math.max(first.getStartMillis(), EnergyHistory.getStartMillis(pruning.getPrunedUntilMillis()));
        NavigableMap<Long, EnergyTotal> totalsByEnd =
                history.readTotals(resource.getId(), Windows.create(startMillis, pruning.getPrunedUntilMillis()));
        return new PrunedEnergy(
                periods.stream()
                        .filter(energy -> changedPeriods.contains(energy.getPeriod()))
                        .map(energy -> subtractDeclinedTotals(energy, totalsByEnd))
                        .toList(),
                null);
    }

    private static PeriodEnergy subtractDeclinedTotals(
            PeriodEnergy energy, NavigableMap<Long, EnergyTotal> totalsByEnd) {
        if (energy.getKwMillis() == Long.MAX_VALUE) {
            return energy;
        }
        Window period = energy.getPeriod();
        List<EnergyTotal> exactTotals = listOverlapping(totalsByEnd, period).stream()
                .filter(total -> isExact(total, period))
                .toList();
        // Both are lower bounds: the history lacks divided totals, and the budget lacks what rules version 3 pruned.
        long declinedKwMillis = Math.max(
                energy.getDeclinedKwMillis(), sumEnergy(exactTotals, period, EnergyTotal::getDeclinedKwMillis));
        return PeriodEnergy.newBuilder()
                .setPeriod(period)
                .setKwMillis(energy.getKwMillis() - declinedKwMillis)
                .build();
    }

    /** Returns whether the energy of {@code total} within {@code period} is known. */
    private static boolean isExact(EnergyTotal total, Window period) {
        return !total.getUneven() || Windows.contains(period, total.getWindow());
    }

    private static List<EnergyTotal> listOverlapping(NavigableMap<Long, EnergyTotal> totalsByEnd, Window period) {
        List<EnergyTotal> totals = new ArrayList<>();
        for (EnergyTotal total :
                totalsByEnd.tailMap(period.getStartMillis(), false).values()) {
            if (!Windows.overlap(total.getWindow(), period)) {
                break;
            }
            totals.add(total);
        }
        return totals;
    }

    /** Requires constant power in each total that {@code period} divides. */
    private static long sumEnergy(List<EnergyTotal> totals, Window period, ToLongFunction<EnergyTotal> getKwMillis) {
        long kwMillis = 0;
        for (EnergyTotal total : totals) {
            Window window = total.getWindow();
            kwMillis = Windows.contains(period, window)
                    ? EnergyBudgets.addEnergy(kwMillis, getKwMillis.applyAsLong(total), 1)
                    : EnergyBudgets.addEnergy(
                            kwMillis,
                            getKwMillis.applyAsLong(total) / Windows.getLengthMillis(window),
                            Windows.getOverlapMillis(window, period));
        }
        return kwMillis;
    }

    /** Returns the energy in the pruned part of each current budget. It is exact wherever the period starts. */
    private static Map<Window, PeriodEnergy> mapCurrentEnergy(Holdings holdings) {
        Map<Window, PeriodEnergy> byPeriod = new TreeMap<>(Windows.BY_END);
        holdings.getCapacity().listPrunedEnergy().forEach(energy -> byPeriod.put(energy.getPeriod(), energy));
        Map<Window, PeriodEnergy> byPart = new TreeMap<>(Windows.BY_END);
        for (Window period : listAffectedPeriods(holdings, holdings.getLimits())) {
            byPart.put(clipPeriod(holdings, period), byPeriod.getOrDefault(period, PeriodEnergy.getDefaultInstance()));
        }
        return byPart;
    }

    /** Omits the periods that no pruned commitment can overlap, and those that no pledge can overlap any more. */
    private static List<Window> listAffectedPeriods(Holdings holdings, ResourceLimits limits) {
        long prunedUntilMillis = holdings.getPruning().getPrunedUntilMillis();
        return limits.listBudgetLayers().stream()
                .flatMap(List::stream)
                .map(EnergyBudget::getPeriod)
                .filter(period -> period.getStartMillis() < prunedUntilMillis)
                .filter(period -> period.getEndMillis() > prunedUntilMillis || holdings.overlaps(period))
                .toList();
    }

    private static Window clipPeriod(Holdings holdings, Window period) {
        return Windows.intersect(period, Windows.create(0, holdings.getPruning().getPrunedUntilMillis()));
    }

    private static String describeUnrecorded(Window period, long recordedFromMillis) {
        return "the energy committed before " + Instant.ofEpochMilli(recordedFromMillis)
                + " is not recorded, so the period " + Windows.format(period) + " must start at that time or later";
    }

    private static String describeDivided(Window period, Window total) {
        return "only the total energy committed in " + Windows.format(total) + " is recorded, so the period "
                + Windows.format(period) + " must not start or end inside it; any quarter hour is allowed";
    }
}
