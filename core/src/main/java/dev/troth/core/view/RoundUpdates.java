package dev.troth.core.view;

import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OPENING;
import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_OUTCOME;
import static dev.troth.proto.RoundUpdateKind.ROUND_UPDATE_KIND_TOTAL;

import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.Round;
import dev.troth.proto.RoundStatus;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.RoundUpdate;
import dev.troth.proto.RoundUpdateKind;
import org.jspecify.annotations.Nullable;

/** Derives the entries of the round feed. A cursor counts a block's entries, so which events have one never changes. */
public final class RoundUpdates {
    private RoundUpdates() {}

    /** Returns the opening of {@code round}, with its last total. */
    public static RoundUpdate fromOpenRound(Round round) {
        RoundUpdate.Builder update = createUpdate(ROUND_UPDATE_KIND_OPENING, round.getId(), round.getTerms());
        if (round.hasReportedKw()) {
            update.setReportedKw(round.getReportedKw()).setReportedAtMillis(round.getReportedAtMillis());
        }
        return update.build();
    }

    /** Returns null unless {@code event} is an announcement, a total or an outcome. */
    public static @Nullable RoundUpdate fromEvent(String roundId, RoundTerms terms, ParticipationEvent event) {
        return switch (event.getKindCase()) {
            case ANNOUNCED ->
                createUpdate(ROUND_UPDATE_KIND_OPENING, roundId, terms).build();
            case TOTAL_RECEIVED ->
                createUpdate(ROUND_UPDATE_KIND_TOTAL, roundId, terms)
                        .setReportedKw(event.getTotalReceived().getPledgedKw())
                        .setReportedAtMillis(event.getTotalReceived().getTimeMillis())
                        .build();
            case OUTCOME_APPLIED -> {
                OutcomeSummary outcome = event.getOutcomeApplied();
                yield createUpdate(ROUND_UPDATE_KIND_OUTCOME, roundId, terms)
                        .setStatus(outcome.getStatus())
                        .setCommittedKw(outcome.getCommittedKw())
                        .setAbortReason(outcome.getAbortReason())
                        .setShortfallKw(outcome.getShortfallKw())
                        .setDecidedAtMillis(outcome.getDecidedAtMillis())
                        .build();
            }
            default -> null;
        };
    }

    private static RoundUpdate.Builder createUpdate(RoundUpdateKind kind, String roundId, RoundTerms terms) {
        return RoundUpdate.newBuilder()
                .setId(roundId)
                .setKind(kind)
                .setStatus(RoundStatus.ROUND_STATUS_OPEN)
                .setTerms(terms);
    }
}
