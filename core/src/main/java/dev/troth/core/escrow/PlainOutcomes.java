package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.EventLog;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.actor.ScannedOutcome;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.owner.effect.OwnOutcome;
import dev.troth.core.wire.WireWriter;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.DispositionDetail;
import dev.troth.proto.Event;
import dev.troth.proto.HoldsDeferred;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import java.util.BitSet;
import java.util.List;

/**
 * Applies the common outcomes of a burst without a message object for their events: those that cancel no effect, in rounds
 * that no member has abandoned. It makes the checks of {@link OutcomeDecisions}, and logs the same bytes.
 */
final class PlainOutcomes {
    private static final ClosureEntry NO_ENTRY = ClosureEntry.getDefaultInstance();

    private final EventLog log;
    private final ParticipationHost participations;
    private final EscrowRecorder recorder;
    private final HomeMonitor homeMonitor;

    PlainOutcomes(EventLog log, ParticipationHost participations, EscrowRecorder recorder, HomeMonitor homeMonitor) {
        this.log = log;
        this.participations = participations;
        this.recorder = recorder;
        this.homeMonitor = homeMonitor;
    }

    /** Returns false, and changes nothing, unless the outcome is plain and valid. */
    boolean tryApply(Participation round, ScannedOutcome outcome, long receivedHeight) {
        if (!round.canDeferHolds()
                || round.getOutcome() != null
                || round.isPartlyAbandoned()
                || !round.getOutcomeRequestedBy().isEmpty()) {
            return false;
        }
        try {
            ClosureEntry entry = outcome.entry();
            return entry == null
                    ? tryApplySummary(round, outcome, receivedHeight)
                    : tryApplyEntry(round, outcome, entry);
        } catch (InvalidMessageException _) {
            return false;
        }
    }

    private boolean tryApplySummary(Participation round, ScannedOutcome outcome, long receivedHeight)
            throws InvalidMessageException {
        if (round.getPledges().getOfferedCount() > 0) {
            return false;
        }
        Resolutions.checkSummary(outcome.summary());
        OutcomeContradictions.checkOutcome(round, outcome.summary(), List.of(), List.of());
        log.append(round, Event.KindCase.PARTICIPATION, output -> {
            writeOutcome(output, outcome, NO_ENTRY);
            output.writeLong(
                    ParticipationEvent.RECEIVED_HEIGHT_FIELD_NUMBER,
                    receivedHeight == log.getHeight() ? 0 : receivedHeight);
        });
        round.applyOutcome(outcome.summary(), outcome.sequence(), receivedHeight, 0, false, false);
        participations.indexOutcome(round);
        recorder.getApplied().certifyNoPledge(round);
        return true;
    }

    private boolean tryApplyEntry(Participation round, ScannedOutcome outcome, ClosureEntry entry)
            throws InvalidMessageException {
        long nowMillis = log.getTimeMillis();
        if (!recorder.getHolds().defersHolds(round)
                || nowMillis >= round.getWindow().getEndMillis()) {
            return false;
        }
        List<OwnPledge> pledges = round.getPledges().listAcceptedPledges();
        OutcomeDecisions.checkEntry(round, entry);
        List<PledgeEvent.Resolved> resolutions =
                Resolutions.checkOutcome(round, OwnOutcome.fromEntry(outcome.summary(), entry), pledges);
        BitSet issuedIndexes = new BitSet(round.getPledges().getOfferedCount());
        boolean hasShared = false;
        for (int position = 0; position < pledges.size(); position++) {
            OwnPledge pledge = pledges.get(position);
            if (pledge.isDeclined()) {
                return false;
            }
            hasShared |= pledge.isShared();
            DispositionDetail detail = resolutions.get(position).detail();
            if (resolutions.get(position).committedKw() > 0 && (detail == null || !detail.getDeferred())) {
                issuedIndexes.set(pledge.getIndex());
            }
        }
        List<GrantChange> grantChanges = hasShared || round.getPledges().hasGrants()
                ? GrantDecisions.decideOutcome(round.getPledges(), pledges, resolutions)
                : List.of();
        OutcomeContradictions.checkOutcome(round, outcome.summary(), pledges, resolutions);

        DeferredOutcome deferred = new DeferredOutcome(
                pledges,
                resolutions,
                issuedIndexes,
                nowMillis > round.getWindow().getStartMillis());
        List<GrantChange> urgentChanges = recorder.recordUrgentChanges(round, grantChanges);
        recordEvents(round, outcome, entry, deferred);
        recorder.recordDeferredOutcome(round, deferred, urgentChanges);
        recorder.getApplied().answerOutcome(round, entry.getLogHash(), entry.getHasDeferredEffects(), nowMillis);
        if (deferred.commitsOrRetainsPledge()) {
            homeMonitor.addRound(round, nowMillis);
        }
        return true;
    }

