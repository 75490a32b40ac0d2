package dev.troth.core.owner.resource;

import dev.troth.core.validation.Limits;
import dev.troth.proto.CapacityStep;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** What an owner holds for a group: enough for every selection of its members that a home may call. Immutable. */
public final class GroupEscrow {
    public record Member(Window window, long kw) {}

    private final PledgeGroup terms;
    private final List<Member> members;
    private final List<CapacityStep> power;

    public GroupEscrow(PledgeGroup terms, List<Member> members) {
        this(terms, List.copyOf(members), computePower(members));
    }

    private GroupEscrow(PledgeGroup terms, List<Member> members, List<CapacityStep> power) {
        this.terms = terms;
        this.members = members;
        this.power = power;
    }

    /** Sorts only the steps of the power, of which members with equal kW have few. */
    public GroupEscrow withMember(Member added) {
        List<Member> extended = new ArrayList<>(members.size() + 1);
        extended.addAll(members);
        extended.add(added);
        List<Member> steps = new ArrayList<>(power.size() + 1);
        power.forEach(step -> steps.add(new Member(step.getWindow(), step.getCapacityKw())));
        steps.add(added);
        return new GroupEscrow(terms, extended, computePower(steps));
    }

    /** Returns the largest member's kW at each instant, as ascending maximal steps. Instants without a member have none. */
    public List<CapacityStep> getPower() {
        return power;
    }

    /** Returns the smallest window that contains every member's. It is empty without members. */
    public Window getSpan() {
        return power.isEmpty()
                ? Window.getDefaultInstance()
                : Window.newBuilder()
                        .setStartMillis(power.getFirst().getWindow().getStartMillis())
                        .setEndMillis(power.getLast().getWindow().getEndMillis())
                        .build();
    }

    /**
     * Returns the kW x ms to hold in one energy budget: the least of {@code max_kwh}, the energy there of the {@code max_count}
     * largest members, and that of {@link #getPower}.
     *
     * @param period at most {@link Limits#MAX_ENERGY_PERIOD_MILLIS} long, so that no sum overflows
     */
    public long computeEnergyKwMillis(Window period) {
        long limit = 0;
        for (CapacityStep step : power) {
            limit += step.getCapacityKw() * getOverlapMillis(step.getWindow(), period);
        }
        if (terms.getMaxKwh() != 0) {
            limit = Math.min(limit, TimeUnit.HOURS.toMillis(terms.getMaxKwh()));
        }
        int maxCount = Mutation.GROUP_HOLDS_ONE_MEMBER.isActive() ? 1 : terms.getMaxCount();
        if (maxCount == 0 || maxCount >= members.size()) {
            return limit;
        }
        long[] energies = new long[members.size()];
        Arrays.setAll(
                energies,
                index -> members.get(index).kw()
                        * getOverlapMillis(members.get(index).window(), period));
        Arrays.sort(energies);
        long sum = 0;
        for (int rank = 1; rank <= maxCount; rank++) {
            sum = Math.min(limit, sum + energies[energies.length - rank]);
        }
        return sum;
    }

    private static long getOverlapMillis(Window first, Window second) {
        return Math.max(
                0,
                Math.min(first.getEndMillis(), second.getEndMillis())
                        - Math.max(first.getStartMillis(), second.getStartMillis()));
    }

    private static List<CapacityStep> computePower(List<Member> members) {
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
}
