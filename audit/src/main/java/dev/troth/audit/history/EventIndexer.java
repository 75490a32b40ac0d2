package dev.troth.audit.history;

import static dev.troth.protocol.json.JsonLayout.formatEnum;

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
import java.util.Objects;

/** Applies a log's events to the tables of {@code schema.sql}. */
record EventIndexer(Database database, String organizationId) {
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
                database.execute(
                        "UPDATE pledges SET disposition = ?, committed_kw = ? WHERE pledge_id = ?",
                        formatEnum(event.getResolved().getDisposition()),
                        event.getResolved().getCommittedKw(),
                        id);
            case ABANDONED -> markAbandoned(id);
            case EFFECT_ISSUED ->
                database.execute("UPDATE pledges SET issued_at_millis = ? WHERE pledge_id = ?", timeMillis, id);
            case CONDITION_LOST ->
                database.execute("UPDATE pledges SET condition_lost_at_millis = ? WHERE pledge_id = ?", timeMillis, id);
            case EFFECT_RESPONDED -> applyResponse(id, event.getEffectResponded(), timeMillis);
            case DELIVERY_REPORTED ->
                database.execute(
                        "UPDATE pledges SET delivered_kwh = ?, delivery_reported_by = ? WHERE pledge_id = ?",
                        event.getDeliveryReported().getDeliveredKwh(),
                        event.getDeliveryReported().getSubject(),
                        id);
            default -> {}
        }
    }

    /** The window is the round's, because the events of rules version 1 omit it. */
    private void insertPledge(String id, String roundId, PledgeTerms terms, String subject, long timeMillis) {
        database.execute(
                """
                INSERT INTO pledges (round_id, window_start_millis, window_end_millis, status,
                  pledge_id, resource, kw, price_per_mwh, escrow, replaces, pledged_by, pledged_at_millis)
                VALUES (?1, (SELECT window_start_millis FROM rounds WHERE round_id = ?1),
                  (SELECT window_end_millis FROM rounds WHERE round_id = ?1), 'PENDING', ?, ?, ?, ?, ?, ?, ?, ?)""",
                roundId,
                id,
                terms.getResource(),
                terms.getKw(),
                terms.getPricePerMwh(),
                formatEnum(terms.getEscrow()),
                terms.getReplaces(),
                subject,
                timeMillis);
    }

    private void applyAnswer(String id, PledgeAnswered answer) {
        if (answer.hasRefusal()) {
            markRefused(id, answer.getRefusal());
            return;
        }
        database.execute("UPDATE pledges SET status = 'ACCEPTED' WHERE pledge_id = ?", id);
        database.execute("""
                UPDATE pledges SET status = 'WITHDRAWN'
                WHERE pledge_id = (SELECT replaces FROM pledges WHERE pledge_id = ?)""", id);
    }

    private void applyResponse(String id, EffectResponded response, long timeMillis) {
        database.execute(
                """
                UPDATE pledges SET response = ?, responded_by = ?, response_reason = ?, decline_cause = ?,
                  responded_at_millis = ?
                WHERE pledge_id = ?""",
                formatEnum(response.getResponse()),
                response.getSubject(),
                response.getReason(),
                formatEnum(response.getCause()),
                timeMillis,
                id);
    }

    private void markRefused(String id, ApiError refusal) {
        database.execute(
                "UPDATE pledges SET status = 'REFUSED', refusal = ? WHERE pledge_id = ?",
                formatEnum(refusal.getCode()),
                id);
    }

    /** A pledge that has a disposition keeps it: only a change of it was pending. The refusal is that of the API. */
    private void markAbandoned(String id) {
        database.execute("""
                UPDATE pledges SET disposition = coalesce(nullif(disposition, ''), 'ABANDONED'),
                  refusal = iif(status = 'PENDING', 'NOT_FOUND', refusal), status = iif(status = 'PENDING', 'REFUSED', status)
                WHERE pledge_id = ?""", id);
    }

    private void markWithdrawn(String id) {
        database.execute("UPDATE pledges SET status = 'WITHDRAWN' WHERE pledge_id = ?", id);
    }
}