    private void recordEvents(
            Participation round, ScannedOutcome outcome, ClosureEntry entry, DeferredOutcome deferred) {
        if (entry.getConditionalKw() != 0) {
            log.append(round, Event.KindCase.PARTICIPATION, output -> {
                output.writeLong(ParticipationEvent.SEQUENCE_FIELD_NUMBER, outcome.sequence());
                output.writeLong(ParticipationEvent.CONDITIONAL_KW_RECEIVED_FIELD_NUMBER, entry.getConditionalKw());
            });
            round.applyConditionalKw(entry.getConditionalKw());
        }
        if (entry.hasConditionInputs()) {
            ConditionInputs inputs = entry.getConditionInputs();
            log.append(round, Event.KindCase.PARTICIPATION, output -> {
                output.writeLong(ParticipationEvent.SEQUENCE_FIELD_NUMBER, outcome.sequence());
                output.writeMessage(ParticipationEvent.CONDITION_INPUTS_RECEIVED_FIELD_NUMBER, inputs);
            });
            round.applyConditionInputs(inputs);
        }
        boolean retainsInputs = round.getConditionInputs().getSerializedSize() > 0;
        log.append(round, Event.KindCase.PARTICIPATION, output -> {
            writeOutcome(output, outcome, entry);
            writeHolds(output, entry, deferred);
            output.writeLong(ParticipationEvent.RETAINS_CONDITION_INPUTS_FIELD_NUMBER, retainsInputs ? 1 : 0);
        });
        round.applyOutcome(
                outcome.summary(),
                outcome.sequence(),
                log.getHeight(),
                log.getTimeMillis(),
                entry.getHasDeferredEffects(),
                retainsInputs);
        participations.indexOutcome(round);
    }

    private static void writeOutcome(WireWriter output, ScannedOutcome outcome, ClosureEntry entry) {
        output.writeLong(ParticipationEvent.SEQUENCE_FIELD_NUMBER, outcome.sequence());
        int mark = output.beginMessage(ParticipationEvent.OUTCOME_APPLIED_FIELD_NUMBER);
        OutcomeSummary summary = outcome.summary();
        output.writeLong(OutcomeSummary.STATUS_FIELD_NUMBER, summary.getStatusValue());
        output.writeLong(OutcomeSummary.COMMITTED_KW_FIELD_NUMBER, summary.getCommittedKw());
        output.writeLong(OutcomeSummary.ABORT_REASON_FIELD_NUMBER, summary.getAbortReasonValue());
        output.writeLong(OutcomeSummary.SHORTFALL_KW_FIELD_NUMBER, summary.getShortfallKw());
        output.writeLong(OutcomeSummary.DECIDED_AT_MILLIS_FIELD_NUMBER, summary.getDecidedAtMillis());
        output.endMessage(mark);
        output.writeLong(ParticipationEvent.HAS_DEFERRED_EFFECTS_FIELD_NUMBER, entry.getHasDeferredEffects() ? 1 : 0);
        ByteString logHash = entry.getLogHash();
        if (!logHash.isEmpty()) {
            output.writeBytes(ParticipationEvent.LOG_HASH_FIELD_NUMBER, logHash);
        }
    }

    private void writeHolds(WireWriter output, ClosureEntry entry, DeferredOutcome deferred) {
        int mark = output.beginMessage(ParticipationEvent.DEFERRED_HOLDS_FIELD_NUMBER);
        if (entry.getDetailsCount() > 0) {
            output.writeFields(deferred.toProto(entry, log.getTimeMillis()));
        } else {
            // Without a detail, no effect is deferred.
            output.writeLong(HoldsDeferred.TIME_MILLIS_FIELD_NUMBER, log.getTimeMillis());
            output.writeBytes(HoldsDeferred.DISPOSITIONS_FIELD_NUMBER, entry.getDispositions());
            output.writeLong(HoldsDeferred.LATE_FIELD_NUMBER, deferred.late() ? 1 : 0);
        }
        output.endMessage(mark);
    }
}
