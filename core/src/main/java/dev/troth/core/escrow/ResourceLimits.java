package dev.troth.core.escrow;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The terms in force, and the ceiling that an admin has set. They differ only after an agent's put, and then only in
 * their limits: the capacity, the schedule and the energy budgets.
 *
 * <p>The ceiling's energy budgets stay in force beside the agent's. Comparing the two lists would not be enough: an agent
 * could give a day's energy to its morning, spend it, and then give it to the afternoon.
 */
record ResourceLimits(ResourceTerms terms, ResourceTerms ceiling) {
    static final ResourceLimits NONE = new ResourceLimits(ResourceTerms.getDefaultInstance());

    ResourceLimits {
        ceiling = ceiling.equals(terms) ? terms : ceiling;
    }

    ResourceLimits(ResourceTerms terms) {
        this(terms, terms);
    }

    /** Returns {@code terms} with the limits of {@code source}. */
    static ResourceTerms copyLimits(ResourceTerms terms, ResourceTerms source) {
        return source.toBuilder()
                .setProduct(terms.getProduct())
                .setZone(terms.getZone())
                .clearZones()
                .addAllZones(terms.getZonesList())
                .clearAgents()
                .addAllAgents(terms.getAgentsList())
                .build();
    }

    static boolean hasSameLimits(ResourceTerms first, ResourceTerms second) {
        return first.getCapacityKw() == second.getCapacityKw()
                && first.getScheduleList().equals(second.getScheduleList())
                && first.getEnergyBudgetsList().equals(second.getEnergyBudgetsList());
    }

    @SuppressWarnings("ReferenceEquality") // The constructor makes equal terms identical.
    boolean isLowered() {
        return terms != ceiling;
    }

    /** Returns whether the resource is deleted, or not created yet. Valid terms have a product. */
    boolean isEmpty() {
        return terms.getProduct().isEmpty();
    }

    /** Returns the number of steps and budgets, of the terms and of a different ceiling. */
    int countEntries() {
        return terms.getScheduleCount()
                + terms.getEnergyBudgetsCount()
                + (isLowered() ? ceiling.getScheduleCount() + ceiling.getEnergyBudgetsCount() : 0);
    }

    /** Returns the budgets in force, as up to two lists. Each is ascending, and no period is in both. */
    List<List<EnergyBudget>> listBudgetLayers() {
        List<EnergyBudget> additional = List.of();
        if (isLowered()) {
            Set<Window> periods = new TreeSet<>(Windows.BY_END);
            terms.getEnergyBudgetsList().forEach(budget -> periods.add(budget.getPeriod()));
            additional = ceiling.getEnergyBudgetsList().stream()
                    .filter(budget -> !periods.contains(budget.getPeriod()))
                    .toList();
        }
        return Stream.of(terms.getEnergyBudgetsList(), additional)
                .filter(budgets -> !budgets.isEmpty())
                .toList();
    }

    /** Omits each budget whose period has at most that much energy in {@code current}. */
    ResourceLimits retainNewOrLowerBudgets(ResourceLimits current) {
        Map<Window, Long> currentKwhByPeriod = new TreeMap<>(Windows.BY_END);
        current.listBudgetLayers().stream()
                .flatMap(List::stream)
                .forEach(budget -> currentKwhByPeriod.put(budget.getPeriod(), budget.getEnergyKwh()));
        return new ResourceLimits(
                retainBudgetsBelow(terms, currentKwhByPeriod), retainBudgetsBelow(ceiling, currentKwhByPeriod));
    }

    private static ResourceTerms retainBudgetsBelow(ResourceTerms source, Map<Window, Long> kwhByPeriod) {
        return source.toBuilder()
                .clearEnergyBudgets()
                .addAllEnergyBudgets(source.getEnergyBudgetsList().stream()
                        .filter(budget ->
                                budget.getEnergyKwh() < kwhByPeriod.getOrDefault(budget.getPeriod(), Long.MAX_VALUE))
                        .toList())
                .build();
    }

    /** Returns how the terms exceed the ceiling, or null. */
    @Nullable
    String describeExcess(long nowMillis) {
        String excess = describeExcessPower();
        return excess != null ? excess : describeExcessEnergy(nowMillis);
    }

    private @Nullable String describeExcessPower() {
        StepCursor own = new StepCursor(terms);
        StepCursor allowed = new StepCursor(ceiling);
        for (long millis = 0; millis != Long.MAX_VALUE; millis = Math.min(own.untilMillis, allowed.untilMillis)) {
            long ownKw = own.readKw(millis);
            long allowedKw = allowed.readKw(millis);
            if (ownKw > allowedKw && !Mutation.CEILING_IGNORED.isActive()) {
                return "capacity_kw=" + ownKw + (millis == 0 ? "" : " at " + Instant.ofEpochMilli(millis))
                        + " is above the ceiling's " + allowedKw;
            }
        }
        return null;
    }

    /** Finds a budget that the terms raise or omit. Neither would have an effect, which the agent must not assume. */
    private @Nullable String describeExcessEnergy(long nowMillis) {
        List<EnergyBudget> budgets = terms.getEnergyBudgetsList();
        int first = 0;
        for (EnergyBudget allowed : ceiling.getEnergyBudgetsList()) {
            Window period = allowed.getPeriod();
            while (first < budgets.size() && budgets.get(first).getPeriod().getEndMillis() <= period.getStartMillis()) {
                first++;
            }
            int index = first;
            for (; index < budgets.size() && Windows.overlap(budgets.get(index).getPeriod(), period); index++) {
                EnergyBudget own = budgets.get(index);
                if (own.getEnergyKwh() > allowed.getEnergyKwh() && Windows.contains(period, own.getPeriod())) {
                    return "energy_kwh=" + own.getEnergyKwh() + " for " + Windows.format(own.getPeriod())
                            + " is above the ceiling's " + allowed.getEnergyKwh() + " for " + Windows.format(period);
                }
            }
            if (index == first && period.getEndMillis() > nowMillis) {
                return "energy_budgets omits the ceiling's budget for " + Windows.format(period);
            }
        }
        return null;
    }

    /** Reads the capacity at ascending times. */
    private static final class StepCursor {
        private final ResourceTerms terms;
        private int index;

        /** When the capacity that was read last may change. */
        long untilMillis;

        StepCursor(ResourceTerms terms) {
            this.terms = terms;
        }

        long readKw(long millis) {
            for (; index < terms.getScheduleCount(); index++) {
                CapacityStep step = terms.getSchedule(index);
                if (millis < step.getWindow().getStartMillis()) {
                    untilMillis = step.getWindow().getStartMillis();
                    return terms.getCapacityKw();
                }
                if (millis < step.getWindow().getEndMillis()) {
                    untilMillis = step.getWindow().getEndMillis();
                    return step.getCapacityKw();
                }
            }
            untilMillis = Long.MAX_VALUE;
            return terms.getCapacityKw();
        }
    }
}
