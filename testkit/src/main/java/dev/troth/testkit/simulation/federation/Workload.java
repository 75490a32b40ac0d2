package dev.troth.testkit.simulation.federation;

import dev.troth.checker.history.History;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Escrow;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.protocol.Identifiers;
import dev.troth.testkit.simulation.federation.TermsGenerator.PlannedPledge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens cohorts of rounds that share a deadline and compete for the same resources, and pledges into them. */
final class Workload {
    private static final double STAMPEDE_PROBABILITY = 0.0005;
    private static final double GATE_PROBABILITY = 0.3;

    /** That a round has intervals or zone limits, in half of the seeds that start with the newest rules. */
    private static final double DAY_PROBABILITY = 0.5;

    private static final Duration FLOOD_INTERVAL = Duration.ofMillis(2);
    private static final int FLOOD_RESOURCE_COUNT = 256;
    private static final int STAMPEDE_BATCH_COUNT = 6;
    private static final int STAMPEDE_BATCH_SIZE = 1_000;

    private final RunContext context;
    private final Choices choices;
    private final TermsGenerator generator;
    private final @Nullable DayTermsGenerator days;
    private final History history;
    private final int resourcesPerOrganization;
    private final int maxCohortSize;
    private final double declineProbability;
    private final List<OrganizationClient> clients = new ArrayList<>();
    private final List<String> roundIds = new ArrayList<>();
    private final Map<String, RoundTerms> dayTermsByRoundId = new HashMap<>();
    /** For each replacement in such a round, the name of the first pledge of its chain. */
    private final Map<String, String> chainNames = new HashMap<>();

    private int nameCount;
    private boolean hasRegisteredRounds;
    private boolean stopped;

    Workload(RunContext context, History history) {
        this.context = context;
        this.choices = context.createChoices();
        this.generator = new TermsGenerator(choices);
        this.days = context.getInitialRules() == Rules.NEWEST
                        && context.getSimulation().getSeed() / 2 % 2 == 1
                ? new DayTermsGenerator(choices)
                : null;
        this.history = history;
        this.resourcesPerOrganization = choices.drawElement(List.of(1, 1, 2, 3));
        this.maxCohortSize = choices.drawElement(List.of(2, 3, 8));
        this.declineProbability = choices.drawElement(List.of(0.03, 0.15, 0.4));
    }

    /** Creates the organization's resources, and includes it in later cohorts. */
    void addOrganization(SimulatedOrganization organization) {
        var client = new OrganizationClient(context, organization, history);
        clients.add(client);
        for (int index = 0; index < resourcesPerOrganization; index++) {
            putResource(client, index);
        }
    }

    List<String> listResourceNames() {
        return IntStream.range(0, resourcesPerOrganization)
                .mapToObj(Workload::getResourceName)
                .toList();
    }

    /** From now on, some rounds take only resources with leased meters. */
    void enableRegisteredRounds() {
        hasRegisteredRounds = true;
    }

    List<OrganizationClient> getClients() {
        return List.copyOf(clients);
    }

    /** Returns the id of every round that a client has tried to open. */
    List<String> getRoundIds() {
        return List.copyOf(roundIds);
    }

    /** {@code onDeadlinePlanned} is told the time until each cohort's deadline. */
    void start(Consumer<Duration> onDeadlinePlanned) {
        scheduleOperation(choices.drawDuration(500, 4_000), () -> {
            Duration openDuration = choices.drawDuration(500, 3_000);
            openCohort(openDuration);
            onDeadlinePlanned.accept(openDuration);
            start(onDeadlinePlanned);
        });
    }

    /** Keeps the first organization producing blocks, so that a replica that is down falls thousands behind. */
    void floodBlocks() {
        OrganizationClient client = clients.getFirst();
        scheduleOperation(FLOOD_INTERVAL, () -> {
            var terms = ResourceTerms.newBuilder().setCapacityKw(++nameCount).build();
            // The puts of one resource conflict, and those of many resources mostly succeed.
            client.tryPutResource("flood", terms);
            client.tryPutResource("flood-" + nameCount % FLOOD_RESOURCE_COUNT, terms);
            floodBlocks();
        });
    }

    /** Starts again after {@link #stop}. */
    void resume(Consumer<Duration> onDeadlinePlanned) {
        stopped = false;
        start(onDeadlinePlanned);
    }

    /** Cancels the operations that have not begun. */
    void stop() {
        stopped = true;
    }

