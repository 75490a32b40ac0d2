package dev.troth.testkit.contention;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Resources, and rounds with shared pledges on them. Amounts are in units of {@link #UNIT_KW}, which is also the size of
 * every pledge, and times in slots of one hour.
 */
public record Market(int organizationCount, List<Resource> resources, List<Round> rounds) {
    /** All slots together may commit {@code energyUnits}, which is 0 for no budget. */
    public record Resource(int ownerIndex, int capacityUnits, int energyUnits) {}

    /** Has one of {@code resourceIndexes} for each pledge, the cheapest first. */
    public record Round(
            int homeIndex,
            String name,
            int deadlineOffsetMillis,
            int firstSlot,
            int endSlot,
            int targetUnits,
            boolean isCapped,
            List<Integer> resourceIndexes) {
        public String getId() {
            return getOrganizationId(homeIndex) + ":" + name;
        }
    }

    public static final long UNIT_KW = 40_000;
    public static final int SLOT_COUNT = 4;

    private static final int ROUND_SIZE = 40;
    private static final int TARGET_UNITS = 10;

    public static String getOrganizationId(int index) {
        return "org-%02d".formatted(index + 1);
    }

    /** Each resource is pledged to {@code roundsPerResource} rounds, which each need a quarter of their pledges. */
    public static Market createUniform(
            int homeCount, int resourceCount, int roundsPerResource, int capacityUnits, long seed) {
        var random = new SplittableRandom(seed);
        List<List<Integer>> groups = new ArrayList<>();
        for (int count = 0; count < roundsPerResource; count++) {
            List<Integer> shuffled =
                    new ArrayList<>(IntStream.range(0, resourceCount).boxed().toList());
            Collections.shuffle(shuffled, random);
            for (int start = 0; start + ROUND_SIZE <= resourceCount; start += ROUND_SIZE) {
                groups.add(shuffled.subList(start, start + ROUND_SIZE));
            }
        }
        Collections.shuffle(groups, random);
        return new Market(
                homeCount,
                IntStream.range(0, resourceCount)
                        .mapToObj(index -> new Resource(index % homeCount, capacityUnits, 0))
                        .toList(),
                IntStream.range(0, groups.size())
                        .mapToObj(index -> new Round(
                                index % homeCount, "r" + index, 0, 0, 1, TARGET_UNITS, true, groups.get(index)))
                        .toList());
    }

    /**
     * A few homes and resources are far busier than the rest. Windows overlap in part, a fifth of the resources have an
     * energy budget, and a tenth of the rounds have no cap.
     *
     * @param demandPercent the targets' energy, relative to the capacity's
     */
    public static Market createSkewed(int homeCount, int resourceCount, int demandPercent, long seed) {
        var random = new SplittableRandom(seed);
        List<Resource> resources = new ArrayList<>();
        long supply = 0;
        for (int index = 0; index < resourceCount; index++) {
            int capacityUnits = random.nextInt(1, 3);
            int energyUnits = random.nextInt(5) == 0 ? random.nextInt(2, 5) : 0;
            resources.add(new Resource(random.nextInt(homeCount), capacityUnits, energyUnits));
            supply += energyUnits == 0 ? capacityUnits * SLOT_COUNT : energyUnits;
        }
        List<Round> rounds = new ArrayList<>();
        for (long demand = 0; demand * 100 < supply * demandPercent; ) {
            int targetUnits = random.nextInt(2, 2 * TARGET_UNITS - 1);
            boolean isCapped = random.nextInt(10) > 0;
            Set<Integer> pledged = new LinkedHashSet<>();
            while (pledged.size() < Math.min(resourceCount / 2, targetUnits * (isCapped ? 4 : 2))) {
                pledged.add(drawSkewedIndex(resourceCount, random));
            }
            int firstSlot = random.nextInt(SLOT_COUNT);
            int endSlot = Math.min(SLOT_COUNT, firstSlot + random.nextInt(1, 3));
            rounds.add(new Round(
                    drawSkewedIndex(homeCount, random),
                    "r" + rounds.size(),
                    0,
                    firstSlot,
                    endSlot,
                    targetUnits,
                    isCapped,
                    List.copyOf(pledged)));
            demand += (long) targetUnits * (endSlot - firstSlot);
        }
        return new Market(homeCount, resources, rounds);
    }

    /** Each round needs two resources, and shares one with either neighbor. Neighbors have other homes and deadlines. */
    public static Market createChain(int homeCount, int roundCount) {
        return new Market(
                homeCount,
                IntStream.rangeClosed(0, roundCount)
                        .mapToObj(index -> new Resource(index * 7 % homeCount, 1, 0))
                        .toList(),
                IntStream.range(0, roundCount)
                        .mapToObj(index -> new Round(
                                index % homeCount,
                                "r" + (100_000 + index),
                                index / homeCount,
                                0,
                                1,
                                2,
                                false,
                                List.of(index, index + 1)))
                        .toList());
    }

    /** The probability of an index is about inversely proportional to its square root. */
    private static int drawSkewedIndex(int count, SplittableRandom random) {
        double uniform = random.nextDouble();
        return (int) (count * uniform * uniform);
    }
}
