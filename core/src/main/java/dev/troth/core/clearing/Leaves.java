package dev.troth.core.clearing;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The leaves of a round's conditions, in primitive arrays: a round can have millions. They are ordered by counter, then
 * by descending threshold, then as they were added. That order decides the steps that {@link MeritOrder} counts.
 */
final class Leaves {
    static final class Builder {
        private int[] counters = new int[16];
        private long[] thresholds = new long[16];
        private int[] parents = new int[16];
        private int size;

        void add(int counter, long threshold, int parent) {
            if (size == counters.length) {
                int capacity = size + size / 2;
                counters = Arrays.copyOf(counters, capacity);
                thresholds = Arrays.copyOf(thresholds, capacity);
                parents = Arrays.copyOf(parents, capacity);
            }
            counters[size] = counter;
            thresholds[size] = threshold;
            parents[size++] = parent;
        }

        /** Gives each leaf without a threshold the default of its counter, and then maps its counter. */
        void resolve(long[] defaultThresholds, IntUnaryOperator mapCounter) {
            for (int leaf = 0; leaf < size; leaf++) {
                if (thresholds[leaf] == 0) {
                    thresholds[leaf] = defaultThresholds[counters[leaf]];
                }
                counters[leaf] = mapCounter.applyAsInt(counters[leaf]);
            }
        }

        Leaves build(int counterCount) {
            int[] firstLeaves = new int[counterCount + 1];
            for (int leaf = 0; leaf < size; leaf++) {
                firstLeaves[counters[leaf] + 1]++;
            }
            for (int counter = 0; counter < counterCount; counter++) {
                firstLeaves[counter + 1] += firstLeaves[counter];
            }
            // A threshold's rank and a leaf's index fit one long, which sorts without objects.
            long[] ascending = Arrays.copyOf(thresholds, size);
            Arrays.sort(ascending);
            long[] keys = new long[size];
            int[] nextPositions = firstLeaves.clone();
            for (int leaf = 0; leaf < size; leaf++) {
                long descendingRank = (long) size - Arrays.binarySearch(ascending, thresholds[leaf]);
                keys[nextPositions[counters[leaf]]++] = descendingRank << Integer.SIZE | leaf;
            }
            for (int counter = 0; counter < counterCount; counter++) {
                Arrays.sort(keys, firstLeaves[counter], firstLeaves[counter + 1]);
            }
            int[] sortedParents = new int[size];
            for (int position = 0; position < size; position++) {
                int leaf = (int) keys[position];
                sortedParents[position] = parents[leaf];
                keys[position] = thresholds[leaf];
            }
            return new Leaves(firstLeaves, keys, sortedParents);
        }
    }

    static final Leaves NONE = new Builder().build(ConditionGraph.PARTICIPANTS + 1);

    private final int[] firstLeaves;
    private final long[] thresholds;
    private final int[] parents;

    private Leaves(int[] firstLeaves, long[] thresholds, int[] parents) {
        this.firstLeaves = firstLeaves;
        this.thresholds = thresholds;
        this.parents = parents;
    }

    int size() {
        return parents.length;
    }

    /** The leaves of {@code counter} are those from {@code getFirstLeaf(counter)} to {@code getFirstLeaf(counter + 1)}. */
    int getFirstLeaf(int counter) {
        return firstLeaves[counter];
    }

    long getThreshold(int leaf) {
        return thresholds[leaf];
    }

    int getParent(int leaf) {
        return parents[leaf];
    }
}
