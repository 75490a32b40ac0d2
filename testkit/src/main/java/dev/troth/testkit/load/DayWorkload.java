package dev.troth.testkit.load;

import dev.troth.grid.GridData;
import dev.troth.grid.GridResource;
import dev.troth.proto.Intervals;
import dev.troth.proto.PledgeGroup;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A day of 96 quarter hours for a sample of the grid data set, with synthetic bids. The peak is 130% of what the plants can
 * deliver, so it needs batteries and factories. A backstop at {@link #BACKSTOP_PRICE} makes every interval feasible.
 */
final class DayWorkload {
    static final int INTERVAL_COUNT = 96;
    static final long INTERVAL_MILLIS = 900_000;
    private static final long BACKSTOP_PRICE = 100_000;
    private static final List<String> LIMITED_ZONES = List.of("zone-01", "zone-03", "zone-05", "zone-07");
    private static final int FACTORY_RUN_COUNT = 12;

    /**
     * @param pledges its bids in a market day
     * @param runLength the intervals that it must run without a break, or 0
     */
    record Bidder(String resourceId, ResourceTerms terms, List<PledgeTerms> pledges, int runLength) {}

    private final Random random;
    private final String namePrefix;
    private final long startMillis;
    private final List<Bidder> bidders = new ArrayList<>();
    private final RoundTerms.Builder terms = RoundTerms.newBuilder();
    private final Map<String, Long> plantKwByZone = new HashMap<>();

    /** Equal arguments but for {@code namePrefix} give the same day on other resources. */
    DayWorkload(List<String> organizationIds, int resourceCount, long startMillis, long seed, String namePrefix) {
        random = new Random(seed);
        this.namePrefix = namePrefix;
        this.startMillis = startMillis;
        List<GridResource> resources =
                new ArrayList<>(GridData.load(organizationIds).getResources());
        if (resourceCount > resources.size()) {
            throw new IllegalArgumentException(
                    "the grid data set has " + resources.size() + " resources, not " + resourceCount);
        }
        Collections.shuffle(resources, random);
        for (GridResource resource : resources.subList(0, resourceCount)) {
            switch (resource.kind()) {
                case "plant" -> addPlant(resource);
                case "battery" -> addBattery(resource);
                default -> addFactory(resource);
            }
        }
        addTerms();
        long peakKw = Collections.max(terms.getIntervals().getTargetKwList());
        addDivisibleSeries(
                new GridResource(organizationIds.getLast(), "backstop", "plant", peakKw, "backstop"),
                peakKw,
                () -> BACKSTOP_PRICE);
    }

    List<Bidder> getBidders() {
        return bidders;
    }

    /** Lacks the deadline. */
    RoundTerms getTerms() {
        return terms.build();
    }

    Window createWindow(int startIndex, int endIndex) {
        return Window.newBuilder()
                .setStartMillis(startMillis + startIndex * INTERVAL_MILLIS)
                .setEndMillis(startMillis + endIndex * INTERVAL_MILLIS)
                .build();
    }

    IntStream streamIntervals(Window window) {
        return IntStream.range((int) ((window.getStartMillis() - startMillis) / INTERVAL_MILLIS), (int)
                ((window.getEndMillis() - startMillis) / INTERVAL_MILLIS));
    }

    private void addPlant(GridResource resource) {
        long kw = Math.max(1, Math.min(resource.capacityKw(), 333_000) * 3 / 10);
        double price = 7_000 * StrictMath.exp(0.7 * random.nextGaussian());
        plantKwByZone.merge(resource.zone(), kw, Long::sum);
        addDivisibleSeries(resource, kw, () -> (long) (price * random.nextDouble(0.95, 1.05)));
    }

    private void addDivisibleSeries(GridResource resource, long kw, LongSupplier prices) {
        List<PledgeTerms> pledges = IntStream.range(0, INTERVAL_COUNT)
                .mapToObj(index -> createPledge(resource, index, 1, kw, prices.getAsLong())
                        .setMinKw(1)
                        .build())
                .toList();
        bidders.add(new Bidder(getId(resource), createResource(resource, kw).build(), pledges, 0));
    }

    /** It offers each hour, and each two hours. */
    private void addBattery(GridResource resource) {
        long kw = resource.capacityKw();
        long price = random.nextLong(1_000, 5_000);
        var group = PledgeGroup.newBuilder()
                .setName("day")
                .setMaxCount(random.nextInt(2, 4))
                .setMaxKwh(kw * random.nextInt(6, 15) / 4);
        List<PledgeTerms> pledges = new ArrayList<>();
        for (int length : new int[] {4, 8}) {
            for (int start = 0; start + length <= INTERVAL_COUNT; start += 4) {
                pledges.add(createPledge(resource, start, length, kw, price)
                        .setMinKw(Math.max(1, kw / 4))
                        .setGroup(group)
                        .build());
            }
        }
        ResourceTerms.Builder battery = createResource(resource, kw);
        battery.addEnergyBudgetsBuilder()
                .setPeriod(createWindow(0, INTERVAL_COUNT))
                .setEnergyKwh(group.getMaxKwh());
        bidders.add(new Bidder(getId(resource), battery.build(), pledges, 0));
    }

    private void addFactory(GridResource resource) {
        long kw = Math.clamp(resource.capacityKw() * 3 / 10, 1, 50_000);
        long price = random.nextLong(5_000, 25_000);
        int length = random.nextInt(4, 17);
        int offset = random.nextInt(20, 37);
        var group = PledgeGroup.newBuilder().setName("day").setMaxCount(1);
        List<PledgeTerms> pledges = IntStream.range(0, FACTORY_RUN_COUNT)
                .mapToObj(run -> createPledge(
                                resource, offset + 4 * run, length, kw, (long) (price * random.nextDouble(0.85, 1.15)))
                        .setGroup(group)
                        .build())
                .toList();
        bidders.add(new Bidder(getId(resource), createResource(resource, kw).build(), pledges, length));
    }

    private void addTerms() {
        long deliverableKw =
                plantKwByZone.values().stream().mapToLong(Long::longValue).sum();
        for (String zone : LIMITED_ZONES) {
            terms.addZoneLimitsBuilder()
                    .setZone(zone)
                    .setMaxKw(Math.max(50_000, plantKwByZone.getOrDefault(zone, 0L) * 117 / 100));
        }
        Intervals.Builder intervals = terms.setWindow(createWindow(0, INTERVAL_COUNT))
                .getIntervalsBuilder()
                .setDurationMillis(INTERVAL_MILLIS);
        for (int index = 0; index < INTERVAL_COUNT; index++) {
            double shape = 0.4
                    + 0.35 * computePeak(index, 34, 9)
                    + 0.15 * computePeak(index, 52, 12)
                    + 0.6 * computePeak(index, 75, 9);
            long targetKw = Math.max(1, (long) (1.3 * (double) deliverableKw * shape * random.nextDouble(0.98, 1.02)));
            intervals.addTargetKw(targetKw).addMaxKw(targetKw * 105 / 100);
        }
    }

    private String getId(GridResource resource) {
        return Identifiers.join(resource.organizationId(), namePrefix + resource.name());
    }

    private static ResourceTerms.Builder createResource(GridResource resource, long kw) {
        return ResourceTerms.newBuilder().setCapacityKw(kw).setZone(resource.zone());
    }

    private PledgeTerms.Builder createPledge(GridResource resource, int startIndex, int length, long kw, long price) {
        return PledgeTerms.newBuilder()
                .setResource(getId(resource))
                .setWindow(createWindow(startIndex, startIndex + length))
                .setKw(kw)
                .setPricePerMwh(price);
    }

    private static double computePeak(int index, int center, double width) {
        return StrictMath.exp(-(index - center) * (index - center) / (width * width));
    }
}
