package dev.troth.testkit.load;

import dev.troth.client.TrothClient;
import dev.troth.proto.Effect;
import dev.troth.proto.ListEffectsRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Long-polls each organization's effect feed, as a gateway for all of its agents would, and records when the feeds
 * returned each round's effects. Thread-safe.
 */
final class FeedLog implements AutoCloseable {
    private static final int PAGE_SIZE = 1_000;
    private static final Duration POLL_WAIT = Duration.ofSeconds(20);

    /** The effects of one round that the feeds have returned. {@code lastSystemNanos} is a {@link System#nanoTime}. */
    record Delivery(long kw, long lastSystemNanos) {
        Delivery add(Delivery other) {
            return new Delivery(kw + other.kw, Math.max(lastSystemNanos, other.lastSystemNanos));
        }
    }

    private final Map<String, Delivery> deliveriesByRound = new ConcurrentHashMap<>();
    private final Consumer<String> progress;
    private final List<EffectAcknowledger> acknowledgers = new CopyOnWriteArrayList<>();
    private volatile boolean closed;

    FeedLog(Consumer<String> progress) {
        this.progress = progress;
    }

    void startPolling(ClusterClients clients, boolean acknowledgeEffects) {
        for (int index = 0; index < clients.getOrganizationCount(); index++) {
            var acknowledger = new EffectAcknowledger(clients.getClient(index, 1));
            acknowledgers.add(acknowledger);
            pollFeed(
                    clients.getClient(index, 0),
                    "",
                    /* stale= */ false,
                    acknowledgeEffects ? acknowledger::addEffect : _ -> {});
        }
    }

    Delivery getDelivery(String roundId) {
        return deliveriesByRound.getOrDefault(roundId, new Delivery(0, 0));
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

    private void pollFeed(TrothClient client, String cursor, boolean stale, Consumer<String> onEffectId) {
        ListEffectsRequest request = ListEffectsRequest.newBuilder()
                .setAfter(cursor)
                .setStale(stale)
                .setIncludeWarnings(false)
                .setLimit(PAGE_SIZE)
                .setWaitMillis(POLL_WAIT.toMillis())
                .build();
        var _ = client.listEffects(request).whenComplete((page, failure) -> {
            if (closed) {
                return;
            }
            if (failure != null) {
                progress.accept("stopped reading an effect feed at cursor=" + cursor + ": " + failure);
                return;
            }
            long systemNanos = System.nanoTime();
            for (Effect effect : page.getEffectsList()) {
                deliveriesByRound.merge(effect.getRoundId(), new Delivery(effect.getKw(), systemNanos), Delivery::add);
                onEffectId.accept(effect.getId());
            }
            // The SDK's EffectFeed also continues a full page with a stale read.
            pollFeed(client, page.getNextCursor(), /* stale= */ page.getHasMore(), onEffectId);
        });
    }
}