    private void openCohort(Duration openDuration) {
        long deadlineMillis = context.getSimulation().getWallMillis() + openDuration.toMillis();
        int slot = generator.drawSlot();
        List<String> organizationIds =
                clients.stream().map(OrganizationClient::getOrganizationId).toList();
        for (int remaining = choices.drawInt(1, maxCohortSize); remaining > 0; remaining--) {
            OrganizationClient home = choices.drawElement(clients);
            openRound(
                    home,
                    generator.drawRound(deadlineMillis, slot, home.getOrganizationId(), organizationIds),
                    openDuration);
        }
        if (choices.drawChance(GATE_PROBABILITY)) {
            openGate(deadlineMillis, slot, organizationIds, openDuration);
        }
        OrganizationClient client = choices.drawElement(clients);
        client.readEffects(true, () -> {});
        if (choices.drawChance(0.3)) {
            client.watchOutcomes();
        }
        if (choices.drawChance(0.3)) {
            scheduleNear(openDuration, () -> putResource(client, choices.drawInt(0, resourcesPerOrganization - 1)));
        }
        if (choices.drawChance(0.3)) {
            int index = choices.drawInt(0, resourcesPerOrganization - 1);
            scheduleNear(
                    openDuration,
                    () -> client.tryPutResourceAsAgent(getResourceName(index), drawResource(client, index)));
        }
    }

    /** Opens enough rounds with one home, audience and deadline that their summaries form a shared batch. */
    private void openGate(long deadlineMillis, int slot, List<String> organizationIds, Duration openDuration) {
        OrganizationClient home = choices.drawElement(clients);
        for (int remaining = choices.drawInt(4, 7); remaining > 0; remaining--) {
            RoundTerms terms = generator.drawRound(deadlineMillis, slot, home.getOrganizationId(), organizationIds);
            openRound(
                    home,
                    terms.toBuilder()
                            .clearAudience()
                            .addAllAudience(organizationIds)
                            .build(),
                    openDuration);
        }
    }

    private void openRound(OrganizationClient home, RoundTerms terms, Duration openDuration) {
        String name = createName("round");
        String roundId = Identifiers.join(home.getOrganizationId(), name);
        roundIds.add(roundId);
        boolean isRegisteredOnly = hasRegisteredRounds && choices.drawChance(0.3);
        if (days != null && choices.drawChance(DAY_PROBABILITY)) {
            dayTermsByRoundId.put(roundId, days.drawRound(terms));
            if (choices.drawChance(0.15)) {
                long atMillis = choices.drawChance(0.5) ? 0 : terms.getWindow().getStartMillis() + 12_000;
                scheduleOperation(
                        openDuration.plus(choices.drawDuration(100, 6_000)), () -> home.endRound(roundId, atMillis));
            }
        }
        RoundTerms opened = dayTermsByRoundId.getOrDefault(roundId, terms);
        home.openRound(
                name,
                isRegisteredOnly ? opened.toBuilder().setRegisteredOnly(true).build() : opened,
                _ -> {});
        if (choices.drawChance(0.1)) {
            scheduleNear(openDuration, () -> home.cancelRound(roundId));
        }
        List<PlannedPledge> pledges =
                Stream.generate(this::planPledge).limit(choices.drawInt(1, 8)).toList();
        boolean burst = choices.drawChance(0.5);
        Duration burstDelay = drawDelayNear(openDuration);
        for (PlannedPledge pledge : pledges) {
            scheduleOperation(
                    burst ? burstDelay : drawDelayNear(openDuration), () -> submitPledge(roundId, pledge, pledges));
            if (choices.drawChance(0.15)) {
                // The change reaches the home after its early request, or just after the deadline.
                scheduleOperation(
                        openDuration.minus(choices.drawDuration(5, 150)), () -> changePledge(roundId, pledge, pledges));
            }
            if (declineProbability > 0 && choices.drawChance(declineProbability)) {
                // Some are too early, most race with the closing, and the last follow the settlement.
                Duration delay = openDuration.minusMillis(30).plus(choices.drawDuration(10, 6_000));
                scheduleOperation(delay, () -> pledge.client().declinePledge(pledge.getId()));
            }
        }
        if (choices.drawChance(STAMPEDE_PROBABILITY)) {
            scheduleNear(openDuration, () -> submitStampede(roundId));
        }
        for (int remaining = 2; remaining > 0; remaining--) {
            scheduleNear(
                    openDuration.multipliedBy(2),
                    () -> choices.drawElement(clients).readRound(roundId, _ -> {}));
        }
    }

    private PlannedPledge planPledge() {
        OrganizationClient client = choices.drawElement(clients);
        String resourceName = getResourceName(choices.drawInt(0, resourcesPerOrganization - 1));
        return new PlannedPledge(
                client, createName("pledge"), Identifiers.join(client.getOrganizationId(), resourceName));
    }

    private void submitPledge(String roundId, PlannedPledge pledge, List<PlannedPledge> planned) {
        var drawn = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(pledge.name())
                .setTerms(generator.drawPledge(pledge.resourceId(), planned));
        SubmitPledgeRequest request = adaptToRound(drawn);
        OrganizationClient client = pledge.client();
        if (choices.drawChance(0.2)) {
            client.streamPledges(choices.drawChance(0.3) ? List.of(request, request) : List.of(request));
        } else {
            client.submitPledge(request, _ -> followUp(client, request, planned));
        }
        if (choices.drawChance(0.15)) {
            // A repeat: concurrent with the original, or long after its round has left memory.
            scheduleOperation(choices.drawDuration(1, 15_000), () -> client.submitPledge(request, _ -> {}));
        }
    }

