package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.proto.Effect;
import dev.troth.proto.ListEffectsRequest;
import dev.troth.proto.ListEffectsResponse;
import dev.troth.proto.PutResourceRequest;
import dev.troth.proto.ResourceTerms;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Long-polls each organization's effect feed, as a gateway for all of its agents would, and records when the feeds
 * returned each round's effects, and when those were acknowledged. Times are {@link System#nanoTime}s. Thread-safe.
 */
final class FeedLog implements AutoCloseable {
    private static final int PAGE_SIZE = 1_000;
    private static final Duration POLL_WAIT = Duration.ofSeconds(20);
    private static final String UNUSED_RESOURCE_NAME = "bench-unused";

    /** The effects of one round in one page. */
    record Delivery(int organizationIndex, long kw, long systemNanos) {}

    private record RoundEffects(List<Delivery> deliveries, AtomicLongArray acknowledgedNanos) {}

    private final Map<String, RoundEffects> effectsByRound = new ConcurrentHashMap<>();
    private final ClusterClients clients;
    private final boolean acknowledgesEffects;
    private final Consumer<String> progress;
    private final List<EffectAcknowledger> acknowledgers;
    private volatile boolean closed;

    FeedLog(ClusterClients clients, LoadOptions options, Consumer<String> progress) {
        this.clients = clients;
        this.acknowledgesEffects = options.acknowledgeEffects();
        this.progress = progress;
        this.acknowledgers = IntStream.range(0, clients.getOrganizationCount())
                .mapToObj(index -> new EffectAcknowledger(
                        clients.getClient(index, 1),
                        !options.singleAcknowledgements(),
                        roundId -> getEffects(roundId).acknowledgedNanos().set(index, System.nanoTime())))
                .toList();
    }

    /** Skips the effects of earlier benchmarks on the cluster. */
    void startPolling() {
        IntStream.range(0, clients.getOrganizationCount())
                .parallel()
                .forEach(index -> pollFeed(index, findEndCursor(clients.getClient(index, 0)), /* stale= */ false));
    }

    /**
     * Returns the earliest deliveries that add up to {@code committedKw}, in order, or none if the feeds have returned
     * less. Later ones are calls of standby.
     */
    List<Delivery> listDeliveries(String roundId, long committedKw) {
        List<Delivery> deliveries = getEffects(roundId).deliveries();
        synchronized (deliveries) {
            deliveries.sort(Comparator.comparingLong(Delivery::systemNanos));
            long totalKw = 0;
            for (int index = 0; index < deliveries.size(); index++) {
                totalKw += deliveries.get(index).kw();
                if (totalKw >= committedKw) {
                    return List.copyOf(deliveries.subList(0, index + 1));
                }
            }
            return List.of();
        }
    }

    /** Returns the time of the organization's last acknowledgement in the round, or 0. */
    long getAcknowledgedNanos(String roundId, int organizationIndex) {
        return getEffects(roundId).acknowledgedNanos().get(organizationIndex);
    }

    boolean areAcknowledgementsDrained() {
        return acknowledgers.stream().allMatch(EffectAcknowledger::isDrained);
    }

    long getAcknowledgedCount() {
        return acknowledgers.stream()
                .mapToLong(EffectAcknowledger::getAcknowledgedCount)
                .sum();
    }

    /** Call it before the clients are closed. */
    @Override
    public void close() {
        closed = true;
    }

    private RoundEffects getEffects(String roundId) {
        return effectsByRound.computeIfAbsent(
                roundId, _ -> new RoundEffects(new ArrayList<>(), new AtomicLongArray(clients.getOrganizationCount())));
    }

    /** A cursor skips what its filter leaves out, so the feed of a resource without effects leads to the end. */
    private static String findEndCursor(TrothClient client) {
        String resourceId = TrothClient.await(client.putResource(PutResourceRequest.newBuilder()
                        .setName(UNUSED_RESOURCE_NAME)
                        .setTerms(ResourceTerms.newBuilder().setCapacityKw(1))
                        .build()))
                .getId();
        ListEffectsRequest.Builder request = ListEffectsRequest.newBuilder().setResource(resourceId);
        ListEffectsResponse page;
        do {
            page = TrothClient.await(client.listEffects(request.build()));
            request.setAfter(page.getNextCursor());
        } while (page.getHasMore());
        return page.getNextCursor();
    }

    private void pollFeed(int organizationIndex, String cursor, boolean stale) {
        ListEffectsRequest request = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setStale(stale)
                .setIncludeWarnings(false)
                .setLimit(PAGE_SIZE)
                .setWaitMillis(POLL_WAIT.toMillis())
                .build();
        var _ = clients.getClient(organizationIndex, 0).listEffects(request).whenComplete((page, failure) -> {
            if (closed) {
                return;
            }
            if (failure != null) {
                progress.accept("stopped reading an effect feed at cursor=" + cursor + ": " + failure);
                return;
            }
            long systemNanos = System.nanoTime();
            // The SDK's EffectFeed also continues a full page with a stale read.
            pollFeed(organizationIndex, page.getNextCursor(), /* stale= */ page.getHasMore());
            recordEffects(organizationIndex, page.getEffectsList(), systemNanos);
        });
    }

    private void recordEffects(int organizationIndex, List<Effect> effects, long systemNanos) {
        Map<String, Long> kwByRound = new HashMap<>();
        for (Effect effect : effects) {
            kwByRound.merge(effect.getRoundId(), effect.getKw(), Long::sum);
        }
        if (acknowledgesEffects) {
            acknowledgers.get(organizationIndex).addEffects(effects);
        }
        kwByRound.forEach((roundId, kw) -> {
            List<Delivery> deliveries = getEffects(roundId).deliveries();
            synchronized (deliveries) {
                deliveries.add(new Delivery(organizationIndex, kw, systemNanos));
            }
        });
    }
}
