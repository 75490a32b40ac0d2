package dev.troth.core.machine;

import dev.troth.core.actor.Membership;
import dev.troth.core.escrow.Participation;
import dev.troth.core.round.RoundActor;
import dev.troth.core.rules.Feature;
import java.time.Instant;
import java.util.List;

/** The steps of a retirement that involve several kinds of actor. */
final class RetirementSteps {
    /** In the unit of the timer work. One round is never split. */
    private static final long MAX_WORK_PER_BLOCK = 10_000;

    private static final int WORK_PER_ROUND = 10;

    private RetirementSteps() {}

    /** Ends the waits for retiring peers, as far as the block's work bound allows. */
    static void abandonRounds(Actors actors) {
        long work = 0;
        for (String peerId : actors.organization.getMembership().retiringIds()) {
            for (RoundActor round : actors.rounds.getTable().listLive(live -> live.hasParticipant(peerId))) {
                if (work >= MAX_WORK_PER_BLOCK) {
                    return;
                }
                work += WORK_PER_ROUND + actors.rounds.retireParticipant(round, peerId);
            }
            for (Participation round : actors.participations
                    .getTable()
                    .listLive(live -> live.getHomeId().equals(peerId))) {
                if (work >= MAX_WORK_PER_BLOCK) {
                    return;
                }
                work += WORK_PER_ROUND + actors.escrow.abandonRound(round);
            }
            actors.organization.getRetirements().completeRetirement(peerId);
        }
    }

    /** Describes one thing that prevents this organization from leaving now, or returns an empty string. */
    static String findObligation(Actors actors) {
        Membership membership = actors.organization.getMembership();
        for (String peerId : membership.activeIds()) {
            if (!actors.streams
                    .selectCommonRules(actors.log.getRules(), List.of(peerId))
                    .has(Feature.RETIREMENT)) {
                return "the upgrade of " + peerId + ", whose rules version has no retirement";
            }
        }
        List<RoundActor> unsettled = actors.rounds.getTable().listLive();
        if (!unsettled.isEmpty()) {
            return "the settlement of round " + unsettled.getFirst().getId() + " (1 of " + unsettled.size() + ")";
        }
        List<Participation> pledged = actors.participations.getTable().listLive(Participation::awaitsHome);
        if (!pledged.isEmpty()) {
            return "the pledges to round " + pledged.getFirst().getId() + " (1 of " + pledged.size() + ")";
        }
        // Until then, a decline has to reach the round's home, and its notice the participants.
        long deliveryEndMillis = actors.participations.getDeliveryEndMillis();
        if (actors.log.getTimeMillis() < deliveryEndMillis) {
            return "the end of the last delivery window, at " + Instant.ofEpochMilli(deliveryEndMillis);
        }
        return membership.leaving() ? "" : "the other commands of this block";
    }
}
