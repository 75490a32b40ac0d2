package dev.troth.node.peer;

import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.proto.Event;
import dev.troth.proto.KnownOrganization;
import dev.troth.proto.OrganizationRow;
import dev.troth.proto.Retirement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The organizations that are leaving or retired, as of the last certified block. Thread-safe. */
final class RetirementTable {
    private final Map<String, Retirement> retirementsById = new ConcurrentSkipListMap<>();

    void loadRows(StateReader store) {
        Table.ORGANIZATION.scanRows(
                store,
                OrganizationRow.parser(),
                row -> row.getOrganizationsList().stream()
                        .filter(KnownOrganization::hasRetirement)
                        .forEach(known -> retirementsById.put(known.getId(), known.getRetirement())));
    }

    void applyEvents(BlockEvents events) {
        for (Event event : events.list(Event.KindCase.ORGANIZATION)) {
            if (event.getOrganization().hasRetirementChanged()) {
                Retirement retirement = event.getOrganization().getRetirementChanged();
                retirementsById.put(retirement.getId(), retirement);
            }
        }
    }

    boolean isRetired(String peerId) {
        return retirementsById.containsKey(peerId);
    }

    boolean isStreamWithheld(String peerId) {
        return retirementsById
                .getOrDefault(peerId, Retirement.getDefaultInstance())
                .getStreamWithheld();
    }

    List<Retirement> listRetirements() {
        return List.copyOf(retirementsById.values());
    }
}
