package dev.troth.core.escrow;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.InboundMessage;
import dev.troth.core.actor.InvalidMessageException;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.owner.effect.OwnOutcome;
import dev.troth.core.rules.Feature;
import dev.troth.core.validation.Limits;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ClosureEntry;
import dev.troth.proto.ConditionInputs;
import dev.troth.proto.Outcome;
import dev.troth.proto.OutcomeSummary;
import dev.troth.proto.ParticipationEvent;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the events for a round's outcome, whether it arrives in messages of its own or in a closure. */
final class OutcomeDecisions {
    /** Above the largest FalseLeaves plus a CommittedZone with one number. */
    private static final long MAX_INPUT_BYTES_PER_PLEDGE = 256;

    private OutcomeDecisions() {}

    static ParticipationEvent decideConditionInputs(Participation round, InboundMessage cause, ConditionInputs inputs)
            throws InvalidMessageException {
        checkConditionInputs(round, inputs);
        return HomeMessages.createEvent(cause)
                .setConditionInputsReceived(inputs)
                .build();
    }

    static ParticipationEvent decideConditionalKw(InboundMessage cause, long kw) throws InvalidMessageException {
        checkConditionalKw(kw);
        return HomeMessages.createEvent(cause).setConditionalKwReceived(kw).build();
    }

    static MessageDecision decideOutcomeMessage(Participation round, InboundMessage inbound, BlockContext block)
            throws InvalidMessageException {
        Outcome outcome = inbound.message().getOutcome();
        List<Integer> numbers = outcome.getDispositions().getNumbersList();
        checkLogHash(round, outcome.getLogHash(), !numbers.isEmpty());
        List<OwnPledge> pledges =
                numbers.isEmpty() ? List.of() : HomeMessages.findPledges(round, numbers, _ -> true, "");
        return decideOutcome(round, inbound, OwnOutcome.fromMessage(outcome), pledges, List.of(), null, block);
    }

    /**
     * @param pledges those that {@code outcome} lists
     * @param inputEvents results of {@link #decideConditionalKw} and {@link #decideConditionInputs} that the round has not
     *     applied, and that precede the outcome's events
     * @param deferredEntry the entry of {@code outcome} if the holds end later, and otherwise null
     */
    static MessageDecision decideOutcome(
            Participation round,
            InboundMessage cause,
            OwnOutcome outcome,
            List<OwnPledge> pledges,
            List<ParticipationEvent> inputEvents,
            @Nullable ClosureEntry deferredEntry,
            BlockContext block)
            throws InvalidMessageException {
        OutcomeSummary summary = outcome.summary();
        List<PledgeEvent.Resolved> resolutions = Resolutions.checkOutcome(round, outcome, pledges);
        List<GrantChange> grantChanges = round.getRules().has(Feature.GRANT_CLOSING)
                ? GrantDecisions.decideOutcome(round.getPledges(), pledges, resolutions)
                : List.of();
        if (block.rules().has(Feature.CHECKED_OUTCOMES)) {
            OutcomeContradictions.checkOutcome(round, summary, pledges, resolutions);
        }
        Outcome shared = cause.message().getOutcome();
        Effects effects = new Effects(round, summary.getCommittedKw());
        effects.setReportedTotals(DayMessages.checkOutcome(round, shared, pledges, resolutions));
        ConditionInputs inputs = round.getConditionInputs();
        for (ParticipationEvent event : inputEvents) {
            effects.addConditionalKw(
                    Mutation.CLOSURE_CONDITIONAL_KW_IGNORED.isActive() ? 0 : event.getConditionalKwReceived());
            inputs = event.hasConditionInputsReceived() ? event.getConditionInputsReceived() : inputs;
        }
        if (block.rules().has(Feature.CHECKED_EFFECTS)) {
            effects.withholdLostEffects(
                    pledges, position -> resolutions.get(position).committedKw(), summary.getCommittedKw(), inputs);
        }
        BitSet issuedIndexes = deferredEntry == null ? null : effects.deferResolutions();
        for (int index = 0; index < pledges.size(); index++) {
            effects.addResolution(pledges.get(index), resolutions.get(index), block);
        }
        List<ParticipationEvent> events = new ArrayList<>(inputEvents.size() + 1);
        events.addAll(inputEvents);
        ParticipationEvent.Builder applied = HomeMessages.createEvent(cause)
                .setOutcomeApplied(summary)
                .setHasDeferredEffects(outcome.hasDeferredEffects())
                .setRetainsConditionInputs(block.rules().has(Feature.LOSS_REPORTS) && inputs.getSerializedSize() > 0)
                .setLogHash(outcome.logHash());
        if (shared.hasDay()) {
            applied.setDay(shared.getDay());
        }
        DeferredOutcome deferred = null;
        if (deferredEntry != null && issuedIndexes != null) {
            boolean late = block.timeMillis() > round.getWindow().getStartMillis();
            deferred = new DeferredOutcome(pledges, resolutions, issuedIndexes, late);
            applied.setDeferredHolds(deferred.toProto(deferredEntry, block.timeMillis()));
        }
        events.add(applied.build());
        return new MessageDecision(events, grantChanges, effects.getChanges(), deferred);
    }

    /** Checks all of {@code entry} but its dispositions and their details. */
    static void checkEntry(Participation round, ClosureEntry entry) throws InvalidMessageException {
        if (round.getPledges().getAcceptedCount() == 0) {
            throw new InvalidMessageException("a closure entry is for a receiver without accepted pledges");
        }
        checkLogHash(round, entry.getLogHash(), /* hasPledges= */ true);
        if (entry.getConditionalKw() != 0) {
            checkConditionalKw(entry.getConditionalKw());
        }
        checkConditionInputs(round, entry.getConditionInputs());
    }

    private static void checkConditionInputs(Participation round, ConditionInputs inputs)
            throws InvalidMessageException {
        if (inputs.getSerializedSize()
                > MAX_INPUT_BYTES_PER_PLEDGE * round.getPledges().getAcceptedCount()) {
            throw new InvalidMessageException(
                    "condition_inputs has more than " + MAX_INPUT_BYTES_PER_PLEDGE + " bytes for each pledge");
        }
    }

    private static void checkConditionalKw(long kw) throws InvalidMessageException {
        long maxKw = Limits.MAX_PLEDGE_KW * Limits.MAX_PLEDGES_PER_ROUND;
        if (kw < 1 || kw > maxKw) {
            throw new InvalidMessageException("conditional_kw=" + kw + " is not from 1 to " + maxKw);
        }
    }

    private static void checkLogHash(Participation round, ByteString logHash, boolean hasPledges)
            throws InvalidMessageException {
        int hashSize = hasPledges && round.getRules().has(Feature.CERTIFIED_TERMS) ? Hashes.SIZE : 0;
        if (logHash.size() != hashSize) {
            throw new InvalidMessageException("log_hash has " + logHash.size() + " bytes instead of " + hashSize);
        }
    }
}
