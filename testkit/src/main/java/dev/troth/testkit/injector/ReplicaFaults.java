package dev.troth.testkit.injector;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.testkit.fault.MachineFault;
import dev.troth.testkit.fault.MachineFault.Scope;
import dev.troth.testkit.injector.PacketShaper.Selector;
import dev.troth.testkit.injector.Shell.Change;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Applies the faults of the matrix to one replica that runs on this host. */
final class ReplicaFaults {
    private static final String START =
            "\"$TROTH\" cluster start --dir \"$CLUSTER\" --host \"$HOST\" --only \"$REPLICA\" --no-wait";
    private static final Change KILL = new Change("kill -s KILL $PID", START);
    private static final Pattern SENT_BYTES = Pattern.compile("bytes_sent:(\\d+)");

    private final ClusterReplica replica;
    private final PacketShaper shaper;
    private final Map<String, String> variables;
    private final List<InetAddress> groupHosts = new ArrayList<>();
    private final List<InetAddress> peerHosts = new ArrayList<>();

    /** {@code launcher} is the {@code troth} command of the replica's release. */
    ReplicaFaults(Cluster cluster, ClusterReplica replica, Path launcher, PacketShaper shaper)
            throws UnknownHostException {
        this.replica = replica;
        this.shaper = shaper;
        this.variables = Map.of(
                "TROTH", launcher.toAbsolutePath().toString(),
                "CLUSTER", cluster.getDirectory().toString(),
                "HOST", replica.getAddress().host(),
                "REPLICA", replica.toString(),
                "DATA_DIRECTORY", replica.getDataDirectory().toString());
        for (String host : cluster.getHosts()) {
            if (!host.equals(replica.getAddress().host())) {
                boolean hasSibling = cluster.getReplicasOnHost(host).stream()
                        .anyMatch(other -> other.getOrganizationId().equals(replica.getOrganizationId()));
                (hasSibling ? groupHosts : peerHosts).add(InetAddress.getByName(host));
            }
        }
    }

    ClusterReplica getReplica() {
        return replica;
    }

    void startReplica() {
        new Shell(variables).run(START);
    }

    /** Returns the action that ends the fault. */
    Runnable inject(MachineFault fault) {
        Map<String, String> faultVariables = new HashMap<>(variables);
        faultVariables.put(
                "PID",
                Long.toString(replica.findProcess()
                        .orElseThrow(() -> new IllegalStateException(replica + " is not running on this host"))
                        .pid()));
        return new Shell(faultVariables).apply(createChange(fault));
    }

    /** Counts the bytes sent on the open connections that other organizations have made to the replica. */
    long countServedBytes() {
        String peers =
                peerHosts.stream().map(host -> "dst " + host.getHostAddress()).collect(Collectors.joining(" or "));
        String sockets = new Shell(
                        Map.of("FILTER", "sport = :" + (replica.getAddress().apiPort() + 1) + " and ( " + peers + " )"))
                .run("ss --tcp --info --numeric \"$FILTER\"");
        return SENT_BYTES
                .matcher(sockets)
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    private Change createChange(MachineFault fault) {
        return switch (fault.kind()) {
            case NONE -> new Change("true", "true");
            case KILL -> KILL;
            case SIGTERM -> new Change("kill -s TERM $PID", START);
            case PAUSE -> new Change("kill -s STOP $PID", "kill -s CONT $PID");
            case POWER_LOSS -> impairLinks(fault).followWith(KILL);
            case SLOW_DISK -> ControlGroups.throttleDisk();
            // A limit on file sizes fails the replica's writes, and leaves the other users of the disk alone.
            case FULL_DISK ->
                new Change(
                        "prlimit --pid $PID --fsize=0:",
                        "prlimit --pid $PID --fsize=unlimited: 2>/dev/null || true; " + START);
            case EMPTY_DISK -> new Change("kill -s KILL $PID; rm -rf \"$DATA_DIRECTORY\"; " + START, "true");
            case STARVED_CPU -> ControlGroups.throttleCpu();
            case CLOCK_AHEAD -> stepClock(MachineFault.CLOCK_STEP);
            case CLOCK_BEHIND -> stepClock(MachineFault.CLOCK_STEP.negated());
            case CUT, DROP_INBOUND, DROP_OUTBOUND, DELAY, LOSS, NARROW -> impairLinks(fault);
        };
    }

    private static Change stepClock(Duration step) {
        return new Change(
                "date --set='" + step.toSeconds() + " seconds'", "date --set='" + -step.toSeconds() + " seconds'");
    }

    private Change impairLinks(MachineFault fault) {
        List<Selector> selectors = new ArrayList<>();
        if (fault.scope().includes(Scope.GROUP)) {
            groupHosts.forEach(host -> selectors.add(Selector.ofRemoteHost(host)));
        }
        if (fault.scope().includes(Scope.PEERS)) {
            peerHosts.forEach(host -> selectors.add(Selector.ofRemoteHost(host)));
        }
        if (fault.scope().includes(Scope.CLIENTS)) {
            selectors.add(Selector.ofLocalPort(replica.getAddress().apiPort()));
        }
        return shaper.prepareFault(fault.kind(), selectors);
    }
}
