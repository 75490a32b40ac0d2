package dev.troth.testkit.workload;

import java.time.Duration;
import java.util.List;

/**
 * The parameters that all workloads share.
 *
 * @param pledgesPerSecond of the steady traffic
 * @param meanRoundSize in pledges
 * @param ramp the first part of {@code warmup}, in which the rate rises to {@code pledgesPerSecond}
 * @param grid use the grid data set, with neighbor conditions and shared pledges, instead of uniform firm pledges
 */
public record Traffic(
        List<String> organizationIds,
        int pledgesPerSecond,
        int meanRoundSize,
        Duration warmup,
        Duration ramp,
        boolean grid,
        long seed) {}
