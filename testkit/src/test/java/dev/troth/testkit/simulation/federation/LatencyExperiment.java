package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.node.replication.LogOptions;
import dev.troth.proto.Escrow;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedResource;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Measures the steady workload in virtual time, with round trips of 2 ms inside an organization and 40 ms between them.
 * Tasks take no time, so it shows hops and waits, and counts what costs CPU.
 *
 * <p>Arguments: {@code ORGANIZATION_COUNT REPLICA_COUNTS PLEDGES_PER_SECOND SEED}, such as {@code 12 3,4,5 1112 1}.
 * The system property {@code seconds} is the length of the load.
 */
public final class LatencyExperiment {
    private static final Duration SETUP = Duration.ofSeconds(4);
    private static final Duration MEASURED = Duration.ofSeconds(Long.getLong("seconds", 6));
    private static final long WINDOW_MILLIS = 900_000;

    private final RunContext context;
    private final Simulation simulation;
    private final List<SimulatedOrganization> organizations = new ArrayList<>();
    private final Map<String, Long> deadlineNanosByRound = new HashMap<>();
    private final Map<String, Set<SimulatedOrganization>> participantsByRound = new HashMap<>();
    private final Map<String, Long> effectNanosByRound = new HashMap<>();
    private final Map<String, Long> decisionNanosByRound = new HashMap<>();
    private final List<Long> acknowledgementNanos = new ArrayList<>();
    /** Before this time, a home may not have measured its round trips. */
    private long warmNanos;

    private long groupFrameCount;
    private long peerFrameCount;

    private LatencyExperiment(long seed) {
        context = new RunContext(seed, Profile.PRODUCTION, _ -> {});
        simulation = context.getSimulation();
    }

    public static void main(String[] arguments) {
        long seed = Long.parseLong(arguments[3]);
        var experiment = new LatencyExperiment(seed);
        experiment.startFederation(Integer.parseInt(arguments[0]), List.of(arguments[1].split(",")));
        System.out.println(
                String.join(" ", arguments) + ": " + experiment.runWorkload(Integer.parseInt(arguments[2]), seed));
    }

