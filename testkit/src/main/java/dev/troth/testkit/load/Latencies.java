package dev.troth.testkit.load;

import io.vertx.core.json.JsonObject;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Exact percentiles, by the nearest-rank method. */
public final class Latencies {
    private final long[] sortedNanos;

    public Latencies(LongStream nanos) {
        sortedNanos = nanos.toArray();
        Arrays.parallelSort(sortedNanos);
    }

    /** Rounds to 0.1 ms. */
    static double toMillis(long nanos) {
        return Math.round(nanos / 1e5) / 10.0;
    }

    int getCount() {
        return sortedNanos.length;
    }

    /** Returns 0 if there are no values. */
    double getMeanMillis() {
        return toMillis(Math.round(Arrays.stream(sortedNanos).average().orElse(0)));
    }

    /** Returns null if there are no values. */
    public @Nullable Double getPercentileMillis(double fraction) {
        return sortedNanos.length == 0
                ? null
                : toMillis(sortedNanos[(int) Math.ceil(fraction * sortedNanos.length) - 1]);
    }

    void writeTo(JsonObject json, String prefix) {
        json.put(prefix + "_p50_ms", getPercentileMillis(0.5))
                .put(prefix + "_p99_ms", getPercentileMillis(0.99))
                .put(prefix + "_max_ms", getPercentileMillis(1));
    }
}
