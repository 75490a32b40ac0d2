package dev.troth.testkit.simulation;

import org.jspecify.annotations.Nullable;

/** A failed run. Its message holds the seed that reproduces it. */
public final class SimulationFailure extends AssertionError {
    private static final long serialVersionUID = 1L;

    public SimulationFailure(Simulation simulation, String message, @Nullable Throwable cause) {
        super(
                "seed=" + simulation.getSeed() + " profile=" + simulation.getProfile() + " elapsedMillis="
                        + simulation.getElapsedNanos() / 1_000_000 + ": " + message,
                cause);
    }
}
