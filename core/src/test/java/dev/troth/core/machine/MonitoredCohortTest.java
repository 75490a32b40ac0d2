package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createWindowAtOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.state.Table;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.MonitoredCohortRow;
import dev.troth.proto.RoundTimerRow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonitoredCohortTest extends Scenario {
    private static final List<String> ROUND_IDS = List.of("home:a", "home:b", "home:c");

    MonitoredCohortTest() {
        super(Rules.VERSION_6);
    }

    @Test
    void marksEachRoundOfOneStoredTimer() throws VerificationException {
        federation.disableJitter();
        putResources(100, "east:plant");
        for (String roundId : ROUND_IDS) {
            openRound(roundId, createRoundTerms(10).setWindow(createWindowAtOffsets(20_000, 90_000)));
            submitAccepted(roundId, roundId.replace(':', '-'), createFirm("east:plant", 10));
        }
        federation.runUntil(DEADLINE + 1_000);
        federation.storeCheckpoints();
        List<RoundTimerRow> timers = new ArrayList<>();
        Table.MONITORED_ROUND.scanRows(federation.getOrganization("east").store, RoundTimerRow.parser(), timers::add);
        assertThat(timers).hasSize(1);

        federation.isolate("home", START + 40_000);
        federation.runUntil(START + 39_000);
        assertThat(ROUND_IDS).allMatch(roundId -> getRound("east", roundId).getHomeUnreachable());
        federation.runUntil(START + 50_000);
        assertThat(ROUND_IDS).noneMatch(roundId -> getRound("east", roundId).getHomeUnreachable());

        federation.runUntil(START + 120_000);
        federation.storeCheckpoints();
        List<MonitoredCohortRow> cohorts = new ArrayList<>();
        Table.MONITORED_COHORT.scanRows(
                federation.getOrganization("east").store, MonitoredCohortRow.parser(), cohorts::add);
        assertThat(cohorts).isEmpty();
        Promises.checkAll(federation);
    }
}
