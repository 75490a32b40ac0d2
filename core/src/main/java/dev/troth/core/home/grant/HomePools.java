package dev.troth.core.home.grant;

import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.Streams;
import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.closing.GrantPools;
import dev.troth.core.closing.PooledClaim;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.state.Table;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.DeadlinePoolsRow;
import dev.troth.proto.PoolReports;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * All pools of a home, by deadline. Like the probes, they are state that all rounds share: they follow from the blocks,
 * and each event of a round states what it has read of them.
 */
public final class HomePools implements GrantPools {
    /** The home's rounds. */
    public interface Rounds {
        /** Requires a round that has not retired. */
        ClosingRound getRound(String roundId);

        /** Has the round evaluated as soon as the block's work allows. */
        void wakeRound(ClosingRound round);

        /** Returns true while a round with this deadline is open, or is closing and not parked. */
        boolean hasPendingRound(long deadlineMillis);

        boolean isCommonDeadline(long deadlineMillis);

        /** Returns how long before a deadline a single round would ask {@code ownerId}. */
        int getLeadMillis(String ownerId);
    }

    private final Streams streams;
    private final PeerProbes probes;
    private final Rounds rounds;

    private final Map<Long, DeadlinePools> byDeadline = new HashMap<>();

    /** Those that the executing block has changed, that have a timer, or that have no round and await their completion. */
    private final SortedMap<Long, DeadlinePools> active = new TreeMap<>();

    /** Since the last checkpoint. */
    private final SortedMap<Long, DeadlinePools> changed = new TreeMap<>();

    private long stepCount;

    public HomePools(Streams streams, PeerProbes probes, Rounds rounds) {
        this.streams = streams;
        this.probes = probes;
        this.rounds = rounds;
    }

    /** Requires that the live rounds are loaded. */
    public void restoreRows(StateReader store) {
        Table.DEADLINE_POOLS.scanRows(store, DeadlinePoolsRow.parser(), row -> {
            DeadlinePools pools = new DeadlinePools(this, probes.getHomeId(), row.getDeadlineMillis(), true);
            byDeadline.put(row.getDeadlineMillis(), pools);
            pools.restoreRow(row, rounds::getRound);
            pools.hasRow = true;
            markChanged(pools);
            pools.isChanged = false;
        });
        changed.clear();
        stepCount = 0;
    }

    @Override
    public List<? extends PooledClaim> loadClaims(ClosingRound round) {
        DeadlinePools pools = byDeadline.computeIfAbsent(
                round.getDeadlineMillis(),
                deadlineMillis -> new DeadlinePools(
                        this, probes.getHomeId(), deadlineMillis, !rounds.isCommonDeadline(deadlineMillis)));
        PooledRound pooled = pools.findRound(round.getId());
        if (pooled == null) {
            pooled = pools.addRound(round);
            round.getClosingState().recordRequest(probes.getTimeMillis());
        }
        pooled.updateShares();
        return pooled.listClaims();
    }

    @Override
    public void requestKw(ClosingRound round, long[] demandKw) {
        if (Objects.requireNonNull(getPools(round).findRound(round.getId())).setDemand(demandKw)) {
            round.getClosingState().recordRequest(probes.getTimeMillis());
        }
    }

    @Override
    public void refreshOwners(ClosingRound round, long untilMillis) {
        if (round.getTerms().getConfirmFirmPledges()) {
            getPools(round).addRefreshedOwners(round, untilMillis);
        }
    }

    @Override
    public long takeStepCount() {
        long count = stepCount;
        stepCount = 0;
        return count;
    }

    /** Ignores the reports of a deadline whose {@code complete} they have crossed. */
    public void handleReports(String ownerId, PoolReports message) throws InvalidMessageException {
        DeadlinePools pools = byDeadline.get(message.getDeadlineMillis());
        if (pools != null) {
            pools.applyReports(ownerId, message);
        }
    }

    /** Wakes the rounds whose limits have changed, and sends the requests for this organization's own resources. */
    public void exchangeOwnRequests() {
        for (DeadlinePools pools : active.values()) {
            pools.divideChangedPools();
            pools.sendOwnRequests(streams, probes.getTimeMillis());
        }
        stepCount = 0;
    }

    /** Sends each owner one message for each deadline that has changed. Call it after the block's last decision. */
    public void sendRequests() {
        long nowMillis = probes.getTimeMillis();
        for (Iterator<DeadlinePools> candidates = active.values().iterator(); candidates.hasNext(); ) {
            DeadlinePools pools = candidates.next();
            pools.divideChangedPools();
            // A round that has yet to join would restart the counters, and misread the reports that are in flight.
            boolean isComplete = nowMillis >= pools.deadlineMillis
                    && !pools.hasRounds()
                    && !rounds.hasPendingRound(pools.deadlineMillis);
            pools.sendAllRequests(streams, nowMillis, isComplete);
            pools.sendRefreshes(probes);
            if (isComplete) {
                byDeadline.remove(pools.deadlineMillis);
                changed.put(pools.deadlineMillis, pools);
            }
            if (isComplete || pools.isIdle(nowMillis)) {
                pools.isActive = false;
                candidates.remove();
            }
            if (isComplete && !pools.hasRow) {
                changed.remove(pools.deadlineMillis);
            }
        }
        stepCount = 0;
    }

    public long getNextTimerMillis(long lastBlockMillis) {
        long nextMillis = TimerQueue.NEVER;
        for (DeadlinePools pools : active.values()) {
            nextMillis = Math.min(nextMillis, pools.getNextTimerMillis(lastBlockMillis));
        }
        return nextMillis;
    }

    public void captureChanges(List<RowSource> sources) {
        changed.forEach((deadlineMillis, pools) -> {
            pools.isChanged = false;
            pools.hasRow = true;
            if (byDeadline.containsKey(deadlineMillis)) {
                DeadlinePoolsRow row = pools.toRow();
                sources.add(output -> output.accept(Table.DEADLINE_POOLS.encodeRow(row, "", deadlineMillis)));
            } else {
                sources.add(output -> output.accept(Table.DEADLINE_POOLS.encodeDeletion("", deadlineMillis)));
            }
        });
        changed.clear();
    }

    void markChanged(DeadlinePools pools) {
        if (!pools.isActive) {
            pools.isActive = true;
            active.put(pools.deadlineMillis, pools);
        }
        pools.isChanged = true;
        changed.put(pools.deadlineMillis, pools);
    }

    void wakeRound(ClosingRound round) {
        rounds.wakeRound(round);
    }

    int getLeadMillis(String ownerId) {
        return rounds.getLeadMillis(ownerId);
    }

    void addSteps(long count) {
        stepCount += count;
    }

    private DeadlinePools getPools(ClosingRound round) {
        return Objects.requireNonNull(byDeadline.get(round.getDeadlineMillis()));
    }
}
