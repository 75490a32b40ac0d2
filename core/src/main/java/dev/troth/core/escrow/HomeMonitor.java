package dev.troth.core.escrow;

import static dev.troth.core.probe.ProbeSchedule.FAILOVER_MILLIS;
import static dev.troth.core.probe.ProbeSchedule.MAX_TIMEOUT_MILLIS;
import static dev.troth.core.probe.ProbeSchedule.WINDOW_PROBE_INTERVAL_MILLIS;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.StoredTimers;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.probe.ProbeSchedule;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.HomeReachabilityChanged;
import dev.troth.proto.MonitoredHomeRow;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundTimerRow;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Probes the homes of the rounds in which this organization has an effect that has not ended. A home that does not answer
 * can send no notice and no warning, so each of those rounds is marked until it answers again.
 */
final class HomeMonitor {
    /** A probe interval is at most this part of the time since the home's last outcome or start, and of that until the next start. */
    private static final long PROBE_INTERVAL_DIVISOR = 4;

    /** A busy home's last outcome is always recent, so every pair of organizations would probe at this interval for ever. */
    private static final long MIN_OUTCOME_PROBE_INTERVAL_MILLIS = 4_000;

    /** A round that starts sooner counts as unstarted for this long, so that the loss of its first warning is detected. */
    private static final long MIN_MONITORING_MILLIS = 5_000;

    /** The fixed cost of marking a round, in the unit of the work bound: one pledge. */
    private static final int ROUND_COST = 10;

    /** An entry of {@link Home#roundCountsByStart}. */
    private static final long BYTES_PER_START = 80;

    /** A round's timer is due at its window's end. It is monitored until its home answers a probe from then or later. */
    private static final class Home {
        final StoredTimers unmarked = new StoredTimers(Table.MONITORED_ROUND);
        final StoredTimers marked = new StoredTimers(Table.UNREACHABLE_ROUND);
        final NavigableMap<Long, Integer> roundCountsByStart = new TreeMap<>();

        void restoreRound(RoundTimerRow row, boolean isMarked) {
            (isMarked ? marked : unmarked).restoreTimer(row);
            roundCountsByStart.merge(row.getStartMillis(), 1, Integer::sum);
        }

        void addRound(StoredTimers.Timer timer) {
            unmarked.addTimer(timer);
            roundCountsByStart.merge(timer.startMillis(), 1, Integer::sum);
        }

        void removeStart(StoredTimers.Timer timer) {
            roundCountsByStart.computeIfPresent(timer.startMillis(), (_, count) -> count == 1 ? null : count - 1);
        }

        long getNextStartMillis(long timeMillis) {
            return Objects.requireNonNullElse(roundCountsByStart.higherKey(timeMillis), TimerQueue.NEVER);
        }

        long getChargedBytes() {
            return unmarked.getChargedBytes() + marked.getChargedBytes() + BYTES_PER_START * roundCountsByStart.size();
        }
    }

    private final PeerProbes probes;
    private final MonitoredCohorts cohorts;
    private final ActorTable<Participation> rounds;
    private final Map<String, Home> homes = new TreeMap<>();
    private final Map<String, MonitoredHomeRow> homeRows = new HashMap<>();
    private final Map<String, MonitoredHomeRow> changedHomeRows = new TreeMap<>();

    HomeMonitor(StateReader store, PeerProbes probes, ActorTable<Participation> rounds) {
        this.probes = probes;
        cohorts = new MonitoredCohorts(store);
        this.rounds = rounds;
        Table.MONITORED_HOME.scanRows(store, MonitoredHomeRow.parser(), row -> homeRows.put(row.getHomeId(), row));
        Table.MONITORED_ROUND.scanRows(
                store,
                RoundTimerRow.parser(),
                row -> getHome(row.getRoundId()).restoreRound(row, /* isMarked= */ false));
        Table.UNREACHABLE_ROUND.scanRows(
                store,
                RoundTimerRow.parser(),
                row -> getHome(row.getRoundId()).restoreRound(row, /* isMarked= */ true));
    }

