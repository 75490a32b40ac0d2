package dev.troth.testkit.fault;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One way in which a replica's machine fails. The constants give each fault the same severity in the simulation and on
 * real hosts.
 *
 * @param scope the links that a link fault affects; {@code ALL} for the other kinds
 */
public record MachineFault(Kind kind, Scope scope) {
    public static final MachineFault NONE = new MachineFault(Kind.NONE, Scope.ALL);

    public static final int SLOW_DISK_WRITES_PER_SECOND = 50;
    public static final Duration STARVED_CPU_PERIOD = Duration.ofMillis(100);
    /** The CPU time that a starved replica gets in each period. */
    public static final Duration STARVED_CPU_QUOTA = Duration.ofMillis(10);

    public static final Duration CLOCK_STEP = Duration.ofSeconds(30);
    public static final Duration LINK_DELAY = Duration.ofMillis(100);
    public static final int LOSS_PERCENT = 5;
    public static final int NARROW_BITS_PER_SECOND = 2_000_000;

    public enum Kind {
        /** The control: the same traffic without a fault. */
        NONE,
        KILL,
        SIGTERM,
        PAUSE,
        /** The process dies, and its connections stay open and silent. */
        POWER_LOSS,
        SLOW_DISK,
        FULL_DISK,
        /** The process is killed, and restarts at once without its data directory. */
        EMPTY_DISK,
        STARVED_CPU,
        CLOCK_AHEAD,
        CLOCK_BEHIND,
        /** Drops the packets of both directions. */
        CUT,
        DROP_INBOUND,
        DROP_OUTBOUND,
        /** Delays outbound packets. */
        DELAY,
        /** Drops some outbound packets. */
        LOSS,
        /** Limits the bandwidth of each direction. */
        NARROW;

        public boolean affectsLinks() {
            return compareTo(CUT) >= 0;
        }
    }

    public enum Scope {
        /** The other replicas of the organization. */
        GROUP,
        /** The replicas of the other organizations. */
        PEERS,
        CLIENTS,
        ALL;

        public boolean includes(Scope other) {
            return this == ALL || this == other;
        }
    }

    public static List<MachineFault> listAll() {
        return Stream.of(Kind.values())
                .flatMap(kind -> (kind.affectsLinks() ? Stream.of(Scope.values()) : Stream.of(Scope.ALL))
                        .map(scope -> new MachineFault(kind, scope)))
                .toList();
    }

    /** Returns a name such as {@code slow-disk} or {@code delay-peers}. */
    @Override
    public String toString() {
        return formatName(kind) + (kind.affectsLinks() ? "-" + formatName(scope) : "");
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
