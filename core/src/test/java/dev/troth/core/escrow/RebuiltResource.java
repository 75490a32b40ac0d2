package dev.troth.core.escrow;

import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.codec.EscrowEventCodec;
import dev.troth.core.codec.PledgeTermsCodec;
import dev.troth.core.escrow.event.NewPledge;
import dev.troth.core.escrow.event.PledgeEvent;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.StateReader;
import dev.troth.proto.Commitment;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgeStateLogged;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourceRow;
import dev.troth.proto.ResourceStateLogged;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.Window;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One resource with its pledges, folded from its own decoded events. It shares no object with any other actor. */
final class RebuiltResource {
    private final MemoryStateStore rows = new MemoryStateStore();
    private final Resources resources;
    private final ResourceActor actor;
    private final Map<String, RoundPledges> rounds = new HashMap<>();
    private final Map<String, OwnPledge> pledgesByName = new HashMap<>();
    private long checkpointCount;

    /** Starts from the state that {@code first} logs, or else from an empty resource. */
    RebuiltResource(Event first) {
        String resourceId = first.getActorId();
        if (first.getEscrow().hasResourceState()) {
            rows.write(toRows(resourceId, first.getEscrow().getResourceState()));
            resources = new Resources(rows);
            actor = resources.find(resourceId);
        } else {
            assertThat(first.getSequence())
                    .as("first sequence of %s, which logged no state", resourceId)
                    .isOne();
            resources = new Resources(rows);
            actor = resources.create(resourceId);
        }
    }

    void applyEvent(Event event, Rules rules) {
        resources.applyRules(rules);
        EscrowEvent body = event.getEscrow();
        PledgeEvent pledgeEvent = EscrowEventCodec.decodePledgeEvent(body);
        if (pledgeEvent != null) {
            assertThat(pledgesByName)
                    .as("pledges in the log of %s", actor.getId())
                    .containsKey(body.getPledgeName());
            resources.applyEvent(
                    actor,
                    pledgesByName.get(body.getPledgeName()),
                    pledgeEvent,
                    event.getSequence(),
                    event.getHeight(),
                    rules);
        } else if (body.hasRecorded()) {
            NewPledge recorded = EscrowEventCodec.decodeNewPledge(body);
            pledgesByName.put(
                    recorded.name(),
                    actor.applyRecorded(getRound(recorded), recorded, findReplaced(recorded), event.getSequence()));
        } else if (body.hasGrantRequested()
                || body.hasGrantReported()
                || body.hasGrantRestoredKw()
                || body.hasGrantEnded()) {
            actor.applyGrantEvent(rounds.get(body.getRoundId()), body);
        } else if (body.hasPoolChanged()) {
            actor.applyPoolEvent(body);
        } else if (body.hasPledgeState()) {
            pledgesByName.computeIfAbsent(body.getPledgeName(), _ -> restorePledge(body));
        } else {
            resources.applyEvent(actor, body);
        }
    }

    Resources getResources() {
        return resources;
    }

    ResourceActor getActor() {
        return actor;
    }

    OwnPledge findPledge(String name) {
        return pledgesByName.get(name);
    }

    int getPledgeCount() {
        return pledgesByName.size();
    }

    /** Returns a store that holds what checkpoints would have written of this resource. */
    StateReader captureRows() {
        resources.markChanged(actor);
        rows.write(RebuiltEscrow.encodeRows(sources -> resources.captureChanges(++checkpointCount, sources)));
        return rows;
    }

    private RoundPledges getRound(NewPledge event) {
        return rounds.computeIfAbsent(
                event.roundId(),
                roundId -> new RoundPledges(
                        ParticipationRow.newBuilder()
                                .setRoundId(roundId)
                                .setTerms(RoundTerms.newBuilder().setDeadlineMillis(event.deadlineMillis()))
                                .build(),
                        event.window(),
                        rows,
                        resources::getResource));
    }

    private OwnPledge findReplaced(NewPledge event) {
        String replacedId = event.terms().getReplaces();
        return replacedId.isEmpty() ? null : pledgesByName.get(Identifiers.getName(replacedId));
    }

