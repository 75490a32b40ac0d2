package dev.troth.core.day;

import dev.troth.proto.PledgeGroup;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The alternatives of one resource. Immutable. */
public final class DayGroup {
    private final String name;
    private final int[] members;
    private final int maxCount;
    private final long maxEnergy;

    DayGroup(PledgeGroup terms, List<Integer> indexes, int[] endIntervals, long intervalMillis) {
        name = terms.getName();
        members = indexes.stream()
                .sorted(Comparator.comparingInt(index -> endIntervals[index]))
                .mapToInt(Integer::intValue)
                .toArray();
        maxCount = terms.getMaxCount() == 0 ? Integer.MAX_VALUE : terms.getMaxCount();
        maxEnergy =
                terms.getMaxKwh() == 0 ? Long.MAX_VALUE : TimeUnit.HOURS.toMillis(terms.getMaxKwh()) / intervalMillis;
    }

    public String getName() {
        return name;
    }

    public int getMemberCount() {
        return members.length;
    }

    /** Returns a pledge's index. Members ascend by the end of their windows, then by index. */
    public int getMember(int position) {
        return members[position];
    }

    /** Returns {@link Integer#MAX_VALUE} if there is no limit. */
    public int getMaxCount() {
        return maxCount;
    }

    public boolean hasEnergyLimit() {
        return maxEnergy != Long.MAX_VALUE;
    }

    /** Returns {@code max_kwh} in kW x intervals, rounded down, or {@link Long#MAX_VALUE} if there is no limit. */
    public long getMaxEnergy() {
        return maxEnergy;
    }
}
