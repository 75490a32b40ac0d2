package dev.troth.audit.history;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

import dev.troth.audit.history.PledgeRows.Column;
import dev.troth.core.view.RoundUpdates;
import dev.troth.proto.ApiError;
import dev.troth.proto.EffectResponded;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.PledgeAnswered;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import dev.troth.protocol.Identifiers;
import java.util.Map;
import java.util.Objects;

/** Applies a log's events to the tables of {@code schema.sql}. */
record EventIndexer(Database database, PledgeRows pledges, String organizationId) {
    void applyEvent(Event event) {
        switch (event.getKindCase()) {
            case ROUND -> applyRoundEvent(event.getActorId(), event.getRound());
            case PARTICIPATION -> applyParticipationEvent(event.getActorId(), event.getParticipation());
            case ESCROW -> applyEscrowEvent(event.getEscrow(), event.getTimeMillis());
            case ORGANIZATION, KIND_NOT_SET -> {}
        }
    }

    private void applyRoundEvent(String roundId, RoundEvent event) {
        if (event.hasOpened()) {
            database.execute(
                    "INSERT INTO round_operators (round_id, opened_by) VALUES (?, ?)",
                    roundId,
                    event.getOpened().getOpener().getSubject());
        } else if (event.getDecided().hasCancelledBy()) {
            database.execute(
                    "UPDATE round_operators SET cancelled_by = ? WHERE round_id = ?",
                    event.getDecided().getCancelledBy().getSubject(),
                    roundId);
        }
    }

    private void applyParticipationEvent(String roundId, ParticipationEvent event) {
        switch (event.getKindCase()) {
            case ANNOUNCED -> insertRound(roundId, event.getAnnounced());
            case OUTCOME_APPLIED, OUTCOME_LEARNED -> {
                OutcomeSummary outcome = Objects.requireNonNull(RoundUpdates.findOutcome(event));
                database.execute(
                        "UPDATE rounds SET status = ?, committed_kw = ?, abort_reason = ?, decided_at_millis = ?"
                                + " WHERE round_id = ?",
                        formatEnum(outcome.getStatus()),
                        outcome.getCommittedKw(),
                        formatEnum(outcome.getAbortReason()),
                        outcome.getDecidedAtMillis(),
                        roundId);
            }
            case STAND_DOWN_RECEIVED ->
                database.execute(
                        "UPDATE rounds SET stand_down_at_millis = ?, ended_by = ?, stand_down_reason = ? WHERE round_id = ?",
                        event.getStandDownReceived().getAtMillis(),
                        event.getStandDownReceived().getEndedBy(),
                        event.getStandDownReceived().getReason(),
                        roundId);
            case NOTICE_RECEIVED ->
                database.execute(
                        "UPDATE rounds SET remaining_kw = ? WHERE round_id = ?",
                        event.getNoticeReceived().getRemainingKw(),
                        roundId);
            default -> {}
        }
    }

    private void insertRound(String roundId, RoundTerms terms) {
        database.execute(
                """
                INSERT INTO rounds (round_id, deadline_millis, window_start_millis, window_end_millis, product, target_kw)
                VALUES (?, ?, ?, ?, ?, ?)""",
                roundId,
                terms.getDeadlineMillis(),
                terms.getWindow().getStartMillis(),
                terms.getWindow().getEndMillis(),
                terms.getProduct(),
                terms.getTargetKw());
        database.execute("INSERT INTO round_names (rowid, round_id) VALUES (last_insert_rowid(), ?)", roundId);
    }

