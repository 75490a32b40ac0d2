package dev.troth.core.clearing;

import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.InvariantViolation;
import dev.troth.proto.Condition;
import dev.troth.proto.RoundTerms;
import java.util.ArrayList;
import java.util.Comparator;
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
 * pledges: the total, a zone's total, the number of distinct resources, or the kW on one resource or with one
 * id. Every inner node is a gate that tolerates a fixed number of false children. Counters only fall as pledges are
 * removed, so each counter's leaves are sorted by descending threshold and become false in that order.
 *
 * <p>A <em>parent</em> is a gate's index, or the bitwise complement of the index of the pledge that owns the condition.
 */
final class ConditionGraph {
    static final int NO_COUNTER = -1;
    static final int TOTAL = 0;
    static final int PARTICIPANTS = 1;

    record Leaf(int counter, long threshold, int parent) {}

    record Gate(int tolerance, int parent) {}

    private final List<Candidate> pledges;
    private final long[] pledgedKw;
    private final boolean[] addsToTotal;
    private final List<Leaf> leaves = new ArrayList<>();
    private final List<Gate> gates = new ArrayList<>();
    private final Map<String, String> latestReplacements = new HashMap<>();
    private final Map<String, Integer> countersByZone = new HashMap<>();
    private final Map<String, Integer> countersByResource = new HashMap<>();
    private final Map<String, Integer> countersByPledge = new HashMap<>();
    /** For each replaced pledge, the least that it could have been called for. Empty without condition amounts. */
    private final Map<String, Long> replacedKwById = new HashMap<>();

    private final int[] zoneCounters;
    private final int[] resourceCounters;
    private final int[] pledgeCounters;
    private final int[] firstLeaves;
    private int counterCount = PARTICIPANTS + 1;

    ConditionGraph(RoundTerms terms, Rules rules, List<Candidate> pledges) {
        this.pledges = List.copyOf(pledges);
        int pledgeCount = pledges.size();
        pledgedKw = new long[pledgeCount];
        addsToTotal = new boolean[pledgeCount];
        // A replacement follows its predecessor, so a backward pass resolves a chain of any length in one step each.
        for (int index = pledgeCount - 1; index >= 0; index--) {
            Candidate pledge = this.pledges.get(index);
            pledgedKw[index] = pledge.terms().getKw();
            addsToTotal[index] = pledge.product().equals(terms.getProduct());
            if (rules.has(Feature.CONDITION_AMOUNTS)
                    && !latestReplacements.isEmpty()
                    && latestReplacements.containsKey(pledge.id())) {
                long minKw = terms.getCapKw() == 0 ? 0 : pledge.terms().getMinKw();
                replacedKwById.put(pledge.id(), minKw == 0 ? pledge.terms().getKw() : minKw);
            }
            if (!pledge.terms().getReplaces().isEmpty()) {
                latestReplacements.put(pledge.terms().getReplaces(), resolveReplacement(pledge.id()));
            }
        }
        for (int index = 0; index < pledgeCount; index++) {
            if (this.pledges.get(index).terms().hasCondition()) {
                addCondition(getCondition(index), ~index);
            }
        }
        leaves.sort(Comparator.comparingInt(Leaf::counter).thenComparingLong(leaf -> -leaf.threshold()));

        // A pledge feeds only the counters that some leaf reads, so a round without conditions hashes nothing.
        boolean countsParticipants = leaves.stream().anyMatch(leaf -> leaf.counter() == PARTICIPANTS);
        zoneCounters = new int[pledgeCount];
        resourceCounters = new int[pledgeCount];
        pledgeCounters = new int[pledgeCount];
        for (int index = 0; index < pledgeCount; index++) {
            Candidate pledge = this.pledges.get(index);
            String resource = pledge.terms().getResource();
            zoneCounters[index] = addsToTotal[index] ? findCounter(countersByZone, pledge.zone()) : NO_COUNTER;
            resourceCounters[index] = countsParticipants
                    ? allocateCounter(countersByResource, resource)
                    : findCounter(countersByResource, resource);
            pledgeCounters[index] = findCounter(countersByPledge, pledge.id());
        }

        firstLeaves = new int[counterCount + 1];
        leaves.forEach(leaf -> firstLeaves[leaf.counter() + 1]++);
        for (int counter = 0; counter < counterCount; counter++) {
            firstLeaves[counter + 1] += firstLeaves[counter];
        }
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
        zoneCounters = new int[0];
        resourceCounters = new int[0];
        pledgeCounters = new int[0];
        firstLeaves = new int[counterCount + 1];
    }

