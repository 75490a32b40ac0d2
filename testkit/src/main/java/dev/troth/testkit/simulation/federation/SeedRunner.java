package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulationFailure;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds, each on one thread, with several at a time. */
public final class SeedRunner {
    private final SortedMap<Long, SimulationFailure> failures = new TreeMap<>();
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private final List<Profile> profiles;
    private final @Nullable Rules initialRules;
    private final Listener listener;
    private long passedCount;
    private long traceHash;

    /** Called serially, in the order in which the runs end. */
    public interface Listener {
        default void onPassed(long seed) {}

        default void onFailed(long seed, SimulationFailure failure) {}
    }

    /**
     * The result of all runs.
     *
     * @param traceHash the sum of the trace hashes of the runs that passed
     * @param counters the sums of the counters of the runs that passed
     */
    public record Summary(
            long passedCount,
            SortedMap<Long, SimulationFailure> failures,
            long traceHash,
            SortedMap<String, Long> counters) {}

    private SeedRunner(List<Profile> profiles, @Nullable Rules initialRules, Listener listener) {
        this.initialRules = initialRules;
        this.profiles = profiles;
        this.listener = listener;
    }

    /** A seed passes if it does with each of {@code profiles}. Starts no further seed once {@code maxFailureCount} have failed. */
    public static Summary runSeeds(
            long firstSeed,
            long seedCount,
            List<Profile> profiles,
            @Nullable Rules initialRules,
            int threadCount,
            int maxFailureCount,
            Listener listener) {
        var runner = new SeedRunner(profiles, initialRules, listener);
        var nextOffset = new AtomicLong();
        Runnable worker = () -> {
            for (long offset = nextOffset.getAndIncrement();
                    offset < seedCount && runner.getFailureCount() < maxFailureCount;
                    offset = nextOffset.getAndIncrement()) {
                runner.runSeed(firstSeed + offset);
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, threads))
                    .limit(threadCount)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return new Summary(runner.passedCount, runner.failures, runner.traceHash, runner.counters);
    }

    private void runSeed(long seed) {
        try {
            addResults(
                    seed,
                    profiles.stream()
                            .map(profile -> Scenario.run(seed, profile, initialRules, _ -> {}))
                            .toList());
        } catch (SimulationFailure failure) {
            addFailure(seed, failure);
        }
    }

    private synchronized void addResults(long seed, List<Scenario.Result> results) {
        passedCount++;
        for (Scenario.Result result : results) {
            traceHash += result.traceHash();
            result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
        }
        listener.onPassed(seed);
    }

    private synchronized void addFailure(long seed, SimulationFailure failure) {
        failures.put(seed, failure);
        listener.onFailed(seed, failure);
    }

    private synchronized int getFailureCount() {
        return failures.size();
    }
}
