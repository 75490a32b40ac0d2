package dev.troth.core.day;

import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.day.DayConditions.Link;
import dev.troth.protocol.Mutation;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The Lagrangian relaxation of a day. Totals, zone limits, energy limits and links are priced instead of enforced, so each
 * group and each other pledge can be minimized alone. At any valid multipliers, the minimum is at most {@code bidWeight}
 * times the cost of every valid selection. Conditions enter only as links and through {@link AmountBounds}. Not thread-safe.
 */
public final class Relaxation {
    private final MarketDay day;
    private final DayTerms terms;
    private final long[] upperKw;
    private final GroupMinimizer groupMinimizer;

    // The state of the last minimization.
    private Multipliers multipliers;
    private final long[] relaxedKw;
    private final long[] intervalPriceSums;
    private final long[][] zonePriceSums;
    /** By pledge: what calling it for any amount adds through its links. */
    private final Int128[] linkValues;

    private final boolean[] hasLinks;

    /** @param candidates the pledges that a selection may call */
    public Relaxation(MarketDay day, BitSet candidates) {
        this.day = day;
        terms = day.getTerms();
        upperKw = AmountBounds.computeUpperKw(day, candidates);
        groupMinimizer = new GroupMinimizer(day);
        multipliers = Multipliers.createZero(day, 0);
        relaxedKw = new long[upperKw.length];
        intervalPriceSums = new long[terms.getIntervalCount() + 1];
        zonePriceSums = new long[terms.getLimitCount()][terms.getIntervalCount() + 1];
        linkValues = new Int128[upperKw.length];
        hasLinks = new boolean[upperKw.length];
    }

    /** See {@link AmountBounds#computeUpperKw}. */
    public long getUpperKw(int index) {
        return upperKw[index];
    }

    /** Returns the minimum at {@code validMultipliers}, which must not change while the other methods are used. */
    public BigInteger minimize(Multipliers validMultipliers) {
        multipliers = validMultipliers;
        Int128 minimum = priceIntervals();
        priceLinks();
        for (int index = 0; index < relaxedKw.length; index++) {
            if (day.getGroupIndex(index) == NONE) {
                long reducedCost = getReducedCost(index);
                if (chooseAmount(index, reducedCost)) {
                    minimum = minimum.add(getValue(index, reducedCost, relaxedKw[index]));
                }
            }
        }
        for (int groupIndex = 0; groupIndex < day.getGroups().size(); groupIndex++) {
            minimum = minimum.add(minimizeGroup(groupIndex));
        }
        return minimum.toBigInteger();
    }

    /** Returns the pledge's amount in the last minimum. */
    public long getRelaxedKw(int index) {
        return relaxedKw[index];
    }

    /** Returns what each kW of the pledge adds to the relaxed cost over its whole window, without its links. */
    public long getReducedCost(int index) {
        int start = day.getStartInterval(index);
        int end = day.getEndInterval(index);
        long cost = (multipliers.bidWeight() * day.getPrice(index) + getEnergyPrice(index)) * (end - start);
        if (day.addsToTotal(index)) {
            cost -= intervalPriceSums[end] - intervalPriceSums[start];
        }
        return cost
                + sumZonePrices(day.getLimitUsage(index).consumed(), start, end)
                - sumZonePrices(day.getLimitUsage(index).supplied(), start, end);
    }

    /** Returns the multiplier of the energy limit of the pledge's group, or 0. */
    public long getEnergyPrice(int index) {
        int groupIndex = day.getGroupIndex(index);
        return groupIndex != NONE && day.getGroups().get(groupIndex).hasEnergyLimit()
                ? multipliers.energies()[groupIndex]
                : 0;
    }

    /** Returns, by organization, by how much the relaxed cost of its {@code calledKw} exceeds that of the last minimum. */
    SortedMap<String, BigInteger> attributeGap(long[] calledKw) {
        SortedMap<String, Int128> sums = new TreeMap<>();
        for (int index = 0; index < calledKw.length; index++) {
            if (calledKw[index] != relaxedKw[index]) {
                long reducedCost = getReducedCost(index);
                Int128 difference = getValue(index, reducedCost, calledKw[index])
                        .subtract(getValue(index, reducedCost, relaxedKw[index]));
                sums.merge(day.getOrganizationId(index), difference, Int128::add);
            }
        }
        SortedMap<String, BigInteger> shares = new TreeMap<>();
        sums.forEach((organizationId, sum) -> shares.put(organizationId, sum.toBigInteger()));
        return shares;
    }

