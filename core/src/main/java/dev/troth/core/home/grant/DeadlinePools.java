package dev.troth.core.home.grant;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.probe.Freshness;
import dev.troth.core.probe.PeerProbes;
import dev.troth.proto.DeadlinePoolsRow;
import dev.troth.proto.PoolReports;
import dev.troth.proto.PoolRequests;
import dev.troth.proto.StreamMessage;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A home's pools of one deadline, from its first request until {@code complete}. The fields are those of {@link DeadlinePoolsRow}. */
final class DeadlinePools {
    /** The least time before a common deadline from which requests are binding. */
    private static final long MIN_BINDING_LEAD_MILLIS = 120;

    private static final long REFRESH_INTERVAL_MILLIS = Freshness.MIN_AGE_LIMIT_MILLIS / 2;

    final String homeId;
    final long deadlineMillis;

    private final HomePools home;
    private final SortedMap<String, PoolOwner> owners = new TreeMap<>();
    private final Map<String, PooledRound> roundsById = new HashMap<>();
    private final List<HomePool> queuedDivisions = new ArrayList<>();
    private final SortedSet<String> refreshedIds = new TreeSet<>();
    private final Map<Window, Window> windows = new HashMap<>();

    private long bindingMillis;
    private long refreshUntilMillis;

    // Maintained by HomePools.
    boolean isActive;
    boolean isChanged;
    boolean hasRow;

    /** @param bindsAtOnce false for a common deadline, whose requests begin long before they need a grant */
    DeadlinePools(HomePools home, String homeId, long deadlineMillis, boolean bindsAtOnce) {
        this.home = home;
        this.homeId = homeId;
        this.deadlineMillis = deadlineMillis;
        bindingMillis = bindsAtOnce ? 0 : deadlineMillis - MIN_BINDING_LEAD_MILLIS;
    }

    void restoreRow(DeadlinePoolsRow row, Function<String, ClosingRound> getRound) {
        bindingMillis = row.getBindingMillis();
        refreshUntilMillis = row.getRefreshUntilMillis();
        refreshedIds.addAll(row.getRefreshedIdsList());
        row.getOwnersList()
                .forEach(owner -> owners.computeIfAbsent(owner.getOwnerId(), id -> new PoolOwner(this, id))
                        .restoreRow(owner));
        row.getRoundsList()
                .forEach(round -> addRound(getRound.apply(round.getRoundId())).restoreRow(round));
        queuedDivisions.clear();
        owners.values().forEach(PoolOwner::endRestoration);
    }

    @Nullable
    PooledRound findRound(String roundId) {
        return roundsById.get(roundId);
    }

    PooledRound addRound(ClosingRound round) {
        PooledRound pooled = new PooledRound(round, this);
        roundsById.put(round.getId(), pooled);
        markChanged();
        return pooled;
    }

    void removeRound(PooledRound round) {
        roundsById.remove(round.round.getId());
        markChanged();
    }

    /** Returns one instance for all equal windows. */
    Window internWindow(Window window) {
        return windows.computeIfAbsent(window, _ -> window);
    }

    boolean hasRounds() {
        return !roundsById.isEmpty();
    }

    HomePool getOrCreatePool(String ownerId, String resourceId) {
        PoolOwner owner = owners.get(ownerId);
        if (owner == null) {
            owner = new PoolOwner(this, ownerId);
            owners.put(ownerId, owner);
            // That leaves a distant owner time for a grant, and for a release of it.
            bindingMillis = Math.min(bindingMillis, deadlineMillis - 2L * home.getLeadMillis(ownerId));
        }
        return owner.getOrCreatePool(Identifiers.getName(resourceId));
    }

    void applyReports(String ownerId, PoolReports message) throws InvalidMessageException {
        PoolOwner owner = owners.get(ownerId);
        if (owner == null) {
            throw new InvalidMessageException("pool_reports answers no request");
        }
        markChanged();
        owner.applyReports(message);
    }

