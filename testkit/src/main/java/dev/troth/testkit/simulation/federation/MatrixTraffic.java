package dev.troth.testkit.simulation.federation;

import dev.troth.checker.history.History;
import dev.troth.checker.history.Observation;
import dev.troth.proto.ApiError;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.OutcomeBatch;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.WatchOutcomesRequest;
import dev.troth.testkit.load.RequestFactory;
import dev.troth.testkit.load.RunRecord;
import dev.troth.testkit.simulation.Identities;
import dev.troth.testkit.simulation.SimulatedMachine;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Sends a generated workload to a simulated federation, and records the replies and outcomes. */
final class MatrixTraffic implements RunRecord {
    private static final Duration SETUP_TIME = Duration.ofSeconds(2);
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
    private static final int CLIENTS_PER_ORGANIZATION = 3;

    private record Answer(long nanos, PledgeStatus status, ErrorCode errorCode) {}

    private record OutcomeKey(String roundId, int organizationIndex) {}

    private final Simulation simulation;
    private final Workload workload;
    private final List<SimulatedOrganization> organizations;
    private final List<SimulatedMachine> clientMachines = new ArrayList<>();
    private final List<MatrixClient> clients = new ArrayList<>();
    private final RequestFactory requests;
    private final History history = new History();
    private final Map<Integer, Answer> answersByPledge = new HashMap<>();
    private final Map<OutcomeKey, Long> appliedNanos = new HashMap<>();
    private final long originNanos;

    MatrixTraffic(RunContext context, Workload workload, List<SimulatedOrganization> organizations) {
        this.simulation = context.getSimulation();
        this.workload = workload;
        this.organizations = organizations;
        organizations.forEach(this::createClients);
        this.requests = new RequestFactory(
                workload,
                organizations.stream().map(SimulatedOrganization::getId).toList(),
                simulation.getWallMillis(),
                Duration.ofHours(1));
        this.originNanos = simulation.getElapsedNanos() + SETUP_TIME.toNanos();
    }

    /** Creates the resources and the rounds, schedules the pledges, and returns at the workload's time 0. */
    void start() {
        for (int index = 0; index < workload.resources().size(); index++) {
            PutResourceRequest request = requests.createResourceRequest(index);
            organizations
                    .get(workload.resources().get(index).organizationIndex())
                    .callUntilAccepted(service -> service.putResource(Identities.ADMIN, request), _ -> {});
        }
        for (int index = 0; index < workload.rounds().size(); index++) {
            OpenRoundRequest request =
                    requests.createRoundRequest(index, simulation.getWallMillis() + SETUP_TIME.toMillis());
            organizations
                    .get(workload.rounds().get(index).homeIndex())
                    .callUntilAccepted(
                            service -> service.openRound(Identities.ADMIN, request),
                            round -> history.record(new Observation.RoundOpened(round.getId(), request.getTerms())));
        }
        IntStream.range(0, organizations.size())
                .forEach(index ->
                        organizations.get(index).getReplicas().forEach(replica -> watchOutcomes(index, replica)));
        runUntil(0);
        IntStream.range(0, workload.pledges().size())
                .forEach(index -> simulation.schedule(
                        Duration.ofNanos(workload.pledges().get(index).sendNanos()), () -> submitPledge(index)));
    }

    /** Runs the simulation until the workload's time {@code nanos}. */
    void runUntil(long nanos) {
        simulation.runFor(Duration.ofNanos(nanos - getNanos()));
    }

    SimulatedMachine getClientMachine(int organizationIndex) {
        return clientMachines.get(organizationIndex);
    }

    History getHistory() {
        return history;
    }

    int countUnansweredPledges() {
        return workload.pledges().size() - answersByPledge.size();
    }

    @Override
    public long getReplyNanos(int pledgeIndex) {
        return getAnswer(pledgeIndex).nanos();
    }

    @Override
    public boolean isAccepted(int pledgeIndex) {
        return getAnswer(pledgeIndex).status() == PledgeStatus.PLEDGE_STATUS_ACCEPTED;
    }

    @Override
    public ErrorCode getErrorCode(int pledgeIndex) {
        return getAnswer(pledgeIndex).errorCode();
    }

    @Override
    public long getAppliedNanos(int roundIndex, int organizationIndex) {
        return appliedNanos.getOrDefault(
                new OutcomeKey(requests.getRoundIds().get(roundIndex), organizationIndex), getNanos());
    }

    /** As in the benchmark, an organization's clients share a machine and prefer different replicas. */
    private void createClients(SimulatedOrganization organization) {
        SimulatedMachine machine =
                simulation.addMachine(organization.getId(), "client", "client." + organization.getId());
        clientMachines.add(machine);
        for (int index = 0; index < CLIENTS_PER_ORGANIZATION; index++) {
            List<SimulatedReplica> replicas = new ArrayList<>(organization.getReplicas());
            Collections.rotate(replicas, -index);
            clients.add(new MatrixClient(simulation, machine, replicas));
        }
    }

    /** An outcome counts when the first replica reports it, because only a certified one is reported. */
    private void watchOutcomes(int organizationIndex, SimulatedReplica replica) {
        var stream = new RecordingStream<OutcomeBatch>(batch -> batch.getOutcomesList()
                .forEach(outcome ->
                        appliedNanos.putIfAbsent(new OutcomeKey(outcome.getRoundId(), organizationIndex), getNanos())));
        replica.call(
                service -> stream.open(output ->
                        service.watchOutcomes(Identities.ADMIN, WatchOutcomesRequest.getDefaultInstance(), output)),
                _ -> simulation.schedule(RECONNECT_DELAY, () -> watchOutcomes(organizationIndex, replica)));
    }

    private MatrixClient getClient(int organizationIndex, int key) {
        return clients.get(organizationIndex * CLIENTS_PER_ORGANIZATION + key % CLIENTS_PER_ORGANIZATION);
    }

    private void submitPledge(int pledgeIndex) {
        PlannedPledge planned = workload.pledges().get(pledgeIndex);
        int organizationIndex = workload.getOrganizationIndex(planned);
        String organizationId = organizations.get(organizationIndex).getId();
        SubmitPledgeRequest request = requests.createPledgeRequest(pledgeIndex);
        getClient(organizationIndex, planned.resourceIndex()).submitPledge(request, reply -> {
            Observation.PledgeReply observed = switch (reply) {
                case Reply.Success(Pledge pledge) -> Observation.PledgeReply.of(organizationId, request, pledge);
                case Reply.Failure(ApiError error) -> Observation.PledgeReply.of(organizationId, request, error);
            };
            history.record(observed);
            answersByPledge.put(pledgeIndex, new Answer(getNanos(), observed.status(), observed.errorCode()));
        });
    }

    private Answer getAnswer(int pledgeIndex) {
        return Objects.requireNonNull(answersByPledge.get(pledgeIndex));
    }

    private long getNanos() {
        return simulation.getElapsedNanos() - originNanos;
    }
}