    private void applyEscrowEvent(EscrowEvent event, long timeMillis) {
        String id = Identifiers.join(organizationId, event.getPledgeName());
        switch (event.getKindCase()) {
            case RECORDED ->
                insertPledge(
                        id,
                        event.getRoundId(),
                        event.getRecorded().getTerms(),
                        event.getRecorded().getSubject(),
                        timeMillis);
            case REFUSED -> {
                insertPledge(
                        id,
                        event.getRoundId(),
                        event.getRefused().getTerms(),
                        event.getRefused().getSubject(),
                        timeMillis);
                markRefused(id, event.getRefused().getRefusal());
            }
            case ANSWERED -> applyAnswer(id, event.getAnswered());
            case WITHDRAW_ANSWERED -> {
                if (!event.getWithdrawAnswered().hasRefusal()) {
                    markWithdrawn(id);
                }
            }
            case RESOLVED ->
                pledges.update(
                        id,
                        Map.of(
                                Column.DISPOSITION,
                                        formatEnum(event.getResolved().getDisposition()),
                                Column.COMMITTED_KW, event.getResolved().getCommittedKw()));
            case ABANDONED -> markAbandoned(id);
            case EFFECT_ISSUED ->
                pledges.update(
                        id,
                        Map.of(
                                Column.ISSUED_AT_MILLIS,
                                event.getOutcomeTimeMillis() == 0 ? timeMillis : event.getOutcomeTimeMillis()));
            case CONDITION_LOST -> pledges.update(id, Map.of(Column.CONDITION_LOST_AT_MILLIS, timeMillis));
            case EFFECT_RESPONDED -> applyResponse(id, event.getEffectResponded(), timeMillis);
            case DELIVERY_REPORTED ->
                pledges.update(
                        id,
                        Map.of(
                                Column.DELIVERED_KWH,
                                        event.getDeliveryReported().getDeliveredKwh(),
                                Column.DELIVERY_REPORTED_BY,
                                        event.getDeliveryReported().getSubject()));
            default -> {}
        }
    }

    private void insertPledge(String id, String roundId, PledgeTerms terms, String subject, long timeMillis) {
        pledges.insert(
                id,
                Map.of(
                        Column.ROUND_ID,
                        roundId,
                        Column.STATUS,
                        "PENDING",
                        Column.RESOURCE,
                        terms.getResource(),
                        Column.KW,
                        terms.getKw(),
                        Column.PRICE_PER_MWH,
                        terms.getPricePerMwh(),
                        Column.ESCROW,
                        formatEnum(terms.getEscrow()),
                        Column.REPLACES,
                        terms.getReplaces(),
                        Column.PLEDGED_BY,
                        subject,
                        Column.PLEDGED_AT_MILLIS,
                        timeMillis,
                        Column.COMMITTED_KW,
                        0L));
        if (terms.hasWindow()) {
            pledges.update(
                    id,
                    Map.of(
                            Column.WINDOW_START_MILLIS,
                            terms.getWindow().getStartMillis(),
                            Column.WINDOW_END_MILLIS,
                            terms.getWindow().getEndMillis()));
        }
    }

    private void applyAnswer(String id, PledgeAnswered answer) {
        if (answer.hasRefusal()) {
            markRefused(id, answer.getRefusal());
            return;
        }
        pledges.update(id, Map.of(Column.STATUS, "ACCEPTED"));
        String replacedId = pledges.readText(id, Column.REPLACES);
        if (!replacedId.isEmpty()) {
            markWithdrawn(replacedId);
        }
    }

    private void applyResponse(String id, EffectResponded response, long timeMillis) {
        pledges.update(
                id,
                Map.of(
                        Column.RESPONSE, formatEnum(response.getResponse()),
                        Column.RESPONDED_BY, response.getSubject(),
                        Column.RESPONSE_REASON, response.getReason(),
                        Column.DECLINE_CAUSE, formatEnum(response.getCause()),
                        Column.RESPONDED_AT_MILLIS, timeMillis));
    }

    private void markRefused(String id, ApiError refusal) {
        pledges.update(id, Map.of(Column.STATUS, "REFUSED", Column.REFUSAL, formatEnum(refusal.getCode())));
    }

    /** A pledge that has a disposition keeps it: only a change of it was pending. The refusal is that of the API. */
    private void markAbandoned(String id) {
        if (pledges.readText(id, Column.DISPOSITION).isEmpty()) {
            pledges.update(id, Map.of(Column.DISPOSITION, "ABANDONED"));
        }
        if (pledges.readText(id, Column.STATUS).equals("PENDING")) {
            pledges.update(id, Map.of(Column.STATUS, "REFUSED", Column.REFUSAL, "NOT_FOUND"));
        }
    }

    private void markWithdrawn(String id) {
        pledges.update(id, Map.of(Column.STATUS, "WITHDRAWN"));
    }
}
