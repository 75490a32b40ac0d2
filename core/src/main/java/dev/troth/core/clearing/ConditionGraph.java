package dev.troth.core.clearing;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Condition;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * The conditions of a round, compiled for propagation. Immutable once constructed.
 *
 * <p>Every leaf of a condition has the form {@code counter >= threshold}, where a counter is a sum over the member
 * pledges: the total, a zone's total, the number of distinct resources, or the kW on one resource or with one id. Every
 * inner node is a gate that tolerates a fixed number of false children. Counters only fall as pledges are removed, so
 * each counter's leaves are sorted by descending threshold and become false in that order.
 *
 * <p>A <em>parent</em> is a gate's index, or the bitwise complement of the index of the pledge that owns the condition.
 */
final class ConditionGraph {
    static final int NO_COUNTER = -1;
    static final int TOTAL = 0;
    static final int PARTICIPANTS = 1;

    /** Read again only to explain a false condition, so that no parsed condition is retained. */
    private final List<Candidate> pledges;

    private final long[] pledgedKw;
    private final boolean[] addsToTotal;

    // Both are empty unless the round has a cap.
    private final long[] minKw;
    private final long[] pricesPerMwh;

    private final Map<String, Integer> countersByZone = new HashMap<>();
    private final Map<String, Integer> countersByResource = new HashMap<>();
    private final Map<String, Integer> countersByPledge = new HashMap<>();

    /** For the counter of each required pledge, the threshold of a leaf without {@code min_kw}. */
    private final long[] defaultThresholds;

    /** Maps the counter of a replaced pledge to that of its latest replacement, and any other counter to itself. */
    private final int[] resolvedCounters;

    private final int[] zoneCounters;
    private final int[] resourceCounters;
    private final int[] pledgeCounters;
    private final Leaves leaves;

    /** The tolerance and the parent of each gate. */
    private int[] gates = new int[0];

    private int gateCount;
    private int counterCount = PARTICIPANTS + 1;
    private boolean countsParticipants;

    /** Reads each element of {@code pledges} once, so the list may decode them on demand. */
    ConditionGraph(RoundTerms terms, Rules rules, List<Candidate> pledges) {
        this.pledges = pledges;
        int pledgeCount = pledges.size();
        pledgedKw = new long[pledgeCount];
        addsToTotal = new boolean[pledgeCount];
        minKw = new long[terms.getCapKw() == 0 ? 0 : pledgeCount];
        pricesPerMwh = new long[minKw.length];
        Names[] names = new Names[pledgeCount];
        Leaves.Builder builder = new Leaves.Builder();
        for (int index = 0; index < pledgeCount; index++) {
            Candidate pledge = pledges.get(index);
            PledgeTerms pledgeTerms = pledge.terms();
            pledgedKw[index] = pledgeTerms.getKw();
            addsToTotal[index] = pledge.product().equals(terms.getProduct());
            if (minKw.length > 0) {
                minKw[index] = pledgeTerms.getMinKw();
                pricesPerMwh[index] = pledgeTerms.getPricePerMwh();
            }
            long requiredKw =
                    rules.has(Feature.CONDITION_AMOUNTS) ? Conditions.getDefaultRequiredKw(terms, pledgeTerms) : 1;
            names[index] = new Names(
                    pledge.id(), pledgeTerms.getResource(), pledge.zone(), pledgeTerms.getReplaces(), requiredKw);
            if (pledgeTerms.hasCondition()) {
                addCondition(pledgeTerms.getCondition(), ~index, builder);
            }
        }
        defaultThresholds = new long[counterCount];
        Arrays.fill(defaultThresholds, 1);
        resolvedCounters = IntStream.range(0, counterCount).toArray();
        pledgeCounters = linkPledges(names);
        builder.resolve(defaultThresholds, counter -> resolvedCounters[counter]);

        // A pledge feeds only the counters that some leaf reads, so a round without conditions hashes nothing.
        zoneCounters = new int[pledgeCount];
        resourceCounters = new int[pledgeCount];
        for (int index = 0; index < pledgeCount; index++) {
            zoneCounters[index] = addsToTotal[index] ? findCounter(countersByZone, names[index].zone) : NO_COUNTER;
            resourceCounters[index] = countsParticipants
                    ? allocateCounter(countersByResource, names[index].resource)
                    : findCounter(countersByResource, names[index].resource);
        }
        leaves = builder.build(counterCount);
    }

    /** Creates a graph without conditions, which answers only for amounts. */
    ConditionGraph(int pledgeCount, IntToLongFunction kwByIndex, IntPredicate isCounted) {
        pledges = List.of();
        pledgedKw = new long[pledgeCount];
        addsToTotal = new boolean[pledgeCount];
        for (int index = 0; index < pledgeCount; index++) {
            pledgedKw[index] = kwByIndex.applyAsLong(index);
            addsToTotal[index] = isCounted.test(index);
        }
        minKw = pricesPerMwh = defaultThresholds = new long[0];
        zoneCounters = resourceCounters = pledgeCounters = resolvedCounters = new int[0];
        leaves = Leaves.NONE;
    }

    /** Shares the arrays of {@code source}, but has none of its terms and names. */
    ConditionGraph(ConditionGraph source) {
        pledges = List.of();
        pledgedKw = source.pledgedKw;
        addsToTotal = source.addsToTotal;
        minKw = source.minKw;
        pricesPerMwh = source.pricesPerMwh;
        defaultThresholds = source.defaultThresholds;
        resolvedCounters = source.resolvedCounters;
        zoneCounters = source.zoneCounters;
        resourceCounters = source.resourceCounters;
        pledgeCounters = source.pledgeCounters;
        leaves = source.leaves;
        gates = source.gates;
        gateCount = source.gateCount;
        counterCount = source.counterCount;
    }

