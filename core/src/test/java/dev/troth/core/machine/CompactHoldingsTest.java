package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createStep;
import static dev.troth.core.machine.Requests.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.EnergyBudget;
import dev.troth.proto.ResourceTerms;
import org.junit.jupiter.api.Test;

class CompactHoldingsTest extends ResourceScenario {
    CompactHoldingsTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT);
    }

    @Test
    void keepsPowerAndEnergyWhenTheStepsExceedTheirArrayAndWhenTheyFitAgain() {
        ResourceTerms.Builder terms = createTerms(
                EnergyBudget.newBuilder().setPeriod(createWindow(0, 100)).setEnergyKwh(650));
        for (int step = 0; step < 500; step++) {
            terms.addSchedule(createStep(createWindow(100 + 2 * step, 101 + 2 * step), 5));
        }
        putAccepted(ADMIN, terms);
        for (int index = 0; index < 20; index++) {
            commitPower(createWindow(1 + 2 * index, 2 + 2 * index), 30);
        }
        assertThat(tryCommit(createWindow(1, 2), 11).getMessage()).contains("10 kW is free");

        federation.runUntil(START + 31 * HOUR);
        federation.storeCheckpoints();

        assertThat(tryCommit(createWindow(39, 40), 11).getMessage()).contains("10 kW is free");
        assertThat(tryCommit(createWindow(50, 52), 26).getMessage()).contains("25 kW is free");
        assertThat(tryCommit(createWindow(100, 102), 6).getMessage()).contains("5 kW is free");
    }
}
