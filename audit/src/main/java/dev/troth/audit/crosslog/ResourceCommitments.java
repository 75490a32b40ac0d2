package dev.troth.audit.crosslog;

import dev.troth.proto.CapacityStep;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourcePut;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.json.Times;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One resource's committed power over time, recomputed without the escrow actor's code. */
final class ResourceCommitments {
    private static final BigInteger MILLIS_PER_HOUR = BigInteger.valueOf(3_600_000);

    private record TermsChange(ResourceTerms terms, long timeMillis) {}

    private record Declined(Window window, long kw) {}

    /** A step function: the committed kW from each key to the next. */
    private final NavigableMap<Long, Long> committedKw = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

    private final List<TermsChange> changes = new ArrayList<>();

    /** The commitments that were declined since the terms last changed. */
    private final List<Declined> declined = new ArrayList<>();

    /** By round id: the kW that were declined since the terms last changed, and that a grant may still hold. */
    private final Map<String, Long> declinedGrantsKw = new HashMap<>();

    /** By round id: the kW of shared pledges that were declined under any terms. */
    private final Map<String, Long> totalDeclinedGrantsKw = new HashMap<>();

    /** The terms that an admin has set. Its energy budgets stay in force beside an agent's. */
    private ResourceTerms ceiling = ResourceTerms.getDefaultInstance();

    /** A declined commitment stays consumed, but new terms need not cover it. */
    void changeTerms(ResourcePut put, long timeMillis) {
        changes.add(new TermsChange(put.getTerms(), timeMillis));
        if (!put.getKeepsCeiling()) {
            ceiling = put.hasCeiling() ? put.getCeiling() : put.getTerms();
        }
        declined.forEach(commitment -> add(commitment.window(), -commitment.kw()));
        declined.clear();
        declinedGrantsKw.clear();
    }

    void declineGrant(String roundId, long kw) {
        declinedGrantsKw.merge(roundId, kw, Long::sum);
        totalDeclinedGrantsKw.merge(roundId, kw, Long::sum);
    }

    /** Counts the part of an abandoned grant of {@code kw} that no decline can account for. */
    void consumeUndeclinedGrant(String roundId, Window window, long kw) {
        long countedKw = kw - totalDeclinedGrantsKw.getOrDefault(roundId, 0L);
        if (countedKw > 0) {
            add(window, countedKw);
            markDeclined(window, countedKw);
        }
    }

    /** Counts the part of {@code kw} that was declined under the current terms. */
    void consumeDeclinedGrant(String roundId, Window window, long kw) {
        long countedKw = Math.min(kw, declinedGrantsKw.getOrDefault(roundId, 0L));
        if (countedKw > 0) {
            declinedGrantsKw.merge(roundId, -countedKw, Long::sum);
            add(window, countedKw);
            markDeclined(window, countedKw);
        }
    }

    void markDeclined(Window window, long kw) {
        declined.add(new Declined(window, kw));
    }

    void add(Window window, long kw) {
        splitAt(window.getStartMillis());
        splitAt(window.getEndMillis());
        committedKw.subMap(window.getStartMillis(), window.getEndMillis()).replaceAll((_, total) -> total + kw);
    }

    /** Describes a limit on power or energy that the commitments in {@code window} exceed, or returns null. */
    @Nullable
    String findExcess(Window window) {
        String powerExcess = findPowerExcess(window);
        return powerExcess != null ? powerExcess : findEnergyExcess(window);
    }

    private @Nullable String findEnergyExcess(Window window) {
        Set<EnergyBudget> budgets =
                new LinkedHashSet<>(changes.getLast().terms().getEnergyBudgetsList());
        budgets.addAll(ceiling.getEnergyBudgetsList());
        for (EnergyBudget budget : budgets) {
            Window period = budget.getPeriod();
            if (period.getStartMillis() < window.getEndMillis() && window.getStartMillis() < period.getEndMillis()) {
                BigInteger energyKwh = sumEnergyKwh(period);
                if (energyKwh.compareTo(BigInteger.valueOf(budget.getEnergyKwh())) > 0) {
                    return energyKwh + " kWh of a budget of " + budget.getEnergyKwh() + " kWh from "
                            + Times.formatTime(period.getStartMillis());
                }
            }
        }
        return null;
    }

    /** Rounds up. */
    private BigInteger sumEnergyKwh(Window period) {
        BigInteger kwMillis = BigInteger.ZERO;
        for (long startMillis = period.getStartMillis(), endMillis;
                startMillis < period.getEndMillis();
                startMillis = endMillis) {
            endMillis = Math.min(
                    period.getEndMillis(),
                    Objects.requireNonNullElse(committedKw.higherKey(startMillis), Long.MAX_VALUE));
            kwMillis = kwMillis.add(BigInteger.valueOf(getCommittedKw(startMillis))
                    .multiply(BigInteger.valueOf(endMillis - startMillis)));
        }
        return kwMillis.add(MILLIS_PER_HOUR).subtract(BigInteger.ONE).divide(MILLIS_PER_HOUR);
    }

    private @Nullable String findPowerExcess(Window window) {
        SortedSet<Long> instants = new TreeSet<>(committedKw
                .subMap(window.getStartMillis(), window.getEndMillis())
                .keySet());
        for (TermsChange change : listChangesSince(window.getStartMillis())) {
            instants.add(change.timeMillis());
            for (CapacityStep step : change.terms().getScheduleList()) {
                instants.add(step.getWindow().getStartMillis());
                instants.add(step.getWindow().getEndMillis());
            }
        }
        for (long timeMillis : instants.subSet(window.getStartMillis(), window.getEndMillis())) {
            if (getCommittedKw(timeMillis) > getCapacityKw(timeMillis)) {
                return getCommittedKw(timeMillis) + " kW of a capacity of " + getCapacityKw(timeMillis) + " kW at "
                        + Times.formatTime(timeMillis);
            }
        }
        return null;
    }

    /** Lowering the capacity does not apply to the past, so an instant has the greatest capacity stated for it since. */
    private long getCapacityKw(long timeMillis) {
        return listChangesSince(timeMillis).stream()
                .mapToLong(change -> getCapacityKw(change.terms(), timeMillis))
                .max()
                .orElse(0);
    }

    /** Returns the terms that were in force at {@code timeMillis}, and all later ones. */
    private List<TermsChange> listChangesSince(long timeMillis) {
        int index = Math.max(0, changes.size() - 1);
        while (index > 0 && changes.get(index).timeMillis() > timeMillis) {
            index--;
        }
        return changes.subList(index, changes.size());
    }

    private static long getCapacityKw(ResourceTerms terms, long timeMillis) {
        for (CapacityStep step : terms.getScheduleList()) {
            if (step.getWindow().getStartMillis() <= timeMillis
                    && timeMillis < step.getWindow().getEndMillis()) {
                return step.getCapacityKw();
            }
        }
        return terms.getCapacityKw();
    }

    private long getCommittedKw(long timeMillis) {
        return Objects.requireNonNull(committedKw.floorEntry(timeMillis)).getValue();
    }

    private void splitAt(long timeMillis) {
        committedKw.put(timeMillis, getCommittedKw(timeMillis));
    }
}
