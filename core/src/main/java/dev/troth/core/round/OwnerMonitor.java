package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.MonitoredOwnerRow;
import dev.troth.proto.MonitoredOwnersRow;
import dev.troth.proto.OwnerReachabilityChanged;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.Window;
import dev.troth.protocol.Mutation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Logs in each finalized round which owners of its effects are unreachable or retired, because their declines cannot
 * arrive. A round is in one row, whatever its number of owners, and is read from the store only to log a change.
 */
final class OwnerMonitor {
    /** Probing begins this long before a window starts. */
    private static final long LEAD_MILLIS = 600_000;

    /** A row with two bit sets, its window, an entry in each collection, and a round id of the maximum length. */
    private static final long BYTES_PER_ROUND = 640;

    private static final int UNKNOWN_INDEX = -1;

    private record WindowKey(long startMillis, long endMillis) {}

    private final ActorTable<RoundActor> rounds;
    private final BiConsumer<RoundActor, RoundEvent> recorder;
    private final OwnerReachability reachability;
    private final Map<String, MonitoredOwnersRow> rowsByRound = new HashMap<>();
    private final NavigableSet<MonitoredOwnersRow> rows = new TreeSet<>(
            Comparator.comparingLong(MonitoredOwnersRow::getDueMillis).thenComparing(MonitoredOwnersRow::getRoundId));

    /** For each round whose row has changed since the last checkpoint, whether that checkpoint lacks it. */
    private final Map<String, Boolean> changes = new LinkedHashMap<>();

    /** The rows that the executing block is filling. */
    private final Map<WindowKey, MonitoredRounds> newRows = new LinkedHashMap<>();

    private int roundCount;

    // A cache of the owners' indexes, by their index in an audience.
    private @Nullable Audience lastAudience;
    private int[] ownerIndexes = {};

    OwnerMonitor(
            StateReader store,
            PeerProbes probes,
            ActorTable<RoundActor> rounds,
            BiConsumer<RoundActor, RoundEvent> recorder) {
        this.rounds = rounds;
        this.recorder = recorder;
        reachability = new OwnerReachability(store, probes);
        Table.MONITORED_OWNERS_OF_ROUND.scanRows(store, MonitoredOwnersRow.parser(), this::putRow);
        changes.clear();
    }

    /**
     * Returns the event that makes {@code unreachableOwners} the round's, as far as the rules allow, or null if that changes
     * nothing. Only another organization with an effect can become unreachable, and only before the window's end.
     */
    static @Nullable RoundEvent decideChange(RoundActor round, BitSet unreachableOwners, long nowMillis) {
        Assurance assurance = round.findAssurance();
        if (assurance == null) {
            return null;
        }
        BitSet owners = PledgeSets.intersect(
                unreachableOwners,
                nowMillis < round.getTerms().getWindow().getEndMillis()
                        ? findRemoteOwners(round)
                        : assurance.getUnreachableOwners());
        if (owners.equals(assurance.getUnreachableOwners())) {
            return null;
        }
        OwnerReachabilityChanged.Builder change = OwnerReachabilityChanged.newBuilder();
        owners.stream().mapToObj(round::getOrganizationId).forEach(change::addUnreachableOrganizations);
        return RoundEvent.newBuilder().setOwnerReachabilityChanged(change).build();
    }

    /** Returns the audience indexes of the members that {@code change} lists. */
    static BitSet findOwners(RoundActor round, OwnerReachabilityChanged change) {
        return findOwners(round, change.getUnreachableOrganizationsList());
    }

