package dev.troth.testkit.load;

import static java.util.Objects.requireNonNull;

import dev.troth.proto.DayResult;
import dev.troth.proto.Effect;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeTerms;
import io.vertx.core.json.JsonObject;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What the effect feeds tell a day's resources to do. It uses neither the rules' verifier nor a round's own totals. */
final class DayDispatch {
    private static final double KW_INTERVALS_PER_MWH = 1_000.0 * 3_600_000 / DayWorkload.INTERVAL_MILLIS;

    private final DayWorkload workload;
    private final Map<String, List<Effect>> effectsByResource;
    private final long[] totalsKw = new long[DayWorkload.INTERVAL_COUNT];
    private final Map<String, long[]> totalsKwByZone = new HashMap<>();
    private long cost;
    private int brokenRunCount;
    private int overdrawnResourceCount;

    DayDispatch(DayWorkload workload, List<Effect> effects) {
        this.workload = workload;
        effectsByResource = effects.stream().collect(Collectors.groupingBy(Effect::getResource));
        workload.getBidders().forEach(this::addBidder);
    }

    /** Adds the cost in minor currency units, and how often each limit is broken. */
    JsonObject writeTo(JsonObject report) {
        return report.put("cost", Math.round((double) cost / KW_INTERVALS_PER_MWH))
                .put("intervals_out_of_range", countIntervalsOutOfRange())
                .put("overloaded_zone_intervals", countOverloads())
                .put("broken_runs", brokenRunCount)
                .put("overdrawn_resources", overdrawnResourceCount);
    }

    boolean hasOverdrawnResource() {
        return overdrawnResourceCount > 0;
    }

    /** Returns the promises of a market day that the effects break. */
    List<String> listViolations(DayResult result, Map<String, PledgeTerms> termsByPledgeId) {
        Map<String, Boolean> checks = new TreeMap<>(Map.of(
                "day_total", countIntervalsOutOfRange() == 0,
                "day_zone_limit", countOverloads() == 0,
                "day_run", brokenRunCount == 0,
                "day_escrow", overdrawnResourceCount == 0,
                "day_cost", result.getCost().equals(Long.toString(cost)),
                "day_committed_kw",
                        result.getCommittedKwList()
                                .equals(Arrays.stream(totalsKw).boxed().toList()),
                "day_effect_terms",
                        effectsByResource.values().stream()
                                .allMatch(effects -> effects.stream()
                                        .allMatch(effect -> matchesPledge(
                                                effect,
                                                requireNonNull(termsByPledgeId.get(effect.getId())),
                                                effects.size())))));
        checks.values().removeIf(isKept -> isKept);
        return List.copyOf(checks.keySet());
    }

    /** In this workload, a resource with a group has no other pledge. */
    private static boolean matchesPledge(Effect effect, PledgeTerms pledge, int resourceEffectCount) {
        return effect.getWindow().equals(pledge.getWindow())
                && effect.getPricePerMwh() == pledge.getPricePerMwh()
                && effect.getKw() <= pledge.getKw()
                && effect.getKw() >= (pledge.getMinKw() == 0 ? pledge.getKw() : pledge.getMinKw())
                && (!pledge.hasGroup()
                        || resourceEffectCount <= pledge.getGroup().getMaxCount());
    }

    private void addBidder(DayWorkload.Bidder bidder) {
        long[] zoneKw = totalsKwByZone.computeIfAbsent(bidder.terms().getZone(), _ -> new long[totalsKw.length]);
        long[] ownKw = new long[totalsKw.length];
        var running = new BitSet();
        for (Effect effect : effectsByResource.getOrDefault(bidder.resourceId(), List.of())) {
            workload.streamIntervals(effect.getWindow()).forEach(index -> {
                ownKw[index] += effect.getKw();
                zoneKw[index] += effect.getKw();
                totalsKw[index] += effect.getKw();
                cost = Math.addExact(cost, effect.getKw() * effect.getPricePerMwh());
                running.set(index);
            });
        }
        long energyKwMillis = Arrays.stream(ownKw).sum() * DayWorkload.INTERVAL_MILLIS;
        if (Arrays.stream(ownKw).anyMatch(kw -> kw > bidder.terms().getCapacityKw())
                || bidder.terms().getEnergyBudgetsList().stream()
                        .anyMatch(budget -> energyKwMillis > budget.getEnergyKwh() * 3_600_000)) {
            overdrawnResourceCount++;
        }
        boolean isOneRun = running.cardinality() == bidder.runLength()
                && running.length() - running.nextSetBit(0) == bidder.runLength();
        if (bidder.runLength() > 0 && !running.isEmpty() && !isOneRun) {
            brokenRunCount++;
        }
    }

    private long countIntervalsOutOfRange() {
        Intervals intervals = workload.getTerms().getIntervals();
        return IntStream.range(0, totalsKw.length)
                .filter(index ->
                        totalsKw[index] < intervals.getTargetKw(index) || totalsKw[index] > intervals.getMaxKw(index))
                .count();
    }

    private long countOverloads() {
        return workload.getTerms().getZoneLimitsList().stream()
                .flatMapToLong(limit -> Arrays.stream(totalsKwByZone.getOrDefault(limit.getZone(), new long[0]))
                        .filter(kw -> kw > limit.getMaxKw()))
                .count();
    }
}
