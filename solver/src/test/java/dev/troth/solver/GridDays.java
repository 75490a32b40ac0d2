package dev.troth.solver;

import dev.troth.grid.GridData;
import dev.troth.grid.GridResource;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.ZoneTotal;
import dev.troth.solver.DayBuilder.Pledge;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates days for the grid data set, which supplies kinds, capacities, owners and zones. Bids are synthetic. */
final class GridDays {
    /** Plants offer {@code plantPercent} of their capacity. The peak is {@code peakPercent} of what they alone can deliver. */
    enum Scenario {
        AMPLE(30, 100),
        TIGHT(30, 130),
        /** Batteries and factories must cover most of the peak. */
        BLOCKS(5, 220),
        /** Half of the plants are indivisible, and the others have a {@code min_kw} of 30%. */
        INDIVISIBLE(30, 110),
        /** Two further zones cross the others, and one zone's limit is a line's pledges. */
        NETWORK(30, 100),
        /** Chains of 5 links, and conditions of every other kind. */
        CONDITIONS(30, 110),
        /** The peak cannot be met and has a price. A fifth of the plants bid below 0. */
        SHORTFALL(30, 200),
        INFEASIBLE(30, 400);

        final int plantPercent;
        final int peakPercent;

        Scenario(int plantPercent, int peakPercent) {
            this.plantPercent = plantPercent;
            this.peakPercent = peakPercent;
        }
    }

    private static final List<String> LIMITED_ZONES = List.of("zone-01", "zone-03", "zone-05", "zone-07");
    private static final List<GridResource> RESOURCES = GridData.load(IntStream.rangeClosed(1, 60)
                    .mapToObj(number -> "org-" + number)
                    .toList())
            .getResources();

    private final Scenario scenario;
    private final int intervalCount;
    private final Random random;
    private final DayBuilder day = new DayBuilder();
    private final Map<String, Long> plantKwByZone = new HashMap<>();
    private final Map<String, Long> largestKwByZone = new HashMap<>();
    private final List<List<Pledge>> factories = new ArrayList<>();
    private final List<List<Pledge>> batteries = new ArrayList<>();
    private final List<List<Pledge>> plants = new ArrayList<>();

    private GridDays(Scenario scenario, int intervalCount, long seed) {
        this.scenario = scenario;
        this.intervalCount = intervalCount;
        random = new Random(seed);
    }

    static DayBuilder generateDay(Scenario scenario, int resourceCount, int intervalCount, long seed) {
        var generator = new GridDays(scenario, intervalCount, seed);
        List<GridResource> resources = new ArrayList<>(RESOURCES);
        Collections.shuffle(resources, generator.random);
        resources.subList(0, resourceCount).forEach(generator::addResource);
        generator.addTerms();
        if (scenario == Scenario.CONDITIONS) {
            generator.addConditions();
        }
        return generator.day;
    }

    private void addResource(GridResource resource) {
        int first = day.pledges.size();
        List<String> zones = new ArrayList<>(List.of(resource.zone()));
        if (scenario == Scenario.NETWORK && random.nextInt(5) < 2) {
            zones.add("corridor-" + random.nextInt(2));
        }
        var kind = switch (resource.kind()) {
            case "plant" -> addPlant(resource, zones);
            case "battery" -> addBattery(resource);
            default -> addFactory(resource);
        };
        List<Pledge> pledges = List.copyOf(day.pledges.subList(first, day.pledges.size()));
        kind.add(pledges);
        pledges.forEach(pledge -> pledge.zones = zones);
        zones.forEach(zone -> largestKwByZone.merge(zone, pledges.getFirst().kw, Math::max));
    }

    private List<List<Pledge>> addPlant(GridResource resource, List<String> zones) {
        long kw = Math.min(resource.capacityKw(), 333_000) * scenario.plantPercent / 100;
        double price = 7_000 * StrictMath.exp(0.7 * random.nextGaussian());
        if (scenario == Scenario.SHORTFALL && random.nextInt(5) == 0) {
            price /= -4;
        }
        long minKw = scenario != Scenario.INDIVISIBLE ? 1 : random.nextBoolean() ? kw : kw * 3 / 10;
        zones.forEach(zone -> plantKwByZone.merge(zone, kw, Long::sum));
        String id = resource.getId();
        for (int interval = 0; interval < intervalCount; interval++) {
            day.addPledge(id, interval, interval + 1, kw, (long) (price * random.nextDouble(0.95, 1.05)))
                    .setMinKw(minKw);
        }
        return plants;
    }

    private List<List<Pledge>> addBattery(GridResource resource) {
        long kw = resource.capacityKw();
        long price = random.nextLong(1_000, 5_000);
        int maxCount = random.nextInt(2, 4);
        long maxKwh = kw * random.nextInt(6, 15) / 4;
        String id = resource.getId();
        for (int length : new int[] {4, 8}) {
            for (int start = 0; start + length <= intervalCount; start += 4) {
                day.addPledge(id, start, start + length, kw, price)
                        .setMinKw(kw / 4)
                        .setGroup(maxCount, maxKwh);
            }
        }
        return batteries;
    }

