package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.ErrorCode.ERROR_CODE_INSUFFICIENT_CAPACITY;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.ledger.VerificationException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Of 100 kW, an earlier round commits 50 kW, so only some of a later round's shared pledges can be selected. */
class ProtectedClaimTest extends Scenario {
    private static final String BATTERY = "east:battery";

    @ParameterizedTest
    @CsvSource({"10, 45, 5", "45, 10, 5", "30, 30, 20", "10, 60, 40"})
    void admitsAFirmPledgeOnlyBesideTheLargestSetThatFits(long firstKw, long secondKw, long freeKw)
            throws VerificationException {
        putResources(100, BATTERY);
        openRound("home:first", createRoundTerms(50));
        openRound("home:second", createRoundTerms(50 - freeKw).setDeadlineMillis(DEADLINE + 10_000));
        openRound("home:third", createRoundTerms(1).setDeadlineMillis(DEADLINE + 20_000));
        submitAccepted("home:first", "committed", createShared(BATTERY, 50));
        submitAccepted("home:second", "first", createShared(BATTERY, firstKw));
        submitAccepted("home:second", "second", createShared(BATTERY, secondKw));
        federation.runUntil(DEADLINE + 500);

        assertThat(getRefusal(submitPledge("home:third", "large", createFirm(BATTERY, freeKw + 1)))
                        .getCode())
                .isEqualTo(ERROR_CODE_INSUFFICIENT_CAPACITY);
        assertThat(getResource(BATTERY).getEscrow(0).getFreeKw()).isEqualTo(freeKw);
        submitAccepted("home:third", "rest", createFirm(BATTERY, freeKw));

        federation.runUntil(DEADLINE + 60_000);
        assertThat(getRound("home:second").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        Promises.checkAll(federation);
    }
}
