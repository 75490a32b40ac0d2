package dev.troth.solver;

import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.ConditionThreshold;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.ZoneLimit;
import dev.troth.proto.ZoneTotal;
import dev.troth.solver.DayBuilder.Pledge;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Generates days with every feature that are small enough to enumerate. */
final class RandomDays {
    private static final List<String> ZONES = List.of("north", "south", "east");
    private static final List<String> RESOURCES = List.of("a:r0", "b:r1", "a:r2", "c:r3");

    private final SplittableRandom random;
    private final DayBuilder day = new DayBuilder();
    private final int intervalCount;

    private RandomDays(long seed) {
        random = new SplittableRandom(seed);
        intervalCount = random.nextInt(1, 5);
    }

    static DayBuilder generateDay(long seed) {
        var generator = new RandomDays(seed);
        generator.addIntervals();
        generator.addLimits();
        generator.addPledges();
        return generator.day;
    }

    private void addIntervals() {
        // 40 minutes make max_kwh a fraction in kW x intervals.
        day.intervals.setDurationMillis(random.nextBoolean() ? 3_600_000 : 2_400_000);
        boolean hasMax = random.nextBoolean();
        boolean hasShortfall = random.nextInt(3) == 0;
        boolean hasMinimum = hasShortfall && random.nextBoolean();
        if (hasShortfall) {
            day.intervals.getShortfallBuilder().setPricePerMwh(random.nextInt(30));
        }
        for (int interval = 0; interval < intervalCount; interval++) {
            int targetKw = random.nextInt(5);
            day.intervals.addTargetKw(targetKw);
            if (hasMax) {
                day.intervals.addMaxKw(targetKw + random.nextInt(5));
            }
            if (hasMinimum) {
                day.intervals.getShortfallBuilder().addMinTotalKw(random.nextInt(targetKw + 1));
            }
        }
    }

    private void addLimits() {
        for (int count = random.nextInt(4); count > 0; count--) {
            ZoneLimit.Builder limit = ZoneLimit.newBuilder().setZone(drawElement(ZONES));
            switch (random.nextInt(3)) {
                case 0 -> limit.setMaxKw(random.nextInt(6));
                case 1 -> random.ints(intervalCount, 0, 6).forEach(limit::addIntervalMaxKw);
                default -> limit.setResource(random.nextBoolean() ? RESOURCES.getLast() : drawElement(RESOURCES));
            }
            day.zoneLimits.add(limit.build());
        }
    }

    private void addPledges() {
        List<List<String>> zones = RESOURCES.stream()
                .map(_ -> ZONES.stream().filter(_ -> random.nextInt(3) == 0).toList())
                .toList();
        List<PledgeGroup> groups = RESOURCES.stream()
                .map(_ -> PledgeGroup.newBuilder()
                        .setName("day")
                        .setMaxCount(random.nextInt(3))
                        .setMaxKwh(random.nextBoolean() ? 0 : random.nextInt(1, 8))
                        .build())
                .toList();
        boolean hasLine = random.nextBoolean();
        for (int count = random.nextInt(3, 8); count > 0; count--) {
            int resource = random.nextInt(RESOURCES.size());
            int start = random.nextBoolean() ? 0 : random.nextInt(intervalCount);
            int end = random.nextInt(3) == 0 ? intervalCount : random.nextInt(start, intervalCount) + 1;
            Pledge pledge =
                    day.addPledge(RESOURCES.get(resource), start, end, random.nextInt(1, 5), random.nextInt(-4, 20));
            pledge.minKw = random.nextInt((int) pledge.kw + 1);
            pledge.zones = zones.get(resource);
            pledge.product = hasLine && resource == RESOURCES.size() - 1 ? "line" : DayBuilder.PRODUCT;
            pledge.group = resource < 2 && random.nextInt(4) > 0 ? groups.get(resource) : null;
            pledge.live = random.nextInt(20) > 0;
            pledge.callable = random.nextInt(15) > 0;
            Pledge earlier = drawElement(day.pledges);
            if (earlier != pledge && earlier.live && earlier.resource.equals(pledge.resource) && random.nextBoolean()) {
                pledge.replaces = earlier.id;
                earlier.live = false;
            }
        }
        for (Pledge pledge : day.pledges) {
            pledge.condition = random.nextInt(3) == 0 ? createCondition(2) : null;
        }
    }

    private Condition createCondition(int depth) {
        Condition.Builder condition = Condition.newBuilder();
        switch (random.nextInt(depth == 0 ? 7 : 10)) {
            case 0 -> condition.setTotalAtLeastKw(random.nextInt(1, 7));
            case 1 ->
                condition.setZoneTotalAtLeast(
                        ZoneTotal.newBuilder().setZone(drawElement(ZONES)).setKw(random.nextInt(1, 4)));
            case 2 -> condition.setParticipantsAtLeast(random.nextInt(1, 4));
            case 3 -> condition.setRequiresResource(drawElement(RESOURCES)).setMinKw(random.nextInt(3));
            case 4, 5, 6 ->
                condition
                        .setRequiresPledge(random.nextInt(15) == 0 ? "a:unknown" : drawElement(day.pledges).id)
                        .setMinKw(random.nextBoolean() ? 0 : random.nextInt(1, 4));
            case 7 -> condition.setAllOf(ConditionList.newBuilder().addAllConditions(createChildren(2, depth)));
            case 8 -> condition.setAnyOf(ConditionList.newBuilder().addAllConditions(createChildren(2, depth)));
            default ->
                condition.setAtLeast(ConditionThreshold.newBuilder()
                        .setCount(random.nextInt(1, 4))
                        .addAllConditions(createChildren(3, depth)));
        }
        return condition.build();
    }

    private List<Condition> createChildren(int count, int depth) {
        return Stream.generate(() -> createCondition(depth - 1)).limit(count).toList();
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
