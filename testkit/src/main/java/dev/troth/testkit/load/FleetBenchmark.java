package dev.troth.testkit.load;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.node.deployment.Cluster;
import dev.troth.proto.ApiError;
import dev.troth.proto.CreateTokenRequest;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.EscrowInterval;
import dev.troth.proto.GetResourceRequest;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import dev.troth.proto.Role;
import dev.troth.proto.Round;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.TokenSecrets;
import io.vertx.core.json.JsonObject;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Registers a fleet of devices at a cluster's second organization, commits their next day to rounds of the first, and times
 * two further rounds. It counts the pledges that are refused as late. Any other refusal, or a wrong answer, throws.
 */
public final class FleetBenchmark implements AutoCloseable {
    /** Each count of devices means the first ones, and is at most {@code deviceCount}. */
    public record Options(int deviceCount, int committedCount, int quarterHourCount, int waitingCount, int roundSize) {}

    /** A round, and the devices whose pledges it has accepted. */
    private record FilledRound(Round round, int window, BitSet devices) {}

    private static final int HOME = 0;
    private static final int OWNER = 1;
    private static final int CONNECTION_COUNT = 6;
    private static final int POLLS_PER_CONNECTION = 200;
    private static final int MAX_OUTSTANDING_REQUESTS = 3_000;
    private static final int MAX_OUTSTANDING_PLEDGES = 20_000;
    private static final int SAMPLED_DEVICE_COUNT = 100;
    private static final long DEVICE_KW = 10;
    private static final long WINDOW_MILLIS = Duration.ofMinutes(15).toMillis();
    private static final long POLL_MILLIS = 60_000;
    private static final long MIN_OPEN_MILLIS = 5_000;
    /** Of the day. It keeps the live pledges within the memory limits on a fast machine. */
    private static final int MAX_OPEN_PLEDGE_COUNT = 1_500_000;

    private static final long PROBE_INTERVAL_MILLIS = 20;
    private static final long PROBED_MILLIS = 10_000;

    private final String runId = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
    private final long dayStartMillis =
            Instant.now().plus(Duration.ofDays(2)).truncatedTo(ChronoUnit.DAYS).toEpochMilli();
    private final Options options;
    private final Consumer<String> progress;
    private final ClusterClients clients;
    private final StreamSender stream;
    private final JsonObject report = new JsonObject();
    private final LongAdder lateCount = new LongAdder();
    /** The time that all pledges so far took, and their number. The first values allow for a cold JVM. */
    private long pledgingNanos = 200_000;

    private long pledgeCount = 1;

    public FleetBenchmark(Cluster cluster, Options options, Consumer<String> progress) {
        this.options = options;
        this.progress = progress;
        clients = new ClusterClients(cluster, CONNECTION_COUNT);
        stream = new StreamSender(clients);
    }

    public JsonObject run() {
        for (Runnable phase :
                List.<Runnable>of(this::registerDevices, this::commitDay, this::wakeAgents, this::clearLargeRound)) {
            phase.run();
            progress.accept(report.put("refused_late", lateCount.sum()).encode());
        }
        return report;
    }

    @Override
    public void close() {
        stream.close();
        clients.close();
    }

    private void registerDevices() {
        Duration duration = RequestPipeline.sendAll(
                options.deviceCount(),
                MAX_OUTSTANDING_REQUESTS,
                device -> clients.getClient(OWNER, device)
                        .putResource(PutResourceRequest.newBuilder()
                                .setName(getDeviceName(device))
                                .setTerms(ResourceTerms.newBuilder()
                                        .setCapacityKw(DEVICE_KW)
                                        .setZone("zone-" + device % 16)
                                        .addAgents(getDeviceName(device)))
                                .build()));
        report.put("resources", options.deviceCount()).put("registration_ms", duration.toMillis());
    }

    private void commitDay() {
        long startNanos = System.nanoTime();
        List<FilledRound> rounds = new ArrayList<>();
        for (int window = 0; window < options.quarterHourCount(); window++) {
            int closedWindow = window - MAX_OPEN_PLEDGE_COUNT / options.committedCount();
            if (closedWindow >= 0) {
                await(clients.getClient(HOME, 0)
                        .awaitOutcome(rounds.get(closedWindow).round().getId()));
            }
            rounds.add(fillRound(window, options.committedCount(), 0));
        }
        for (FilledRound filled : rounds) {
            checkOutcome(
                    await(clients.getClient(OWNER, 0)
                            .awaitOutcome(filled.round().getId())),
                    filled);
        }
        report.put(
                        "commitments",
                        rounds.stream()
                                .mapToLong(filled -> filled.devices().cardinality())
                                .sum())
                .put("commitment_ms", Latencies.toMillis(System.nanoTime() - startNanos));
        RequestPipeline.sendAll(
                SAMPLED_DEVICE_COUNT,
                sample -> checkDay(sample * options.committedCount() / SAMPLED_DEVICE_COUNT, rounds));
    }