    /** Requires that the round's outcome has just committed a pledge of this organization. */
    void addRound(Participation round, long nowMillis) {
        Window window = round.getWindow();
        long startMillis =
                Math.min(window.getEndMillis(), Math.max(window.getStartMillis(), nowMillis + MIN_MONITORING_MILLIS));
        if (round.getRules().has(Feature.WARNINGS)
                && !round.getHomeId().equals(probes.getHomeId())
                && !Mutation.HOME_NOT_PROBED.isActive()) {
            if (!round.getRules().has(Feature.CLOSURES) || !cohorts.tryJoin(round, startMillis, getCost(round))) {
                homes.computeIfAbsent(round.getHomeId(), _ -> new Home())
                        .addRound(new StoredTimers.Timer(window.getEndMillis(), round.getId(), startMillis));
            }
            MonitoredHomeRow previous = homeRows.get(round.getHomeId());
            if (previous != null
                    && previous.getLastOutcomeMillis() == nowMillis
                    && round.getRules().has(Feature.CLOSURES)) {
                return;
            }
            MonitoredHomeRow row = MonitoredHomeRow.newBuilder()
                    .setHomeId(round.getHomeId())
                    .setLastOutcomeMillis(nowMillis)
                    .build();
            homeRows.put(round.getHomeId(), row);
            changedHomeRows.put(round.getHomeId(), row);
        }
    }

    /** Sends the due probes, and passes each round's change to {@code recorder} until the work reaches {@code workLimit}. */
    void fireTimers(
            long nowMillis, Rules rules, long workLimit, BiConsumer<Participation, ParticipationEvent> recorder) {
        long work = 0;
        for (Map.Entry<String, Home> entry : homes.entrySet()) {
            String homeId = entry.getKey();
            Home home = entry.getValue();
            endMonitoring(homeId, home);
            boolean reachable = nowMillis < getUnreachableMillis(homeId, home);
            StoredTimers source = reachable ? home.marked : home.unmarked;
            long lastDueMillis = reachable ? getClearedUntilMillis(homeId) : TimerQueue.NEVER;
            StoredTimers.Timer timer;
            while (work < workLimit && (timer = source.pollDue(lastDueMillis)) != null) {
                List<Participation> cohort = Stream.concat(
                                Stream.of(timer.roundId()), closeCohort(homeId, timer).stream())
                        .map(roundId -> Objects.requireNonNull(rounds.find(roundId)))
                        .toList();
                work += cohort.stream().mapToLong(HomeMonitor::getCost).sum();
                if (!reachable && nowMillis >= timer.dueMillis()) {
                    endTimer(homeId, home, timer);
                    continue;
                }
                (reachable ? home.unmarked : home.marked).addTimer(timer);
                ParticipationEvent event = ParticipationEvent.newBuilder()
                        .setHomeReachabilityChanged(
                                HomeReachabilityChanged.newBuilder().setReachable(reachable))
                        .build();
                cohort.forEach(round -> recorder.accept(round, event));
            }
            endMonitoring(homeId, home);
            if (getProbeMillis(homeId, home, rules) <= nowMillis) {
                probes.requestProbe(homeId);
            }
        }
    }

    /** Returns when {@link #fireTimers} has work, given that the last block had {@code nowMillis} and {@code rules}. */
    long getNextTimerMillis(long nowMillis, Rules rules) {
        long nextMillis = TimerQueue.NEVER;
        for (Map.Entry<String, Home> entry : homes.entrySet()) {
            String homeId = entry.getKey();
            Home home = entry.getValue();
            long unreachableMillis = getUnreachableMillis(homeId, home);
            if (nowMillis < unreachableMillis
                    && !home.marked.isEmpty()
                    && home.marked.getNextDueMillis() <= getClearedUntilMillis(homeId)) {
                return nowMillis;
            }
            if (!home.unmarked.isEmpty()) {
                nextMillis = Math.min(nextMillis, Math.max(nowMillis, unreachableMillis));
            }
            nextMillis = Math.min(nextMillis, getProbeMillis(homeId, home, rules));
        }
        return nextMillis;
    }

    long getChargedBytes() {
        return cohorts.getChargedBytes()
                + homes.values().stream().mapToLong(Home::getChargedBytes).sum();
    }

    void captureChanges(List<RowSource> sources) {
        changedHomeRows.forEach(
                (homeId, row) -> sources.add(output -> output.accept(Table.MONITORED_HOME.encodeRow(row, homeId))));
        changedHomeRows.clear();
        cohorts.captureChanges(sources);
        for (Home home : homes.values()) {
            home.unmarked.captureChanges(sources);
            home.marked.captureChanges(sources);
        }
    }

