package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.createWithdraw;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.EscrowInterval;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With {@link TestFederation#BURST_LIMITS}, every deadline is common, and one of 16 rounds is large. */
class LargeDeadlineTest extends Scenario {
    private static final int LARGE_ROUND_COUNT = 16;

    LargeDeadlineTest() {
        super(Rules.VERSION_6, TestFederation.BURST_LIMITS);
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 30_000);
        Promises.checkAll(federation);
    }

    @ParameterizedTest
    @CsvSource({"15, 1000", "16, 3000"})
    void requestsGrantsFromTheLead(int roundCount, long expectedLeadMillis) {
        openPledgedRounds(roundCount);

        federation.runUntil(DEADLINE - expectedLeadMillis - 1);
        assertThat(getLockedKw("east:battery")).isZero();
        federation.runUntil(DEADLINE - expectedLeadMillis + 100);
        assertThat(getLockedKw("east:battery")).isEqualTo(2L * roundCount);

        checkDecidedAtTheDeadline(roundCount);
    }

    @Test
    void followsChangesAfterTheFirstRequest() {
        openPledgedRounds(LARGE_ROUND_COUNT);
        federation.runUntil(DEADLINE - 2_500);

        federation.execute("east", AGENT, createWithdraw("home:r0", "p0"));
        submitAccepted("home:r0", "substitute", createShared("west:pump", 2));
        submitAccepted("home:r1", "additional", createShared("west:pump", 5));
        federation.runUntil(DEADLINE - 800);

        assertThat(getLockedKw("east:battery")).isEqualTo(2 * (LARGE_ROUND_COUNT - 1));
        assertThat(getLockedKw("west:pump")).isEqualTo(7);
        checkDecidedAtTheDeadline(LARGE_ROUND_COUNT);
    }

    @Test
    void releasesItsGrantForAnEarlierDeadline() {
        openPledgedRounds(LARGE_ROUND_COUNT);
        federation.runUntil(DEADLINE - 2_500);

        openRound("north:earlier", createRoundTerms(100).setDeadlineMillis(DEADLINE - 1_000));
        federation.runFor(100);
        submitAccepted("north:earlier", "earlier", createShared("east:battery", 100));
        federation.runUntil(DEADLINE - 900);

        assertThat(getRound("north:earlier").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    private void openPledgedRounds(int roundCount) {
        federation.disableJitter();
        putResources(100, "east:battery", "west:pump");
        for (int index = 0; index < roundCount; index++) {
            openRound("home:r" + index, createRoundTerms(2));
        }
        for (int index = 0; index < roundCount; index++) {
            submitAccepted("home:r" + index, "p" + index, createShared("east:battery", 2));
        }
    }

    private void checkDecidedAtTheDeadline(int roundCount) {
        federation.runUntil(DEADLINE);
        for (int index = 0; index < roundCount; index++) {
            assertThat(getRound("home:r" + index).getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        }
    }

    private long getLockedKw(String resourceId) {
        return getResource(resourceId).getEscrowList().stream()
                .mapToLong(EscrowInterval::getLockedKw)
                .sum();
    }
}
