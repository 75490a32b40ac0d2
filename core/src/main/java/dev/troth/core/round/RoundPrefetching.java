package dev.troth.core.round;

import dev.troth.core.actor.ActorTable;
import dev.troth.core.home.settlement.Settlement;
import dev.troth.core.rules.Feature;
import dev.troth.core.state.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loads round actors into the processor's cache before their messages execute. It changes no result. */
public final class RoundPrefetching {
    private RoundPrefetching() {}

    /** Prefetches what an Applied reads. The parameters are those of {@link #prefetchMessages}. */
    public static void prefetchApplied(
            ActorTable<RoundActor> rounds, @Nullable String[] roundIds, String[] senders, Prefetcher prefetcher) {
        List<@Nullable RoundActor> found = rounds.prefetchActors(roundIds, prefetcher);
        for (RoundActor round : found) {
            Settlement settlement = round == null ? null : round.findSettlement();
            if (round != null && settlement != null) {
                prefetcher.touch(settlement.isNoticeDue() ? 1 : 0);
                round.getDigest().prefetchHeader(prefetcher);
            }
        }
        for (int index = 0; index < roundIds.length; index++) {
            RoundActor round = found.get(index);
            Settlement settlement = round == null ? null : round.findSettlement();
            if (round != null && settlement != null) {
                round.getDigest().prefetchHashes(prefetcher);
                settlement.prefetchApplied(Math.max(0, round.getAudience().findIndex(senders[index])), prefetcher);
            }
        }
    }

    /** Prefetches what an {@code effects_acknowledged} for each of {@code roundIds} reads. */
    public static void prefetchAcknowledgements(
            ActorTable<RoundActor> rounds, String[] roundIds, Prefetcher prefetcher) {
        List<RoundActor> found = new ArrayList<>(roundIds.length);
        for (RoundActor round : rounds.prefetchActors(roundIds, prefetcher)) {
            if (round != null
                    && round.findAssurance() != null
                    && round.getRules().has(Feature.PLEDGE_STATE_PAGES)) {
                found.add(round);
            }
        }
        for (RoundActor round : found) {
            prefetcher.touch(round.getPledges().size() + (round.getSettlement().isNoticeDue() ? 1L : 0));
            prefetcher.touchReference(round.getTerms().getWindow());
            prefetcher.touch(Objects.requireNonNull(round.getOutcome()).getStatusValue());
            prefetcher.touch(Objects.requireNonNull(round.findAssurance()).hasUnreportedEffects() ? 1 : 0);
            round.getDigest().prefetchHeader(prefetcher);
        }
        for (RoundActor round : found) {
            prefetcher.touch(round.getTerms().getWindow().getEndMillis());
            round.getDigest().prefetchHashes(prefetcher);
            round.getPledges().prefetchEntries(prefetcher);
            prefetcher.touch(
                    round.getPledges().size() == 0
                            ? 0
                            : round.getPledges().getState(0).getDispositionValue());
        }
        for (RoundActor round : found) {
            Contingency contingency = round.findContingency();
            if (contingency != null) {
                prefetcher.touch(contingency.mayReportEnableCall() ? 1 : 0);
                prefetcher.touch(
                        contingency.getAwaited().isEmpty()
                                ? 0
                                : contingency.getAwaited().getOldest().indexes().length());
            }
        }
    }

    /** Prefetches what the prepared decisions of {@code rounds} read. Each loop follows about one level of references. */
    static void prefetchDecisions(List<RoundActor> rounds, Prefetcher prefetcher) {
        for (RoundActor round : rounds) {
            prefetcher.touch(round.getPledges().size() + round.getTerms().getDecideByMillis());
            prefetcher.touch(round.getId());
            prefetcher.touch(round.getName());
            prefetcher.touch(round.getUnannounced().length()
                    + (long) round.getAwaitedPeers().length());
            round.getDigest().prefetchHeader(prefetcher);
        }
        for (RoundActor round : rounds) {
            prefetcher.touch(round.getTerms().getWindow().getEndMillis());
            round.getDigest().prefetchHashes(prefetcher);
            round.getPledges().prefetchEntries(prefetcher);
        }
        for (RoundActor round : rounds) {
            PreparedDecision prepared = round.findPreparedDecision();
            if (prepared != null) {
                prepared.prefetchDecision(prefetcher);
            }
        }
    }

    /**
     * Prefetches what handling one message for each round reads.
     *
     * @param roundIds an element may be null, or name no round
     * @param senders parallel to {@code roundIds}
     * @param nameHashes parallel to {@code roundIds}: the hash code of the offered pledge's name, or 0
     */
    public static void prefetchMessages(
            ActorTable<RoundActor> rounds,
            @Nullable String[] roundIds,
            String[] senders,
            int[] nameHashes,
            Prefetcher prefetcher) {
        List<@Nullable RoundActor> found = rounds.prefetchActors(roundIds, prefetcher);
        @Nullable AcceptedPledges[] pledges = new AcceptedPledges[roundIds.length];
        for (int index = 0; index < pledges.length; index++) {
            RoundActor round = found.get(index);
            if (round != null) {
                pledges[index] = round.getPledges();
                prefetcher.touch(round.getPledges().size());
                prefetcher.touch(round.getDeadlineMillis());
                prefetcher.touchReference(round.getAudience());
                round.getDigest().prefetchHeader(prefetcher);
                prefetcher.touch(round.getCharges().getTotalBytes());
            }
        }
        for (RoundActor round : found) {
            if (round != null) {
                round.getPledges().prefetchHeaders(prefetcher);
                round.getDigest().prefetchHashes(prefetcher);
                round.getCharges().prefetchCharges(prefetcher);
            }
        }
        for (int index = 0; index < pledges.length; index++) {
            AcceptedPledges roundPledges = pledges[index];
            if (roundPledges != null) {
                roundPledges.prefetchOffer(senders[index], nameHashes[index], prefetcher);
            }
        }
    }
}
