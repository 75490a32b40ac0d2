package dev.troth.core.legacy;

import static dev.troth.proto.AbortReason.ABORT_REASON_TARGET_NOT_MET;
import static dev.troth.proto.Disposition.DISPOSITION_CONDITION_UNMET;
import static dev.troth.proto.Disposition.DISPOSITION_ROUND_ABORTED;
import static dev.troth.proto.Disposition.DISPOSITION_SURPLUS;
import static dev.troth.proto.Disposition.DISPOSITION_UNCONFIRMED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;

import dev.troth.core.clearing.PledgeSets;
import dev.troth.core.clearing.Selection;
import dev.troth.core.closing.ClosingPledges;
import dev.troth.core.closing.OutcomeBuilder;
import dev.troth.core.closing.PeerRules;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.proto.AbortReason;
import dev.troth.proto.Disposition;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.TakenVote;
import java.util.BitSet;

/** Computes an outcome from votes: one disposition for each accepted pledge, and which effects are deferred. */
public final class Outcomes {
    private Outcomes() {}

    static RoundEvent finalizeRound(
            VotingRound round,
            Rules blockRules,
            PeerRules peerRules,
            BitSet finalSet,
            BitSet carrying,
            long nowMillis) {
        Closing closing = round.getClosing();
        Selection selection = closing.getSolver().select(finalSet, carrying, blockRules);
        BitSet members = selection.getMembers();
        OutcomeBuilder outcome = new OutcomeBuilder(round);
        BitSet deferred = findDeferred(outcome, round, blockRules, selection, nowMillis);
        BitSet holding = blockRules.has(Feature.FINAL_SET_REASONS) ? finalSet : closing.getPossible();
        for (int index = 0; index < round.getPledges().size(); index++) {
            if (members.get(index)) {
                outcome.addCommitted(index, selection.getCalledKw(index), deferred.get(index));
            } else if (finalSet.get(index)) {
                outcome.add(index, DISPOSITION_SURPLUS);
            } else if (!closing.getPossible().get(index)) {
                addImpossible(outcome, round, index, DISPOSITION_CONDITION_UNMET, holding);
            } else if (closing.getFirm().get(index)
                    || round.getVotes().getReady().get(index)) {
                outcome.addUnmet(index, DISPOSITION_CONDITION_UNMET, closing.getSolver(), finalSet);
            } else {
                outcome.add(index, DISPOSITION_UNCONFIRMED);
            }
        }
        if (blockRules.has(Feature.CONDITION_INPUTS)) {
            outcome.addConditionInputs(selection, peerRules);
        }
        return outcome.build(
                OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_FINALIZED).setCommittedKw(selection.getTotalKw()),
                nowMillis);
    }

    public static RoundEvent abortRound(VotingRound round, AbortReason reason, long nowMillis) {
        if (!round.hasClosing()) {
            return OutcomeBuilder.abortOpenRound(round, reason, nowMillis);
        }
        OutcomeBuilder outcome = new OutcomeBuilder(round);
        BitSet possible = round.getClosing().getPossible();
        for (int index = 0; index < round.getPledges().size(); index++) {
            if (possible.get(index)) {
                outcome.add(index, DISPOSITION_ROUND_ABORTED);
            } else {
                addImpossible(outcome, round, index, DISPOSITION_ROUND_ABORTED, possible);
            }
        }
        OutcomeSummary.Builder summary =
                OutcomeSummary.newBuilder().setStatus(ROUND_STATUS_ABORTED).setAbortReason(reason);
        if (reason == ABORT_REASON_TARGET_NOT_MET) {
            Closing closing = round.getClosing();
            summary.setShortfallKw(
                    round.getTerms().getTargetKw() - closing.getSolver().getTotalKw(closing.getPossible()));
        }
        return outcome.build(summary, nowMillis);
    }

    /** Returns the members whose conditions rest on a stale organization or on a declined pledge. */
    private static BitSet findDeferred(
            OutcomeBuilder outcome, VotingRound round, Rules blockRules, Selection selection, long nowMillis) {
        ClosingPledges pledges = round.getPledges();
        BitSet undeclined = round.hasPrecommitted()
                ? PledgeSets.subtract(selection.getMembers(), pledges.selectDeclined())
                : selection.getMembers();
        return outcome.findDeferred(
                selection,
                undeclined,
                ConfirmationRules.removeStale(
                        round,
                        blockRules,
                        PledgeSets.intersect(undeclined, round.getVotes().getReady()),
                        nowMillis));
    }

    /** Adds a pledge that no further vote could have committed. */
    private static void addImpossible(
            OutcomeBuilder outcome, VotingRound round, int index, Disposition dispositionIfUnmet, BitSet holding) {
        TakenVote taken = round.getVotes().findTakenVote(index);
        if (!round.getPledges().isActive(index)) {
            outcome.addInactive(index);
        } else if (taken != null) {
            outcome.addTaken(index, taken.getTakenByList());
        } else {
            outcome.addUnmet(index, dispositionIfUnmet, round.getClosing().getSolver(), holding);
        }
    }
}
