package dev.troth.core.machine;

import dev.troth.ledger.VerificationException;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Runs a seeded test. Set {@code -Dtroth.core.seeds} for a longer run, and {@code -Dtroth.core.seed} to repeat one seed. */
final class Seeds {
    private static final int MAX_REPORTED_COUNT = 10;

    interface SeedCheck {
        void checkSeed(long seed) throws VerificationException;
    }

    private Seeds() {}

    /** Runs the seeds in parallel, and reports the lowest ones that fail. */
    static void checkAll(int defaultCount, SeedCheck check) {
        Long selectedSeed = Long.getLong("troth.core.seed");
        int seedCount = Math.max(defaultCount, Integer.getInteger("troth.core.seeds", 0));
        Map<Long, AssertionError> failures = Collections.synchronizedMap(new TreeMap<>());
        (selectedSeed == null ? LongStream.range(0, seedCount) : LongStream.of(selectedSeed))
                .parallel()
                .forEach(seed -> {
                    try {
                        check.checkSeed(seed);
                    } catch (AssertionError | RuntimeException | VerificationException e) {
                        failures.put(seed, new AssertionError("seed=" + seed, e));
                    }
                });
        if (!failures.isEmpty()) {
            var error = new AssertionError("failed seeds: " + failures.keySet());
            failures.values().stream().limit(MAX_REPORTED_COUNT).forEach(error::addSuppressed);
            throw error;
        }
    }
}
