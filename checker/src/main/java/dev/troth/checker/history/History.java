package dev.troth.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The answers that clients received during one run. Thread-safe.
 *
 * <p>It keeps no order and no timestamps: every fact that Troth reports is permanent, so each answer must agree with
 * the final logs whenever it was given.
 */
public final class History {
    private record Series(int count, IntFunction<? extends Observation> generator) {}

    private final List<Observation> observations = new ArrayList<>();
    private final List<Series> series = new ArrayList<>();
    private final List<Iterable<Observation>> sources = new ArrayList<>();

    public synchronized void record(Observation observation) {
        observations.add(observation);
    }

    /**
     * Adds {@code count} observations that {@code generator} creates on demand, so that a load generator can keep
     * millions of replies in primitive arrays. The generator is called from several threads.
     */
    public synchronized void recordSeries(int count, IntFunction<? extends Observation> generator) {
        series.add(new Series(count, generator));
    }

    /** Adds the observations that {@code source} reads on demand. */
    public synchronized void recordSource(Iterable<Observation> source) {
        sources.add(source);
    }

    /** Passes each observation to {@code visitor}, from several threads. */
    public synchronized void visitInParallel(Consumer<Observation> visitor) {
        observations.parallelStream().forEach(visitor);
        sources.parallelStream().forEach(source -> source.forEach(visitor));
        for (Series entry : series) {
            IntStream.range(0, entry.count())
                    .parallel()
                    .mapToObj(entry.generator())
                    .forEach(visitor);
        }
    }
}