    /** Returns the children of a gate, or an empty list for a leaf. */
    static List<Condition> getChildren(Condition condition) {
        return switch (condition.getKindCase()) {
            case ALL_OF -> condition.getAllOf().getConditionsList();
            case ANY_OF -> condition.getAnyOf().getConditionsList();
            case AT_LEAST -> condition.getAtLeast().getConditionsList();
            default -> List.of();
        };
    }

    /** Returns the counter value that a leaf needs, or the number of true children that a gate needs. */
    long getThreshold(Condition condition) {
        return switch (condition.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> condition.getTotalAtLeastKw();
            case ZONE_TOTAL_AT_LEAST -> condition.getZoneTotalAtLeast().getKw();
            case PARTICIPANTS_AT_LEAST -> condition.getParticipantsAtLeast();
            case REQUIRES_PLEDGE ->
                condition.getMinKw() != 0
                        ? condition.getMinKw()
                        : replacedKwById.getOrDefault(condition.getRequiresPledge(), 1L);
            case REQUIRES_RESOURCE -> Math.max(condition.getMinKw(), 1);
            case ANY_OF -> 1;
            case ALL_OF -> condition.getAllOf().getConditionsCount();
            case AT_LEAST -> condition.getAtLeast().getCount();
            case KIND_NOT_SET -> throw new InvariantViolation("a condition without a kind passed validation");
        };
    }

    /** Returns the counter that {@code leaf} reads. It allocates one only during construction. */
    int resolveCounter(Condition leaf) {
        return switch (leaf.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> TOTAL;
            case PARTICIPANTS_AT_LEAST -> PARTICIPANTS;
            case ZONE_TOTAL_AT_LEAST ->
                allocateCounter(countersByZone, leaf.getZoneTotalAtLeast().getZone());
            case REQUIRES_RESOURCE -> allocateCounter(countersByResource, leaf.getRequiresResource());
            case REQUIRES_PLEDGE -> allocateCounter(countersByPledge, resolveReplacement(leaf.getRequiresPledge()));
            case ALL_OF, ANY_OF, AT_LEAST, KIND_NOT_SET ->
                throw new InvariantViolation("an empty " + leaf.getKindCase() + " condition passed validation");
        };
    }

    boolean hasConditions() {
        return !leaves.isEmpty();
    }

    /** Returns the number of pledges, leaves and gates. */
    long getSize() {
        return (long) pledges.size() + leaves.size() + gates.size();
    }

    int getPledgeCount() {
        return pledges.size();
    }

    Candidate getPledge(int index) {
        return pledges.get(index);
    }

    Condition getCondition(int index) {
        return pledges.get(index).terms().getCondition();
    }

    long getPledgedKw(int index) {
        return pledgedKw[index];
    }

    boolean addsToTotal(int index) {
        return addsToTotal[index];
    }

    int getZoneCounter(int index) {
        return zoneCounters[index];
    }

    int getResourceCounter(int index) {
        return resourceCounters[index];
    }

    int getPledgeCounter(int index) {
        return pledgeCounters[index];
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

    /** The leaves of {@code counter} are those from {@code getFirstLeaf(counter)} to {@code getFirstLeaf(counter + 1)}. */
    int getFirstLeaf(int counter) {
        return firstLeaves[counter];
    }

    Leaf getLeaf(int leafIndex) {
        return leaves.get(leafIndex);
    }

    int getGateCount() {
        return gates.size();
    }

    Gate getGate(int gateIndex) {
        return gates.get(gateIndex);
    }

    private void addCondition(Condition condition, int parent) {
        List<Condition> children = getChildren(condition);
        if (children.isEmpty()) {
            leaves.add(new Leaf(resolveCounter(condition), getThreshold(condition), parent));
            return;
        }
        int gateIndex = gates.size();
        gates.add(new Gate(children.size() - (int) getThreshold(condition), parent));
        for (Condition child : children) {
            addCondition(child, gateIndex);
        }
    }

    private String resolveReplacement(String pledgeId) {
        return latestReplacements.getOrDefault(pledgeId, pledgeId);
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