    private void changePledge(String roundId, PlannedPledge pledge, List<PlannedPledge> planned) {
        if (choices.drawChance(0.5)) {
            pledge.client().withdrawPledge(roundId, pledge.name());
            return;
        }
        var replacement = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(createName("pledge"))
                .setTerms(generator.drawPledge(pledge.resourceId(), planned).toBuilder()
                        .setEscrow(Escrow.ESCROW_SHARED)
                        .setReplaces(pledge.getId()));
        pledge.client().submitPledge(adaptToRound(replacement), _ -> {});
    }

    private SubmitPledgeRequest adaptToRound(SubmitPledgeRequest.Builder request) {
        RoundTerms round = dayTermsByRoundId.get(request.getRoundId());
        if (days == null || round == null) {
            return request.build();
        }
        String replacedId = request.getTerms().getReplaces();
        String firstName = replacedId.isEmpty() ? request.getName() : Identifiers.getName(replacedId);
        String chainName = chainNames.getOrDefault(firstName, firstName);
        chainNames.put(request.getName(), chainName);
        return request.setTerms(days.drawPledge(round, request.getTerms(), chainName))
                .build();
    }

    /** Enough pledges at once to fill several blocks, to fragment slices and to spread a closing over blocks. */
    private void submitStampede(String roundId) {
        OrganizationClient client = choices.drawElement(clients);
        context.recordStep("stampede", roundId);
        String resourceName = createName("fleet");
        PledgeTerms terms = PledgeTerms.newBuilder()
                .setResource(Identifiers.join(client.getOrganizationId(), resourceName))
                .setKw(1)
                .build();
        Supplier<SubmitPledgeRequest> createRequest = () -> SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(createName("pledge"))
                .setTerms(terms)
                .build();
        client.putResource(resourceName, TermsGenerator.LARGE_RESOURCE, () -> {
            for (int index = 0; index < STAMPEDE_BATCH_COUNT; index++) {
                client.streamPledges(Stream.generate(createRequest)
                        .limit(STAMPEDE_BATCH_SIZE)
                        .toList());
            }
        });
    }

    private void followUp(OrganizationClient client, SubmitPledgeRequest request, List<PlannedPledge> planned) {
        if (choices.drawChance(0.3)) {
            client.readPledge(request.getRoundId(), request.getName());
        }
        if (choices.drawChance(0.1)) {
            scheduleOperation(
                    choices.drawDuration(1, 1_000),
                    () -> client.withdrawPledge(request.getRoundId(), request.getName()));
        }
        if (choices.drawChance(0.15)) {
            PledgeTerms.Builder terms = generator.drawPledge(request.getTerms().getResource(), planned).toBuilder()
                    .setEscrow(request.getTerms().getEscrow())
                    .setReplaces(Identifiers.join(client.getOrganizationId(), request.getName()));
            var replacement = adaptToRound(
                    request.toBuilder().setName(createName("pledge")).setTerms(terms));
            scheduleOperation(
                    choices.drawDuration(1, 1_000),
                    () -> client.submitPledge(replacement, _ -> followUp(client, replacement, planned)));
        }
        if (choices.drawChance(0.03)) {
            var conflicting =
                    request.toBuilder().setTerms(request.getTerms().toBuilder().setKw(61));
            scheduleOperation(choices.drawDuration(1, 10_000), () -> client.submitPledge(conflicting.build(), _ -> {}));
        }
        if (choices.drawChance(0.2)) {
            scheduleOperation(
                    choices.drawDuration(100, 10_000),
                    () -> client.readPledge(request.getRoundId(), request.getName()));
        }
    }

    private void putResource(OrganizationClient client, int index) {
        client.putResource(getResourceName(index), drawResource(client, index), () -> {});
    }

    private ResourceTerms drawResource(OrganizationClient client, int index) {
        return generator.drawResource(clients.indexOf(client) * resourcesPerOrganization + index);
    }

    private void scheduleNear(Duration openDuration, Runnable operation) {
        scheduleOperation(drawDelayNear(openDuration), operation);
    }

    /** Most operations fall within the open period, and some race with the deadline. */
    private Duration drawDelayNear(Duration openDuration) {
        return choices.drawChance(0.15)
                ? openDuration.plusMillis(choices.drawInt(-150, 100))
                : Duration.ofMillis(choices.drawInt(150, (int) openDuration.toMillis()));
    }

    private void scheduleOperation(Duration delay, Runnable operation) {
        context.schedule(delay, () -> {
            if (!stopped) {
                operation.run();
            }
        });
    }

    private String createName(String prefix) {
        return prefix + "-" + ++nameCount;
    }

    private static String getResourceName(int index) {
        return "resource-" + index;
    }
}
