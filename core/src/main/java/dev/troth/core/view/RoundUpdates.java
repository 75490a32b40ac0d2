package dev.troth.core.view;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.RoundOutcome;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import org.jspecify.annotations.Nullable;

/** Derives the entries of the round feed. A cursor counts a block's entries, so which events have one never changes. */
public final class RoundUpdates {
    private RoundUpdates() {}

    public static RoundUpdate createOpening(String roundId, RoundTerms terms) {
        return RoundUpdate.newBuilder()
                .setId(roundId)
                .setStatus(RoundStatus.ROUND_STATUS_OPEN)
                .setTerms(terms)
                .build();
    }

    /** Returns the summary that the round reports from {@code event} on, or null if the event does not change it. */
    public static @Nullable OutcomeSummary findOutcome(ParticipationEvent event) {
        if (event.hasOutcomeLearned()) {
            return event.getOutcomeLearned().getSummary();
        }
        return event.hasOutcomeApplied() ? event.getOutcomeApplied() : null;
    }

    /**
     * Returns null unless {@code event} is an announcement or an outcome.
     *
     * @param isParticipant this organization is the round's home, or has an accepted pledge in it
     */
    public static @Nullable RoundUpdate fromEvent(
            String roundId, RoundTerms terms, ParticipationEvent event, boolean isParticipant) {
        if (event.hasAnnounced()) {
            return createOpening(roundId, terms);
        }
        OutcomeSummary outcome = findOutcome(event);
        return outcome == null
                ? null
                : createOutcome(roundId, terms, outcome, isParticipant || event.hasOutcomeLearned());
    }

    public static RoundUpdate createOutcome(
            String roundId, RoundTerms terms, OutcomeSummary outcome, boolean isParticipant) {
        return RoundUpdate.newBuilder()
                .setId(roundId)
                .setStatus(outcome.getStatus())
                .setTerms(terms)
                .setCommittedKw(outcome.getCommittedKw())
                .setAbortReason(outcome.getAbortReason())
                .setShortfallKw(outcome.getShortfallKw())
                .setDecidedAtMillis(outcome.getDecidedAtMillis())
                // An abandoned round may have had pledges that the home never answered.
                .setBystander(!isParticipant && outcome.getStatus() != RoundStatus.ROUND_STATUS_ABANDONED)
                .build();
    }

    /** Requires that {@code update} is no opening. */
    public static RoundOutcome toOutcome(RoundUpdate update) {
        return RoundOutcome.newBuilder()
                .setRoundId(update.getId())
                .setSummary(OutcomeSummary.newBuilder()
                        .setStatus(update.getStatus())
                        .setCommittedKw(update.getCommittedKw())
                        .setAbortReason(update.getAbortReason())
                        .setShortfallKw(update.getShortfallKw())
                        .setDecidedAtMillis(update.getDecidedAtMillis()))
                .build();
    }
}
