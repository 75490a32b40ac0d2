package dev.troth.testkit.growth;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.proto.Caller;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Role;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.testkit.load.RequestFactory;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.workload.GrowthWorkload;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs steady traffic through one simulated federation on the calling thread, and checks its history. */
public final class GrowthRun {
    /** Longer than the longest delay of a message that is not urgent. */
    private static final Duration IDLE_TIME = Duration.ofMillis(1_100);
    /** Keeps the set-up's requests below a replica's limit on requests in flight. */
    private static final int SETUP_BATCH_SIZE = 20_000;

    private final FederationSize size;
    private final Simulation simulation;
    private final GrowthFederation federation;
    private final List<String> organizationIds;
    private final Workload workload;
    private final RequestFactory requests;
    private final History history = new History();
    private int acceptedCount;

    /**
     * What one run measured. Everything but the CPU times is a function of the size and the seed.
     *
     * @param acceptedCount of {@code pledgeCount}, which includes the warm-up
     */
    public record Result(
            FederationSize size,
            Map<Cost, Double> costsPerPledge,
            int pledgeCount,
            int acceptedCount,
            CheckReport check) {
        public double getCostPerPledge(Cost cost) {
            return costsPerPledge.getOrDefault(cost, 0.0);
        }
    }

    private GrowthRun(FederationSize size, Duration duration, long seed) {
        this.size = size;
        this.simulation = new Simulation(seed);
        this.federation = new GrowthFederation(simulation, size.organizationCount());
        this.organizationIds = federation.getOrganizationIds();
        this.workload =
                GrowthWorkload.create(organizationIds, size.agentCount(), size.pledgesPerSecond(), duration, seed);
        this.requests = new RequestFactory(workload, organizationIds, simulation.getWallMillis(), Duration.ofHours(1));
    }

    /** Measures {@code duration} of virtual time. */
    public static Result run(FederationSize size, Duration duration, long seed, Consumer<String> progress) {
        progress.accept("starting replicas");
        var run = new GrowthRun(size, duration, seed);
        progress.accept("creating resources and open rounds");
        run.createResources();
        run.openLongLivedRounds();
        progress.accept("warming up");
        run.scheduleTraffic();
        run.simulation.runFor(GrowthWorkload.ROUND_LIFETIME.plusNanos(run.workload.measureStartNanos()));
        progress.accept("measuring");
        Map<Cost, Double> costs = run.measureCostsPerPledge(duration);
        progress.accept("draining; unchecked costs per pledge: " + costs);
        run.simulation.runFor(GrowthWorkload.ROUND_LIFETIME);
        run.federation.runUntilAnswered();
        run.federation.runUntilIdle(IDLE_TIME);
        progress.accept("checking the history");
        CheckReport check = new HistoryChecker(run.federation.getFile())
                .withSettledBy(run.simulation.getWallMillis())
                .check(run.history, run.federation.listLogs());
        progress.accept(check.toString());
        return new Result(size, costs, run.workload.pledges().size(), run.acceptedCount, check);
    }

    private void createResources() {
        for (int index = 0; index < workload.resources().size(); index++) {
            PutResourceRequest request = requests.createResourceRequest(index);
            federation.call(
                    workload.resources().get(index).organizationIndex(),
                    service -> service.putResource(ADMIN, request),
                    _ -> {});
        }
        federation.runUntilAnswered();
    }

    /**
     * These rounds are announced only to the busiest organization, whose replicas therefore hold all of them. One heap
     * cannot hold a copy for every replica.
     */
    private void openLongLivedRounds() {
        for (int index = 0; index < size.openRoundCount(); index++) {
            OpenRoundRequest.Builder request = requests.createLongLivedRoundRequest(index).toBuilder();
            request.getTermsBuilder().addAudience(organizationIds.getFirst());
            openRound(index % size.organizationCount(), request.build());
            if ((index + 1) % SETUP_BATCH_SIZE == 0) {
                federation.runUntilAnswered();
            }
        }
        federation.runUntilAnswered();
    }

    /** The workload's time 0 is one round lifetime from now. */
    private void scheduleTraffic() {
        long startMillis = simulation.getWallMillis() + GrowthWorkload.ROUND_LIFETIME.toMillis();
        for (int index = 0; index < workload.rounds().size(); index++) {
            PlannedRound round = workload.rounds().get(index);
            OpenRoundRequest request = requests.createRoundRequest(index, startMillis);
            simulation.schedule(Duration.ofNanos(round.deadlineNanos()), () -> openRound(round.homeIndex(), request));
        }
        for (int index = 0; index < workload.pledges().size(); index++) {
            PlannedPledge pledge = workload.pledges().get(index);
            SubmitPledgeRequest request = requests.createPledgeRequest(index);
            simulation.schedule(
                    GrowthWorkload.ROUND_LIFETIME.plusNanos(pledge.sendNanos()), () -> submitPledge(pledge, request));
        }
    }

    private void openRound(int homeIndex, OpenRoundRequest request) {
        federation.call(
                homeIndex,
                service -> service.openRound(ADMIN, request),
                round -> history.record(new Observation.RoundOpened(round.getId(), request.getTerms())));
    }

    private void submitPledge(PlannedPledge pledge, SubmitPledgeRequest request) {
        int organizationIndex = workload.getOrganizationIndex(pledge);
        String agentName = requests.getAgentName(pledge.resourceIndex());
        Caller agent = Caller.newBuilder()
                .setTokenName(agentName)
                .setSubject(agentName)
                .setRole(Role.ROLE_AGENT)
                .build();
        String organizationId = organizationIds.get(organizationIndex);
        federation.call(
                organizationIndex,
                service -> service.submitPledge(agent, request),
                reply -> {
                    history.record(Observation.PledgeReply.of(organizationId, request, reply));
                    if (reply.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED) {
                        acceptedCount++;
                    }
                },
                refusal -> history.record(Observation.PledgeReply.of(organizationId, request, refusal)));
    }

    private Map<Cost, Double> measureCostsPerPledge(Duration duration) {
        long pledgeCount = workload.pledges().stream()
                .filter(pledge -> pledge.sendNanos() >= workload.measureStartNanos())
                .count();
        Map<Cost, Double> costs = new EnumMap<>(CostMeter.measureCosts(simulation, federation, duration));
        costs.replaceAll((_, total) -> total / pledgeCount);
        return costs;
    }
}
