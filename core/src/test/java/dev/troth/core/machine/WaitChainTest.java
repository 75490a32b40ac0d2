package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each of a home's rounds shares a resource with the next. A round trip takes 50 to 70 ms. */
class WaitChainTest extends Scenario {
    private static final int ROUND_COUNT = 20;

    WaitChainTest() {
        super(Rules.VERSION_2);
    }

    @AfterEach
    void checkPromises() throws VerificationException {
        federation.runUntil(DEADLINE + 60_000);
        Promises.checkAll(federation);
    }

    @Test
    void resolvesAllLinksInThreeRoundTrips() {
        checkResultsOfPriorityOrder(_ -> 2, 210);
    }

    @Test
    void finalizesEveryRoundThatNeedsOnlyOneResource() {
        checkResultsOfPriorityOrder(_ -> 1, 140);
    }

    @Test
    void keepsThePriorityOrderInAnIrregularChain() {
        checkResultsOfPriorityOrder(index -> index % 7 == 3 ? 1 : 2, 280);
    }

    private void checkResultsOfPriorityOrder(IntUnaryOperator neededCounts, long timeoutMillis) {
        putResources(1, getResourceId(0));
        for (int index = 0; index < ROUND_COUNT; index++) {
            putResources(1, getResourceId(index + 1));
            openRound(getRoundId(index), createRoundTerms(neededCounts.applyAsInt(index)));
            submitPledge(getRoundId(index), "left" + index, createShared(getResourceId(index), 1));
            submitPledge(getRoundId(index), "right" + index, createShared(getResourceId(index + 1), 1));
        }
        federation.runUntil(DEADLINE + timeoutMillis);

        boolean finalizes = false;
        for (int index = 0; index < ROUND_COUNT; index++) {
            finalizes = !finalizes || neededCounts.applyAsInt(index) == 1;
            assertThat(getRound(getRoundId(index)).getStatus())
                    .as(getRoundId(index))
                    .isEqualTo(finalizes ? ROUND_STATUS_FINALIZED : ROUND_STATUS_ABORTED);
        }
    }

    private static String getRoundId(int index) {
        return "home:r" + (10 + index);
    }

    private static String getResourceId(int index) {
        return (index % 5 == 4 ? "home" : index % 2 == 0 ? "east" : "west") + ":plant" + index;
    }
}
