package dev.troth.core.escrow;

import dev.troth.core.validation.Limits;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** What an owner holds for a group: enough for every selection of its members that a home may call. */
public final class GroupEscrow {
    public record Member(Window window, long kw) {}

    private GroupEscrow() {}

    /** Returns the largest member's kW at each instant, as ascending maximal steps. Instants without a member have none. */
    public static List<CapacityStep> computePower(List<Member> members) {
        long[] boundaries = members.stream()
                .flatMapToLong(member -> LongStream.of(
                        member.window().getStartMillis(), member.window().getEndMillis()))
                .sorted()
                .distinct()
                .toArray();
        var future = new PriorityQueue<Member>(
                Comparator.comparingLong(member -> member.window().getStartMillis()));
        future.addAll(members);
        var started = new PriorityQueue<Member>(Comparator.comparingLong(member -> -member.kw()));
        List<CapacityStep.Builder> steps = new ArrayList<>();
        long previousKw = 0;
        for (int position = 0; position + 1 < boundaries.length; position++) {
            long startMillis = boundaries[position];
            while (!future.isEmpty() && future.element().window().getStartMillis() <= startMillis) {
                started.add(future.remove());
            }
            while (!started.isEmpty() && started.element().window().getEndMillis() <= startMillis) {
                started.remove();
            }
            long kw = started.isEmpty() ? 0 : started.element().kw();
            if (kw > 0) {
                if (kw != previousKw) {
                    steps.add(CapacityStep.newBuilder()
                            .setCapacityKw(kw)
                            .setWindow(Window.newBuilder().setStartMillis(startMillis)));
                }
                steps.getLast().getWindowBuilder().setEndMillis(boundaries[position + 1]);
            }
            previousKw = kw;
        }
        return steps.stream().map(CapacityStep.Builder::build).toList();
    }

    /**
     * Returns the kW x ms to hold in one energy budget: the least of {@code max_kwh}, the energy there of the {@code max_count}
     * largest members, and that of {@link #computePower}.
     *
     * @param period at most {@link Limits#MAX_ENERGY_PERIOD_MILLIS} long, so that no sum overflows
     */
    public static long computeEnergyKwMillis(PledgeGroup group, List<Member> members, Window period) {
        long powerLimit = computePower(members).stream()
                .mapToLong(step -> step.getCapacityKw() * Windows.getOverlapMillis(step.getWindow(), period))
                .sum();
        long limit =
                group.getMaxKwh() == 0 ? powerLimit : Math.min(powerLimit, TimeUnit.HOURS.toMillis(group.getMaxKwh()));
        return members.stream()
                .map(member -> member.kw() * Windows.getOverlapMillis(member.window(), period))
                .sorted(Comparator.reverseOrder())
                .limit(group.getMaxCount() == 0 ? members.size() : group.getMaxCount())
                .reduce(0L, (sum, energy) -> Math.min(limit, sum + energy));
    }
}
