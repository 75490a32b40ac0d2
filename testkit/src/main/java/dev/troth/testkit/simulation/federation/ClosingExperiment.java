package dev.troth.testkit.simulation.federation;

import static dev.troth.testkit.simulation.Identities.ADMIN;

import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Disposition;
import dev.troth.proto.Escrow;
import dev.troth.proto.Event;
import dev.troth.proto.Federation;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundDecided;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.Simulation;
import dev.troth.testkit.workload.PlannedPledge;
import dev.troth.testkit.workload.PlannedResource;
import dev.troth.testkit.workload.PlannedRound;
import dev.troth.testkit.workload.Traffic;
import dev.troth.testkit.workload.Workloads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures closing in the simulation, with 8 organizations of 3 replicas that are 40 ms apart.
 *
 * <p>Arguments: {@code SEED contended PERCENT}, {@code SEED adjacent 0|1|2}, or {@code SEED steady after|before|none
 * healthy|partitions firm|mixed}.
 */
public final class ClosingExperiment {
    private static final int ORGANIZATION_COUNT = 8;
    private static final long MILLISECOND = 1_000_000;
    private static final long WINDOW_MILLIS = 900_000;
    private static final long COMMON_DEADLINE_NANOS = 3_000 * MILLISECOND;
    /** An organization that applies an outcome later than this after the decision counts as unreachable. */
    private static final long MAX_REACHABLE_DELAY_MILLIS = 500;

    private static final class RoundFacts {
        final List<String> ownerIds = new ArrayList<>();
        final List<Long> pledgedKw = new ArrayList<>();
        final Map<String, Long> appliedMillis = new HashMap<>();
        RoundDecided decision = RoundDecided.getDefaultInstance();
    }

    private final RunContext context;
    private final Simulation simulation;
    private final SplittableRandom random;
    private final BlockMonitor monitor;
    private final List<SimulatedOrganization> organizations = new ArrayList<>();
    private final List<PlannedResource> resources = new ArrayList<>();
    private final List<PlannedRound> rounds = new ArrayList<>();
    private final List<PlannedPledge> pledges = new ArrayList<>();
    private final Map<String, RoundFacts> factsByRound = new HashMap<>();
    private long startMillis;
    private int parkedCount;
    private int recallCount;

    private ClosingExperiment(long seed) {
        context = new RunContext(seed, _ -> {});
        simulation = context.getSimulation();
        random = new SplittableRandom(seed);
        monitor = new BlockMonitor(context);
        monitor.setEventObserver(this::observeEvent);
    }

    public static void main(String[] arguments) {
        long seed = Long.parseLong(arguments[0]);
        var experiment = new ClosingExperiment(seed);
        experiment.startFederation();
        switch (arguments[1]) {
            case "contended" -> experiment.planContended(Integer.parseInt(arguments[2]));
            case "adjacent" -> experiment.planAdjacent(Integer.parseInt(arguments[2]));
            default -> experiment.planSteady(seed, arguments[4].equals("mixed"));
        }
        boolean steady = arguments[1].equals("steady");
        experiment.runPlan(steady ? arguments[2] : "after", steady && arguments[3].equals("partitions"));
        System.out.println(String.join(" ", arguments) + ": " + experiment.describeResults());
        System.exit(0);
    }

    private void startFederation() {
        simulation.getNetwork().setLatency(Duration.ofNanos(250_000), Duration.ofMillis(20));
        Federation.Builder file = Federation.newBuilder().setId(SimulatedFederation.ID);
        for (int number = 1; number <= ORGANIZATION_COUNT; number++) {
            var organization = new SimulatedOrganization(context, "org-" + number, 3, monitor);
            organization.setMinBlockInterval(Duration.ofMillis(5));
            organizations.add(organization);
            file.addOrganizations(organization.getDescription());
        }
        for (SimulatedOrganization organization : organizations) {
            organization
                    .getKeySet()
                    .getMembersList()
                    .forEach(member -> organization
                            .startReplica(member, file.build())
                            .getMachine()
                            .setClockOffset(Duration.ZERO));
        }
        simulation.runFor(Duration.ofSeconds(5));
    }

    /** 300 rounds of 40 shared pledges. A contended resource is offered to about 30 rounds, and any other to one. */
    private void planContended(int contendedPercent) {
        int contendedPerRound = 40 * contendedPercent / 100;
        List<Integer> contended = new ArrayList<>();
        while (contended.size() < 10 * contendedPerRound) {
            contended.add(addResource(100));
        }
        for (int index = 0; index < 300; index++) {
            addRound(random.nextInt(ORGANIZATION_COUNT), 0, 3_200);
            Collections.shuffle(contended, random);
            contended.subList(0, contendedPerRound).forEach(resource -> addPledge(resource, true));
            addPledge(addResource(4_000), 100 * (40 - contendedPerRound), false);
        }
    }

