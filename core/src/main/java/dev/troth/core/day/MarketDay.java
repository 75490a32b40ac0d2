package dev.troth.core.day;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import dev.troth.proto.Offer;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.ZoneLimit;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The accepted pledges of a round with intervals, in arrays. Immutable. A pledge is identified by its index in the order of
 * acceptance. Energy is in kW x intervals, and cost in price per MWh x kW x intervals.
 */
public final class MarketDay {
    public static final int NONE = -1;

    /**
     * The zone limits that a pledge's kW enter, by index.
     *
     * @param consumed the limits of its zones
     * @param supplied the limits whose line it is
     */
    public record LimitUsage(ImmutableIntArray consumed, ImmutableIntArray supplied) {}

    /** An owner admits one name with other limits only after the earlier members are withdrawn. */
    private record GroupKey(String resource, PledgeGroup terms) {}

    private record GroupMembers(int groupIndex, PledgeGroup terms, List<Integer> indexes) {}

    private record UsageKey(String resource, boolean addsToTotal, List<String> zones) {}

    private final DayTerms terms;
    private final long[] pledgedKw;
    private final long[] minKw;
    private final long[] prices;
    private final int[] startIntervals;
    private final int[] endIntervals;
    private final boolean[] addsToTotal;
    private final BitSet standby = new BitSet();
    private final int[] groupIndexes;
    private final LimitUsage[] limitUsages;
    private final String[] organizationIds;
    private final List<DayGroup> groups;
    private final DayConditions conditions;

    /**
     * @param pledges every accepted pledge in order of acceptance, including withdrawn and replaced ones
     * @throws IllegalArgumentException if a pledge's window is invalid
     */
    public MarketDay(DayTerms terms, List<DayCandidate> pledges) {
        this.terms = terms;
        int pledgeCount = pledges.size();
        pledgedKw = new long[pledgeCount];
        minKw = new long[pledgeCount];
        prices = new long[pledgeCount];
        startIntervals = new int[pledgeCount];
        endIntervals = new int[pledgeCount];
        addsToTotal = new boolean[pledgeCount];
        groupIndexes = new int[pledgeCount];
        limitUsages = new LimitUsage[pledgeCount];
        organizationIds = new String[pledgeCount];
        Map<GroupKey, GroupMembers> membersByGroup = new LinkedHashMap<>();
        Map<UsageKey, LimitUsage> usages = new HashMap<>();
        Map<String, String> organizationsByResource = new HashMap<>();
        for (int index = 0; index < pledgeCount; index++) {
            DayCandidate pledge = pledges.get(index);
            PledgeTerms pledgeTerms = pledge.terms();
            pledgedKw[index] = pledgeTerms.getKw();
            minKw[index] = pledgeTerms.getMinKw() == 0 ? pledgeTerms.getKw() : pledgeTerms.getMinKw();
            prices[index] = pledgeTerms.getPricePerMwh();
            startIntervals[index] = terms.findBoundary(pledge.window().getStartMillis());
            endIntervals[index] = terms.findBoundary(pledge.window().getEndMillis());
            checkArgument(
                    startIntervals[index] >= 0 && startIntervals[index] < endIntervals[index],
                    "window of pledge %s must cover whole intervals of the round",
                    pledge.id());
            addsToTotal[index] = pledge.product().equals(terms.getProduct());
            standby.set(index, pledgeTerms.getStandby());
            groupIndexes[index] = addToGroup(membersByGroup, pledge, index);
            limitUsages[index] = usages.computeIfAbsent(
                    new UsageKey(pledgeTerms.getResource(), addsToTotal[index], pledge.zones()), this::findUsage);
            organizationIds[index] =
                    organizationsByResource.computeIfAbsent(pledgeTerms.getResource(), Identifiers::getOrganizationId);
        }
        groups = membersByGroup.values().stream()
                .map(group -> new DayGroup(group.terms(), group.indexes(), endIntervals, terms.getIntervalMillis()))
                .toList();
        conditions = new DayConditions(terms.getProduct(), pledges);
    }

