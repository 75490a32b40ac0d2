package dev.troth.testkit.simulation.federation;

import dev.troth.checker.CheckReport;
import dev.troth.checker.HistoryChecker;
import dev.troth.checker.history.History;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Event;
import dev.troth.proto.RoundExplanation;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.checker.LogReplay;
import dev.troth.testkit.simulation.Profile;
import dev.troth.testkit.simulation.SimulatedNetwork;
import dev.troth.testkit.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seeded run: a federation under load and faults, then healing, then every check. */
public final class Scenario {
    /** The limit for each step of recovery once all faults have ended. */
    private static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(60);

    private static final long IDLE_MILLIS = 1_500;
    private static final int DEADLOCK_PROBE_SEED_INTERVAL = 8;
    private static final int DELIVERY_PROBE_SEED_INTERVAL = 11;
    private static final int PRUNING_PROBE_SEED_INTERVAL = 23;
    private static final int CONTINGENCY_PROBE_SEED_INTERVAL = 7;
    private static final int RETIREMENT_PROBE_SEED_INTERVAL = 5;
    private static final int REGISTRY_SEED_INTERVAL = 12;
    private static final int RULES_SEED_INTERVAL = 6;

    private final RunContext context;
    private final Choices choices;
    private final History history = new History();
    private final BlockMonitor monitor;
    private final SimulatedFederation federation;
    private final Workload workload;
    private final DataLossBudget budget;
    private final Reconfigurations reconfigurations;
    private final FaultyOrganization faultyOrganization;
    private final FaultTargetSelector victims;
    private final NetworkFaults networkFaults;
    private final @Nullable RulesUpgrades upgrades;
    private @Nullable RegistryWorkload registry;

    /**
     * The summary of a run that passed.
     *
     * @param counters how often each fault, event and refusal occurred
     */
    public record Result(long traceHash, long eventCount, SortedMap<String, Long> counters) {}

    private Scenario(RunContext context) {
        this.context = context;
        this.choices = context.createChoices();
        this.monitor = new BlockMonitor(context);
        this.federation = new SimulatedFederation(context, monitor);
        this.workload = new Workload(context, history);
        this.budget = new DataLossBudget(context);
        this.reconfigurations = new Reconfigurations(context, federation, workload, budget);
        this.faultyOrganization = new FaultyOrganization(context, workload::getRoundIds);
        this.victims = new FaultTargetSelector(context, context.createChoices(), federation);
        this.networkFaults =
                new NetworkFaults(context.getSimulation().getNetwork(), federation, context.createChoices(), victims);
        this.upgrades =
                context.getInitialRules() == Rules.NEWEST ? null : new RulesUpgrades(context, federation, monitor);
    }

    /**
     * Runs {@code seed} with {@code profile}, and gives {@code timeline} one line for each fault and restart.
     *
     * @param initialRules a run that starts with older rules upgrades; null selects them by the seed
     * @throws SimulationFailure if a check fails
     */
    public static Result run(long seed, Profile profile, @Nullable Rules initialRules, Consumer<String> timeline) {
        Rules defaultRules = selectInitialRules(seed);
        var context = new RunContext(seed, profile, Objects.requireNonNullElse(initialRules, defaultRules), timeline);
        try {
            var scenario = new Scenario(context);
            scenario.startFederation();
            scenario.runWithFaults();
            scenario.waitUntilRecovered();
            scenario.checkHistory();
            scenario.checkBundles();
            scenario.checkStateDigests();
        } catch (RuntimeException failure) {
            throw context.createFailure("the run threw", failure);
        }
        Simulation simulation = context.getSimulation();
        return new Result(simulation.getTraceHash(), simulation.getEventCount(), context.getCounters());
    }

    private static Rules selectInitialRules(long seed) {
        return switch (Math.floorMod(seed, RULES_SEED_INTERVAL)) {
            case 0 -> Rules.VERSION_1;
            case 1 -> Rules.VERSION_4;
            case 2 -> Rules.VERSION_2;
            case 3 -> Rules.VERSION_3;
            case 4 -> seed / RULES_SEED_INTERVAL % 2 == 0 ? Rules.VERSION_5 : Rules.NEWEST;
            default -> Rules.NEWEST;
        };
    }