    /** Divides each changed pool, which wakes the rounds whose limits have changed. */
    void divideChangedPools() {
        queuedDivisions.forEach(HomePool::runQueuedDivision);
        queuedDivisions.clear();
    }

    void sendOwnRequests(Streams streams, long nowMillis) {
        PoolOwner owner = owners.get(homeId);
        if (owner != null) {
            sendRequests(streams, owner, nowMillis, /* isComplete= */ false);
        }
    }

    void sendAllRequests(Streams streams, long nowMillis, boolean isComplete) {
        owners.values().forEach(owner -> sendRequests(streams, owner, nowMillis, isComplete));
    }

    void addRefreshedOwners(ClosingRound round, long untilMillis) {
        BitSet indexes = round.getPledges().getOwners();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            refreshedIds.add(round.getOrganizationId(index));
        }
        refreshUntilMillis = Math.max(refreshUntilMillis, untilMillis);
        markChanged();
    }

    /** Probes each refreshed owner that would be stale before a probe of the next interval is answered. */
    void sendRefreshes(PeerProbes probes) {
        long nowMillis = probes.getTimeMillis();
        if (isRefreshing(nowMillis)) {
            long intervalStartMillis = nowMillis - nowMillis % REFRESH_INTERVAL_MILLIS;
            for (String ownerId : refreshedIds) {
                long slackMillis = Math.max(0, probes.getRoundTripMillis(ownerId) - REFRESH_INTERVAL_MILLIS);
                probes.requestProbeSince(ownerId, intervalStartMillis - slackMillis);
            }
        }
    }

    /** Returns whether only a report or a round can change anything after the block at {@code nowMillis}. */
    boolean isIdle(long nowMillis) {
        return hasRounds() && getNextTimerMillis(nowMillis) == TimerQueue.NEVER;
    }

    long getNextTimerMillis(long lastBlockMillis) {
        if (lastBlockMillis < deadlineMillis) {
            return bindingMillis > lastBlockMillis && hasRounds() ? bindingMillis : deadlineMillis;
        }
        return isRefreshing(lastBlockMillis)
                ? lastBlockMillis - lastBlockMillis % REFRESH_INTERVAL_MILLIS + REFRESH_INTERVAL_MILLIS
                : TimerQueue.NEVER;
    }

    void queueDivision(HomePool pool) {
        queuedDivisions.add(pool);
        markChanged();
    }

    void wakeRound(PooledRound round) {
        home.wakeRound(round.round);
    }

    void addSteps(long stepCount) {
        home.addSteps(stepCount);
    }

    void markChanged() {
        if (!isActive || !isChanged) {
            home.markChanged(this);
        }
    }

    DeadlinePoolsRow toRow() {
        DeadlinePoolsRow.Builder row = DeadlinePoolsRow.newBuilder()
                .setDeadlineMillis(deadlineMillis)
                .setBindingMillis(bindingMillis)
                .setRefreshUntilMillis(refreshUntilMillis)
                .addAllRefreshedIds(refreshedIds);
        owners.values().forEach(owner -> row.addOwners(owner.toRow()));
        roundsById.values().stream()
                .sorted(Comparator.comparing(round -> round.round.getId()))
                .forEach(round -> row.addRounds(round.toRow()));
        return row.build();
    }

    private boolean isRefreshing(long nowMillis) {
        return nowMillis < refreshUntilMillis && hasRounds();
    }

    private void sendRequests(Streams streams, PoolOwner owner, long nowMillis, boolean isComplete) {
        PoolRequests message = owner.takeRequests(nowMillis >= bindingMillis, nowMillis >= deadlineMillis, isComplete);
        if (message != null) {
            markChanged();
            streams.send(
                    owner.id,
                    "",
                    StreamMessage.newBuilder().setPoolRequests(message).build());
        }
    }
}
