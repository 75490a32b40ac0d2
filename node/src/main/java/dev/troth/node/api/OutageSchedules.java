package dev.troth.node.api;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Window;
import java.util.List;

/** Computes a resource's schedule at the report and at the end of an outage. Each result is within the ceiling. */
final class OutageSchedules {
    private OutageSchedules() {}

    /** Returns the schedule with a capacity of 0 in {@code window}. */
    static List<CapacityStep> lowerToZero(Resource resource, Window window) {
        RangeMap<Long, Long> steps = mapSteps(resource.getTerms());
        steps.putCoalescing(toRange(window), 0L);
        return listSteps(steps);
    }

    /**
     * Returns the schedule with exactly the capacity that is held in {@code window}, so that none is free. The resource's
     * escrow omits the past, so the schedule before {@code nowMillis} is unchanged.
     */
    static List<CapacityStep> lowerToHeld(Resource resource, Window window, long nowMillis) {
        if (window.getEndMillis() <= nowMillis) {
            return resource.getTerms().getScheduleList();
        }
        Range<Long> remaining = Range.closedOpen(Math.max(nowMillis, window.getStartMillis()), window.getEndMillis());
        RangeMap<Long, Long> heldKw = TreeRangeMap.create();
        heldKw.put(remaining, 0L);
        for (EscrowInterval interval : resource.getEscrowList()) {
            long kw = interval.getCommittedKw() + interval.getFirmKw() + interval.getLockedKw();
            heldKw.put(toRange(interval.getWindow()), Math.min(kw, interval.getCapacityKw()));
        }
        RangeMap<Long, Long> steps = mapSteps(resource.getTerms());
        heldKw.subRangeMap(remaining).asMapOfRanges().forEach(steps::putCoalescing);
        return listSteps(steps);
    }

    /**
     * Raises the parts of {@code window} whose capacity is 0 or wholly committed to the ceiling, or to the agent's {@code
     * capacity_kw} if the agent has lowered that. Any other step is a derating, and stays.
     */
    static List<CapacityStep> restoreCapacity(Resource resource, Window window) {
        ResourceTerms terms = resource.getTerms();
        ResourceTerms ceiling = getCeiling(resource);
        long defaultKw = terms.getCapacityKw();
        long maxKw = defaultKw < ceiling.getCapacityKw() ? defaultKw : Long.MAX_VALUE;
        RangeMap<Long, Long> ceilingKw = TreeRangeMap.create();
        ceilingKw.put(Range.all(), ceiling.getCapacityKw());
        ceilingKw.putAll(mapSteps(ceiling));
        RangeSet<Long> unavailable = findUnavailableTimes(resource).subRangeSet(toRange(window));

        RangeMap<Long, Long> steps = mapSteps(terms);
        for (CapacityStep step : terms.getScheduleList()) {
            for (Range<Long> part :
                    unavailable.subRangeSet(toRange(step.getWindow())).asRanges()) {
                ceilingKw.subRangeMap(part).asMapOfRanges().forEach((range, allowedKw) -> {
                    long kw = Math.min(allowedKw, maxKw);
                    if (kw > step.getCapacityKw() && kw == defaultKw) {
                        steps.remove(range);
                    } else if (kw > step.getCapacityKw()) {
                        steps.putCoalescing(range, kw);
                    }
                });
            }
        }
        return listSteps(steps);
    }

    static ResourceTerms getCeiling(Resource resource) {
        return resource.hasCeiling() ? resource.getCeiling() : resource.getTerms();
    }

    private static RangeSet<Long> findUnavailableTimes(Resource resource) {
        RangeSet<Long> times = TreeRangeSet.create();
        resource.getTerms().getScheduleList().stream()
                .filter(step -> step.getCapacityKw() == 0)
                .forEach(step -> times.add(toRange(step.getWindow())));
        resource.getEscrowList().stream()
                .filter(interval -> interval.getCapacityKw() <= interval.getCommittedKw())
                .forEach(interval -> times.add(toRange(interval.getWindow())));
        return times;
    }

    private static RangeMap<Long, Long> mapSteps(ResourceTerms terms) {
        RangeMap<Long, Long> steps = TreeRangeMap.create();
        terms.getScheduleList().forEach(step -> steps.put(toRange(step.getWindow()), step.getCapacityKw()));
        return steps;
    }

    private static List<CapacityStep> listSteps(RangeMap<Long, Long> steps) {
        return steps.asMapOfRanges().entrySet().stream()
                .map(step -> CapacityStep.newBuilder()
                        .setWindow(Window.newBuilder()
                                .setStartMillis(step.getKey().lowerEndpoint())
                                .setEndMillis(step.getKey().upperEndpoint()))
                        .setCapacityKw(step.getValue())
                        .build())
                .toList();
    }

    private static Range<Long> toRange(Window window) {
        return Range.closedOpen(window.getStartMillis(), window.getEndMillis());
    }
}