    private void startFederation() {
        context.getSimulation()
                .getNetwork()
                .setLatency(choices.drawDuration(1, 20).dividedBy(10), choices.drawDuration(1, 60));
        for (int remaining = choices.drawElement(List.of(2, 3, 3, 3, 4)); remaining > 0; remaining--) {
            federation.createOrganization();
        }
        if (choices.drawChance(0.15)) {
            federation.listOrganization(faultyOrganization.getDescription());
            faultyOrganization.start(federation.getFile());
        }
        federation.getOrganizations().forEach(federation::startOrganization);
        federation.getOrganizations().forEach(workload::addOrganization);
        // In the other runs, faults also hit the first election and the genesis block.
        if (choices.drawChance(0.85)) {
            context.runUntilClear(federation::describeUnreadyReplicas, LIVENESS_TIMEOUT);
        }
    }

    /** A few runs are long enough for a partition to outlast TCP's timeout. */
    private void runWithFaults() {
        boolean isLong = choices.drawChance(0.02);
        var schedule = new FaultSchedule(context, federation, listFaults(), Duration.ofSeconds(isLong ? 45 : 6));
        workload.start(schedule::onDeadlinePlanned);
        if (choices.drawChance(0.02)) {
            workload.floodBlocks();
        }
        schedule.injectFaultsAfterVotes(monitor);
        if (upgrades != null) {
            upgrades.start();
        }
        // These are half of the seeds that start with the newest rules.
        if (upgrades == null && context.getSimulation().getSeed() % REGISTRY_SEED_INTERVAL == 5) {
            registry = new RegistryWorkload(context, federation, workload);
            reconfigurations.setRegistry(registry);
            workload.enableRegisteredRounds();
            registry.start();
        }
        schedule.start();
        context.getSimulation().runFor(Duration.ofSeconds(isLong ? 50 : 10));
        context.recordStep("healing", "");
        workload.stop();
        schedule.stop();
        if (registry != null) {
            registry.stop();
        }
    }

    private List<Fault> listFaults() {
        SimulatedNetwork network = context.getSimulation().getNetwork();
        var tamperer = new SliceTamperer(context);
        network.setFrameInterceptor(tamperer);
        var diskFaults = new DiskFaults(context, context.createChoices(), victims, budget, networkFaults);
        return Stream.of(
                        new ProcessFaults(context.createChoices(), victims).listFaults(),
                        networkFaults.listFaults(),
                        diskFaults.listFaults(),
                        new TransferFaults(context, context.createChoices(), victims, diskFaults).listFaults(),
                        tamperer.listFaults(),
                        reconfigurations.listFaults())
                .flatMap(List::stream)
                .toList();
    }

    /** The faulty organization keeps sending until the probe has passed: it must block no other stream. */
    private void waitUntilRecovered() {
        context.runUntilClear(this::describeUnfinishedRecovery, LIVENESS_TIMEOUT);
        RegistryWorkload running = registry;
        if (running != null) {
            context.runUntilClear(() -> running.describeUnfinishedWork(LIVENESS_TIMEOUT), LIVENESS_TIMEOUT);
        }
        var probe = new LivenessProbe(
                context,
                workload.getClients(),
                upgrades == null ? _ -> context.getInitialRules() : upgrades::getActiveRules);
        Runnable restoreLinks = cutLeadersFromPeers();
        probe.start();
        context.runUntilClear(probe::describeUnfinishedRounds, LIVENESS_TIMEOUT);
        restoreLinks.run();
        faultyOrganization.stop();
        if (upgrades != null) {
            upgrades.finish(workload.getClients(), LIVENESS_TIMEOUT);
        }
        if (context.getSimulation().getSeed() % DEADLOCK_PROBE_SEED_INTERVAL == 0) {
            context.runUntilClear(this::describeUnfinishedWork, LIVENESS_TIMEOUT);
            List<SimulatedOrganization> organizations = federation.getOrganizations();
            new DeadlockProbe(context, organizations.get(0), organizations.get(1)).run(LIVENESS_TIMEOUT);
        }
        if (context.getSimulation().getSeed() % DELIVERY_PROBE_SEED_INTERVAL == 0) {
            List<SimulatedOrganization> organizations = federation.getOrganizations();
            new DeliveryProbe(context, organizations.get(0), organizations.get(1), LIVENESS_TIMEOUT).run();
        }
        if (upgrades == null && context.getSimulation().getSeed() % CONTINGENCY_PROBE_SEED_INTERVAL == 0) {
            List<SimulatedOrganization> organizations = federation.getOrganizations();
            new ContingencyProbe(context, organizations.get(0), organizations.get(1), LIVENESS_TIMEOUT).run();
            context.runUntilClear(this::describeUnfinishedRecovery, LIVENESS_TIMEOUT);
        }
        if (context.getSimulation().getSeed() % PRUNING_PROBE_SEED_INTERVAL == 0) {
            new PruningProbe(context, federation.getOrganizations().getFirst(), LIVENESS_TIMEOUT).run();
            context.runUntilClear(this::describeUnfinishedRecovery, LIVENESS_TIMEOUT);
        }
        context.runUntilClear(this::describeUnfinishedWork, LIVENESS_TIMEOUT);
        if (context.getSimulation().getSeed() % RETIREMENT_PROBE_SEED_INTERVAL == 0) {
            new RetirementProbe(context, federation, workload, monitor, LIVENESS_TIMEOUT).run();
            context.runUntilClear(this::describeUnfinishedWork, LIVENESS_TIMEOUT);
        }
    }

