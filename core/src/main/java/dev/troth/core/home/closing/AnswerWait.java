package dev.troth.core.home.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.closing.Wait;
import dev.troth.core.probe.PeerProbes;
import dev.troth.core.validation.Limits;
import dev.troth.proto.CommonDeadlineRow;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Postpones the evaluation of a common deadline's rounds that lack a probe answer. Evaluating them would solve each round again
 * after each answer, and defer effects, which lengthens the lag that made the answers late. While few peers are stale, only
 * their rounds wait. While more are, the deadline's timers are suspended, which costs nothing for each round. A waiting round
 * logs nothing, and its decision passes the same freshness test as any other. See journal/home-cohorts.md.
 */
public final class AnswerWait {
    private static final long NO_LAG = 0;

    /** From the start or the last lag. One failed owner delays the other owners' effects by the timeout. */
    private static final long MIN_TIMEOUT_MILLIS = 200;

    /** A silent owner is about to be overdue by then. */
    private static final long MAX_TIMEOUT_MILLIS = 1_000;

    /** Solving so many rounds without their prepared decisions takes at least a millisecond, so waiting that long loses nothing. */
    private static final int ROUNDS_PER_TIMEOUT_MILLISECOND = 10;

    private static final long MAX_DELAY_MILLIS = 30_000;
    private static final long MAX_SUSPENSION_MILLIS = 5_000;

    /** A home that gets no answer from most peers for so long is cut off. */
    private static final long MAX_SILENCE_MILLIS = 5_000;

    /** A round waits for at most this part of the time in which it can finalize. */
    private static final long MAX_DELAY_DIVISOR = 4;

    /** Fewer peers are more likely to have failed than to be late by the load. */
    private static final int MIN_STALE_PEER_COUNT = 3;

    // As in CommonDeadlineRow.
    private final long deadlineMillis;
    private final long startMillis;
    private final long timeoutMillis;
    private long lagMillis;
    private boolean isSuspended;

    // Of the executing block.
    private boolean hasStalePeer;
    private boolean isBehindStall;

    public AnswerWait(CommonDeadlineRow row) {
        deadlineMillis = row.getDeadlineMillis();
        startMillis = row.getStartMillis();
        timeoutMillis = row.getTimeoutMillis();
        lagMillis = row.getLagMillis();
        isSuspended = row.getSuspended();
    }

