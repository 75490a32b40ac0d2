package dev.troth.core.escrow;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.HomeReachabilityChanged;
import dev.troth.proto.MonitoredHomeRow;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundTimerRow;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Probes the homes of the rounds in which this organization has an unstarted effect. A home that does not answer can send
 * no notice and no warning, so each of those rounds is marked until it answers again.
 */
final class HomeMonitor {
    private static final long MIN_PROBE_INTERVAL_MILLIS = 1_000;

    /** A probe interval is at most this part of the time since the home's last outcome, and of that until the next start. */
    private static final long PROBE_INTERVAL_DIVISOR = 4;

    /** Added to the time at which a probe is overdue, so that a failover of the home marks no round. */
    private static final long FAILOVER_MILLIS = 2_000;

    /** A round that starts sooner is monitored this long anyway, so that the loss of its first warning is detected. */
    private static final long MIN_MONITORING_MILLIS = 5_000;

    /** The fixed cost of marking a round, in the unit of the work bound: one pledge. */
    private static final int ROUND_COST = 10;

    /** A round is monitored until its home answers a probe that was sent at its timer's due time or later. */
    private record Home(StoredTimers unmarked, StoredTimers marked) {}

    private final PeerProbes probes;
    private final ActorTable<Participation> rounds;
    private final Map<String, Home> homes = new TreeMap<>();
    private final Map<String, MonitoredHomeRow> homeRows = new HashMap<>();
    private final Map<String, MonitoredHomeRow> changedHomeRows = new TreeMap<>();

    HomeMonitor(StateReader store, PeerProbes probes, ActorTable<Participation> rounds) {
        this.probes = probes;
        this.rounds = rounds;
        Table.MONITORED_HOME.scanRows(store, MonitoredHomeRow.parser(), row -> homeRows.put(row.getHomeId(), row));
        Table.UNSTARTED_ROUND.scanRows(
                store,
                RoundTimerRow.parser(),
                row -> getHome(row.getRoundId()).unmarked().restoreTimer(row));
        Table.UNREACHABLE_ROUND.scanRows(
                store,
                RoundTimerRow.parser(),
                row -> getHome(row.getRoundId()).marked().restoreTimer(row));
    }

    /** Requires that the round's outcome has just committed a pledge of this organization. */
    void addRound(Participation round, long nowMillis) {
        Window window = round.getWindow();
        long endMillis =
                Math.min(window.getEndMillis(), Math.max(window.getStartMillis(), nowMillis + MIN_MONITORING_MILLIS));
        if (round.getRules().has(Feature.WARNINGS) && !round.getHomeId().equals(probes.getHomeId())) {
            getHome(round.getId()).unmarked().addTimer(new StoredTimers.Timer(endMillis, round.getId()));
            MonitoredHomeRow row = MonitoredHomeRow.newBuilder()
                    .setHomeId(round.getHomeId())
                    .setLastOutcomeMillis(nowMillis)
                    .build();
            homeRows.put(round.getHomeId(), row);
            changedHomeRows.put(round.getHomeId(), row);
        }
    }

    /** Sends the due probes, and passes each round's change to {@code recorder} until the work reaches {@code workLimit}. */
    void fireTimers(long nowMillis, long workLimit, BiConsumer<Participation, ParticipationEvent> recorder) {
        long work = 0;
        for (Map.Entry<String, Home> entry : homes.entrySet()) {
            String homeId = entry.getKey();
            Home home = entry.getValue();
            endMonitoring(homeId, home);
            boolean reachable = isReachable(homeId, home, nowMillis);
            StoredTimers source = reachable ? home.marked() : home.unmarked();
            StoredTimers.Timer timer;
            while (work < workLimit && (timer = source.pollDue(TimerQueue.NEVER)) != null) {
                Participation round = Objects.requireNonNull(rounds.find(timer.roundId()));
                work += ROUND_COST + round.getPledges().getOfferedCount();
                if (!reachable && nowMillis >= round.getWindow().getEndMillis()) {
                    continue;
                }
                (reachable ? home.unmarked() : home.marked()).addTimer(timer);
                recorder.accept(
                        round,
                        ParticipationEvent.newBuilder()
                                .setHomeReachabilityChanged(
                                        HomeReachabilityChanged.newBuilder().setReachable(reachable))
                                .build());
            }
            if (getProbeMillis(homeId, home) <= nowMillis) {
                probes.requestProbe(homeId);
            }
        }
        homes.forEach(this::endMonitoring);
    }