    /** One home opens 96 rounds in the order of their names. Each shares a resource with the next. */
    private void planAdjacent(int neededSharedCount) {
        int previous = addResource(100);
        for (int index = 0; index < 96; index++) {
            int next = addResource(100);
            addRound(0, 0, 100 + 100 * neededSharedCount);
            addPledge(previous, true);
            addPledge(next, true);
            addPledge(addResource(100), false);
            previous = next;
        }
    }

    private void planSteady(long seed, boolean withShared) {
        List<String> ids =
                organizations.stream().map(SimulatedOrganization::getId).toList();
        var workload = Workloads.createSteady(
                new Traffic(ids, 1_112, 40, Duration.ZERO, Duration.ZERO, true, seed), Duration.ofSeconds(40));
        resources.addAll(workload.resources());
        rounds.addAll(workload.rounds());
        workload.pledges()
                .forEach(pledge -> pledges.add(new PlannedPledge(
                        pledge.sendNanos(),
                        pledge.roundIndex(),
                        pledge.resourceIndex(),
                        pledge.kw(),
                        pledge.shared() && withShared,
                        pledge.neighborIndex())));
    }

    private int addResource(long capacityKw) {
        resources.add(new PlannedResource(
                random.nextInt(ORGANIZATION_COUNT), "res" + resources.size(), "", capacityKw, new TreeMap<>()));
        return resources.size() - 1;
    }

    private void addRound(int homeIndex, int windowIndex, long targetKw) {
        rounds.add(
                new PlannedRound(homeIndex, COMMON_DEADLINE_NANOS, windowIndex, targetKw, PlannedRound.Group.ALIGNED));
    }

    private void addPledge(int resourceIndex, boolean shared) {
        addPledge(resourceIndex, 100, shared);
    }

    private void addPledge(int resourceIndex, int kw, boolean shared) {
        if (kw > 0) {
            pledges.add(new PlannedPledge(
                    random.nextLong(1_000 * MILLISECOND),
                    rounds.size() - 1,
                    resourceIndex,
                    kw,
                    shared,
                    PlannedPledge.NO_NEIGHBOR));
        }
    }

    private void runPlan(String confirmation, boolean withPartitions) {
        startMillis = simulation.getWallMillis() + 4_000;
        for (PlannedResource resource : resources) {
            var request = PutResourceRequest.newBuilder()
                    .setName(resource.name())
                    .setTerms(ResourceTerms.newBuilder().setCapacityKw(resource.capacityKw()))
                    .build();
            organizations
                    .get(resource.organizationIndex())
                    .callUntilAccepted(service -> service.putResource(ADMIN, request), _ -> {});
        }
        IntStream.range(0, rounds.size()).forEach(index -> openRound(index, confirmation));
        simulation.runFor(Duration.ofSeconds(4));
        IntStream.range(0, pledges.size()).forEach(this::schedulePledge);
        // Each organization in turn is cut off for 1 s, which is less than grace, so that every round can complete.
        for (int index = 0; withPartitions && index < 16; index++) {
            var machines = organizations.get(index % ORGANIZATION_COUNT).getMachines();
            Duration start = Duration.ofMillis(3_000 + 2_300L * index);
            context.schedule(start, () -> simulation.getNetwork().isolate(machines));
            context.schedule(start.plusSeconds(1), simulation.getNetwork()::heal);
        }
        context.runUntilClear(
                () -> monitor.getUnsettledRoundIds().isEmpty() ? null : "rounds are not settled",
                Duration.ofSeconds(120));
    }

    private void openRound(int index, String confirmation) {
        PlannedRound round = rounds.get(index);
        long windowMillis = startMillis + (1 + round.windowIndex()) * WINDOW_MILLIS;
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(round.targetKw())
                .setDeadlineMillis(getDeadlineMillis(index))
                .setConfirmFirmPledges(!confirmation.equals("none"))
                .setConfirmLeadMillis(confirmation.equals("before") ? 100 : 0)
                .setWindow(Window.newBuilder().setStartMillis(windowMillis).setEndMillis(windowMillis + WINDOW_MILLIS));
        var request = OpenRoundRequest.newBuilder()
                .setName(Identifiers.getName(getRoundId(index)))
                .setTerms(terms)
                .build();
        organizations.get(round.homeIndex()).callUntilAccepted(service -> service.openRound(ADMIN, request), _ -> {});
    }