    private void startFederation(int organizationCount, List<String> replicaCounts) {
        simulation.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(20));
        var monitor = new BlockMonitor(context);
        var federation = new SimulatedFederation(context, monitor);
        for (int index = 0; index < organizationCount; index++) {
            int replicaCount = Integer.parseInt(replicaCounts.get(index % replicaCounts.size()));
            organizations.add(new SimulatedOrganization(
                    context, "org-" + (index + 1), replicaCount, monitor, List.of(LogOptions.DEFAULT)));
            federation.listOrganization(organizations.getLast().getDescription());
        }
        for (SimulatedOrganization organization : organizations) {
            federation.startOrganization(organization);
            organization.getMachines().forEach(machine -> machine.setClockOffset(Duration.ZERO));
        }
        simulation.runFor(Duration.ofSeconds(5));
        organizations.forEach(this::watchOutcomes);
    }

    private String runWorkload(int pledgesPerSecond, long seed) {
        List<String> ids =
                organizations.stream().map(SimulatedOrganization::getId).toList();
        var workload = Workloads.createSteady(
                new Traffic(ids, pledgesPerSecond, 40, Duration.ZERO, Duration.ZERO, true, seed), MEASURED);
        workload.resources().forEach(this::createResource);
        List<String> roundIds = IntStream.range(0, workload.rounds().size())
                .mapToObj(index -> openRound("r" + index, workload.rounds().get(index)))
                .toList();
        simulation.runFor(SETUP);
        for (int index = 0; index < workload.pledges().size(); index++) {
            PlannedPledge pledge = workload.pledges().get(index);
            schedulePledge(
                    "p" + index,
                    pledge,
                    roundIds.get(pledge.roundIndex()),
                    workload.resources().get(pledge.resourceIndex()));
        }
        simulation.getNetwork().setFrameInterceptor((sender, receiver, frame) -> {
            if (sender.getOrganizationId().equals(receiver.getOrganizationId())) {
                groupFrameCount++;
            } else {
                peerFrameCount++;
            }
            return List.of(frame);
        });
        warmNanos = simulation.getElapsedNanos() + Duration.ofSeconds(2).toNanos();
        long initialBlockCount = countBlocks();
        simulation.runFor(MEASURED.plusSeconds(4));
        double pledgeCount = acknowledgementNanos.size();
        return "acknowledgement %s ms, decision %s ms, effect %s ms; a pledge: %.2f blocks, %.1f group frames, %.2f peer frames"
                .formatted(
                        describePercentiles(acknowledgementNanos),
                        describePercentiles(List.copyOf(decisionNanosByRound.values())),
                        describePercentiles(List.copyOf(effectNanosByRound.values())),
                        (countBlocks() - initialBlockCount) / pledgeCount,
                        groupFrameCount / pledgeCount,
                        peerFrameCount / pledgeCount);
    }

    private void watchOutcomes(SimulatedOrganization organization) {
        var stream = new RecordingStream<OutcomeBatch>(
                batch -> batch.getOutcomesList().forEach(outcome -> recordOutcome(organization, outcome)));
        organization.getReplicas().getFirst().execute(service -> {
            var _ = stream.open(
                    output -> service.watchOutcomes(ADMIN, WatchOutcomesRequest.getDefaultInstance(), output));
        });
    }

    private void recordOutcome(SimulatedOrganization organization, RoundOutcome outcome) {
        String roundId = outcome.getRoundId();
        if (participantsByRound.getOrDefault(roundId, Set.of()).contains(organization)
                && deadlineNanosByRound.get(roundId) >= warmNanos) {
            long effectNanos = simulation.getElapsedNanos() - deadlineNanosByRound.get(roundId);
            long sinceDecisionMillis =
                    simulation.getWallMillis() - outcome.getSummary().getDecidedAtMillis();
            effectNanosByRound.put(roundId, effectNanos);
            decisionNanosByRound.put(roundId, (effectNanos / 1_000_000 - sinceDecisionMillis) * 1_000_000);
        }
    }

    private void createResource(PlannedResource resource) {
        var request = PutResourceRequest.newBuilder()
                .setName(resource.name())
                .setTerms(ResourceTerms.newBuilder().setCapacityKw(resource.capacityKw()))
                .build();
        organizations
                .get(resource.organizationIndex())
                .callUntilAccepted(service -> service.putResource(ADMIN, request), _ -> {});
    }

    private String openRound(String name, PlannedRound round) {
        Duration untilDeadline = SETUP.plusMillis(round.deadlineNanos() / 1_000_000);
        long windowMillis = simulation.getWallMillis() + (1 + round.windowIndex()) * WINDOW_MILLIS;
        var request = OpenRoundRequest.newBuilder()
                .setName(name)
                .setTerms(RoundTerms.newBuilder()
                        .setTargetKw(round.targetKw())
                        .setDeadlineMillis(simulation.getWallMillis() + untilDeadline.toMillis())
                        .setWindow(Window.newBuilder()
                                .setStartMillis(windowMillis)
                                .setEndMillis(windowMillis + WINDOW_MILLIS)))
                .build();
        SimulatedOrganization home = organizations.get(round.homeIndex());
        home.callUntilAccepted(service -> service.openRound(ADMIN, request), _ -> {});
        String roundId = Identifiers.join(home.getId(), name);
        deadlineNanosByRound.put(roundId, simulation.getElapsedNanos() + untilDeadline.toNanos());
        return roundId;
    }

    private void schedulePledge(String name, PlannedPledge pledge, String roundId, PlannedResource resource) {
        SimulatedOrganization owner = organizations.get(resource.organizationIndex());
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(name)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(Identifiers.join(owner.getId(), resource.name()))
                        .setKw(pledge.kw())
                        .setEscrow(pledge.shared() ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM))
                .build();
        long sendNanos = simulation.getElapsedNanos() + pledge.sendNanos();
        context.schedule(
                Duration.ofNanos(pledge.sendNanos()),
                () -> owner.call(
                        service -> service.submitPledge(ADMIN, request),
                        reply -> reply.ifSuccess(_ -> {
                            acknowledgementNanos.add(simulation.getElapsedNanos() - sendNanos);
                            participantsByRound
                                    .computeIfAbsent(roundId, _ -> new HashSet<>())
                                    .add(owner);
                        })));
    }

    private long countBlocks() {
        return organizations.stream()
                .mapToLong(SimulatedOrganization::getCertifiedHeight)
                .sum();
    }

    /** Returns p50, p90 and p99 in milliseconds. */
    private static String describePercentiles(List<Long> nanos) {
        List<Long> sorted = nanos.stream().sorted().toList();
        return "%.1f / %.1f / %.1f"
                .formatted(
                        sorted.get(sorted.size() / 2) / 1e6,
                        sorted.get(sorted.size() * 9 / 10) / 1e6,
                        sorted.get(sorted.size() * 99 / 100) / 1e6);
    }
}
