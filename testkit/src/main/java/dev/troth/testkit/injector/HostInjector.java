package dev.troth.testkit.injector;

import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterMonitor;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.proto.ReplicaStatus;
import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.fault.MachineFault;
import dev.troth.testkit.fault.ScheduledCell;
import dev.troth.testkit.load.RunClock;
import dev.troth.testkit.load.UsageMonitor;
import dev.troth.testkit.matrix.InjectorEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link FaultPlan} to the replicas of one host. It accepts no commands: the injectors of an organization read
 * the same statuses at the same time, and so choose the same target. They skip a cell unless every replica of its
 * organization is ready, so that an organization never has two faults.
 */
public final class HostInjector {
    /** The target is chosen this long before its fault, so that the lookup does not delay the fault. */
    private static final long LOOKUP_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long TRAFFIC_SAMPLE_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** More than the heartbeats of idle connections. */
    private static final long MIN_STREAM_BYTES_PER_SECOND = 10_000;

    private final Cluster cluster;
    private final ClusterMonitor monitor;
    private final RunClock clock;
    private final boolean stepsClock;
    private final List<ReplicaFaults> localReplicas = new ArrayList<>();

    /**
     * Prepares the host for link faults.
     *
     * @param launcher the {@code troth} command that restarts a replica
     * @param stepsClock whether clock faults may set this host's clock; otherwise they are skipped
     */
    public HostInjector(
            Cluster cluster, ClusterMonitor monitor, String host, Path launcher, Instant start, boolean stepsClock)
            throws IOException {
        this.cluster = cluster;
        this.monitor = monitor;
        this.clock = new RunClock(start);
        this.stepsClock = stepsClock;
        List<ClusterReplica> replicas = cluster.getReplicasOnHost(host);
        var shaper = new PacketShaper(InetAddress.getByName(host));
        for (ClusterReplica replica : replicas) {
            localReplicas.add(new ReplicaFaults(cluster, replica, launcher, shaper));
        }
    }

    /** Gives {@code log} an entry for each local replica and cell, and one more at the end, from several threads. */
    public void run(FaultPlan plan, Consumer<InjectorEntry> log) {
        localReplicas.stream()
                .map(faults -> CompletableFuture.runAsync(() -> runPlan(plan, faults, log), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void runPlan(FaultPlan plan, ReplicaFaults faults, Consumer<InjectorEntry> log) {
        ClusterReplica replica = faults.getReplica();
        ClusterOrganization organization = cluster.getOrganization(replica.getOrganizationId());
        clock.sleepUntil(0);
        monitor.fetchStatuses(organization.replicas()); // Opens the connections.
        for (int index = 0; index < plan.cells().size(); index++) {
            ScheduledCell scheduled = plan.cells().get(index);
            clock.sleepUntil(scheduled.startNanos() - LOOKUP_LEAD_NANOS);
            InjectorEntry entry = sampleReplica(replica, index);
            if (!replica.isRunning()) {
                faults.startReplica();
                entry = entry.withAction(InjectorEntry.Action.RESTARTED, "the replica had exited");
            } else if (cluster.getOrganizations()
                    .get(scheduled.organizationIndex())
                    .equals(organization)) {
                entry = runCell(scheduled, organization, faults, entry);
            }
            log.accept(entry);
        }
        clock.sleepUntil(plan.getEndNanos());
        log.accept(sampleReplica(replica, plan.cells().size()));
    }

    private InjectorEntry sampleReplica(ClusterReplica replica, int cellIndex) {
        return new InjectorEntry(
                cellIndex,
                replica.getOrganizationId(),
                replica.getId(),
                monitor.fetchStatuses(List.of(replica)).getFirst().getTerm(),
                replica.findProcess().map(UsageMonitor::readAnonymousMib).orElse(0L),
                InjectorEntry.Action.NONE,
                "",
                /* servedStream= */ false);
    }

    private InjectorEntry runCell(
            ScheduledCell scheduled, ClusterOrganization organization, ReplicaFaults faults, InjectorEntry entry) {
        List<ReplicaStatus> statuses = monitor.fetchStatuses(organization.replicas());
        String obstacle = describeObstacle(scheduled, statuses);
        if (obstacle != null) {
            return entry.withAction(InjectorEntry.Action.SKIPPED, obstacle);
        }
        if (!chooseTarget(scheduled.cell().target(), statuses).equals(entry.replicaId())) {
            return entry;
        }
        try {
            long servedBytesPerSecond = measureServedRate(faults, scheduled.startNanos() - TRAFFIC_SAMPLE_LEAD_NANOS);
            clock.sleepUntil(scheduled.startNanos());
            Runnable endFault = faults.inject(scheduled.cell().fault());
            clock.sleepUntil(scheduled.endNanos());
            endFault.run();
            return entry.withInjection(servedBytesPerSecond >= MIN_STREAM_BYTES_PER_SECOND);
        } catch (IllegalStateException failure) {
            return entry.withAction(InjectorEntry.Action.FAILED, failure.toString());
        }
    }

    private long measureServedRate(ReplicaFaults faults, long endNanos) {
        long startNanos = clock.getNanos();
        long initialBytes = faults.countServedBytes();
        long elapsedNanos = clock.sleepUntil(endNanos) - startNanos;
        return Math.round(1e9 * (faults.countServedBytes() - initialBytes) / elapsedNanos);
    }

    private @Nullable String describeObstacle(ScheduledCell scheduled, List<ReplicaStatus> statuses) {
        MachineFault.Kind kind = scheduled.cell().fault().kind();
        if (!stepsClock && (kind == MachineFault.Kind.CLOCK_AHEAD || kind == MachineFault.Kind.CLOCK_BEHIND)) {
            return "the injector may not step the host's clock";
        }
        for (ReplicaStatus status : statuses) {
            if (!status.getReady()) {
                return status.getReplicaId() + " is not ready: " + status.getWaitReason();
            }
            if (status.getLeaderId().isEmpty()
                    || !status.getLeaderId().equals(statuses.getFirst().getLeaderId())) {
                return "the replicas do not agree on a leader";
            }
        }
        return clock.getNanos() > scheduled.startNanos() - TRAFFIC_SAMPLE_LEAD_NANOS
                ? "the statuses arrived too late"
                : null;
    }

    /** No status names a stream's source. Peers try the replicas in order, so it is most often the first follower. */
    private static String chooseTarget(Cell.Target target, List<ReplicaStatus> statuses) {
        String leaderId = statuses.getFirst().getLeaderId();
        List<String> followerIds = statuses.stream()
                .map(ReplicaStatus::getReplicaId)
                .filter(id -> !id.equals(leaderId))
                .toList();
        return switch (target) {
            case LEADER -> leaderId;
            case FOLLOWER -> followerIds.getLast();
            case SOURCE -> followerIds.getFirst();
        };
    }
}