    private CompletableFuture<?> checkDay(int device, List<FilledRound> rounds) {
        return clients.getClient(OWNER, device)
                .getResource(GetResourceRequest.newBuilder()
                        .setName(getDeviceName(device))
                        .build())
                .thenAccept(resource -> requireEqual(
                        "committed_kw of " + resource.getId(),
                        resource.getEscrowList().stream()
                                .map(EscrowInterval::getCommittedKw)
                                .toList(),
                        rounds.stream()
                                .filter(filled -> filled.devices().get(device))
                                .map(filled -> getKw(device, filled.window()))
                                .toList()));
    }

    /** Each agent has its own token, and waits for its own device's effect. */
    private void wakeAgents() {
        int count = options.waitingCount();
        int window = options.quarterHourCount();
        List<String> secrets =
                Stream.generate(TokenSecrets::generate).limit(count).toList();
        Duration setupTime = RequestPipeline.sendAll(
                count,
                MAX_OUTSTANDING_REQUESTS,
                device -> clients.getClient(OWNER, device)
                        .createToken(CreateTokenRequest.newBuilder()
                                .setName(getDeviceName(device))
                                .setRole(Role.ROLE_AGENT)
                                .setSecret(secrets.get(device))
                                .build()));
        try (var agents = new ClusterClients(clients.getCluster(), Math.ceilDiv(count, POLLS_PER_CONNECTION))) {
            RequestPipeline.sendAll(
                    agents.getConnectionCount(),
                    CONNECTION_COUNT,
                    index -> agents.getClient(OWNER, index).getStatus());
            ListEffectsRequest poll = createPoll().build();
            FilledRound filled = fillRound(window, count, 2 * setupTime.toMillis());
            Round round = filled.round();
            List<CompletableFuture<Long>> delays = filled.devices().stream()
                    .mapToObj(device -> awaitEffect(
                            agents.getClient(OWNER, device).withToken(secrets.get(device)),
                            poll,
                            round,
                            window,
                            device))
                    .toList();
            report.put("polls_sent_before_deadline", getNanosSinceDeadline(round) < 0);
            new Latencies(delays.stream().mapToLong(TrothClient::await))
                    .writeTo(report.put("waiting_agents", delays.size()), "deadline_to_agent");
        }
    }

    private void clearLargeRound() {
        int window = options.quarterHourCount() + 1;
        TrothClient owner = clients.getClient(OWNER, 0);
        ListEffectsRequest.Builder poll = createPoll();
        FilledRound filled = fillRound(window, options.roundSize(), 0);
        Round round = filled.round();
        report.put("round_pledges", filled.devices().cardinality());
        if (filled.devices().isEmpty()) {
            return;
        }
        int lastDevice = filled.devices().length() - 1;
        CompletableFuture<Long> effectDelay = owner.awaitOutcome(round.getId()).thenApply(outcome -> {
            long delayNanos = getNanosSinceDeadline(round);
            checkOutcome(outcome, filled);
            return delayNanos;
        });
        CompletableFuture<Long> feedDelay =
                awaitEffect(owner, poll.setResource(getDeviceId(lastDevice)).build(), round, window, lastDevice);
        long probeMillis = Math.max(round.getTerms().getDeadlineMillis(), System.currentTimeMillis());
        probeAround(probeMillis, window + 1).writeTo(report, "other_acknowledgement");
        report.put("deadline_to_effect_ms", Latencies.toMillis(await(effectDelay)))
                .put("deadline_to_feed_ms", Latencies.toMillis(await(feedDelay)));
    }

    /** Times pledges to another round, from just before {@code deadlineMillis} on. */
    private Latencies probeAround(long deadlineMillis, int window) {
        // The round outlasts a probe's timeout, so that a stall is reported as a latency.
        long probeDeadlineMillis = deadlineMillis + PROBED_MILLIS + ClusterClients.REQUEST_TIMEOUT.toMillis();
        String roundId = openRound(window, probeDeadlineMillis).getId();
        List<CompletableFuture<Long>> delays = new ArrayList<>();
        for (int index = 0; index < Math.min(options.deviceCount(), PROBED_MILLIS / PROBE_INTERVAL_MILLIS); index++) {
            long sendMillis = deadlineMillis + (index - 5) * PROBE_INTERVAL_MILLIS;
            while (System.currentTimeMillis() < sendMillis) {
                LockSupport.parkUntil(sendMillis);
            }
            delays.add(submitPledge(roundId, window, index).thenApply(_ -> getNanosSince(sendMillis)));
        }
        return new Latencies(delays.stream().mapToLong(TrothClient::await));
    }