    /** What linking needs of a pledge. */
    private record Names(String id, String resource, String zone, String replacedId, long requiredKw) {}

    /** Returns the counter that a leaf of one of the conditions reads. */
    int getCounter(Condition leaf) {
        return resolvedCounters[allocateCounter(leaf)];
    }

    long getThreshold(Condition leaf) {
        long threshold = Conditions.getThreshold(leaf);
        return threshold != 0 ? threshold : defaultThresholds[allocateCounter(leaf)];
    }

    boolean hasConditions() {
        return leaves.size() > 0;
    }

    /** Returns the number of pledges, leaves and gates. */
    long getSize() {
        return (long) pledgedKw.length + leaves.size() + gateCount;
    }

    int getPledgeCount() {
        return pledgedKw.length;
    }

    PledgeTerms getTerms(int index) {
        return pledges.get(index).terms();
    }

    String getZone(int index) {
        return pledges.get(index).zone();
    }

    long getPledgedKw(int index) {
        return pledgedKw[index];
    }

    /** Requires a cap. Returns the pledged kW for an indivisible pledge. */
    long getMinKw(int index) {
        return minKw[index] == 0 ? pledgedKw[index] : minKw[index];
    }

    /** Requires a cap. */
    long getPricePerMwh(int index) {
        return pricesPerMwh[index];
    }

    boolean addsToTotal(int index) {
        return addsToTotal[index];
    }

    int getZoneCounter(int index) {
        return hasConditions() ? zoneCounters[index] : NO_COUNTER;
    }

    int getResourceCounter(int index) {
        return hasConditions() ? resourceCounters[index] : NO_COUNTER;
    }

    int getPledgeCounter(int index) {
        return hasConditions() ? pledgeCounters[index] : NO_COUNTER;
    }

    int getCounterCount() {
        return counterCount;
    }

    /** Returns, in ascending order, the counters of the total and of the zones. */
    int[] getPowerCounters() {
        return IntStream.concat(
                        IntStream.of(TOTAL), countersByZone.values().stream().mapToInt(Integer::intValue))
                .sorted()
                .toArray();
    }

    Leaves getLeaves() {
        return leaves;
    }

    int getGateCount() {
        return gateCount;
    }

    int getGateTolerance(int gate) {
        return gates[2 * gate];
    }

    int getGateParent(int gate) {
        return gates[2 * gate + 1];
    }

    private void addCondition(Condition condition, int parent, Leaves.Builder builder) {
        List<Condition> children = Conditions.getChildren(condition);
        if (children.isEmpty()) {
            countsParticipants |= condition.hasParticipantsAtLeast();
            builder.add(allocateCounter(condition), Conditions.getThreshold(condition), parent);
            return;
        }
        int gate = gateCount++;
        if (2 * gate == gates.length) {
            gates = Arrays.copyOf(gates, 2 * (gate + gate / 2 + 8));
        }
        gates[2 * gate] = children.size() - (int) Conditions.getThreshold(condition);
        gates[2 * gate + 1] = parent;
        for (Condition child : children) {
            addCondition(child, gate, builder);
        }
    }

    /** Returns the counter that each pledge feeds. The latest of a chain of replacements feeds that of the whole chain. */
    private int[] linkPledges(Names[] names) {
        int[] counters = new int[names.length];
        Arrays.fill(counters, NO_COUNTER);
        Map<String, Integer> latestIndexById = new HashMap<>();
        // A replacement follows its predecessor, so a backward pass resolves a chain of any length in one step each.
        for (int index = names.length - 1; index >= 0 && !countersByPledge.isEmpty(); index--) {
            int latestIndex = latestIndexById.getOrDefault(names[index].id, index);
            if (!names[index].replacedId.isEmpty()) {
                latestIndexById.put(names[index].replacedId, latestIndex);
            }
            int counter = findCounter(countersByPledge, names[index].id);
            if (counter != NO_COUNTER) {
                if (counters[latestIndex] == NO_COUNTER) {
                    counters[latestIndex] = counter;
                }
                resolvedCounters[counter] = counters[latestIndex];
                defaultThresholds[counter] = latestIndex == index ? 1 : names[index].requiredKw;
            }
        }
        return counters;
    }

    /** It allocates a counter only during construction. */
    private int allocateCounter(Condition leaf) {
        return switch (leaf.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> TOTAL;
            case PARTICIPANTS_AT_LEAST -> PARTICIPANTS;
            case ZONE_TOTAL_AT_LEAST ->
                allocateCounter(countersByZone, leaf.getZoneTotalAtLeast().getZone());
            case REQUIRES_RESOURCE -> allocateCounter(countersByResource, leaf.getRequiresResource());
            case REQUIRES_PLEDGE -> allocateCounter(countersByPledge, leaf.getRequiresPledge());
            case ALL_OF, ANY_OF, AT_LEAST, KIND_NOT_SET ->
                throw new InvariantViolation("an empty " + leaf.getKindCase() + " condition passed validation");
        };
    }

    private int allocateCounter(Map<String, Integer> counters, String key) {
        int counter = findCounter(counters, key);
        if (counter == NO_COUNTER) {
            counter = counterCount++;
            counters.put(key, counter);
        }
        return counter;
    }

    private static int findCounter(Map<String, Integer> counters, String key) {
        return counters.isEmpty() ? NO_COUNTER : counters.getOrDefault(key, NO_COUNTER);
    }
}