    /** Returns the day of a round with {@code intervals} or {@code zone_limits}, from all its accepted offers in order. */
    public static MarketDay fromOffers(RoundTerms round, Stream<Offer> offers) {
        List<DayCandidate> pledges =
                offers.map(offer -> DayCandidate.fromOffer(round, offer)).toList();
        return new MarketDay(DayTerms.create(round, pledges), pledges);
    }

    /** Returns the kW of the round's product in each interval, if each pledge is called for {@code calledKw}. */
    public long[] computeTotalsKw(BitSet pledges, IntToLongFunction calledKw) {
        long[] totalsKw = new long[terms.getIntervalCount() + 1];
        for (int index = pledges.nextSetBit(0); index >= 0; index = pledges.nextSetBit(index + 1)) {
            long kw = addsToTotal[index] ? calledKw.applyAsLong(index) : 0;
            totalsKw[startIntervals[index]] += kw;
            totalsKw[endIntervals[index]] -= kw;
        }
        for (int interval = 1; interval < totalsKw.length; interval++) {
            totalsKw[interval] += totalsKw[interval - 1];
        }
        return Arrays.copyOf(totalsKw, terms.getIntervalCount());
    }

    public DayTerms getTerms() {
        return terms;
    }

    public DayConditions getConditions() {
        return conditions;
    }

    /** In the order of their first pledges. */
    public List<DayGroup> getGroups() {
        return groups;
    }

    public int getPledgeCount() {
        return pledgedKw.length;
    }

    public long getPledgedKw(int index) {
        return pledgedKw[index];
    }

    /** Returns the pledged kW for an indivisible pledge. */
    public long getMinKw(int index) {
        return minKw[index];
    }

    public long getPrice(int index) {
        return prices[index];
    }

    public int getStartInterval(int index) {
        return startIntervals[index];
    }

    /** Returns the first interval after the pledge's window. */
    public int getEndInterval(int index) {
        return endIntervals[index];
    }

    /** Returns the number of intervals in the pledge's window. */
    public int getLength(int index) {
        return endIntervals[index] - startIntervals[index];
    }

    public boolean coversInterval(int index, int interval) {
        return startIntervals[index] <= interval && interval < endIntervals[index];
    }

    public boolean haveOverlap(int firstIndex, int secondIndex) {
        return startIntervals[firstIndex] < endIntervals[secondIndex]
                && startIntervals[secondIndex] < endIntervals[firstIndex];
    }

    /** Returns whether the pledge is of the round's product. */
    public boolean addsToTotal(int index) {
        return addsToTotal[index];
    }

    public boolean consentsToStandby(int index) {
        return standby.get(index);
    }

    /** Returns an index into {@link #getGroups}, or {@link #NONE}. */
    public int getGroupIndex(int index) {
        return groupIndexes[index];
    }

    public LimitUsage getLimitUsage(int index) {
        return limitUsages[index];
    }

    public String getOrganizationId(int index) {
        return organizationIds[index];
    }

    private static int addToGroup(Map<GroupKey, GroupMembers> membersByGroup, DayCandidate pledge, int index) {
        PledgeGroup group = pledge.group();
        if (group == null) {
            return NONE;
        }
        int nextGroupIndex = membersByGroup.size();
        GroupMembers members = membersByGroup.computeIfAbsent(
                new GroupKey(pledge.terms().getResource(), group),
                _ -> new GroupMembers(nextGroupIndex, group, new ArrayList<>()));
        members.indexes().add(index);
        return members.groupIndex();
    }

    private LimitUsage findUsage(UsageKey key) {
        ImmutableIntArray.Builder consumed = ImmutableIntArray.builder(0);
        ImmutableIntArray.Builder supplied = ImmutableIntArray.builder(0);
        for (int limit = 0; limit < terms.getLimitCount(); limit++) {
            ZoneLimit zoneLimit = terms.getZoneLimit(limit);
            boolean isInZone = key.addsToTotal() && key.zones().contains(zoneLimit.getZone());
            boolean isLine = zoneLimit.getResource().equals(key.resource());
            // A line inside its own zone raises the limit by as much as it uses.
            if (isInZone != isLine) {
                (isInZone ? consumed : supplied).add(limit);
            }
        }
        return new LimitUsage(consumed.build(), supplied.build());
    }
}
