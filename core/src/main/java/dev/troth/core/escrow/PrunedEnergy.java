package dev.troth.core.escrow;

import dev.troth.proto.EnergyBudget;
import dev.troth.proto.EnergyTotal;
import dev.troth.proto.PeriodEnergy;
import dev.troth.proto.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a resource's pruned commitments have consumed of the budgets that a put would set. It is exact, or else unknown.
 *
 * @param problem why the energy of some period is unknown, or null
 */
record PrunedEnergy(List<PeriodEnergy> periods, @Nullable String problem) {
    static final PrunedEnergy NONE = new PrunedEnergy(List.of(), null);

    static PrunedEnergy compute(ResourceActor resource, ResourceLimits limits, EnergyHistory history) {
        Holdings holdings = resource.getHoldings();
        PruningState pruning = holdings.getPruning();
        Map<Window, Long> known = mapCurrentEnergy(holdings);
        long recordedFromMillis = Math.max(
                pruning.getDiscardedUntilMillis(), EnergyHistory.getStartMillis(pruning.getPrunedUntilMillis()));
        List<Window> periods = listAffectedPeriods(holdings, limits);
        NavigableMap<Long, EnergyTotal> totals = null;
        List<PeriodEnergy> result = new ArrayList<>();
        for (Window period : periods) {
            Window past = clipPeriod(holdings, period);
            Long kwMillis = known.get(past);
            if (kwMillis == null) {
                if (past.getStartMillis() < recordedFromMillis) {
                    return new PrunedEnergy(List.of(), describeUnrecorded(period, recordedFromMillis));
                }
                if (totals == null) {
                    long startMillis = Math.max(
                            recordedFromMillis,
                            periods.stream()
                                    .mapToLong(Window::getStartMillis)
                                    .min()
                                    .orElseThrow());
                    totals = history.readTotals(
                            resource.getId(), Windows.create(startMillis, pruning.getPrunedUntilMillis()));
                }
                kwMillis = 0L;
                for (EnergyTotal total :
                        totals.tailMap(past.getStartMillis(), false).values()) {
                    long overlapMillis = Windows.getOverlapMillis(total.getWindow(), past);
                    if (overlapMillis == 0) {
                        break;
                    }
                    if (Windows.contains(past, total.getWindow())) {
                        kwMillis = EnergyBudgets.addEnergy(kwMillis, total.getKwMillis(), 1);
                    } else if (total.getUneven()) {
                        return new PrunedEnergy(List.of(), describeDivided(period, total.getWindow()));
                    } else {
                        long kw = total.getKwMillis() / Windows.getLengthMillis(total.getWindow());
                        kwMillis = EnergyBudgets.addEnergy(kwMillis, kw, overlapMillis);
                    }
                }
            }
            if (kwMillis != 0) {
                result.add(PeriodEnergy.newBuilder()
                        .setPeriod(period)
                        .setKwMillis(kwMillis)
                        .build());
            }
        }
        return new PrunedEnergy(result, null);
    }

    /** Returns the energy in the pruned part of each current budget. It is exact wherever the period starts. */
    private static Map<Window, Long> mapCurrentEnergy(Holdings holdings) {
        Map<Window, Long> byPeriod = new TreeMap<>(Windows.BY_END);
        holdings.getCapacity()
                .listPrunedEnergy()
                .forEach(energy -> byPeriod.put(energy.getPeriod(), energy.getKwMillis()));
        Map<Window, Long> byPart = new TreeMap<>(Windows.BY_END);
        for (Window period : listAffectedPeriods(holdings, holdings.getLimits())) {
            byPart.put(clipPeriod(holdings, period), byPeriod.getOrDefault(period, 0L));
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
