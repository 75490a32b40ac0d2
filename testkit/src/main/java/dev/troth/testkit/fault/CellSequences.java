package dev.troth.testkit.fault;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Chooses the order in which one run visits its cells. The same arguments give the same order. */
public final class CellSequences {
    private CellSequences() {}

    /**
     * Keeps one phase of each combination of fault, target and group size. Consecutive seeds rotate the phases, so three
     * runs cover every cell.
     */
    public static List<Cell> rotatePhases(List<Cell> cells, long seed) {
        Map<Cell, List<Cell>> variantsByCombination = cells.stream()
                .collect(Collectors.groupingBy(
                        cell -> new Cell(cell.fault(), cell.target(), cell.groupSize(), Cell.Phase.STEADY),
                        LinkedHashMap::new,
                        Collectors.toList()));
        var random = new SplittableRandom(0);
        return variantsByCombination.values().stream()
                .map(variants -> variants.get(Math.floorMod(seed + random.nextInt(variants.size()), variants.size())))
                .toList();
    }

    /**
     * Shuffles {@code cells}, and alternates their group sizes so that an organization has two intervals to recover. Empty
     * disks come first, since their recovery can take longer as the history grows.
     */
    public static List<Cell> shuffle(List<Cell> cells, long seed) {
        List<Cell> shuffled = new ArrayList<>(cells);
        Collections.shuffle(shuffled, new SplittableRandom(seed));
        shuffled.sort(Comparator.comparing(cell -> cell.fault().kind() != MachineFault.Kind.EMPTY_DISK));
        SortedMap<Integer, Queue<Cell>> queuesBySize = new TreeMap<>();
        shuffled.forEach(cell -> queuesBySize
                .computeIfAbsent(cell.groupSize(), _ -> new ArrayDeque<>())
                .add(cell));
        List<Cell> sequence = new ArrayList<>();
        while (sequence.size() < cells.size()) {
            queuesBySize.values().stream()
                    .filter(queue -> !queue.isEmpty())
                    .forEachOrdered(queue -> sequence.add(queue.remove()));
        }
        return sequence;
    }

    /** Draws {@code count} of the cells that have a fault. Each kind of fault is equally likely. */
    public static List<Cell> draw(List<Cell> cells, long count, long seed) {
        List<List<Cell>> cellsByKind = List.copyOf(cells.stream()
                .filter(cell -> !cell.fault().equals(MachineFault.NONE))
                .collect(Collectors.groupingBy(cell -> cell.fault().kind(), TreeMap::new, Collectors.toList()))
                .values());
        if (cellsByKind.isEmpty()) {
            throw new IllegalArgumentException("a soak needs a cell whose fault is not " + MachineFault.NONE);
        }
        var random = new SplittableRandom(seed);
        return Stream.generate(() -> cellsByKind.get(random.nextInt(cellsByKind.size())))
                .map(candidates -> candidates.get(random.nextInt(candidates.size())))
                .limit(count)
                .toList();
    }
}
