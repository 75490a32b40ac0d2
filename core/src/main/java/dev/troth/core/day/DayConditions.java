package dev.troth.core.day;

import static dev.troth.core.day.MarketDay.NONE;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import dev.troth.core.clearing.Candidate;
import dev.troth.core.clearing.Conditions;
import dev.troth.core.clearing.PledgeReferences;
import dev.troth.proto.Condition;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a day. Immutable. A condition must be true in each interval of its pledge's window. A leaf reads either
 * one pledge's called kW, whatever that pledge's window, or a <em>counter</em>, which has a value in each interval.
 */
public final class DayConditions {
    public static final int TOTAL = 0;
    public static final int PARTICIPANTS = 1;

    /** The condition of {@code dependent} cannot be true unless {@code required} is called for {@code requiredKw}. */
    public record Link(int dependent, int required, long requiredKw) {}

    private record Reader(long threshold, int index) {}

    private final boolean isEmpty;
    private final PledgeReferences references;
    private final @Nullable Condition[] conditions;
    private final Map<String, Integer> countersByZone = new HashMap<>();
    private final Map<String, Integer> countersByResource = new HashMap<>();
    private final ImmutableIntArray[] zoneCounters;
    private final int[] resourceCounters;
    private final List<Link> links = new ArrayList<>();
    private final int[] firstLinks;

    // The leaves that read each counter and each pledge, ascending by threshold.
    private final List<List<Reader>> counterReaders = new ArrayList<>();
    private final List<List<Reader>> pledgeReaders = new ArrayList<>();

    DayConditions(String product, List<DayCandidate> pledges) {
        int pledgeCount = pledges.size();
        isEmpty = pledges.stream().noneMatch(pledge -> pledge.terms().hasCondition());
        references = new PledgeReferences(Lists.transform(
                isEmpty ? List.<DayCandidate>of() : pledges,
                pledge -> new Candidate(pledge.id(), pledge.terms(), pledge.product(), "")));
        conditions = new Condition[pledgeCount];
        firstLinks = new int[pledgeCount + 1];
        counterReaders.add(List.of());
        counterReaders.add(List.of());
        pledgeReaders.addAll(Collections.nCopies(pledgeCount, List.of()));
        for (int index = 0; index < pledgeCount; index++) {
            if (pledges.get(index).terms().hasCondition()) {
                Condition condition = pledges.get(index).terms().getCondition();
                conditions[index] = condition;
                addLeaves(index, condition, true);
            }
            firstLinks[index + 1] = links.size();
        }
        zoneCounters = new ImmutableIntArray[pledgeCount];
        resourceCounters = new int[pledgeCount];
        Map<List<String>, ImmutableIntArray> countersByZones = new HashMap<>();
        for (int index = 0; index < pledgeCount; index++) {
            DayCandidate pledge = pledges.get(index);
            zoneCounters[index] = countersByZones.computeIfAbsent(
                    pledge.product().equals(product) ? pledge.zones() : List.of(),
                    zones -> ImmutableIntArray.copyOf(zones.stream()
                            .limit(1)
                            .mapToInt(zone -> countersByZone.getOrDefault(zone, NONE))
                            .filter(counter -> counter != NONE)));
            String resource = pledge.terms().getResource();
            resourceCounters[index] = isCounterRead(PARTICIPANTS)
                    ? allocateCounter(countersByResource, resource)
                    : countersByResource.getOrDefault(resource, NONE);
        }
        counterReaders.forEach(DayConditions::sortReaders);
        pledgeReaders.forEach(DayConditions::sortReaders);
    }

    public boolean isEmpty() {
        return isEmpty;
    }

    public @Nullable Condition getCondition(int index) {
        return conditions[index];
    }

    public long getThreshold(Condition leaf) {
        return references.getThreshold(leaf);
    }

    /** Returns the pledge that a {@code requires_pledge} leaf reads, or {@link MarketDay#NONE}. */
    public int findRequiredPledge(Condition leaf) {
        return references.findPledgeIndex(leaf);
    }

