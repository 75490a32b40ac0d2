/**
 * Runs a workload against a cluster through the public API, measures it and checks it.
 *
 * <p>The load is open-loop: a pledge is sent at its planned time whatever is outstanding, and its latency counts from
 * that time, so a stall in the cluster or in the driver shows in the percentiles.
 */
package dev.troth.testkit.load;
