/**
 * Seeded benchmark workloads, as plain data that is generated before a run starts.
 *
 * <p>Times are nanoseconds from the start of the run. Resources, rounds and organizations are referred to by index.
 */
package dev.troth.testkit.workload;
