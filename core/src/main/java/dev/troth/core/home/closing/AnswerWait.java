package dev.troth.core.home.closing;

import dev.troth.core.actor.TimerQueue;
import dev.troth.core.closing.ClosingRound;
import dev.troth.core.closing.Wait;
import dev.troth.core.probe.Freshness;
import dev.troth.core.probe.PeerProbes;
import dev.troth.protocol.Mutation;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Postpones the evaluation of a common deadline's rounds that lack a probe answer. Evaluating them would solve each round
 * again after each answer, and defer effects, which lengthens the lag that made the answers late. A waiting round logs nothing,
 * and its decision passes the same freshness test as any other. See journal/home-cohorts.md.
 *
 * @param startMillis the time of the first block that could evaluate the deadline's rounds
 * @param lagMillis the last block time at which the home {@linkplain #isLagging lagged}, or {@link #NO_LAG}
 */
public record AnswerWait(long startMillis, long lagMillis) {
    public static final long NO_LAG = 0;

    /** From the start or the last lag. One failed owner delays the other owners' effects by this. */
    private static final long TIMEOUT_MILLIS = 200;

    private static final long MAX_DELAY_MILLIS = 30_000;

    /** A home that gets no answer from most peers for so long is cut off. */
    private static final long MAX_SILENCE_MILLIS = 5_000;

    /** A round waits for at most this part of the time in which it can finalize. */
    private static final long MAX_DELAY_DIVISOR = 4;

    /** Fewer peers are more likely to have failed than to be late by the home's lag. */
    private static final int MIN_STALE_PEER_COUNT = 3;

    private static final long PROBE_INTERVAL_MILLIS = Freshness.TOLERANCE_MILLIS / 2;

    /** Returns the state for the executing block. */
    public AnswerWait advanceTime(PeerProbes probes) {
        long nowMillis = probes.getTimeMillis();
        return nowMillis < startMillis + MAX_DELAY_MILLIS && isLagging(probes)
                ? new AnswerWait(startMillis, nowMillis)
                : this;
    }

    /** Returns an undecided round's wait for one of its owners, or null. After its first attempt, it waits only during a lag. */
    public @Nullable Wait findWait(ClosingRound round, PeerProbes probes) {
        long endMillis = Math.min(Math.max(startMillis, lagMillis) + TIMEOUT_MILLIS, getLatestEndMillis(round));
        boolean mayWait = round.isOpen()
                ? round.getPledgedKw() >= round.getTargetKw()
                : lagMillis == probes.getTimeMillis()
                        && !round.getClosingState().isParked();
        if (!mayWait || probes.getTimeMillis() >= endMillis || !round.getTerms().getConfirmFirmPledges()) {
            return null;
        }
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            String ownerId = round.getOrganizationId(owner);
            if (!probes.isFresh(ownerId, startMillis)
                    && !probes.isRetired(ownerId)
                    && (lagMillis != NO_LAG || !probes.isOverdue(ownerId))) {
                // It awaits one owner at a time, so that the answers of the others cost it nothing.
                BitSet awaited = new BitSet();
                awaited.set(owner);
                return new Wait(endMillis, awaited);
            }
        }
        return null;
    }

    /** Probes each owner of a waiting round that no outstanding answer can make fresh, and keeps the others fresh. */
    public void requestProbes(ClosingRound round, PeerProbes probes) {
        long nowMillis = probes.getTimeMillis();
        BitSet owners = round.getPledges().getOwners();
        for (int owner = owners.nextSetBit(0); owner >= 0; owner = owners.nextSetBit(owner + 1)) {
            String ownerId = round.getOrganizationId(owner);
            boolean needsProbe =
                    !probes.isFresh(ownerId, startMillis) && probes.getOverdueMillis(ownerId) == TimerQueue.NEVER;
            if (!Mutation.NO_PROBE_WHILE_WAITING.isActive()) {
                probes.requestProbeSince(ownerId, needsProbe ? nowMillis : nowMillis - PROBE_INTERVAL_MILLIS);
            }
        }
    }

    /** Returns whether most peers are not fresh although they still answer, which shows that the home reads their answers late. */
    private boolean isLagging(PeerProbes probes) {
        int peerCount = 0;
        int staleCount = 0;
        for (String peerId : probes.listProbedPeers()) {
            if (!probes.isRetired(peerId)) {
                peerCount++;
                long silenceMillis =
                        probes.getTimeMillis() - Math.max(startMillis, probes.getAnswerArrivalMillis(peerId));
                staleCount += probes.isFresh(peerId, startMillis) || silenceMillis >= MAX_SILENCE_MILLIS ? 0 : 1;
            }
        }
        return Mutation.ONE_STALE_PEER_IS_LAG.isActive()
                ? staleCount > 0
                : staleCount >= MIN_STALE_PEER_COUNT && 2 * staleCount > peerCount;
    }

    private static long getLatestEndMillis(ClosingRound round) {
        long limitMillis = Math.min(round.getDecideByMillis(), round.getDeliveryLimitMillis());
        return round.getDeadlineMillis()
                + Math.min(MAX_DELAY_MILLIS, (limitMillis - round.getDeadlineMillis()) / MAX_DELAY_DIVISOR);
    }
}