    /** Of each 21 factories, two require each other and one requires its predecessor. */
    private List<List<Pledge>> addFactory(GridResource resource) {
        long kw = Math.min(resource.capacityKw() * 3 / 10, 50_000);
        long price = random.nextLong(5_000, 25_000);
        int length = random.nextInt(4, 17);
        int offset = random.nextInt(20, 37);
        int position = factories.size() % 21;
        boolean isLinked =
                position == 1 || position == 3 || (scenario == Scenario.CONDITIONS && position > 3 && position < 8);
        if (isLinked) {
            offset = factories.getLast().getFirst().start;
        }
        String id = resource.getId();
        for (int run = 0; run < 12; run++) {
            int start = offset + 4 * run;
            long runPrice = (long) (price * random.nextDouble(0.85, 1.15));
            Pledge pledge = day.addPledge(id, start, Math.min(intervalCount, start + length), kw, runPrice)
                    .setGroup(1, 0);
            if (isLinked) {
                pledge.requirePledge(factories.getLast().get(run));
            }
            if (position == 1) {
                factories.getLast().get(run).requirePledge(pledge);
            }
        }
        return factories;
    }

    private void addTerms() {
        long deliverableKw =
                plants.stream().mapToLong(plant -> plant.getFirst().kw).sum();
        for (String zone : LIMITED_ZONES) {
            long plantKw = plantKwByZone.getOrDefault(zone, 0L);
            long limitKw = Math.max(plantKw * scenario.peakPercent * 9 / 1_000, largestKwByZone.getOrDefault(zone, 0L));
            deliverableKw -= Math.max(0, plantKw - limitKw);
            if (scenario == Scenario.NETWORK && zone.equals("zone-01") && limitKw > 0) {
                day.addLineLimit(zone, "org-1:line");
                for (int start = 0; start < intervalCount; start += 4) {
                    day.addPledge("org-1:line", start, start + 4, limitKw, 500)
                            .setMinKw(1)
                            .setProduct("line");
                }
            } else {
                day.addZoneLimit(zone, scenario == Scenario.NETWORK ? limitKw * 7 / 10 : limitKw);
            }
        }
        if (scenario == Scenario.NETWORK) {
            for (String zone : List.of("corridor-0", "corridor-1")) {
                day.addZoneLimit(zone, plantKwByZone.getOrDefault(zone, 0L) * 6 / 10);
            }
            deliverableKw = deliverableKw * 8 / 10;
        }
        for (int interval = 0; interval < intervalCount; interval++) {
            double shape = 0.4
                    + 0.35 * computePeak(interval, 34, 9)
                    + 0.15 * computePeak(interval, 52, 12)
                    + 0.6 * computePeak(interval, 75, 9);
            long targetKw = (long)
                    ((double) deliverableKw * scenario.peakPercent / 100 * shape * random.nextDouble(0.98, 1.02));
            day.intervals.addTargetKw(targetKw).addMaxKw(targetKw * 105 / 100);
        }
        if (scenario == Scenario.SHORTFALL) {
            day.intervals.getShortfallBuilder().setPricePerMwh(300_000);
        }
    }

    /** A tenth of the batteries and of the plants get a condition. Some are false in some hours or at the cheapest amounts. */
    private void addConditions() {
        long peakKw = Collections.max(day.intervals.getTargetKwList());
        int resourceCount = plants.size() + batteries.size() + factories.size();
        List<List<Pledge>> resources = new ArrayList<>(batteries);
        resources.addAll(plants);
        for (int position = 0; position < resources.size(); position += 10) {
            List<Pledge> pledges = resources.get(position);
            String zone = pledges.getFirst().zones.getFirst();
            Condition.Builder total = Condition.newBuilder().setTotalAtLeastKw(peakKw * random.nextInt(30, 80) / 100);
            Condition.Builder neighbor = Condition.newBuilder()
                    .setRequiresResource(
                            plants.get(random.nextInt(plants.size())).getFirst().resource);
            Condition.Builder condition = switch (position / 10 % 5) {
                case 0 -> neighbor;
                case 1 ->
                    Condition.newBuilder()
                            .setZoneTotalAtLeast(ZoneTotal.newBuilder()
                                    .setZone(zone)
                                    .setKw(1 + plantKwByZone.getOrDefault(zone, 0L) / 3));
                case 2 -> total;
                case 3 -> Condition.newBuilder().setParticipantsAtLeast(resourceCount / 10);
                default ->
                    Condition.newBuilder()
                            .setAnyOf(ConditionList.newBuilder()
                                    .addConditions(total)
                                    .addConditions(neighbor));
            };
            pledges.forEach(pledge -> pledge.setCondition(condition));
        }
    }

    private static double computePeak(int interval, int center, double width) {
        return StrictMath.exp(-(interval - center) * (interval - center) / (width * width));
    }
}
