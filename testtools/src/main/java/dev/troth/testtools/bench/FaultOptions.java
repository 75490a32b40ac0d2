package dev.troth.testtools.bench;

import dev.troth.testkit.fault.Fault;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The options for periodic leader faults. */
final class FaultOptions {
    enum Action {
        NONE,
        KILL,
        PAUSE,
        TERMINATE,
        RANDOM
    }

    @Option(
            names = "--fault",
            paramLabel = "ACTION",
            description = "none, kill, pause or terminate: what happens to the leader of each organization in turn."
                    + " random: any fault of any of its replicas. Default: ${DEFAULT-VALUE}.")
    Action action = Action.NONE;

    @Option(
            names = "--fault-interval",
            paramLabel = "DURATION",
            description = "The first fault is half of this into the measurement. Default: 10s; 20s in a soak.")
    Duration interval = Duration.ofSeconds(10);

    @Option(
            names = "--fault-duration",
            paramLabel = "DURATION",
            description = "Until the replica is restarted or resumed. Default: 3s.")
    Duration duration = Duration.ofSeconds(3);

    Workload addFaults(Workload workload, String name, Traffic traffic) {
        if (action == Action.NONE) {
            return workload;
        }
        Fault.Kind kind = switch (action) {
            case KILL -> Fault.Kind.KILL_LEADER;
            case TERMINATE -> Fault.Kind.TERMINATE;
            default -> Fault.Kind.PAUSE_LEADER;
        };
        List<Fault> faults =
                Workloads.scheduleFaults(workload, traffic.organizationIds().size(), kind, interval, duration);
        return workload.withFaults(
                name, action == Action.RANDOM ? Fault.randomizeFaults(faults, traffic.seed()) : faults);
    }
}