    /** Fills the prefix sums, and returns the terms that depend on no pledge. */
    private Int128 priceIntervals() {
        Int128 sum = Int128.ZERO;
        long shortfallPrice = multipliers.bidWeight() * terms.getShortfallPrice();
        for (int interval = 0; interval < terms.getIntervalCount(); interval++) {
            long price = multipliers.intervals()[interval];
            intervalPriceSums[interval + 1] = intervalPriceSums[interval] + price;
            long targetKw = terms.getTargetKw(interval);
            // The total that minimizes price x total plus the priced shortfall.
            long totalKw = price < 0
                    ? terms.getMaxTotalKw(interval)
                    : price > shortfallPrice && !Mutation.DAY_BOUND_IGNORES_SHORTFALL.isActive()
                            ? terms.getMinTotalKw(interval)
                            : targetKw;
            sum = sum.add(Int128.multiply(price, totalKw))
                    .add(Int128.multiply(shortfallPrice, Math.max(0, targetKw - totalKw)));
            for (int limit = 0; limit < zonePriceSums.length; limit++) {
                long zonePrice = multipliers.getZonePrice(limit, interval);
                zonePriceSums[limit][interval + 1] = zonePriceSums[limit][interval] + zonePrice;
                sum = sum.subtract(Int128.multiply(zonePrice, terms.getFixedLimitKw(limit, interval)));
            }
        }
        return sum;
    }

    private void priceLinks() {
        DayConditions conditions = day.getConditions();
        for (int linkIndex = 0; linkIndex < conditions.getLinkCount(); linkIndex++) {
            Link link = conditions.getLink(linkIndex);
            linkValues[link.dependent()] = linkValues[link.required()] = Int128.ZERO;
            hasLinks[link.dependent()] = hasLinks[link.required()] = true;
        }
        for (int linkIndex = 0; linkIndex < conditions.getLinkCount(); linkIndex++) {
            Link link = conditions.getLink(linkIndex);
            long energy = day.getPledgedKw(link.dependent()) * day.getLength(link.dependent());
            Int128 value = Int128.multiply(multipliers.links()[linkIndex], energy);
            linkValues[link.dependent()] = linkValues[link.dependent()].add(value);
            linkValues[link.required()] = linkValues[link.required()].subtract(value);
        }
    }

    private Int128 minimizeGroup(int groupIndex) {
        DayGroup group = day.getGroups().get(groupIndex);
        for (int position = 0; position < group.getMemberCount(); position++) {
            int index = group.getMember(position);
            long reducedCost = getReducedCost(index);
            if (chooseAmount(index, reducedCost)) {
                groupMinimizer.addMember(index, getValue(index, reducedCost, relaxedKw[index]));
            }
        }
        Int128 minimum = groupMinimizer.minimizeSum(
                Mutation.DAY_BOUND_CALLS_ONE_MEMBER.isActive() ? 1 : group.getMaxCount(), relaxedKw);
        return group.hasEnergyLimit()
                ? minimum.subtract(Int128.multiply(multipliers.energies()[groupIndex], group.getMaxEnergy()))
                : minimum;
    }

    /** Sets the pledge's best amount regardless of its group, and returns whether that is above 0. */
    private boolean chooseAmount(int index, long reducedCost) {
        if (reducedCost >= 0 && !hasLinks[index]) {
            relaxedKw[index] = 0;
            return false;
        }
        long kw = reducedCost < 0 ? upperKw[index] : Math.min(upperKw[index], day.getMinKw(index));
        relaxedKw[index] = getValue(index, reducedCost, kw).isNegative() ? kw : 0;
        return relaxedKw[index] > 0;
    }

    private Int128 getValue(int index, long reducedCost, long kw) {
        // One allocation site lets the compiler remove the objects.
        return Int128.multiply(reducedCost, kw).add(kw > 0 && hasLinks[index] ? linkValues[index] : Int128.ZERO);
    }

    private long sumZonePrices(ImmutableIntArray limits, int start, int end) {
        long sum = 0;
        for (int position = 0; position < limits.length(); position++) {
            long[] sums = zonePriceSums[limits.get(position)];
            sum += sums[end] - sums[start];
        }
        return sum;
    }
}
