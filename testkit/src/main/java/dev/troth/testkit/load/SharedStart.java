package dev.troth.testkit.load;

import java.time.Instant;

/**
 * The wall-clock time at which several drivers start their loads on one cluster.
 *
 * @param seed differs between the drivers, and keeps their names apart
 */
public record SharedStart(Instant time, long seed) {}
