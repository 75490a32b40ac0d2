package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import org.junit.jupiter.api.Test;

class PendingLimitTest extends Scenario {
    private static final String PLANT = "east:plant";
    private static final long TEN_PLEDGES_BYTES = 2_400;

    PendingLimitTest() {
        super(
                Rules.NEWEST,
                new EscrowLimits(1 << 20, 1 << 20, TEN_PLEDGES_BYTES, 100, 100, 100, 100, 256, 32, 64 << 20));
    }

    @Test
    void boundsTheSumOverSilentHomesAndStillServesAnother() {
        putResources(100, PLANT);
        openRound("west:round", createRoundTerms(1));
        openRound("north:round", createRoundTerms(1));
        openRound("home:round", createRoundTerms(1));
        federation.pause("west", DEADLINE - 1_000);
        federation.pause("north", DEADLINE - 1_000);
        for (int index = 0; index < 10; index++) {
            String roundId = index % 2 == 0 ? "west:round" : "north:round";
            assertThat(getRefusal(submitPledge(roundId, "pending" + index, createFirm(PLANT, 1)))
                            .getMessage())
                    .isEmpty();
        }

        assertThat(getRefusal(submitPledge("west:round", "excess", createFirm(PLANT, 1)))
                        .getMessage())
                .contains("west and other homes", "2400 bytes");
        submitAccepted("home:round", "healthy", createFirm(PLANT, 1));
        federation.runUntil(DEADLINE - 500);
        submitAccepted("west:round", "excess", createFirm(PLANT, 1));
    }
}
