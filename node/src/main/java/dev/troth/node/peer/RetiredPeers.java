package dev.troth.node.peer;

import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Event;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.RetirementChanged;
import dev.troth.proto.RetirementState;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The peers that this organization has retired, as of the last certified block. Thread-safe. */
final class RetiredPeers {
    private final Set<String> ids = new ConcurrentSkipListSet<>();

    RetiredPeers(StateReader store) {
        Table.ORGANIZATION.scanRows(
                store,
                OrganizationRow.parser(),
                row -> row.getOrganizationsList().stream()
                        .filter(known -> known.getRetirement() != RetirementState.RETIREMENT_STATE_UNSPECIFIED
                                && !known.getId().equals(row.getId()))
                        .forEach(known -> ids.add(known.getId())));
    }

    void applyEvents(BlockEvents events) {
        for (Event event : events.list(Event.KindCase.ORGANIZATION)) {
            RetirementChanged change = event.getOrganization().getRetirementChanged();
            if (change.getState() == RetirementState.RETIREMENT_STATE_RETIRING) {
                ids.add(change.getOrganizationId());
            }
        }
    }

    boolean contains(String peerId) {
        return ids.contains(peerId);
    }

    List<String> listIds() {
        return List.copyOf(ids);
    }
}