    /** Rounds must finalize for as long as this fault lasts, in any number of organizations. Returns its repair. */
    private Runnable cutLeadersFromPeers() {
        List<Runnable> repairs = new ArrayList<>();
        for (SimulatedOrganization organization : choices.drawSubset(federation.getOrganizations(), 0.3)) {
            context.recordStep("probe.cut_leader_from_peers", organization);
            repairs.add(networkFaults.cutLeaderFromPeers(organization));
        }
        return Fault.combineActions(repairs);
    }

    private @Nullable String describeUnfinishedRecovery() {
        String unready = federation.describeUnreadyReplicas();
        return unready != null ? unready : reconfigurations.describeUnfinishedProcedures();
    }

    private @Nullable String describeUnfinishedWork() {
        if (!monitor.getUnsettledRoundIds().isEmpty()) {
            return "rounds are not settled: " + monitor.getUnsettledRoundIds();
        }
        for (SimulatedReplica replica : federation.getReplicas()) {
            if (replica.hasPendingRequests()) {
                return replica + " has not answered a request";
            }
        }
        return monitor.getIdleMillis() < IDLE_MILLIS ? "the federation still logs events" : null;
    }

    private void checkHistory() {
        long settledByMillis = context.getSimulation().getWallMillis() - IDLE_MILLIS;
        Map<OrganizationClient, Integer> heights = workload.getClients().stream()
                .collect(Collectors.toMap(
                        client -> client,
                        client -> monitor.getHeaders(client.getOrganizationId()).size()));
        List<OrganizationClient> unread = new ArrayList<>(workload.getClients());
        workload.getClients().forEach(client -> client.readEffects(false, () -> unread.remove(client)));
        context.runUntilClear(() -> unread.isEmpty() ? null : "an effect feed is not readable", LIVENESS_TIMEOUT);
        workload.getClients().forEach(client -> client.recordCompleteFeed(Objects.requireNonNull(heights.get(client))));

        var logs = new FinalLogs(context, federation, monitor);
        context.runUntilClear(logs::readMissingBlocks, LIVENESS_TIMEOUT);
        HistoryChecker checker = new HistoryChecker(federation.getFile())
                .withFaultyOrganization(FaultyOrganization.ID)
                .withSettledBy(settledByMillis);
        // Every replica has already executed every block, so one more replay is worth its cost only in some runs.
        boolean replays = choices.drawChance(0.1) || registry != null;
        CheckReport report = (replays ? checker.withReplay(LogReplay::new) : checker).check(history, logs.listLogs());
        if (!report.isCorrect()) {
            throw context.createFailure(report.toString());
        }
        if (replays) {
            new CrossLogCheck(context, federation.getFile()).checkLogs(logs.listLogs());
        }
    }

    private void checkStateDigests() {
        for (SimulatedOrganization organization : federation.getOrganizations()) {
            StateDigestCheck.checkStore(context, choices.drawElement(organization.getReplicas()));
        }
    }

    private void checkBundles() {
        var bundles = new BundleCheck(context, federation.getFile(), monitor);
        for (Event lastEvent : choices.drawSubset(monitor.listLastRoundEvents(), 0.15)) {
            SimulatedOrganization home =
                    federation.getOrganization(Identifiers.getOrganizationId(lastEvent.getActorId()));
            RoundExplanation explanation = bundles.checkRound(choices.drawElement(home.getReplicas()), lastEvent);
            SimulatedOrganization member = choices.drawElement(federation.getOrganizations());
            if (!member.equals(home)) {
                bundles.checkParticipant(member.getId(), choices.drawElement(member.getReplicas()), explanation);
            }
        }
    }
}
