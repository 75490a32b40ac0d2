package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MonitoredOwnersRow;
import dev.troth.proto.Window;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitoredRoundsTest extends Scenario {
    MonitoredRoundsTest() {
        super(Rules.NEWEST);
    }

    @Test
    void logsAnUnreachableOwnerInEachOfItsRoundsThatShareARow() throws VerificationException {
        federation.disableJitter();
        putResources(1_000, "east:plant", "west:plant");
        List<List<String>> ownersByRound = List.of(List.of("east"), List.of("west"), List.of("east", "west"));
        for (int index = 0; index < ownersByRound.size(); index++) {
            openRound("home:r" + index, createRoundTerms(10));
            for (String ownerId : ownersByRound.get(index)) {
                submitAccepted("home:r" + index, "p" + index, createFirm(ownerId + ":plant", 10));
            }
        }
        federation.runUntil(DEADLINE + 1_000);
        assertThat(listRows()).singleElement().returns(3, MonitoredOwnersRow::getRoundIdsCount);
        Window window = createRoundTerms(10).getWindow();

        federation.runUntil(window.getStartMillis());
        federation.isolate("east", window.getStartMillis() + 60_000);
        federation.runFor(20_000);
        federation.isolate("west", window.getStartMillis() + 90_000);
        federation.runUntil(window.getEndMillis() + 1_000);

        assertThat(listChanges("home:r0")).containsExactly("east", "");
        assertThat(listChanges("home:r1")).containsExactly("west", "");
        assertThat(listChanges("home:r2")).containsExactly("east", "east,west", "west", "");
        assertThat(listRows()).isEmpty();
        Promises.checkAll(federation);
    }

    private List<MonitoredOwnersRow> listRows() {
        federation.storeCheckpoints();
        List<MonitoredOwnersRow> rows = new ArrayList<>();
        Table.MONITORED_OWNERS_OF_ROUND.scanRows(
                federation.getOrganization("home").store, MonitoredOwnersRow.parser(), rows::add);
        return rows;
    }

    private List<String> listChanges(String roundId) {
        return federation.getOrganization("home").listRoundEvents(roundId).stream()
                .filter(event -> event.getRound().hasOwnerReachabilityChanged())
                .map(event -> String.join(
                        ",", event.getRound().getOwnerReachabilityChanged().getUnreachableOrganizationsList()))
                .toList();
    }
}
