package dev.troth.testkit.fault;

import com.google.common.io.MoreFiles;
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
import org.jspecify.annotations.Nullable;

/** Injects faults into replicas that run on this host. Closing it undoes the fault in progress. Thread-safe. */
public final class FaultInjector implements AutoCloseable {
    private final Cluster cluster;
    private final ClusterMonitor monitor;
    private final List<ClusterReplica> paused = new ArrayList<>();
    private final List<ClusterReplica> killed = new ArrayList<>();
    private @Nullable Process throttler;
    private boolean erasesDisks;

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
                .map(index -> List.of(organization.replicas().get((index + fault.leaderOffset()) % statuses.size())))
                .orElseThrow(() -> new IllegalStateException(organization.id() + " has no leader for " + fault));
    }

    /** Returns whether an earlier fault still affects the organization of {@code fault}. */
    public boolean isRecovering(Fault fault) {
        return !monitor
                .fetchStatuses(cluster.getOrganizations()
                        .get(fault.organizationIndex())
                        .replicas())
                .stream()
                .allMatch(ReplicaStatus::getReady);
    }

    public synchronized void inject(Fault.Kind kind, List<ClusterReplica> targets) {
        switch (kind) {
            case KILL_LEADER, ERASE_DISK -> {
                killed.addAll(targets);
                erasesDisks = kind == Fault.Kind.ERASE_DISK;
                targets.forEach(replica -> getProcess(replica).destroyForcibly());
            }
            case TERMINATE -> {
                killed.addAll(targets);
                targets.forEach(replica -> getProcess(replica).destroy());
            }
            case FILL_DISK -> {
                killed.addAll(targets);
                runScript("for pid; do prlimit --pid $pid --fsize=0; done", targets);
            }
            case STARVE_CPU -> {
                throttler = startScript(
                        "while kill -s STOP $@; do sleep 0.09; kill -s CONT $@; kill -0 $PPID || exit; sleep 0.01; done",
                        targets);
                paused.addAll(targets);
            }
            case PAUSE_LEADER, PAUSE_ORGANIZATION -> {
                runScript("kill -s STOP $@", targets);
                paused.addAll(targets);
            }
        }
    }

    /** Resumes the paused replicas and restarts the killed ones, without waiting for them to become ready. */
    public synchronized void recover() {
        if (throttler != null) {
            throttler.destroyForcibly().onExit().join();
            throttler = null;
        }
        if (!paused.isEmpty()) {
            runScript("kill -s CONT $@", paused);
            paused.clear();
        }
        if (!killed.isEmpty()) {
            killed.forEach(ClusterReplica::kill);
            if (erasesDisks) {
                killed.forEach(FaultInjector::eraseDisk);
                erasesDisks = false;
            }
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

    private static void eraseDisk(ClusterReplica replica) {
        try {
            MoreFiles.deleteRecursively(replica.getDataDirectory());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot erase the data of " + replica, exception);
        }
    }

    private static void runScript(String script, List<ClusterReplica> replicas) {
        if (startScript(script, replicas).onExit().join().exitValue() != 0) {
            throw new IllegalStateException("'" + script + "' failed for " + replicas);
        }
    }

    /** The JDK can send only SIGTERM and SIGKILL. The script's arguments are the process IDs. */
    private static Process startScript(String script, List<ClusterReplica> replicas) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
        replicas.forEach(
                replica -> command.add(Long.toString(getProcess(replica).pid())));
        try {
            return new ProcessBuilder(command).start();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot run '" + script + "' for " + replicas, exception);
        }
    }
}
