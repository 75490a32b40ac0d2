package dev.troth.solver;

import dev.troth.proto.Condition;
import dev.troth.proto.Intervals;
import dev.troth.proto.ZoneLimit;
import dev.troth.solver.DayBuilder.Pledge;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The rules of a day, stated directly and slowly. It imports nothing from the code that it judges. */
final class DayOracle {
    /** A rule that the oracle can be told to skip, to show that the comparison depends on it. */
    enum Rule {
        CANDIDATE,
        MIN_TOTAL,
        MAX_TOTAL,
        FIXED_LIMIT,
        LINE_LIMIT,
        OVERLAP,
        MAX_COUNT,
        MAX_KWH,
        TOTAL,
        ZONE_TOTAL,
        PARTICIPANTS,
        RESOURCE,
        PLEDGE,
        REPLACEMENT
    }

    private final DayBuilder day;
    private final List<Pledge> pledges;
    private final Intervals intervals;
    private final Rule skippedRule;

    DayOracle(DayBuilder day, Rule skippedRule) {
        this.day = day;
        pledges = day.pledges;
        intervals = day.intervals.build();
        this.skippedRule = skippedRule;
    }

    /** Lists every combination of amounts that the single pledges allow. */
    List<long[]> listSelections() {
        List<long[]> selections = new ArrayList<>(List.of(new long[pledges.size()]));
        for (int index = 0; index < pledges.size(); index++) {
            for (long[] selection : List.copyOf(selections)) {
                for (long kw = getMinKw(pledges.get(index)); kw <= pledges.get(index).kw; kw++) {
                    selections.add(selection.clone());
                    selections.getLast()[index] = kw;
                }
            }
        }
        return selections;
    }

    boolean isValid(long[] kw, Predicate<Pledge> isCandidate) {
        for (int interval = 0; interval < intervals.getTargetKwCount(); interval++) {
            if (!isValidInterval(kw, interval)) {
                return false;
            }
        }
        return IntStream.range(0, kw.length).filter(index -> kw[index] > 0).allMatch(index -> {
            Pledge pledge = pledges.get(index);
            return passes(Rule.CANDIDATE, isCandidate.test(pledge))
                    && (pledge.group == null || isValidGroup(kw, pledge))
                    && (pledge.condition == null
                            || IntStream.range(pledge.start, pledge.end)
                                    .allMatch(interval -> isTrue(kw, pledge.condition, interval)));
        });
    }

    BigInteger computeCost(long[] kw) {
        BigInteger cost = BigInteger.ZERO;
        for (int interval = 0; interval < intervals.getTargetKwCount(); interval++) {
            for (int index = 0; index < kw.length; index++) {
                if (covers(pledges.get(index), interval)) {
                    cost = cost.add(
                            BigInteger.valueOf(kw[index]).multiply(BigInteger.valueOf(pledges.get(index).price)));
                }
            }
            cost = cost.add(BigInteger.valueOf(computeShortfallKw(kw, interval))
                    .multiply(BigInteger.valueOf(intervals.getShortfall().getPricePerMwh())));
        }
        return cost;
    }

    long computeShortfallKw(long[] kw, int interval) {
        return Math.max(0, intervals.getTargetKw(interval) - sumKw(kw, interval, DayOracle::isProduct));
    }

    private boolean isValidInterval(long[] kw, int interval) {
        long totalKw = sumKw(kw, interval, DayOracle::isProduct);
        long minKw = intervals.hasShortfall() ? 0 : intervals.getTargetKw(interval);
        if (intervals.getShortfall().getMinTotalKwCount() > 0) {
            minKw = intervals.getShortfall().getMinTotalKw(interval);
        }
        boolean isValid = passes(Rule.MIN_TOTAL, totalKw >= minKw)
                && passes(Rule.MAX_TOTAL, intervals.getMaxKwCount() == 0 || totalKw <= intervals.getMaxKw(interval));
        for (ZoneLimit limit : day.zoneLimits) {
            long zoneKw = sumZone(kw, interval, limit.getZone());
            isValid &= limit.getResource().isEmpty()
                    ? passes(
                            Rule.FIXED_LIMIT,
                            zoneKw <= (limit.hasMaxKw() ? limit.getMaxKw() : limit.getIntervalMaxKw(interval)))
                    : passes(Rule.LINE_LIMIT, zoneKw <= sumResource(kw, interval, limit.getResource()));
        }
        return isValid;
    }

