package dev.troth.testkit.fault;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * One scheduled fault.
 *
 * @param startNanos from the start of the run
 * @param duration until the processes are restarted or resumed
 * @param leaderOffset the index of the target among its organization's replicas, counted from the leader
 */
public record Fault(Kind kind, int organizationIndex, long startNanos, Duration duration, int leaderOffset) {
    private static final List<Kind> SINGLE_REPLICA_KINDS = List.of(
            Kind.KILL_LEADER, Kind.PAUSE_LEADER, Kind.TERMINATE, Kind.STARVE_CPU, Kind.FILL_DISK, Kind.ERASE_DISK);

    public Fault(Kind kind, int organizationIndex, long startNanos, Duration duration) {
        this(kind, organizationIndex, startNanos, duration, /* leaderOffset= */ 0);
    }

    /** Keeps the times and organizations of {@code schedule}, and draws the kinds and targets. Half of the targets are leaders. */
    public static List<Fault> randomizeFaults(List<Fault> schedule, long seed) {
        var random = new SplittableRandom(seed);
        return schedule.stream()
                .map(fault -> new Fault(
                        SINGLE_REPLICA_KINDS.get(random.nextInt(SINGLE_REPLICA_KINDS.size())),
                        fault.organizationIndex,
                        fault.startNanos,
                        fault.duration,
                        random.nextBoolean() ? 0 : random.nextInt(1, 3)))
                .toList();
    }

    /** Returns a name such as {@code kill_leader} or {@code erase_disk_follower}. */
    public String formatName() {
        String name = kind.name().toLowerCase(Locale.ROOT);
        return kind == Kind.PAUSE_ORGANIZATION
                ? name
                : name.replace("_leader", "") + (leaderOffset == 0 ? "_leader" : "_follower");
    }

    public enum Kind {
        /** SIGKILL. */
        KILL_LEADER,
        /** SIGSTOP. Its connections stay open and silent. */
        PAUSE_LEADER,
        /** SIGSTOP to every replica. */
        PAUSE_ORGANIZATION,
        /** SIGTERM. */
        TERMINATE,
        /** The process is stopped for 90 ms in every 100 ms. */
        STARVE_CPU,
        /** A file size limit of 0 fails the writes of this process alone. */
        FILL_DISK,
        /** SIGKILL, and a restart without the data directory. */
        ERASE_DISK
    }
}
