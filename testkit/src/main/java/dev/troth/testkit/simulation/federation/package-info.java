/**
 * Runs the production replicas of a whole federation in the simulation, under a seeded workload and seeded faults, and
 * checks safety throughout and liveness after healing. {@link Scenario} is one run, and {@link SeedRunner} runs many.
 */
package dev.troth.testkit.simulation.federation;
