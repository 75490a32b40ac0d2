package dev.troth.core.escrow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.ResourceView;
import dev.troth.core.view.StateQueries;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.CommitmentRow;
import dev.troth.proto.Disposition;
import dev.troth.proto.EnergyDayRow;
import dev.troth.proto.Event;
import dev.troth.proto.GrantRow;
import dev.troth.proto.HoldsDeferred;
import dev.troth.proto.ParticipationEvent;
import dev.troth.proto.ParticipationRow;
import dev.troth.proto.ParticipationStateLogged;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PoolRow;
import dev.troth.proto.ResourceHeadRow;
import dev.troth.proto.ResourceRow;
import dev.troth.protocol.Identifiers;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The resources and participations of one organization, each folded from its own decoded events and nothing else. It
 * compares whole rows and every {@link PledgeField}, so a field that is added later is compared too.
 */
public final class RebuiltEscrow {
    /** Positions in pages and lists, which depend on other actors. What they refer to is compared instead. */
    private static final Set<String> LAYOUT_FIELDS = Set.of("RESOURCE_NUMBER", "RECORD_OFFSET", "LINK", "NUMBER");

    private static final Map<String, PledgeField> STATE_FIELDS = listStateFields();

    private final Map<String, RebuiltResource> resources = new TreeMap<>();
    private final Map<String, Participation> participations = new TreeMap<>();
    private final Map<String, HoldsDeferred> deferredHoldsByRound = new HashMap<>();
    private final MemoryStateStore participationRows = new MemoryStateStore();

    /** Takes the events of blocks whose {@code rules} have complete logs, in order. */
    public void applyEvent(Event event, Rules rules) {
        if (event.hasEscrow()) {
            resources
                    .computeIfAbsent(event.getActorId(), _ -> new RebuiltResource(event))
                    .applyEvent(event, rules);
        } else if (event.hasParticipation()) {
            if (event.getParticipation().hasDeferredHolds()) {
                deferredHoldsByRound.put(
                        event.getActorId(), event.getParticipation().getDeferredHolds());
            }
            participations
                    .computeIfAbsent(event.getActorId(), _ -> createParticipation(event))
                    .applyEvent(event.getParticipation(), event.getHeight());
        }
    }

    /**
     * Compares each actor with the live one.
     *
     * @param liveRows the checkpoint of the block whose events were applied last
     * @param liveQueries reads the state after that block, whose time is {@code nowMillis}
     */
    public void checkEquals(StateReader liveRows, StateQueries liveQueries, long nowMillis, Rules rules) {
        Resources live = new Resources(liveRows);
        assertThat(resources.keySet())
                .as("resources in the log")
                .isEqualTo(live.getSorted().keySet());
        Map<String, List<Object>> liveRowsByResource = describeResourceRows(liveRows);
        resources.forEach((resourceId, rebuilt) -> {
            assertThat(describeResourceRows(rebuilt.captureRows()).get(resourceId))
                    .as("rebuilt rows of %s", resourceId)
                    .isEqualTo(liveRowsByResource.get(resourceId));
            ResourceView view = liveQueries.getResource(Identifiers.getName(resourceId));
            // Such a view also reads the rounds' outcomes. DeferredHoldTest compares it with the later one.
            if (!view.hasDeferredHolds()) {
                assertThat(ResourceViews.captureResource(rebuilt.getResources(), resourceId, nowMillis, rules)
                                .toProto())
                        .as("rebuilt view of %s", resourceId)
                        .isEqualTo(view.toProto());
            }
        });
        List<ParticipationRow> rounds = new ArrayList<>();
        Table.LIVE_PARTICIPATION.scanRows(liveRows, ParticipationRow.parser(), rounds::add);
        assertThat(rounds.stream().map(ParticipationRow::getRoundId))
                .allMatch(participations::containsKey, "is in the log");
        Table.RETIRED_PARTICIPATION.scanRows(liveRows, ParticipationRow.parser(), rounds::add);
        int pledgeCount = 0;
        for (ParticipationRow row : rounds) {
            checkParticipation(row);
            pledgeCount += checkPledges(new RoundPledges(row, row.getTerms().getWindow(), liveRows, live::getResource));
        }
        assertThat(resources.values().stream()
                        .mapToInt(RebuiltResource::getPledgeCount)
                        .sum())
                .as("rebuilt pledges")
                .isEqualTo(pledgeCount);
    }