    /** Time alone ends no monitoring, because an outage of this organization could then hide one of the home. */
    private void endMonitoring(String homeId, Home home) {
        StoredTimers.Timer timer;
        // A retired home never answers, so its rounds stay marked without a timer.
        while (probes.isRetired(homeId) && (timer = home.marked.pollDue(TimerQueue.NEVER)) != null) {
            endTimer(homeId, home, timer);
        }
        while (!home.unmarked.isEmpty()
                && (timer = home.unmarked.pollDue(probes.getAnsweredRequestMillis(homeId))) != null) {
            endTimer(homeId, home, timer);
        }
    }

    private void endTimer(String homeId, Home home, StoredTimers.Timer timer) {
        home.removeStart(timer);
        closeCohort(homeId, timer);
        cohorts.removeCohort(timer.roundId());
    }

    private List<String> closeCohort(String homeId, StoredTimers.Timer timer) {
        return cohorts.closeCohort(homeId, timer.roundId(), timer.startMillis(), timer.dueMillis());
    }

    private static long getCost(Participation round) {
        return ROUND_COST + (long) round.getPledges().getOfferedCount();
    }

    /**
     * Returns the last window end whose rounds the latest answer clears. A late answer clears only those that had ended at
     * its probe, so that neither a slow link nor repeated outages make a warning alternate.
     */
    private long getClearedUntilMillis(String homeId) {
        return probes.getLastRoundTripMillis(homeId) <= MAX_TIMEOUT_MILLIS
                ? TimerQueue.NEVER
                : probes.getAnsweredRequestMillis(homeId);
    }

    /** It does not wait for a failover if the warning would then miss the next start, or if a round is marked already. */
    private long getUnreachableMillis(String homeId, Home home) {
        long overdueMillis = probes.getOverdueMillis(homeId, MAX_TIMEOUT_MILLIS);
        if (Mutation.HOME_REPORTED_LATE.isActive() && overdueMillis != TimerQueue.NEVER) {
            overdueMillis += 30_000;
        }
        return overdueMillis == TimerQueue.NEVER || !home.marked.isEmpty()
                ? overdueMillis
                : Math.clamp(
                        home.getNextStartMillis(probes.getAnsweredRequestMillis(homeId)) - MIN_MONITORING_MILLIS,
                        overdueMillis,
                        overdueMillis + FAILOVER_MILLIS);
    }

    private long getProbeMillis(String homeId, Home home, Rules rules) {
        if (home.roundCountsByStart.isEmpty() || probes.getOverdueMillis(homeId) != TimerQueue.NEVER) {
            return TimerQueue.NEVER;
        }
        long lastMillis = probes.getAnsweredRequestMillis(homeId);
        long maxIntervalMillis = home.marked.isEmpty() ? getMaxProbeIntervalMillis(homeId, home, lastMillis, rules) : 0;
        long probeMillis = ProbeSchedule.getNextProbeMillis(lastMillis, maxIntervalMillis);
        // The answer to a probe after a window's end releases that round's timer.
        long endMillis = Math.clamp(home.unmarked.getNextDueMillis(), lastMillis + 1, probeMillis);
        return Math.min(
                probeMillis, Math.ceilDiv(endMillis, WINDOW_PROBE_INTERVAL_MILLIS) * WINDOW_PROBE_INTERVAL_MILLIS);
    }

    private long getMaxProbeIntervalMillis(String homeId, Home home, long lastMillis, Rules rules) {
        long roundTripMillis = rules.has(Feature.SLOW_LINK_PROBES) ? probes.getRoundTripMillis(homeId) : 0;
        long outcomeAgeMillis =
                lastMillis - Objects.requireNonNull(homeRows.get(homeId)).getLastOutcomeMillis();
        if (rules.has(Feature.SPARSE_OUTCOME_PROBES)) {
            outcomeAgeMillis = Math.max(outcomeAgeMillis, PROBE_INTERVAL_DIVISOR * MIN_OUTCOME_PROBE_INTERVAL_MILLIS);
        }
        long distanceMillis = Math.min(outcomeAgeMillis, home.getNextStartMillis(lastMillis) - lastMillis);
        Long startMillis = home.roundCountsByStart.floorKey(lastMillis);
        return startMillis == null
                ? distanceMillis / PROBE_INTERVAL_DIVISOR
                : Math.min(
                        Math.min(distanceMillis, lastMillis - startMillis) / PROBE_INTERVAL_DIVISOR,
                        ProbeSchedule.getWindowIntervalMillis(lastMillis - startMillis, roundTripMillis));
    }

    private Home getHome(String roundId) {
        return homes.computeIfAbsent(Identifiers.getOrganizationId(roundId), _ -> new Home());
    }
}