    public static long computeTimeoutMillis(int roundCount) {
        return Math.clamp(roundCount / ROUNDS_PER_TIMEOUT_MILLISECOND, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
    }

    /** Returns whether the first attempt of a round with {@code terms} is suspended with its deadline. */
    public static boolean isSuspendable(RoundTerms terms) {
        long limitMillis = Math.min(
                terms.getDecideByMillis() == 0 ? TimerQueue.NEVER : terms.getDecideByMillis(),
                terms.getWindow().getEndMillis() - Limits.DELIVERY_MARGIN_MILLIS);
        return terms.getConfirmFirmPledges()
                && limitMillis - terms.getDeadlineMillis() >= MAX_DELAY_DIVISOR * MAX_SUSPENSION_MILLIS;
    }

    /** Returns the time of the first block that could evaluate the deadline's rounds, or 0 before it. */
    public long getStartMillis() {
        return startMillis;
    }

    public boolean isSuspended() {
        return isSuspended;
    }

    /** Returns whether a block behind a stall evaluates the suspendable rounds whose owners it finds fresh. */
    public boolean allowsStallBlock(long nowMillis) {
        return !isSuspended && nowMillis < deadlineMillis + MAX_SUSPENSION_MILLIS;
    }

    /** Returns when a suspension ends without input. */
    public long getNextTimerMillis() {
        return isSuspended ? Math.min(getEndMillis(), deadlineMillis + MAX_SUSPENSION_MILLIS) : TimerQueue.NEVER;
    }

    /**
     * Counts the stale peers of the executing block, and probes each that no outstanding answer can make fresh.
     *
     * @param peerIds the peers that may own a pledge of a pending round; empty if there is no such round
     */
    public void advanceTime(PeerProbes probes, List<String> peerIds, boolean isBlockBehindStall) {
        long nowMillis = probes.getTimeMillis();
        isBehindStall = isBlockBehindStall && !Mutation.STALL_BLOCK_ENDS_WAIT.isActive();
        List<String> staleIds = nowMillis < deadlineMillis + MAX_DELAY_MILLIS
                ? peerIds.stream()
                        .filter(id -> !probes.isFresh(id, startMillis))
                        .toList()
                : List.of();
        if (isLagging(probes, staleIds, peerIds.size())) {
            lagMillis = nowMillis;
        }
        hasStalePeer = !staleIds.isEmpty();
        boolean isWaiting = nowMillis < getEndMillis();
        // No wait times out behind a stall, because the probes of earlier blocks have not left yet.
        isSuspended = (isWaiting || isBehindStall)
                && nowMillis < deadlineMillis + MAX_SUSPENSION_MILLIS
                && staleIds.stream().filter(id -> isAwaited(probes, id)).count() >= MIN_STALE_PEER_COUNT;
        if (isWaiting && !Mutation.NO_PROBE_WHILE_WAITING.isActive()) {
            staleIds.stream()
                    .filter(id -> probes.getOverdueMillis(id) == TimerQueue.NEVER)
                    .forEach(probes::requestProbe);
        }
    }

    public void endBlock() {
        hasStalePeer = false;
    }

    /** Returns an undecided round's wait for one of its owners, or null. After its first attempt, it waits only during a lag. */
    public @Nullable Wait findWait(ClosingRound round, PeerProbes probes) {
        if (!hasStalePeer || !round.getTerms().getConfirmFirmPledges()) {
            return null;
        }
        long nowMillis = probes.getTimeMillis();
        long endMillis =
                Math.min(Math.max(getEndMillis(), isBehindStall ? nowMillis + 1 : 0), getLatestEndMillis(round));
        boolean mayWait = round.isOpen()
                ? round.getPledgedKw() >= round.getTargetKw()
                : lagMillis == nowMillis && !round.getClosingState().isParked();
        if (!mayWait || nowMillis >= endMillis) {
            return null;
        }
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            String ownerId = round.getOrganizationId(owner);
            if (!probes.isFresh(ownerId, startMillis) && !probes.isRetired(ownerId) && isAwaited(probes, ownerId)) {
                // It awaits one owner at a time, so that the answers of the others cost it nothing.
                BitSet awaited = new BitSet();
                awaited.set(owner);
                probes.requestProbeSince(ownerId, /* sinceMillis= */ 1);
                return new Wait(endMillis, awaited);
            }
        }
        return null;
    }

    public CommonDeadlineRow toRow() {
        return CommonDeadlineRow.newBuilder()
                .setDeadlineMillis(deadlineMillis)
                .setStartMillis(startMillis)
                .setTimeoutMillis(timeoutMillis)
                .setLagMillis(lagMillis)
                .setSuspended(isSuspended)
                .build();
    }

    /** The home's own lag can have made a peer overdue. */
    private boolean isAwaited(PeerProbes probes, String staleId) {
        return lagMillis != NO_LAG || !probes.isOverdue(staleId);
    }

    private long getEndMillis() {
        return Math.max(startMillis, lagMillis) + timeoutMillis;
    }

    /** Returns whether most peers are not fresh although they still answer, which shows that the home reads their answers late. */
    private boolean isLagging(PeerProbes probes, List<String> staleIds, int peerCount) {
        long answeringCount = staleIds.stream()
                .filter(id -> probes.getTimeMillis() - Math.max(startMillis, probes.getAnswerArrivalMillis(id))
                        < MAX_SILENCE_MILLIS)
                .count();
        return Mutation.ONE_STALE_PEER_IS_LAG.isActive()
                ? answeringCount > 0
                : answeringCount >= MIN_STALE_PEER_COUNT && 2 * answeringCount > peerCount;
    }

    private long getLatestEndMillis(ClosingRound round) {
        long limitMillis = Math.min(round.getDecideByMillis(), round.getDeliveryLimitMillis());
        return deadlineMillis + Math.min(MAX_DELAY_MILLIS, (limitMillis - deadlineMillis) / MAX_DELAY_DIVISOR);
    }
}