    /** Returns when {@link #fireTimers} has work, given that the last block had the time {@code nowMillis}. */
    long getNextTimerMillis(long nowMillis) {
        long nextMillis = TimerQueue.NEVER;
        for (Map.Entry<String, Home> entry : homes.entrySet()) {
            String homeId = entry.getKey();
            Home home = entry.getValue();
            if (!(isReachable(homeId, home, nowMillis) ? home.marked() : home.unmarked()).isEmpty()) {
                return nowMillis;
            }
            if (!home.unmarked().isEmpty()) {
                nextMillis = Math.min(
                        nextMillis, Math.min(getProbeMillis(homeId, home), getUnreachableMillis(homeId, home)));
            }
        }
        return nextMillis;
    }

    long getChargedBytes() {
        return homes.values().stream()
                .mapToLong(home ->
                        home.unmarked().getChargedBytes() + home.marked().getChargedBytes())
                .sum();
    }

    void captureChanges(List<RowSource> sources) {
        changedHomeRows.forEach(
                (homeId, row) -> sources.add(output -> output.accept(Table.MONITORED_HOME.encodeRow(row, homeId))));
        changedHomeRows.clear();
        for (Home home : homes.values()) {
            home.unmarked().captureChanges(sources);
            home.marked().captureChanges(sources);
        }
    }

    /** Time alone ends no monitoring, because an outage of this organization could then hide one of the home. */
    private void endMonitoring(String homeId, Home home) {
        if (!home.unmarked().isEmpty()) {
            home.unmarked().removeDue(probes.getAnsweredRequestMillis(homeId));
        }
    }

    private boolean isReachable(String homeId, Home home, long nowMillis) {
        return nowMillis < getUnreachableMillis(homeId, home);
    }

    /** It does not wait for a failover if the warning would then miss the next start, or if a round is marked already. */
    private long getUnreachableMillis(String homeId, Home home) {
        long overdueMillis = probes.getOverdueMillis(homeId);
        return overdueMillis == TimerQueue.NEVER || !home.marked().isEmpty()
                ? overdueMillis
                : Math.clamp(
                        home.unmarked().getNextDueMillis() - MIN_MONITORING_MILLIS,
                        overdueMillis,
                        overdueMillis + FAILOVER_MILLIS);
    }

    /** Probes are due at multiples of a power of two seconds, so one block serves many homes. */
    private long getProbeMillis(String homeId, Home home) {
        if (home.unmarked().isEmpty() || probes.getOverdueMillis(homeId) != TimerQueue.NEVER) {
            return TimerQueue.NEVER;
        }
        long lastMillis = probes.getAnsweredRequestMillis(homeId);
        long distanceMillis = Math.min(
                lastMillis - Objects.requireNonNull(homeRows.get(homeId)).getLastOutcomeMillis(),
                home.unmarked().getNextDueMillis() - lastMillis);
        long intervalMillis = MIN_PROBE_INTERVAL_MILLIS
                * Long.highestOneBit(Math.max(1, distanceMillis / PROBE_INTERVAL_DIVISOR / MIN_PROBE_INTERVAL_MILLIS));
        return (lastMillis / intervalMillis + 1) * intervalMillis;
    }

    private Home getHome(String roundId) {
        return homes.computeIfAbsent(
                Identifiers.getOrganizationId(roundId),
                _ -> new Home(new StoredTimers(Table.UNSTARTED_ROUND), new StoredTimers(Table.UNREACHABLE_ROUND)));
    }
}