    private void schedulePledge(int index) {
        PlannedPledge pledge = pledges.get(index);
        PledgeTerms.Builder terms = PledgeTerms.newBuilder()
                .setResource(getResourceId(pledge.resourceIndex()))
                .setKw(pledge.kw())
                .setEscrow(pledge.shared() ? Escrow.ESCROW_SHARED : Escrow.ESCROW_FIRM);
        if (pledge.neighborIndex() != PlannedPledge.NO_NEIGHBOR) {
            long targetKw = rounds.get(pledge.roundIndex()).targetKw();
            terms.setCondition(Condition.newBuilder()
                    .setAllOf(ConditionList.newBuilder()
                            .addConditions(Condition.newBuilder().setTotalAtLeastKw(targetKw))
                            .addConditions(Condition.newBuilder()
                                    .setRequiresResource(getResourceId(pledge.neighborIndex())))));
        }
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(getRoundId(pledge.roundIndex()))
                .setName("p" + index)
                .setTerms(terms)
                .build();
        SimulatedOrganization owner =
                organizations.get(resources.get(pledge.resourceIndex()).organizationIndex());
        context.schedule(
                Duration.ofNanos(pledge.sendNanos()),
                () -> owner.callWithRetries(5, service -> service.submitPledge(ADMIN, request), _ -> {}));
    }

    private void observeEvent(String organizationId, Event event) {
        if (event.getParticipation().hasOutcomeApplied()) {
            getFacts(event.getActorId()).appliedMillis.put(organizationId, simulation.getWallMillis());
        } else if (event.getRound().getOfferAnswered().hasNumber()) {
            RoundFacts facts = getFacts(event.getActorId());
            facts.ownerIds.add(event.getRound().getCause().getSender());
            facts.pledgedKw.add(
                    event.getRound().getOfferAnswered().getOffer().getTerms().getKw());
        } else if (event.getRound().hasDecided()) {
            getFacts(event.getActorId()).decision = event.getRound().getDecided();
        }
        parkedCount += event.getRound().hasParked() ? 1 : 0;
        recallCount += event.getRound().hasRecallReceived() ? 1 : 0;
    }

    private String describeResults() {
        List<Long> effectMillis = new ArrayList<>();
        int finalizedCount = 0;
        int shortCount = 0;
        long committedKw = 0;
        for (int index = 0; index < rounds.size(); index++) {
            RoundFacts facts = getFacts(getRoundId(index));
            Long lastMillis = findLastEffectMillis(facts);
            if (lastMillis != null) {
                effectMillis.add(lastMillis - getDeadlineMillis(index));
            }
            if (facts.decision.getSummary().getStatus() == RoundStatus.ROUND_STATUS_FINALIZED) {
                finalizedCount++;
                committedKw += facts.decision.getSummary().getCommittedKw();
                shortCount += getReachedKw(facts) < rounds.get(index).targetKw() ? 1 : 0;
            }
        }
        Collections.sort(effectMillis);
        int count = effectMillis.size();
        return "rounds=" + count + " effect_ms p50=" + effectMillis.get(count / 2) + " p99="
                + effectMillis.get(count * 99 / 100) + " max=" + effectMillis.getLast() + " finalized=" + finalizedCount
                + " finalized_short=" + shortCount + " committed_kw=" + committedKw + " parked=" + parkedCount
                + " recalls=" + recallCount;
    }

    private static @Nullable Long findLastEffectMillis(RoundFacts facts) {
        return facts.ownerIds.stream()
                .map(ownerId -> facts.appliedMillis.getOrDefault(ownerId, Long.MAX_VALUE))
                .max(Long::compare)
                .orElse(null);
    }

    /** Returns the committed kW of the organizations that the outcome reached promptly. */
    private static long getReachedKw(RoundFacts facts) {
        long limitMillis = facts.decision.getSummary().getDecidedAtMillis() + MAX_REACHABLE_DELAY_MILLIS;
        return IntStream.range(0, facts.ownerIds.size())
                .filter(index -> facts.decision.getDispositions().getDispositions(index)
                                == Disposition.DISPOSITION_COMMITTED
                        && facts.appliedMillis.getOrDefault(facts.ownerIds.get(index), Long.MAX_VALUE) <= limitMillis)
                .mapToLong(facts.pledgedKw::get)
                .sum();
    }

    private RoundFacts getFacts(String roundId) {
        return factsByRound.computeIfAbsent(roundId, _ -> new RoundFacts());
    }

    private long getDeadlineMillis(int roundIndex) {
        return startMillis + rounds.get(roundIndex).deadlineNanos() / MILLISECOND;
    }

    private String getRoundId(int index) {
        return Identifiers.join(organizations.get(rounds.get(index).homeIndex()).getId(), "r" + (10_000 + index));
    }

    private String getResourceId(int index) {
        PlannedResource resource = resources.get(index);
        return Identifiers.join(organizations.get(resource.organizationIndex()).getId(), resource.name());
    }
}
