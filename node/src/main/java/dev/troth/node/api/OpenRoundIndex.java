package dev.troth.node.api;

import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_UNSPECIFIED;

import dev.troth.core.view.RoundPriority;
import dev.troth.core.view.RoundUpdates;
import dev.troth.node.api.feed.RoundFeed;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundUpdate;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The openings of the open rounds, by topic, with which new readers of the round feed start. The first of them loads it from the
 * state, and each later one applies the feed's updates since then. So no block waits for it, and it takes no memory while no
 * agent starts. Confined to its executor.
 */
final class OpenRoundIndex {
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private static final int ROUNDS_PER_READ = 1_000;

    private final ReplicaService replica;
    private final RoundFeed feed;
    private final SerialExecutor executor;

    private Map<RoundFilter.Topic, NavigableMap<RoundPriority, RoundUpdate>> openingsByTopic = new HashMap<>();
    /** Null while the index is unloaded. */
    private @Nullable CompletableFuture<Void> load;
    /** Of the feed's next update to apply. */
    private long position;

    private boolean wasUsed;

    OpenRoundIndex(ReplicaService replica, RoundFeed feed, SerialExecutor executor) {
        this.replica = replica;
        this.feed = feed;
        this.executor = executor;
    }

    /**
     * Brings the index up to the feed's end. Returns null if it is there, or else a future after which the caller must call this
     * method again.
     */
    @Nullable
    CompletableFuture<Void> catchUp() {
        wasUsed = true;
        if (load == null || load.isCompletedExceptionally()) {
            return startLoad();
        }
        if (!load.isDone()) {
            return load;
        }
        for (long end = feed.getEnd(); position < end; ) {
            if (!(feed.read(position) instanceof RoundFeed.Range range)) {
                return startLoad();
            }
            range.entries().forEach(entry -> applyUpdate(entry.update()));
            position = range.end();
        }
        return null;
    }

    /** Returns a view, in the order of the state's listing, so that a cursor is valid at a replica of any release. */
    Collection<RoundUpdate> listOpenings(RoundFilter.Topic topic, @Nullable RoundPriority after) {
        var openings = openingsByTopic.get(createKey(topic.homeId(), topic.product()));
        if (openings == null) {
            return List.of();
        }
        return (after == null ? openings : openings.tailMap(after, false)).values();
    }

    /** The state is read later than {@link #position}, and in parts. Applying the updates from there on corrects both. */
    private CompletableFuture<Void> startLoad() {
        if (load == null) {
            executor.schedule(IDLE_TIMEOUT, this::unloadIfIdle);
        }
        openingsByTopic = new HashMap<>();
        position = feed.getEnd();
        load = loadRounds("");
        return load;
    }

    private CompletableFuture<Void> loadRounds(String after) {
        return replica.read(true, queries -> queries.listRounds(false, after, ROUNDS_PER_READ))
                .thenComposeAsync(
                        listing -> {
                            listing.getRoundsList().stream()
                                    .filter(round -> round.getStatus() == RoundStatus.ROUND_STATUS_OPEN)
                                    .forEach(round ->
                                            applyUpdate(RoundUpdates.createOpening(round.getId(), round.getTerms())));
                            return listing.getNextCursor().isEmpty()
                                    ? CompletableFuture.allOf()
                                    : loadRounds(listing.getNextCursor());
                        },
                        executor);
    }

    private void unloadIfIdle() {
        if (wasUsed || (load != null && !load.isDone())) {
            wasUsed = false;
            executor.schedule(IDLE_TIMEOUT, this::unloadIfIdle);
        } else {
            load = null;
            openingsByTopic = new HashMap<>();
        }
    }

    private void applyUpdate(RoundUpdate update) {
        RoundFilter.Topic topic = RoundFilter.Topic.of(update);
        RoundPriority priority = getPriority(update);
        for (String homeId : List.of("", topic.homeId())) {
            for (String product : List.of("", topic.product())) {
                openingsByTopic.compute(createKey(homeId, product), (_, known) -> {
                    NavigableMap<RoundPriority, RoundUpdate> openings = known == null ? new TreeMap<>() : known;
                    if (update.getStatus() == RoundStatus.ROUND_STATUS_OPEN) {
                        openings.put(priority, update);
                    } else {
                        openings.remove(priority);
                    }
                    return openings.isEmpty() ? null : openings;
                });
            }
        }
    }

    static RoundPriority getPriority(RoundUpdate update) {
        return new RoundPriority(update.getTerms().getDeadlineMillis(), update.getId());
    }

    private static RoundFilter.Topic createKey(String homeId, String product) {
        return new RoundFilter.Topic(homeId, product, ROUND_UPDATE_KIND_UNSPECIFIED);
    }
}
