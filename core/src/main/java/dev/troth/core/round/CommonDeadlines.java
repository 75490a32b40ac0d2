package dev.troth.core.round;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.home.closing.AnswerWait;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.view.ClosingBacklog;
import dev.troth.proto.CommonDeadlineRow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The imminent and recent deadlines of this home's rounds that many rounds share. Such rounds also share their last probes. */
public final class CommonDeadlines {
    /** A deadline stays common for this long, and then until it has no pending round. */
    private static final long RETENTION_MILLIS = 2_000;

    /** Leaves the deadline's block some time within the shortest age limit. */
    private static final int MIN_PROBE_LEAD_MILLIS = 72;

    private static final int PROBE_LEAD_STEP_MILLIS = 8;

    private final LongPredicate isSharedByManyRounds;
    private final RoundTrips roundTrips;

    private final NavigableMap<Long, AnswerWait> waitsByDeadline = new TreeMap<>();

    /** For each deadline, common or not: this home's rounds of version 4 that are neither decided nor parked. */
    private final Map<Long, Integer> pendingCountByDeadline = new HashMap<>();

    CommonDeadlines(List<CommonDeadlineRow> rows, LongPredicate isSharedByManyRounds, RoundTrips roundTrips) {
        this.isSharedByManyRounds = isSharedByManyRounds;
        this.roundTrips = roundTrips;
        rows.forEach(row -> waitsByDeadline.put(row.getDeadlineMillis(), new AnswerWait(row)));
    }

    /** Takes the deadline of a round that plans its early requests. */
    void addIfCommon(long deadlineMillis) {
        if (!contains(deadlineMillis) && isSharedByManyRounds.test(deadlineMillis)) {
            waitsByDeadline.put(
                    deadlineMillis,
                    new AnswerWait(CommonDeadlineRow.newBuilder()
                            .setDeadlineMillis(deadlineMillis)
                            .build()));
        }
    }

    /** Counts {@code round} as pending, if it is, when {@code sign} is 1, and stops counting it when -1. */
    void countRound(RoundActor round, int sign) {
        if (round.getRules().has(Feature.GRANT_CLOSING)
                && round.getOutcome() == null
                && round.findDay() == null
                && (round.isOpen() || !round.getClosingState().isParked())) {
            pendingCountByDeadline.merge(
                    round.getDeadlineMillis(), sign, (count, change) -> count + change == 0 ? null : count + change);
        }
    }

    /** Returns whether a round with a common deadline is neither decided nor parked. */
    public boolean hasPendingRounds() {
        return waitsByDeadline.keySet().stream().anyMatch(pendingCountByDeadline::containsKey);
    }

    boolean hasPendingRound(long deadlineMillis) {
        return pendingCountByDeadline.containsKey(deadlineMillis);
    }

    boolean contains(long deadlineMillis) {
        return !waitsByDeadline.isEmpty() && waitsByDeadline.containsKey(deadlineMillis);
    }

    boolean hasPassedDeadline(long nowMillis) {
        return waitsByDeadline.floorKey(nowMillis) != null;
    }

    /** Returns for how long a round with this deadline has waited behind others for its first evaluation. */
    long getBacklogMillis(long deadlineMillis, long nowMillis) {
        AnswerWait wait = findWait(deadlineMillis);
        return wait == null ? 0 : nowMillis - wait.getStartMillis();
    }

    /** Returns null unless the deadline is common, and a block has fired timers since. */
    @Nullable
    AnswerWait findWait(long deadlineMillis) {
        AnswerWait wait = waitsByDeadline.get(deadlineMillis);
        return wait == null || wait.getStartMillis() == 0 ? null : wait;
    }

    boolean isSuspended(long deadlineMillis) {
        AnswerWait wait = waitsByDeadline.get(deadlineMillis);
        return wait != null && wait.isSuspended();
    }

    /** An open round's timer is at most its deadline unless it waits, so {@code nextTimerMillis} shows whether one is due. */
    ClosingBacklog findBacklog(long nextTimerMillis) {
        ClosingBacklog backlog = ClosingBacklog.NONE;
        for (long deadlineMillis : waitsByDeadline.keySet()) {
            Integer roundCount = pendingCountByDeadline.get(deadlineMillis);
            if (roundCount != null && !backlog.isDue()) {
                boolean isDue = nextTimerMillis <= deadlineMillis && !isSuspended(deadlineMillis);
                backlog = new ClosingBacklog(deadlineMillis, roundCount, isDue);
            }
        }
        return backlog;
    }