    static List<EncodedRow> encodeRows(Consumer<List<RowSource>> capture) {
        List<RowSource> sources = new ArrayList<>();
        capture.accept(sources);
        List<EncodedRow> rows = new ArrayList<>();
        sources.forEach(source -> source.encodeRows(rows::add));
        return rows;
    }

    private Participation createParticipation(Event first) {
        ParticipationEvent event = first.getParticipation();
        assertThat(event.hasAnnounced() || event.hasState())
                .as("the log of %s starts with its terms", first.getActorId())
                .isTrue();
        ParticipationStateLogged state = event.getState();
        ParticipationRow.Builder row = ParticipationRow.newBuilder()
                .setRoundId(first.getActorId())
                .setTerms(event.hasAnnounced() ? event.getAnnounced() : state.getTerms())
                .setRulesVersion(event.getRulesVersion())
                .setClosing(state.getClosing())
                .setOutcomeSequence(state.getOutcomeSequence())
                .setOutcomeHeight(state.getOutcomeHeight());
        if (state.hasOutcome()) {
            row.setOutcome(state.getOutcome());
        }
        return new Participation(
                row.build(), new RoundPledges(row.build(), row.getTerms().getWindow(), participationRows, _ -> null));
    }

    private void checkParticipation(ParticipationRow liveRow) {
        Participation rebuilt = participations.get(liveRow.getRoundId());
        if (rebuilt == null) {
            assertThat(Rules.decode(liveRow.getRulesVersion()).has(Feature.COMPLETE_ESCROW_LOG))
                    .as("%s has no events, and so retired before the logs were complete", liveRow.getRoundId())
                    .isFalse();
            return;
        }
        // The rebuilt round has no pledges, so it retires with its outcome and does not store the inputs.
        if (liveRow.hasConditionInputs()) {
            assertThat(rebuilt.getConditionInputs()).isEqualTo(liveRow.getConditionInputs());
        }
        participationRows.write(encodeRows(rebuilt::captureChanges));
        Table table = rebuilt.isRetired() ? Table.RETIRED_PARTICIPATION : Table.LIVE_PARTICIPATION;
        assertThat(table.getRow(participationRows, ParticipationRow.parser(), rebuilt.getId()).toBuilder()
                        .clearLog()
                        .build())
                .as("rebuilt row of %s", rebuilt.getId())
                // These fields store the pledges, which belong to their resources.
                .isEqualTo((rebuilt.isRetired() && !liveRow.getRetainsConditionInputs()
                                ? liveRow.toBuilder().clearConditionInputs()
                                : liveRow.toBuilder())
                        .clearLog()
                        .clearLastPage()
                        .clearOfferedCount()
                        .clearAcceptedCount()
                        .clearPledgedKw()
                        .build());
    }

    /** Returns how many of the pledges their resources' logs know. */
    private int checkPledges(RoundPledges round) {
        int knownCount = 0;
        int position = -1;
        for (OwnPledge live : round.listPledges()) {
            position += live.wasAccepted() ? 1 : 0;
            OwnPledge rebuilt = resources.get(live.getResourceId()).findPledge(live.getName());
            if (rebuilt != null || participations.containsKey(round.getId())) {
                Map<String, Object> expected = rebuilt == null ? null : describePledge(rebuilt);
                HoldsDeferred holds = deferredHoldsByRound.get(round.getId());
                if (rebuilt != null
                        && holds != null
                        && rebuilt.wasAccepted()
                        && !rebuilt.isSet(PledgeField.DISPOSITION)) {
                    addOutcome(expected, holds, position, rebuilt.getNumber());
                }
                assertThat(expected).as("rebuilt pledge %s", live.getId()).isEqualTo(describePledge(live));
                knownCount++;
            }
        }
        return knownCount;
    }

