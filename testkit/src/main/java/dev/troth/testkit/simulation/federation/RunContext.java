package dev.troth.testkit.simulation.federation;

import dev.troth.core.rules.Rules;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.simulation.SimulationFailure;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share: the simulation, a timeline for debugging, and counters of what the run covered. */
final class RunContext {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final Simulation simulation;
    private final Rules initialRules;
    private final Consumer<String> timeline;
    private final SortedMap<String, Long> counters = new TreeMap<>();

    RunContext(long seed, Profile profile, Consumer<String> timeline) {
        this(seed, profile, Rules.NEWEST, timeline);
    }

    RunContext(long seed, Profile profile, Rules initialRules, Consumer<String> timeline) {
        this.initialRules = initialRules;
        this.simulation = new Simulation(seed, profile);
        this.timeline = timeline;
    }

    Simulation getSimulation() {
        return simulation;
    }

    /** Returns the version in the federation file. */
    Rules getInitialRules() {
        return initialRules;
    }

    Choices createChoices() {
        return new Choices(simulation.createRandom());
    }

    void schedule(Duration delay, Runnable action) {
        simulation.schedule(delay, action);
    }

    /** Runs {@code action} once {@code condition} holds, without blocking the caller. */
    void scheduleWhen(BooleanSupplier condition, Runnable action) {
        schedule(POLL_INTERVAL, () -> {
            if (condition.getAsBoolean()) {
                action.run();
            } else {
                scheduleWhen(condition, action);
            }
        });
    }

    /** Runs until {@code findObstacle} returns null. Fails with its last result if {@code timeout} elapses first. */
    void runUntilClear(Supplier<@Nullable String> findObstacle, Duration timeout) {
        long deadlineMillis = simulation.getWallMillis() + timeout.toMillis();
        for (String obstacle = findObstacle.get(); obstacle != null; obstacle = findObstacle.get()) {
            if (simulation.getWallMillis() >= deadlineMillis) {
                throw createFailure("liveness: after " + timeout.toSeconds() + " s without faults, " + obstacle);
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    /** Counts {@code counterName} and adds it to the timeline. */
    void recordStep(String counterName, Object detail) {
        incrementCounter(counterName);
        long elapsedMillis = simulation.getElapsedNanos() / 1_000_000;
        timeline.accept(elapsedMillis + " ms " + counterName + " " + detail);
    }

    void incrementCounter(String name) {
        counters.merge(name, 1L, Long::sum);
    }

    SortedMap<String, Long> getCounters() {
        return counters;
    }

    SimulationFailure createFailure(String message) {
        return new SimulationFailure(simulation, message, null);
    }

    SimulationFailure createFailure(String message, Throwable cause) {
        return new SimulationFailure(simulation, message + ": " + cause, cause);
    }
}