    /** Requires that {@code round} has just finalized. If it {@code sharesRow}, that exists only after {@link #storeNewRows}. */
    void addRound(RoundActor round, boolean sharesRow) {
        BitSet members = findRemoteOwners(round);
        if (members.isEmpty()) {
            return;
        }
        if (!round.getAudience().equals(lastAudience)) {
            lastAudience = round.getAudience();
            ownerIndexes = new int[lastAudience.size()];
            Arrays.fill(ownerIndexes, UNKNOWN_INDEX);
        }
        BitSet owners = new BitSet();
        for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
            if (ownerIndexes[member] == UNKNOWN_INDEX) {
                ownerIndexes[member] = reachability.addOwner(round.getOrganizationId(member));
            }
            owners.set(ownerIndexes[member]);
        }
        Window window = round.getTerms().getWindow();
        MonitoredRounds group = newRows.computeIfAbsent(
                new WindowKey(window.getStartMillis(), window.getEndMillis()),
                _ -> new MonitoredRounds(window, window.getStartMillis() - LEAD_MILLIS));
        group.addRound(round, owners);
        if (!sharesRow || group.isFull()) {
            putRow(group.toRow());
            newRows.remove(new WindowKey(window.getStartMillis(), window.getEndMillis()));
        }
    }

    /** Call it before a block ends. */
    void storeNewRows() {
        if (!newRows.isEmpty()) {
            newRows.values().forEach(group -> putRow(group.toRow()));
            newRows.clear();
        }
    }

    /** Sends the due probes, and visits the due rounds until the work reaches {@code workLimit}. */
    void fireTimers(long nowMillis, long workLimit) {
        storeNewRows();
        BitSet updatedOwners = reachability.updateOwners(nowMillis);
        if (!updatedOwners.isEmpty()) {
            rows.stream()
                    .filter(row -> row.getDueMillis() > nowMillis && isOutdated(row, updatedOwners, nowMillis))
                    .toList()
                    .forEach(row ->
                            putRow(row.toBuilder().setDueMillis(nowMillis).build()));
        }
        long work = 0;
        while (work < workLimit && getNextDueMillis() <= nowMillis) {
            work += visitRound(rows.first(), nowMillis);
        }
        reachability.sendDueProbes(nowMillis);
    }

    /** Returns when {@link #fireTimers} has work, given that the last block had the time {@code nowMillis}. */
    long getNextTimerMillis(long nowMillis) {
        return Math.min(Math.max(nowMillis, getNextDueMillis()), reachability.getNextTimerMillis(nowMillis));
    }

    BitSet findOverdueOwners(long nowMillis) {
        return reachability.findOverdueOwners(nowMillis);
    }

    boolean hasDueRound(long nowMillis) {
        return getNextDueMillis() <= nowMillis;
    }

    /** Returns the rounds that would log the unreachability of one of {@code owners} now. */
    List<String> listMonitoredRoundIds(BitSet owners, long nowMillis) {
        return rows.stream()
                .filter(row -> nowMillis >= row.getWindow().getStartMillis() - LEAD_MILLIS
                        && nowMillis < row.getWindow().getEndMillis())
                .flatMap(row -> MonitoredRounds.listRoundIds(row, owners).stream())
                .toList();
    }

    long getChargedBytes() {
        return BYTES_PER_ROUND * roundCount;
    }

    void captureChanges(List<RowSource> sources) {
        reachability.captureChanges(sources);
        changes.forEach((roundId, isNewKey) -> {
            MonitoredOwnersRow row = rowsByRound.get(roundId);
            sources.add(output -> output.accept(encodeRow(roundId, row).withNewKey(isNewKey)));
        });
        changes.clear();
    }

    /** Returns the work done, in the unit of the work bound: one pledge. */
    private long visitRound(MonitoredOwnersRow row, long nowMillis) {
        long work = 1;
        BitSet unreachable = findUnreachableOwners(row, nowMillis);
        BitSet changed = PledgeSets.decode(row.getUnreachableOwners());
        changed.xor(unreachable);
        if (!changed.isEmpty()) {
            List<String> ownerIds = unreachable.stream()
                    .mapToObj(index -> reachability.getOwner(index).getOwnerId())
                    .toList();
            for (String roundId : MonitoredRounds.listRoundIds(row, changed)) {
                RoundActor round = Objects.requireNonNull(rounds.find(roundId));
                recorder.accept(
                        round, Objects.requireNonNull(decideChange(round, findOwners(round, ownerIds), nowMillis)));
                work += RoundScheduler.EVALUATION_COST + round.getPledges().size();
                if (Mutation.MONITOR_VISITS_FIRST_ROUND.isActive()) {
                    break;
                }
            }
        }
        Window window = row.getWindow();
        MonitoredOwnersRow.Builder next = row.toBuilder().setUnreachableOwners(PledgeSets.encode(unreachable));
        if (nowMillis < window.getStartMillis() - LEAD_MILLIS) {
            putRow(next.setDueMillis(window.getStartMillis() - LEAD_MILLIS).build());
        } else if (nowMillis < window.getEndMillis()) {
            PledgeSets.decode(row.getOwners()).stream().forEach(index -> reachability.extendProbing(index, window));
            putRow(next.setDueMillis(window.getEndMillis()).build());
        } else if (areRetired(unreachable)) {
            removeRow(row.getRoundId());
        } else {
            // An owner's answer follows its declines, so it makes the round's final assured_kw exact.
            putRow(next.setDueMillis(TimerQueue.NEVER).build());
        }
        return work;
    }

    private boolean isOutdated(MonitoredOwnersRow row, BitSet updatedOwners, long nowMillis) {
        if (!PledgeSets.decode(row.getOwners()).intersects(updatedOwners)) {
            return false;
        }
        BitSet unreachable = findUnreachableOwners(row, nowMillis);
        return !unreachable.equals(PledgeSets.decode(row.getUnreachableOwners()))
                || (nowMillis >= row.getWindow().getEndMillis() && areRetired(unreachable));
    }

    private BitSet findUnreachableOwners(MonitoredOwnersRow row, long nowMillis) {
        Window window = row.getWindow();
        BitSet candidates =
                PledgeSets.decode(nowMillis < window.getEndMillis() ? row.getOwners() : row.getUnreachableOwners());
        return PledgeSets.filter(candidates, index -> {
            MonitoredOwnerRow owner = reachability.getOwner(index);
            return owner.getRetired()
                    || (owner.getUnreachable()
                            && nowMillis >= window.getStartMillis() - LEAD_MILLIS
                            && owner.getAnsweredMillis() < window.getEndMillis());
        });
    }

    private boolean areRetired(BitSet owners) {
        return owners.stream().allMatch(index -> reachability.getOwner(index).getRetired());
    }

    private long getNextDueMillis() {
        return rows.isEmpty() ? TimerQueue.NEVER : rows.first().getDueMillis();
    }

    private void putRow(MonitoredOwnersRow row) {
        removeRow(row.getRoundId());
        rowsByRound.put(row.getRoundId(), row);
        rows.add(row);
        roundCount += MonitoredRounds.countRounds(row);
        changes.putIfAbsent(row.getRoundId(), true);
    }

    private void removeRow(String roundId) {
        MonitoredOwnersRow row = rowsByRound.remove(roundId);
        if (row != null) {
            rows.remove(row);
            roundCount -= MonitoredRounds.countRounds(row);
            changes.putIfAbsent(roundId, false);
        }
    }

    private static EncodedRow encodeRow(String roundId, @Nullable MonitoredOwnersRow row) {
        return row == null
                ? Table.MONITORED_OWNERS_OF_ROUND.encodeDeletion(roundId)
                : Table.MONITORED_OWNERS_OF_ROUND.encodeRow(row, roundId);
    }

    private static BitSet findOwners(RoundActor round, List<String> ownerIds) {
        BitSet owners = new BitSet();
        ownerIds.stream()
                .mapToInt(round.getAudience()::findIndex)
                .filter(index -> index != Audience.ABSENT)
                .forEach(owners::set);
        return owners;
    }

    private static BitSet findRemoteOwners(RoundActor round) {
        BitSet owners = round.findEffectOwners();
        owners.clear(round.getHomeIndex());
        return owners;
    }
}