    /** Returns the counter that a leaf of any other kind reads. It allocates one only during construction. */
    public int getCounter(Condition leaf) {
        return switch (leaf.getKindCase()) {
            case TOTAL_AT_LEAST_KW -> TOTAL;
            case PARTICIPANTS_AT_LEAST -> PARTICIPANTS;
            case ZONE_TOTAL_AT_LEAST ->
                allocateCounter(countersByZone, leaf.getZoneTotalAtLeast().getZone());
            case REQUIRES_RESOURCE -> allocateCounter(countersByResource, leaf.getRequiresResource());
            default -> throw new IllegalArgumentException(leaf.getKindCase() + " reads no counter");
        };
    }

    public int getCounterCount() {
        return counterReaders.size();
    }

    public boolean isCounterRead(int counter) {
        return counter != NONE && !counterReaders.get(counter).isEmpty();
    }

    public boolean isPledgeRead(int index) {
        return !pledgeReaders.get(index).isEmpty();
    }

    /** Returns the counters of the pledge's zones that a leaf reads. */
    public ImmutableIntArray getZoneCounters(int index) {
        return zoneCounters[index];
    }

    /** Returns {@link MarketDay#NONE} if no leaf depends on the pledge's resource. */
    public int getResourceCounter(int index) {
        return resourceCounters[index];
    }

    public int getLinkCount() {
        return links.size();
    }

    /** Links ascend by dependent, and then follow the order of its leaves. */
    public Link getLink(int linkIndex) {
        return links.get(linkIndex);
    }

    /** Returns the links whose dependent is {@code index}. */
    public List<Link> listLinks(int index) {
        return firstLinks[index] == firstLinks[index + 1]
                ? List.of()
                : List.copyOf(links.subList(firstLinks[index], firstLinks[index + 1]));
    }

    /** Visits each pledge with a leaf that becomes false as the counter falls from {@code previous} to {@code value}. */
    void visitCounterReaders(int counter, long previous, long value, IntConsumer visitor) {
        visitReaders(counterReaders.get(counter), previous, value, visitor);
    }

    /** As {@link #visitCounterReaders}, for the called kW of a pledge. */
    void visitPledgeReaders(int index, long previousKw, long kw, IntConsumer visitor) {
        visitReaders(pledgeReaders.get(index), previousKw, kw, visitor);
    }

    private static void visitReaders(List<Reader> readers, long previous, long value, IntConsumer visitor) {
        int low = 0;
        int high = readers.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (readers.get(middle).threshold() <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        for (; low < readers.size() && readers.get(low).threshold() <= previous; low++) {
            visitor.accept(readers.get(low).index());
        }
    }

    private void addLeaves(int index, Condition condition, boolean isMandatory) {
        List<Condition> children = Conditions.getChildren(condition);
        for (Condition child : children) {
            addLeaves(index, child, isMandatory && Conditions.getThreshold(condition) == children.size());
        }
        if (!children.isEmpty()) {
            return;
        }
        var reader = new Reader(getThreshold(condition), index);
        if (!condition.hasRequiresPledge()) {
            addReader(counterReaders, getCounter(condition), reader);
            return;
        }
        int required = findRequiredPledge(condition);
        if (required != NONE) {
            addReader(pledgeReaders, required, reader);
            if ((isMandatory || Mutation.DAY_OPTIONAL_LINK_PRICED.isActive()) && required != index) {
                links.add(new Link(index, required, reader.threshold()));
            }
        }
    }

    private static void addReader(List<List<Reader>> readers, int key, Reader reader) {
        if (readers.get(key).isEmpty()) {
            readers.set(key, new ArrayList<>(1));
        }
        readers.get(key).add(reader);
    }

    private static void sortReaders(List<Reader> readers) {
        if (readers.size() > 1) {
            readers.sort(Comparator.comparingLong(Reader::threshold));
        }
    }

    private int allocateCounter(Map<String, Integer> counters, String key) {
        Integer counter = counters.get(key);
        if (counter == null) {
            counter = counterReaders.size();
            counters.put(key, counter);
            counterReaders.add(List.of());
        }
        return counter;
    }
}
