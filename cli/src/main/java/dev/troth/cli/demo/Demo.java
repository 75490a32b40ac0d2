package dev.troth.cli.demo;

import static dev.troth.cli.common.Quantities.formatPower;
import static dev.troth.client.TrothClient.await;
import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.cli.day.DayText;
import dev.troth.cli.round.RoundText;
import dev.troth.client.TrothClient;
import dev.troth.grid.GridData;
import dev.troth.grid.GridResource;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.proto.Disposition;
import dev.troth.proto.Effect;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.Federation;
import dev.troth.proto.GetRoundRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.Resource;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.RespondToEffectRequest;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the demo's scenarios through the SDK, and fails if a result is not the one that the narration promises. */
final class Demo implements AutoCloseable {
    private static final Duration PLEDGING_PERIOD = Duration.ofSeconds(5);
    private static final Duration WINDOW_LENGTH = Duration.ofHours(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int REGISTRATION_BATCH_SIZE = 200;

    private final PrintWriter out;
    private final Federation federation;
    private final Map<String, TrothClient> clients = new LinkedHashMap<>();
    private final List<String> organizationIds;
    private final GridData grid;
    private final DemoPledges pledges;
    private Instant nextWindowStart = Instant.now().plus(WINDOW_LENGTH);
    /** Grows on a host that is too slow to pledge in the default period. */
    private Duration pledgingPeriod = PLEDGING_PERIOD;

    Demo(Cluster cluster, PrintWriter out) {
        this.out = out;
        this.federation = cluster.getFederation();
        for (ClusterOrganization organization : cluster.getOrganizations()) {
            clients.put(
                    organization.id(),
                    TrothClient.newBuilder()
                            .setUrls(organization.getUrls())
                            .setOrganization(organization.id())
                            .setToken(organization.adminToken())
                            .setFederation(federation)
                            .setTimeout(TIMEOUT)
                            .build());
        }
        this.organizationIds = List.copyOf(clients.keySet());
        this.grid = GridData.load(organizationIds);
        this.pledges = new DemoPledges(grid);
    }

    void run() {
        registerResources();
        runPeakRound();
        runAbortedRound();
        runCompetingRounds();
        runTrip();
        runDay();
    }

    private void registerResources() {
        long startNanos = System.nanoTime();
        List<GridResource> resources = grid.getResources();
        for (int start = 0; start < resources.size(); start += REGISTRATION_BATCH_SIZE) {
            awaitAll(resources.stream()
                    .skip(start)
                    .limit(REGISTRATION_BATCH_SIZE)
                    .map(this::createResource));
        }
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        pledgingPeriod = Collections.max(List.of(PLEDGING_PERIOD, elapsed.dividedBy(2)));
        out.printf("Registered %d resources from a snapshot of the French transmission grid.%n", resources.size());
    }

    private void runPeakRound() {
        printHeading("1. Shed 800 MW. Each pledge holds only if the total is reached and a neighbor also sheds.");
        String roundId = openRound(organizationIds.getFirst(), "evening-peak", createTerms(DemoPledges.PEAK_TARGET_KW));
        submitPledges(roundId, pledges.createPeakPledges());
        Round round = printOutcomes(roundId);
        for (Pledge pledge : round.getPledgesList()) {
            if (pledge.getDisposition() != Disposition.DISPOSITION_COMMITTED) {
                printDisposition(pledge);
            }
        }
        long effectKw = sumEffectsKw(roundId, round.getCommittedKw());
        require(round.getStatus() == RoundStatus.ROUND_STATUS_FINALIZED, roundId + " did not finalize");
        require(effectKw == round.getCommittedKw(), "the effect feeds hold " + formatPower(effectKw));
        out.printf("   The three effect feeds tell agents to shed %s.%n", formatPower(effectKw));
    }

    private void runAbortedRound() {
        printHeading("2. A round that misses its target aborts everywhere.");
        String roundId = openRound(organizationIds.get(1), "night-reserve", createTerms(DemoPledges.PEAK_TARGET_KW));
        submitPledges(roundId, pledges.createInsufficientPledges());
        require(printOutcomes(roundId).getStatus() == RoundStatus.ROUND_STATUS_ABORTED, roundId + " did not abort");
        require(sumEffectsKw(roundId, 0) == 0, "an aborted round has an effect");
        out.println("   No effect feed has an effect for it.");
    }

    private void runCompetingRounds() {
        GridResource battery = pledges.findSharedBattery();
        printHeading("3. One 40 MW battery, " + battery.getId() + ", is pledged to three rounds with one deadline.");
        TrothClient owner = getClient(battery.getId());
        await(owner.prepareResourceUpdate(battery.name(), update -> update.setCapacityKw(DemoPledges.SHARED_KW))
                .thenCompose(owner::putResource));
        RoundTerms terms = createTerms(DemoPledges.SHARED_KW);
        PledgeTerms pledge = PledgeTerms.newBuilder()
                .setResource(battery.getId())
                .setKw(DemoPledges.SHARED_KW)
                .setEscrow(Escrow.ESCROW_SHARED)
                .build();
        List<String> roundIds = organizationIds.stream()
                .map(home -> openRound(home, "congestion", terms))
                .toList();
        roundIds.forEach(roundId -> submitPledges(roundId, List.of(pledge)));
        long committedKw = 0;
        for (String roundId : roundIds) {
            Round round = printOutcomes(roundId);
            round.getPledgesList().forEach(this::printDisposition);
            committedKw += round.getCommittedKw();
        }
        require(committedKw == DemoPledges.SHARED_KW, "the rounds committed " + formatPower(committedKw));
        out.println("   The 40 MW were committed exactly once.");
    }

    private void runTrip() {
        printHeading("4. A plant trips after the decision, and a standby pledge replaces it.");
        List<PledgeTerms> terms = pledges.createStandbyPledges();
        long targetKw = 2 * DemoPledges.SHARED_KW;
        String roundId = openRound(
                organizationIds.getFirst(),
                "late-peak",
                createTerms(targetKw).toBuilder()
                        .setMaxKw(targetKw)
                        .setStandbyKw(DemoPledges.SHARED_KW)
                        .build());
        submitPledges(roundId, terms);
        List<Pledge> decided = printOutcomes(roundId).getPledgesList();
        decided.forEach(this::printDisposition);
        String trippedId = decided.stream()
                .filter(pledge -> pledge.getCommittedKw() > 0)
                .findFirst()
                .orElseThrow()
                .getId();
        await(getClient(trippedId)
                .respondToEffect(RespondToEffectRequest.newBuilder()
                        .setEffectId(trippedId)
                        .setResponse(EffectResponse.EFFECT_RESPONSE_DECLINED)
                        .setReason("breaker tripped")
                        .build()));
        long issuedKw = targetKw + DemoPledges.SHARED_KW;
        require(sumEffectsKw(roundId, issuedKw) == issuedKw, "the standby pledge got no effect");
        Round round = await(getClient(roundId).awaitOutcome(roundId));
        out.println("   After the trip:");
        round.getPledgesList().forEach(this::printDisposition);
        require(round.getRemainingKw() == targetKw, formatPower(round.getRemainingKw()) + " remain");
        out.printf("   %s remain, and every condition still holds.%n", formatPower(targetKw));
    }

    private void runDay() {
        printHeading("5. One round clears a day. A battery offers any 2 hours, and a factory any run of 3.");
        var day = new DemoDay(organizationIds, LocalDate.now(ZoneOffset.UTC).plusDays(2));
        awaitAll(day.getResourcesById().entrySet().stream()
                .map(resource -> getClient(resource.getKey())
                        .putResource(PutResourceRequest.newBuilder()
                                .setName(Identifiers.getName(resource.getKey()))
                                .setTerms(resource.getValue())
                                .build())));
        String roundId = openRound(
                organizationIds.getFirst(),
                "day-ahead",
                day.getTerms().toBuilder()
                        .setDeadlineMillis(Instant.now().plus(pledgingPeriod).toEpochMilli())
                        .build());
        submitPledges(roundId, day.getPledges());
        Round round = printOutcomes(roundId);
        require(round.hasDay(), roundId + " did not finalize");
        var text = new StringWriter();
        DayText.printDay(round, new PrintWriter(text));
        out.print(text.toString().indent(3));
        Set<Integer> batteryHours = day.listCommittedKw(round, "battery").keySet();
        Set<Integer> factoryHours = day.listCommittedKw(round, "factory").keySet();
        long lineKw = Collections.max(day.listCommittedKw(round, "hydro").values());
        require(
                batteryHours.size() == 2 && factoryHours.size() == DemoDay.FACTORY_RUN_HOURS,
                "a group has other hours than it offered");
        require(lineKw <= DemoDay.LINE_KW, "the line carries " + formatPower(lineKw));
        out.printf(
                "   The battery delivers in the hours %s. The factory runs in the hours %s.%n",
                batteryHours, factoryHours);
        out.printf("   The cheapest plant offered 80 MW, and its line carries at most %s.%n", formatPower(lineKw));
    }

    private CompletableFuture<Resource> createResource(GridResource resource) {
        return getClient(resource.getId())
                .putResource(PutResourceRequest.newBuilder()
                        .setName(resource.name())
                        .setTerms(ResourceTerms.newBuilder()
                                .setCapacityKw(resource.capacityKw())
                                .setZone(resource.zone()))
                        .build());
    }

    /** Each call takes a new delivery window, so that the scenarios do not compete for capacity. */
    private RoundTerms createTerms(long targetKw) {
        Instant start = nextWindowStart;
        nextWindowStart = start.plus(WINDOW_LENGTH);
        return RoundTerms.newBuilder()
                .setTargetKw(targetKw)
                .setDeadlineMillis(Instant.now().plus(pledgingPeriod).toEpochMilli())
                .setWindow(Window.newBuilder()
                        .setStartMillis(start.toEpochMilli())
                        .setEndMillis(nextWindowStart.toEpochMilli()))
                .build();
    }

    private String openRound(String homeId, String name, RoundTerms terms) {
        String roundId = Identifiers.join(homeId, name);
        await(getClient(roundId)
                .openRound(OpenRoundRequest.newBuilder()
                        .setName(name)
                        .setTerms(terms)
                        .build()));
        return roundId;
    }

    private void submitPledges(String roundId, List<PledgeTerms> terms) {
        String prefix = roundId.replace(':', '.') + ".";
        List<Pledge> accepted = awaitAll(IntStream.range(0, terms.size())
                .mapToObj(index -> getClient(terms.get(index).getResource())
                        .submitPledge(SubmitPledgeRequest.newBuilder()
                                .setRoundId(roundId)
                                .setName(prefix
                                        + Identifiers.getName(terms.get(index).getResource())
                                        + (terms.get(index).hasWindow() ? "." + index : ""))
                                .setTerms(terms.get(index))
                                .build())));
        require(
                accepted.stream().allMatch(pledge -> pledge.getStatus() == PledgeStatus.PLEDGE_STATUS_ACCEPTED),
                "a pledge to " + roundId + " is still pending");
        out.printf(
                "   %s accepted %d pledge%s of %s, with verified receipts.%n",
                roundId,
                terms.size(),
                terms.size() == 1 ? "" : "s",
                formatPower(terms.stream().mapToLong(PledgeTerms::getKw).sum()));
    }

    /** Prints the outcome as each organization reports it, and returns the home's view. */
    private Round printOutcomes(String roundId) {
        Round outcome = await(getClient(roundId).awaitOutcome(roundId));
        clients.forEach((organizationId, client) -> {
            Round round = await(client.awaitOutcome(roundId));
            require(
                    round.getStatus() == outcome.getStatus() && round.getCommittedKw() == outcome.getCommittedKw(),
                    organizationId + " reports another outcome of " + roundId);
            out.printf(
                    "   %s sees %s (%d signatures verified)%n",
                    organizationId,
                    RoundText.summarize(round.toBuilder().clearWaitingFor().build(), organizationId),
                    round.getReceipt().getBatch().getCertificate().getSignaturesCount());
        });
        return await(getClient(roundId)
                .getRoundWithAllPledges(
                        GetRoundRequest.newBuilder().setRoundId(roundId).build()));
    }

    private void printDisposition(Pledge pledge) {
        String details = RoundText.describeDetails(pledge);
        out.printf(
                "      %s: %s%s%n",
                pledge.getTerms().getResource(),
                formatEnum(pledge.getDisposition()),
                details.isEmpty() ? "" : " (" + details + ")");
    }

    /** Reads every feed to its end. A deferred effect arrives after the outcome, so a sum below the expected waits. */
    private long sumEffectsKw(String roundId, long expectedKw) {
        Map<TrothClient, String> cursors = new HashMap<>();
        Instant timeoutAt = Instant.now().plus(TIMEOUT);
        long totalKw = 0;
        List<Effect> effects;
        do {
            effects = new ArrayList<>();
            for (TrothClient client : clients.values()) {
                ListEffectsResponse page = await(client.listEffects(ListEffectsRequest.newBuilder()
                        .setAfter(cursors.getOrDefault(client, ""))
                        .build()));
                effects.addAll(page.getEffectsList());
                cursors.put(client, page.getNextCursor());
            }
            totalKw += effects.stream()
                    .filter(effect -> effect.getRoundId().equals(roundId))
                    .mapToLong(Effect::getKw)
                    .sum();
        } while (!effects.isEmpty() || (totalKw < expectedKw && Instant.now().isBefore(timeoutAt)));
        return totalKw;
    }

    private TrothClient getClient(String id) {
        return Objects.requireNonNull(clients.get(Identifiers.getOrganizationId(id)));
    }

    private void printHeading(String heading) {
        out.println();
        out.println(heading);
    }

    private static <T> List<T> awaitAll(Stream<CompletableFuture<T>> requests) {
        return requests.toList().stream().map(TrothClient::await).toList();
    }

    private static void require(boolean condition, String failure) {
        if (!condition) {
            throw new IllegalStateException("the demo failed: " + failure);
        }
    }

    @Override
    public void close() {
        clients.values().forEach(TrothClient::close);
    }
}