    /** Adds the fields that the round's log has, and the resource's does not have yet. */
    private static void addOutcome(Map<String, Object> state, HoldsDeferred holds, int position, int number) {
        long disposition = holds.getDispositions().byteAt(position / 2) >> (position % 2 * 4) & 0xF;
        boolean isIssued = disposition == Disposition.DISPOSITION_COMMITTED_VALUE
                && !holds.getUnissuedList().contains(number);
        state.put("DISPOSITION", disposition);
        state.put("HOLD_DEFERRED", 1L);
        state.put("EFFECT_ISSUED", isIssued ? 1L : 0L);
        state.put("LATE", isIssued && holds.getLate() ? 1L : 0L);
        holds.getDetailsList().stream()
                .filter(detail -> detail.getNumber() == number)
                .forEach(detail -> state.put(
                        "details",
                        ((PledgeDetails) state.get("details"))
                                .toBuilder().setDispositionDetail(detail).build()));
    }

    private static Map<String, Object> describePledge(OwnPledge pledge) {
        Map<String, Object> state = new TreeMap<>();
        STATE_FIELDS.forEach((name, field) -> state.put(name, pledge.get(field)));
        state.put("NUMBER", pledge.wasAccepted() ? pledge.getNumber() : 0);
        state.put(
                "round", List.of(pledge.getRound().getId(), pledge.getRound().getDeadlineMillis(), pledge.getWindow()));
        state.put("options", pledge.page.getOptions(pledge.slot));
        state.put(
                "details", pledge.getDetails().toBuilder().clearReplacedIndex().build());
        return state;
    }

    private static Map<String, List<Object>> describeResourceRows(StateReader store) {
        Map<String, List<Object>> rowsByResource = new HashMap<>();
        Table.RESOURCE.scanRows(store, ResourceRow.parser(), row -> {
            // The times of lock passes are the scheduler's, and never change what a pass decides for a given state.
            ResourceHeadRow head = Table.RESOURCE_HEAD.getRow(store, ResourceHeadRow.parser(), row.getId()).toBuilder()
                    .clearLog()
                    .clearLockPassMillis()
                    .clearEarliestLockPassMillis()
                    .build();
            List<Object> rows =
                    new ArrayList<>(List.of(row.toBuilder().clearNumber().build(), head));
            for (EncodedRow day : store.scan(
                    Table.ENERGY_DAY.getKey(row.getId(), 0),
                    Table.ENERGY_DAY.getKey(row.getId(), Long.MAX_VALUE),
                    Integer.MAX_VALUE)) {
                rows.add(Protobufs.parseTrusted(EnergyDayRow.parser(), ByteString.copyFrom(day.value()), "energy row"));
            }
            rowsByResource.put(row.getId(), rows);
        });
        Table.COMMITMENT.scanRows(
                store,
                CommitmentRow.parser(),
                row -> rowsByResource.get(row.getResourceId()).add(row));
        Table.GRANT.scanRows(
                store,
                GrantRow.parser(),
                row -> rowsByResource.get(row.getResourceId()).add(row));
        Table.POOL.scanRows(
                store,
                PoolRow.parser(),
                row -> rowsByResource.get(row.getResourceId()).add(row));
        return rowsByResource;
    }

    private static Map<String, PledgeField> listStateFields() {
        Map<String, PledgeField> fields = new TreeMap<>();
        for (Field field : PledgeField.class.getFields()) {
            if (field.getType() == PledgeField.class && !LAYOUT_FIELDS.contains(field.getName())) {
                try {
                    fields.put(field.getName(), (PledgeField) field.get(null));
                } catch (IllegalAccessException e) {
                    throw new LinkageError("field=" + field.getName() + " is not accessible", e);
                }
            }
        }
        return fields;
    }
}