    private OwnPledge restorePledge(EscrowEvent event) {
        PledgeStateLogged state = event.getPledgeState();
        NewPledge recorded = EscrowEventCodec.decodeNewPledge(
                event.toBuilder().setRecorded(state.getRecorded()).build());
        OwnPledge pledge =
                getRound(recorded).addPledge(recorded.name(), PledgeTermsCodec.encodeOptions(recorded.terms()));
        pledge.applyRecorded(
                recorded,
                actor.getNumber(),
                actor.getSubjects().indexOf(recorded.subject()),
                null,
                state.getRecordedSequence());
        Map.<PledgeField, Number>ofEntries(
                        Map.entry(PledgeField.STATUS, getStatus(state).getNumber()),
                        Map.entry(PledgeField.HELD_KW, state.getHeldKw()),
                        Map.entry(PledgeField.NUMBER, state.getNumber()),
                        Map.entry(PledgeField.ANSWER_SEQUENCE, state.getAnswerSequence()),
                        Map.entry(PledgeField.ANSWER_HEIGHT, state.getAnswerHeight()),
                        Map.entry(PledgeField.WITHDRAWAL_PENDING, state.getWithdrawalPending() ? 1 : 0),
                        Map.entry(PledgeField.REPLACEMENT_PENDING, state.getReplacementPending() ? 1 : 0),
                        Map.entry(PledgeField.LOCK_STATE, state.getLockStateValue()),
                        Map.entry(PledgeField.QUEUED_UNTIL_MILLIS, state.getQueuedUntilMillis()),
                        Map.entry(PledgeField.DISPOSITION, state.getDispositionValue()),
                        Map.entry(PledgeField.EFFECT_ISSUED, state.getEffectIssued() ? 1 : 0),
                        Map.entry(PledgeField.LATE, state.getLate() ? 1 : 0),
                        Map.entry(PledgeField.EFFECT_RESPONSE, state.getEffectResponseValue()))
                .forEach((field, value) -> pledge.page.set(pledge.slot, field, value.longValue()));
        PledgeDetails.Builder details = PledgeDetails.newBuilder().setReplacedBy(state.getReplacedBy());
        if (state.hasRefusal()) {
            details.setRefusal(state.getRefusal());
        }
        if (state.hasDetail()) {
            details.setDispositionDetail(state.getDetail());
        }
        if (findReplaced(recorded) != null) {
            details.setReplacedIndex(findReplaced(recorded).getIndex());
        }
        pledge.page.setDetails(pledge.slot, details.build());
        if (pledge.isLive()) {
            actor.restorePledge(pledge);
        }
        return pledge;
    }

    private static PledgeStatus getStatus(PledgeStateLogged state) {
        if (state.getAnswerHeight() == 0) {
            return PLEDGE_STATUS_PENDING;
        }
        if (state.getNumber() == 0) {
            return PLEDGE_STATUS_REFUSED;
        }
        return state.getWithdrawn() ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED;
    }

    private static List<EncodedRow> toRows(String resourceId, ResourceStateLogged state) {
        List<EncodedRow> rows = new ArrayList<>();
        rows.add(Table.RESOURCE.encodeRow(
                ResourceRow.newBuilder()
                        .setId(resourceId)
                        .setTerms(state.getTerms())
                        .setVersion(state.getVersion())
                        .addAllSubjects(state.getSubjectsList())
                        .build(),
                resourceId));
        rows.add(Table.RESOURCE_HEAD.encodeRow(
                ResourceHeadRow.newBuilder()
                        .setPrunedUntilMillis(state.getPrunedUntilMillis())
                        .build(),
                resourceId));
        for (Commitment commitment : state.getCommitmentsList()) {
            Window window = commitment.getWindow();
            CommitmentRow row = CommitmentRow.newBuilder()
                    .setResourceId(resourceId)
                    .setWindow(window)
                    .setCommittedKw(commitment.getCommittedKw())
                    .setDeclinedKw(commitment.getDeclinedKw())
                    .addAllRounds(commitment.getRoundsList())
                    .build();
            rows.add(Table.COMMITMENT.encodeRow(row, resourceId, window.getEndMillis(), window.getStartMillis()));
        }
        return rows;
    }
}
