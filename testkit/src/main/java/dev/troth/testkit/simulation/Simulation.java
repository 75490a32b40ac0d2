package dev.troth.testkit.simulation;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.time.Instant;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The event loop and virtual clock that all simulated machines share. Not thread-safe. */
public final class Simulation {
    /** The true wall-clock time at which every simulation starts. */
    public static final long START_MILLIS =
            Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

    private final long seed;
    private final Profile profile;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long elapsedNanos;
    private long scheduledCount;
    private long traceHash;
    private @Nullable Throwable nestedFailure;

    public Simulation(long seed) {
        this(seed, Profile.VARIED);
    }

    public Simulation(long seed, Profile profile) {
        this.seed = seed;
        this.profile = profile;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this);
    }

    /** Adds a machine with an empty disk and no process. It replaces any earlier machine at {@code address}. */
    public SimulatedMachine addMachine(String organizationId, String replicaId, String address) {
        var machine = new SimulatedMachine(this, organizationId, replicaId, address);
        network.attachMachine(machine);
        return machine;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public long getSeed() {
        return seed;
    }

    public Profile getProfile() {
        return profile;
    }

    /** Returns a generator whose later draws do not affect any other component's. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public long getElapsedNanos() {
        return elapsedNanos;
    }

    /** Returns the true time, from which each machine's wall clock may differ. */
    public long getWallMillis() {
        return START_MILLIS + elapsedNanos / 1_000_000;
    }

    /** Returns the number of events scheduled so far, a measure of the run's cost. */
    public long getEventCount() {
        return scheduledCount;
    }

    /** Returns a hash of every event's time and order, every frame and every disk write so far. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Runs {@code action} after {@code delay}, outside any machine. */
    public void schedule(Duration delay, Runnable action) {
        scheduleNanos(delay.toNanos(), action);
    }

    public void runFor(Duration duration) {
        tryRunUntil(() -> false, duration);
    }

    /** Runs until {@code condition} holds, and throws {@link SimulationFailure} if {@code timeout} elapses first. */
    public void runUntil(String description, BooleanSupplier condition, Duration timeout) {
        if (!tryRunUntil(condition, timeout)) {
            throw new SimulationFailure(this, "timeout of " + timeout + " while waiting until " + description, null);
        }
    }

    /** Runs until {@code condition} holds or {@code timeout} elapses, and returns whether it holds. */
    public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = elapsedNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNanos() > deadlineNanos) {
                elapsedNanos = Math.max(elapsedNanos, deadlineNanos);
                return condition.getAsBoolean();
            }
            Event event = events.remove();
            elapsedNanos = event.timeNanos();
            addToTrace(event.timeNanos() ^ event.sequence());
            event.action().run();
            if (nestedFailure != null) {
                Throwables.throwIfUnchecked(nestedFailure);
            }
        }
        return true;
    }

    /** As {@link #tryRunUntil}, for a task that blocks. An event's failure reaches the outermost caller, whatever the task catches. */
    void runInsideTask(BooleanSupplier condition, Duration timeout) {
        try {
            tryRunUntil(condition, timeout);
        } catch (RuntimeException | Error failure) {
            nestedFailure = failure;
            throw failure;
        }
    }

    void scheduleNanos(long delayNanos, Runnable action) {
        events.add(new Event(elapsedNanos + Math.max(0, delayNanos), scheduledCount++, action));
    }

    void addToTrace(long value) {
        traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }
}
