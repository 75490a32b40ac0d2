package dev.troth.core.escrow;

import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.Round;

/** What any organization in a round's audience can say about the round. */
public final class ParticipationViews {
    private ParticipationViews() {}

    /** Returns the round without its pledges. */
    public static Round.Builder describeRound(Participation round) {
        Round.Builder view = Round.newBuilder()
                .setId(round.getId())
                .setTerms(round.getTerms())
                .setPledgedKw(round.getPledgedKw())
                .setPledgeCount(round.getAcceptedCount());
        OutcomeSummary outcome = round.getOutcome();
        if (outcome == null) {
            return view.setStatus(round.isClosed() ? ROUND_STATUS_CLOSING : ROUND_STATUS_OPEN);
        }
        return view.setStatus(outcome.getStatus())
                .setCommittedKw(outcome.getCommittedKw())
                .setAbortReason(outcome.getAbortReason())
                .setShortfallKw(outcome.getShortfallKw())
                .setDecidedAtMillis(outcome.getDecidedAtMillis());
    }

    /** Adds up to {@code limit} accepted pledges from {@code firstIndex}, and the cursor of the next page. */
    public static void listPledges(Participation round, int firstIndex, int limit, Round.Builder view) {
        int index = firstIndex;
        for (; index < round.getOfferedCount() && view.getPledgesCount() < limit; index++) {
            OwnPledge pledge = round.getPledge(index);
            if (pledge.wasAccepted()) {
                view.addPledges(pledge.toView().toProto());
            }
        }
        if (index < round.getOfferedCount()) {
            view.setNextCursor(Integer.toString(index));
        }
    }
}