    /**
     * Call it before the round timers of each block.
     *
     * @param owners returns the probed peers that have a pledge in an unsettled round
     */
    void advanceWaits(PeerProbes probes, Supplier<List<String>> owners, boolean isBehindStall) {
        waitsByDeadline.forEach((deadlineMillis, wait) -> {
            if (wait.getStartMillis() != 0) {
                boolean isPending = pendingCountByDeadline.containsKey(deadlineMillis);
                wait.advanceTime(probes, isPending ? owners.get() : List.of(), isBehindStall);
            }
        });
    }

    /** Lists the deadlines whose suspendable rounds a block behind a stall evaluates. */
    public List<Long> listDecidableBehindStall(long nowMillis) {
        return waitsByDeadline.entrySet().stream()
                .filter(entry -> entry.getValue().getStartMillis() != 0
                        && entry.getValue().allowsStallBlock(nowMillis))
                .map(Map.Entry::getKey)
                .toList();
    }

    void endBlock() {
        waitsByDeadline.values().forEach(AnswerWait::endBlock);
    }

    /** Call it before the round timers of each block that is not behind a stall. */
    void advanceTime(Rules blockRules, PeerProbes probes) {
        long nowMillis = probes.getTimeMillis();
        if (waitsByDeadline.isEmpty()) {
            return;
        }
        waitsByDeadline
                .headMap(nowMillis - RETENTION_MILLIS)
                .keySet()
                .removeIf(deadlineMillis -> !pendingCountByDeadline.containsKey(deadlineMillis));
        waitsByDeadline
                .headMap(nowMillis, /* inclusive= */ true)
                .replaceAll((deadlineMillis, wait) -> wait.getStartMillis() != 0
                        ? wait
                        : new AnswerWait(CommonDeadlineRow.newBuilder()
                                .setDeadlineMillis(deadlineMillis)
                                .setStartMillis(nowMillis)
                                .setTimeoutMillis(
                                        blockRules.has(Feature.ANSWER_WAIT)
                                                ? AnswerWait.computeTimeoutMillis(
                                                        pendingCountByDeadline.getOrDefault(deadlineMillis, 0))
                                                : 0)
                                .build()));
        Long deadlineMillis = waitsByDeadline.higherKey(nowMillis);
        if (deadlineMillis != null) {
            for (String peerId : probes.listProbedPeers()) {
                long probeMillis = getProbeMillis(deadlineMillis, peerId);
                if (probeMillis <= nowMillis) {
                    probes.requestProbeSince(peerId, probeMillis);
                }
            }
        }
    }

    public long getNextTimerMillis(long lastBlockMillis, PeerProbes probes) {
        long nextMillis = getNextProbeMillis(lastBlockMillis, probes);
        for (AnswerWait wait : waitsByDeadline.values()) {
            nextMillis = Math.min(nextMillis, wait.getNextTimerMillis());
        }
        return nextMillis;
    }

    private long getNextProbeMillis(long lastBlockMillis, PeerProbes probes) {
        Long deadlineMillis = waitsByDeadline.higherKey(lastBlockMillis);
        return deadlineMillis == null
                ? TimerQueue.NEVER
                : probes.listProbedPeers().stream()
                        .mapToLong(peerId -> getProbeMillis(deadlineMillis, peerId))
                        .filter(probeMillis -> probeMillis > lastBlockMillis)
                        .min()
                        .orElse(TimerQueue.NEVER);
    }

    public List<CommonDeadlineRow> toRows() {
        return waitsByDeadline.values().stream().map(AnswerWait::toRow).toList();
    }

    /** The lead is longer than one round's, because an answer that misses the deadline delays all of the rounds. */
    private long getProbeMillis(long deadlineMillis, String peerId) {
        int leadMillis = roundTrips.getLeadMillis(peerId, RoundTrips.Lead.GRANTS) * 6 / 5;
        return deadlineMillis - Math.max(MIN_PROBE_LEAD_MILLIS, leadMillis - leadMillis % PROBE_LEAD_STEP_MILLIS);
    }
}
