package dev.troth.testkit.fault;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ReplicaRole;
import dev.troth.proto.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Injects faults into replicas that run on this host. Closing it undoes the fault in progress. Thread-safe. */
public final class FaultInjector implements AutoCloseable {
    private final Cluster cluster;
    private final ClusterMonitor monitor;
    private final List<ClusterReplica> paused = new ArrayList<>();
    private final List<ClusterReplica> killed = new ArrayList<>();

    public FaultInjector(Cluster cluster) {
        this.cluster = cluster;
        this.monitor = new ClusterMonitor(cluster);
    }

    /** Returns the replicas that {@code fault} applies to now. */
    public List<ClusterReplica> findTargets(Fault fault) {
        ClusterOrganization organization = cluster.getOrganizations().get(fault.organizationIndex());
        if (fault.kind() == Fault.Kind.PAUSE_ORGANIZATION) {
            return organization.replicas();
        }
        List<ReplicaStatus> statuses = monitor.fetchStatuses(organization.replicas());
        return IntStream.range(0, statuses.size())
                .filter(index -> statuses.get(index).getRole() == ReplicaRole.REPLICA_ROLE_LEADER)
                .boxed()
                .max(Comparator.comparingLong(index -> statuses.get(index).getTerm()))
                .map(index -> List.of(organization.replicas().get(index)))
                .orElseThrow(() -> new IllegalStateException(organization.id() + " has no leader for " + fault));
    }

    public synchronized void inject(Fault.Kind kind, List<ClusterReplica> targets) {
        if (kind == Fault.Kind.KILL_LEADER) {
            killed.addAll(targets);
            targets.forEach(replica -> getProcess(replica).destroyForcibly());
        } else {
            sendSignal("STOP", targets);
            paused.addAll(targets);
        }
    }

    /** Resumes the paused replicas and restarts the killed ones, without waiting for them to become ready. */
    public synchronized void recover() {
        if (!paused.isEmpty()) {
            sendSignal("CONT", paused);
            paused.clear();
        }
        if (!killed.isEmpty()) {
            cluster.launch(killed);
            killed.clear();
        }
    }

    @Override
    public void close() {
        recover();
        monitor.close();
    }

    private static ProcessHandle getProcess(ClusterReplica replica) {
        return replica.findProcess()
                .orElseThrow(() -> new IllegalStateException("a fault needs " + replica + " to run on this host"));
    }

    /** The JDK can send only SIGTERM and SIGKILL. */
    private static void sendSignal(String signal, List<ClusterReplica> replicas) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
        replicas.forEach(
                replica -> command.add(Long.toString(getProcess(replica).pid())));
        try {
            if (new ProcessBuilder(command).start().onExit().join().exitValue() != 0) {
                throw new IllegalStateException("cannot send SIG" + signal + " to " + replicas);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot send SIG" + signal + " to " + replicas, exception);
        }
    }
}
