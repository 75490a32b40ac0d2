package dev.troth.checker;

import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Window;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The members of one group that await their round's outcome. They claim their worst case together, and nothing alone. */
final class LocalGroup {
    record Key(String roundId, PledgeGroup terms) {}

    private static final long MILLIS_PER_HOUR = 3_600_000;

    final Set<LocalPledge> members = new LinkedHashSet<>();
    private final PledgeGroup terms;
    private final DayIntervals intervals;

    LocalGroup(PledgeGroup terms, DayIntervals intervals) {
        this.terms = terms;
        this.intervals = intervals;
    }

    /** Adds the kW of the largest member in each interval. */
    void addPower(StepFunction powerKw, boolean withDeclined) {
        long[] largestKw = new long[intervals.getCount()];
        for (LocalPledge member : listMembers(withDeclined)) {
            intervals.streamIntervals(member.window).forEach(t -> largestKw[t] = Math.max(largestKw[t], member.kw));
        }
        int start = 0;
        for (int end = 1; end <= largestKw.length; end++) {
            if (end == largestKw.length || largestKw[end] != largestKw[start]) {
                powerKw.add(
                        Window.newBuilder()
                                .setStartMillis(intervals.getStartMillis(start))
                                .setEndMillis(intervals.getStartMillis(end))
                                .build(),
                        largestKw[start]);
                start = end;
            }
        }
    }

    /** Returns the least of {@code max_kwh}, the energy of the largest members, and that of the power, in kW x ms. */
    long computeEnergy(Window period, boolean withDeclined) {
        var powerKw = new StepFunction();
        addPower(powerKw, withDeclined);
        long limit = powerKw.integrate(period).longValueExact();
        long cappedLimit = terms.getMaxKwh() == 0 ? limit : Math.min(limit, terms.getMaxKwh() * MILLIS_PER_HOUR);
        return listMembers(withDeclined).stream()
                .map(member -> member.kw
                        * Math.max(
                                0,
                                Math.min(period.getEndMillis(), member.window.getEndMillis())
                                        - Math.max(period.getStartMillis(), member.window.getStartMillis())))
                .sorted(Comparator.reverseOrder())
                .limit(terms.getMaxCount() == 0 ? members.size() : terms.getMaxCount())
                .reduce(0L, (sum, energy) -> Math.min(cappedLimit, sum + energy));
    }

    /** Of a pending replacement and its predecessor, only the larger counts. */
    private List<LocalPledge> listMembers(boolean withDeclined) {
        List<LocalPledge> counted = members.stream()
                .filter(member -> withDeclined || !member.isCancelled())
                .toList();
        Set<LocalPledge> smaller = counted.stream()
                .<LocalPledge>mapMulti((member, consumer) -> {
                    LocalPledge replaced = member.predecessor;
                    if (replaced != null && counted.contains(replaced)) {
                        consumer.accept(replaced.kw < member.kw ? replaced : member);
                    }
                })
                .collect(Collectors.toSet());
        return counted.stream().filter(member -> !smaller.contains(member)).toList();
    }
}
