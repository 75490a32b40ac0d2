package dev.troth.testkit.matrix;

import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The figures of one cell, over the pledges and rounds that cross organizations.
 *
 * @param replyMaxMillis the slowest reply during the fault
 * @param effectMaxMillis the slowest deadline-to-effect during the fault
 * @param recoveryMaxMillis the slowest of both after the fault has ended
 * @param replyP99Ratio the p99 from 1 s after the fault began, divided by the healthy p99
 * @param lateCount pledges that were sent 400 ms before their deadline, had the capacity, and were not accepted
 * @param electionCount the increase of the Raft terms of all organizations
 */
public record CellResult(
        String cellName,
        double replyMaxMillis,
        double effectMaxMillis,
        double recoveryMaxMillis,
        double replyP99Ratio,
        double effectP99Ratio,
        long lateCount,
        long electionCount) {
    public static final Duration LATENCY_LIMIT = Duration.ofMillis(400);
    public static final double P99_RATIO_LIMIT = 1.5;

    /** Omits the elections, which the load generator does not know. */
    JsonObject toJson() {
        return new JsonObject()
                .put("cell", cellName)
                .put("reply_max_ms", replyMaxMillis)
                .put("effect_max_ms", effectMaxMillis)
                .put("recovery_max_ms", recoveryMaxMillis)
                .put("reply_p99_ratio", replyP99Ratio)
                .put("effect_p99_ratio", effectP99Ratio)
                .put("late", lateCount);
    }

    public CellResult withElectionCount(long newElectionCount) {
        return new CellResult(
                cellName,
                replyMaxMillis,
                effectMaxMillis,
                recoveryMaxMillis,
                replyP99Ratio,
                effectP99Ratio,
                lateCount,
                newElectionCount);
    }

    /** Returns the worse value of each figure. */
    public CellResult combineWorst(CellResult other) {
        return new CellResult(
                cellName,
                Math.max(replyMaxMillis, other.replyMaxMillis),
                Math.max(effectMaxMillis, other.effectMaxMillis),
                Math.max(recoveryMaxMillis, other.recoveryMaxMillis),
                Math.max(replyP99Ratio, other.replyP99Ratio),
                Math.max(effectP99Ratio, other.effectP99Ratio),
                Math.max(lateCount, other.lateCount),
                Math.max(electionCount, other.electionCount));
    }

    public double getMaxMillis() {
        return Math.max(Math.max(replyMaxMillis, effectMaxMillis), recoveryMaxMillis);
    }

    /** Returns the limits that the cell exceeds, among {@code max}, {@code p99} and {@code late}. */
    public List<String> listMisses() {
        List<String> misses = new ArrayList<>();
        if (getMaxMillis() > LATENCY_LIMIT.toMillis()) {
            misses.add("max");
        }
        if (Math.max(replyP99Ratio, effectP99Ratio) > P99_RATIO_LIMIT) {
            misses.add("p99");
        }
        if (lateCount > 0) {
            misses.add("late");
        }
        return misses;
    }
}