    /** Opens a round, and returns it once the first {@code count} devices have an answer. */
    private FilledRound fillRound(int window, int count, long extraMillis) {
        long openMillis = MIN_OPEN_MILLIS
                + extraMillis
                + Duration.ofNanos(2L * count * (pledgingNanos / pledgeCount)).toMillis();
        Round round = openRound(window, System.currentTimeMillis() + openMillis);
        boolean[] isAccepted = new boolean[count];
        long nanos = RequestPipeline.sendAll(
                        count,
                        MAX_OUTSTANDING_PLEDGES,
                        device -> submitPledge(round.getId(), window, device)
                                .thenAccept(accepted -> isAccepted[device] = accepted))
                .toNanos();
        BitSet devices = new BitSet(count);
        IntStream.range(0, count).filter(device -> isAccepted[device]).forEach(devices::set);
        pledgingNanos += nanos;
        pledgeCount += count;
        progress.accept("round " + (window + 1) + " has " + devices.cardinality() + " pledges and "
                + (count - devices.cardinality()) + " late ones, at " + 1_000_000_000L * count / nanos
                + " a second, and closes at "
                + Instant.ofEpochMilli(round.getTerms().getDeadlineMillis()));
        return new FilledRound(round, window, devices);
    }

    private Round openRound(int window, long deadlineMillis) {
        long startMillis = dayStartMillis + window * WINDOW_MILLIS;
        return await(clients.getClient(HOME, 0)
                .openRound(OpenRoundRequest.newBuilder()
                        .setName(runId + "-round-" + window)
                        .setTerms(RoundTerms.newBuilder()
                                .setTargetKw(1)
                                .setDeadlineMillis(deadlineMillis)
                                .setWindow(Window.newBuilder()
                                        .setStartMillis(startMillis)
                                        .setEndMillis(startMillis + WINDOW_MILLIS)))
                        .build()));
    }

    /** The result is false if the pledge is refused as late. */
    private CompletableFuture<Boolean> submitPledge(String roundId, int window, int device) {
        var request = SubmitPledgeRequest.newBuilder()
                .setRoundId(roundId)
                .setName(getDeviceName(device) + "-" + window)
                .setTerms(PledgeTerms.newBuilder()
                        .setResource(getDeviceId(device))
                        .setKw(getKw(device, window)))
                .build();
        return stream.submit(OWNER, device, request).thenApply(response -> {
            ApiError error = response.error();
            if (error != null && error.getCode() == ErrorCode.ERROR_CODE_DEADLINE_PASSED) {
                lateCount.increment();
            } else if (!response.isAccepted()) {
                throw new IllegalStateException("pledge " + request.getName() + " was not accepted: " + error);
            }
            return response.isAccepted();
        });
    }

    /** Starts at the end of the feed, which one page of a single device's effects reaches. */
    private ListEffectsRequest.Builder createPoll() {
        var request =
                ListEffectsRequest.newBuilder().setResource(getDeviceId(0)).build();
        return ListEffectsRequest.newBuilder()
                .setAfter(
                        await(clients.getClient(OWNER, 0).listEffects(request)).getNextCursor())
                .setIncludeWarnings(false)
                .setWaitMillis(POLL_MILLIS);
    }

    /** Returns the nanoseconds from the round's deadline until the feed has returned the device's effect. */
    private CompletableFuture<Long> awaitEffect(
            TrothClient client, ListEffectsRequest poll, Round round, int window, int device) {
        return client.listEffects(poll).thenCompose(page -> {
            long delayNanos = getNanosSinceDeadline(round);
            if (page.getEffectsCount() == 0
                    && delayNanos < Duration.ofMillis(POLL_MILLIS).toNanos()) {
                return awaitEffect(client, poll, round, window, device);
            }
            requireEqual(
                    "the page of effects",
                    page.getEffectsList().stream()
                            .map(effect -> Map.entry(effect.getId(), effect.getKw()))
                            .toList(),
                    List.of(Map.entry(getDeviceId(device) + "-" + window, getKw(device, window))));
            return CompletableFuture.completedFuture(delayNanos);
        });
    }

    private static void checkOutcome(Round round, FilledRound filled) {
        requireEqual(
                "committed_kw of " + round.getId(),
                round.getCommittedKw(),
                filled.devices().stream()
                        .mapToLong(device -> getKw(device, filled.window()))
                        .sum());
    }

    private static void requireEqual(String description, Object actual, Object expected) {
        if (!actual.equals(expected)) {
            throw new IllegalStateException(description + " is " + actual + ", expected " + expected);
        }
    }

    private static long getNanosSinceDeadline(Round round) {
        return getNanosSince(round.getTerms().getDeadlineMillis());
    }

    private static long getNanosSince(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).until(Instant.now()).toNanos();
    }

    /** Consecutive windows differ, so that no two merge into one step. */
    private static long getKw(int device, int window) {
        return 1 + (device + window) % DEVICE_KW;
    }

    private String getDeviceName(int device) {
        return runId + "-" + device;
    }

    private String getDeviceId(int device) {
        return Identifiers.join(clients.getOrganizationId(OWNER), getDeviceName(device));
    }
}
