package dev.troth.testkit.simulation.federation;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.node.replication.LogOptions;
import dev.troth.testkit.fault.Cell;
import dev.troth.testkit.fault.FaultPlan;
import dev.troth.testkit.fault.MachineFault;
import dev.troth.testkit.fault.MachineFault.Scope;
import dev.troth.testkit.fault.ScheduledCell;
import dev.troth.testkit.matrix.CellResult;
import dev.troth.testkit.matrix.MatrixAnalysis;
import dev.troth.testkit.simulation.LinkImpairment;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.workload.MatrixWorkload;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One cell of the fault matrix in a new federation of three organizations, of which the first has the fault. Round
 * trips take 2 ms inside an organization and 40 ms between them.
 */
public final class MatrixScenario {
    public static final int DEFAULT_PLEDGES_PER_SECOND = 556;

    /** A narrow link's bandwidth is defined for this rate, and scales with the simulated one. */
    private static final int REFERENCE_PLEDGES_PER_SECOND = 5_560;

    private static final int MEAN_ROUND_SIZE = 10;
    private static final FaultPlan.Timing TIMING = new FaultPlan.Timing(
            Duration.ofSeconds(4), Duration.ofSeconds(3), Duration.ofSeconds(3), Duration.ofSeconds(5));
    private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(60);
    private static final long IDLE_MILLIS = 1_500;

    private final RunContext context;
    private final BlockMonitor monitor;
    private final SimulatedFederation federation;
    private final Map<SimulatedMachine, Long> peerBytesBySender = new HashMap<>();

    private MatrixScenario(RunContext context) {
        this.context = context;
        this.monitor = new BlockMonitor(context);
        this.federation = new SimulatedFederation(context, monitor);
    }

    /**
     * Runs {@code cell}, and gives {@code timeline} one line for each fault and restart.
     *
     * @throws SimulationFailure if the federation does not recover or the history checker fails
     */
    public static CellResult run(Cell cell, int pledgesPerSecond, long seed, Consumer<String> timeline) {
        return new MatrixScenario(new RunContext(seed, Profile.PRODUCTION, timeline))
                .runCell(cell, pledgesPerSecond, seed);
    }

    private CellResult runCell(Cell cell, int pledgesPerSecond, long seed) {
        List<Integer> groupSizes = List.of(cell.groupSize(), 3, 3);
        startFederation(groupSizes);
        List<SimulatedOrganization> organizations = federation.getOrganizations();
        FaultPlan plan = FaultPlan.create(List.of(cell), groupSizes, TIMING);
        ScheduledCell scheduled = plan.cells().getFirst();
        Workload workload = MatrixWorkload.create(
                new Traffic(
                        organizations.stream().map(SimulatedOrganization::getId).toList(),
                        pledgesPerSecond,
                        MEAN_ROUND_SIZE,
                        TIMING.warmup(),
                        Duration.ZERO,
                        /* grid= */ true,
                        seed),
                plan);
        var traffic = new MatrixTraffic(context, workload, organizations);
        traffic.start();
        countPeerBytes();
        traffic.runUntil(scheduled.startNanos());

        long initialTermSum = sumTerms();
        SimulatedReplica target = findTarget(cell.target());
        context.recordStep("fault.begin", cell + " on " + target);
        Runnable endFault = new MatrixFaults(
                        context.getSimulation(),
                        target,
                        listRemoteMachines(target, cell.fault().scope(), traffic.getClientMachine(0)),
                        () -> LinkImpairment.createBottleneck(
                                MachineFault.NARROW_BITS_PER_SECOND / REFERENCE_PLEDGES_PER_SECOND * pledgesPerSecond,
                                TIMING.faultDuration(),
                                context.getSimulation()))
                .inject(cell.fault().kind());
        traffic.runUntil(scheduled.endNanos());
        context.recordStep("fault.end", cell);
        endFault.run();
        traffic.runUntil(workload.getLastDeadlineNanos());

        context.runUntilClear(() -> describeUnfinishedWork(traffic), LIVENESS_TIMEOUT);
        checkHistory(traffic.getHistory());
        return new MatrixAnalysis(plan, workload, traffic)
                .measureCell(scheduled)
                .withElectionCount(sumTerms() - initialTermSum);
    }

    private void startFederation(List<Integer> groupSizes) {
        context.getSimulation().getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(20));
        context.getSimulation().getNetwork().disableLatencyOutliers();
        groupSizes.forEach(size -> federation.createOrganization(size, List.of(LogOptions.DEFAULT)));
        federation.getOrganizations().forEach(federation::startOrganization);
        federation.getReplicas().forEach(replica -> replica.getMachine().setClockOffset(Duration.ZERO));
        context.runUntilClear(federation::describeUnreadyReplicas, LIVENESS_TIMEOUT);
    }

    private void countPeerBytes() {
        context.getSimulation().getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            if (!sender.getOrganizationId().equals(receiver.getOrganizationId())) {
                peerBytesBySender.merge(sender, (long) frame.size(), Long::sum);
            }
            return List.of(frame);
        });
    }

    private SimulatedReplica findTarget(Cell.Target target) {
        SimulatedOrganization organization = federation.getOrganizations().getFirst();
        SimulatedReplica leader = organization.findLeader();
        List<SimulatedReplica> followers = organization.getReplicas().stream()
                .filter(replica -> !replica.equals(leader))
                .sorted(Comparator.comparingLong(replica -> peerBytesBySender.getOrDefault(replica.getMachine(), 0L)))
                .toList();
        return switch (target) {
            case LEADER -> leader;
            case FOLLOWER -> followers.getFirst();
            case SOURCE -> followers.getLast();
        };
    }

    private List<SimulatedMachine> listRemoteMachines(SimulatedReplica target, Scope scope, SimulatedMachine client) {
        String organizationId = target.getMachine().getOrganizationId();
        return Stream.concat(
                        federation.getReplicas().stream()
                                .filter(replica -> !replica.equals(target))
                                .map(SimulatedReplica::getMachine)
                                .filter(machine -> scope.includes(
                                        machine.getOrganizationId().equals(organizationId)
                                                ? Scope.GROUP
                                                : Scope.PEERS)),
                        Stream.of(client).filter(_ -> scope.includes(Scope.CLIENTS)))
                .toList();
    }

    private long sumTerms() {
        return federation.getOrganizations().stream()
                .mapToLong(organization -> organization.getReplicas().stream()
                        .mapToLong(replica -> replica.getStatus().getTerm())
                        .max()
                        .orElseThrow())
                .sum();
    }

    private @Nullable String describeUnfinishedWork(MatrixTraffic traffic) {
        if (traffic.countUnansweredPledges() > 0) {
            return traffic.countUnansweredPledges() + " pledges are unanswered";
        }
        if (!monitor.getUnsettledRoundIds().isEmpty()) {
            return "rounds are not settled: " + monitor.getUnsettledRoundIds();
        }
        return monitor.getIdleMillis() < IDLE_MILLIS
                ? "the federation still produces blocks"
                : federation.describeUnreadyReplicas();
    }

    private void checkHistory(History history) {
        var logs = new FinalLogs(context, federation, monitor);
        context.runUntilClear(logs::readMissingBlocks, LIVENESS_TIMEOUT);
        CheckReport report = new HistoryChecker(federation.getFile())
                .withSettledBy(context.getSimulation().getWallMillis())
                .check(history, logs.listLogs());
        if (!report.isCorrect()) {
            throw context.createFailure(report.toString());
        }
    }
}