    private boolean isValidGroup(long[] kw, Pledge pledge) {
        int count = 0;
        long kwMillis = 0;
        boolean hasOverlap = false;
        for (int index = 0; index < kw.length; index++) {
            Pledge other = pledges.get(index);
            if (kw[index] > 0 && other.resource.equals(pledge.resource) && pledge.group.equals(other.group)) {
                count++;
                kwMillis += kw[index] * (other.end - other.start) * intervals.getDurationMillis();
                hasOverlap |= other != pledge && covers(pledge, other.start);
            }
        }
        return passes(Rule.OVERLAP, !hasOverlap)
                && passes(Rule.MAX_COUNT, pledge.group.getMaxCount() == 0 || count <= pledge.group.getMaxCount())
                && passes(
                        Rule.MAX_KWH,
                        pledge.group.getMaxKwh() == 0 || kwMillis <= pledge.group.getMaxKwh() * 3_600_000);
    }

    private boolean isTrue(long[] kw, Condition condition, int interval) {
        return switch (condition.getKindCase()) {
            case TOTAL_AT_LEAST_KW ->
                passes(Rule.TOTAL, sumKw(kw, interval, DayOracle::isProduct) >= condition.getTotalAtLeastKw());
            case ZONE_TOTAL_AT_LEAST ->
                passes(
                        Rule.ZONE_TOTAL,
                        sumKw(
                                        kw,
                                        interval,
                                        pledge -> isProduct(pledge)
                                                && pledge.zones.indexOf(condition
                                                                .getZoneTotalAtLeast()
                                                                .getZone())
                                                        == 0)
                                >= condition.getZoneTotalAtLeast().getKw());
            case PARTICIPANTS_AT_LEAST ->
                passes(Rule.PARTICIPANTS, countResources(kw, interval) >= condition.getParticipantsAtLeast());
            case REQUIRES_RESOURCE ->
                passes(
                        Rule.RESOURCE,
                        sumResource(kw, interval, condition.getRequiresResource())
                                >= Math.max(1, condition.getMinKw()));
            case REQUIRES_PLEDGE -> passes(Rule.PLEDGE, isPledgeCalled(kw, condition));
            case ALL_OF ->
                condition.getAllOf().getConditionsList().stream().allMatch(child -> isTrue(kw, child, interval));
            case ANY_OF ->
                condition.getAnyOf().getConditionsList().stream().anyMatch(child -> isTrue(kw, child, interval));
            case AT_LEAST ->
                condition.getAtLeast().getConditionsList().stream()
                                .filter(child -> isTrue(kw, child, interval))
                                .count()
                        >= condition.getAtLeast().getCount();
            case KIND_NOT_SET -> throw new IllegalArgumentException("the condition has no kind");
        };
    }

    private boolean isPledgeCalled(long[] kw, Condition leaf) {
        long requiredKw = leaf.getMinKw();
        int latest = -1;
        for (int index = 0; index < kw.length; index++) {
            Pledge pledge = pledges.get(index);
            if (pledge.id.equals(leaf.getRequiresPledge())) {
                latest = index;
                requiredKw = requiredKw > 0 ? requiredKw : getMinKw(pledge);
            } else if (latest >= 0
                    && pledge.replaces.equals(pledges.get(latest).id)
                    && skippedRule != Rule.REPLACEMENT) {
                latest = index;
            }
        }
        return latest >= 0 && kw[latest] >= requiredKw;
    }

    private long countResources(long[] kw, int interval) {
        return pledges.stream()
                .map(pledge -> pledge.resource)
                .distinct()
                .filter(resource -> sumResource(kw, interval, resource) > 0)
                .count();
    }

    private long sumZone(long[] kw, int interval, String zone) {
        return sumKw(kw, interval, pledge -> isProduct(pledge) && pledge.zones.contains(zone));
    }

    private long sumResource(long[] kw, int interval, String resource) {
        return sumKw(kw, interval, pledge -> pledge.resource.equals(resource));
    }

    private long sumKw(long[] kw, int interval, Predicate<Pledge> filter) {
        long sum = 0;
        for (int index = 0; index < kw.length; index++) {
            sum += covers(pledges.get(index), interval) && filter.test(pledges.get(index)) ? kw[index] : 0;
        }
        return sum;
    }

    private boolean passes(Rule rule, boolean isSatisfied) {
        return isSatisfied || rule == skippedRule;
    }

    private static boolean covers(Pledge pledge, int interval) {
        return pledge.start <= interval && interval < pledge.end;
    }

    private static boolean isProduct(Pledge pledge) {
        return pledge.product.equals(DayBuilder.PRODUCT);
    }

    private static long getMinKw(Pledge pledge) {
        return pledge.minKw == 0 ? pledge.kw : pledge.minKw;
    }
}
