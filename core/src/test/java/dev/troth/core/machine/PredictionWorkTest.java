package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundEvent;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bound on the search steps with which one block predicts its chains. */
class PredictionWorkTest extends Scenario {
    private static final long GRANTED_KW = 10_000_003;

    PredictionWorkTest() {
        super(Rules.VERSION_5);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, true", "5, 2, false", "5, 1, true"})
    void predictsOnlyRoundsWithoutASearchAfterTheStepLimit(
            int searchingRoundCount, int pledgesPerClaim, boolean expectsYield) {
        for (int index = 0; index < searchingRoundCount; index++) {
            openSearchingRound(index);
        }
        List<String> roundIds = openChain(pledgesPerClaim);
        federation.runFor(REPLY_MILLIS);
        federation.pause("west", DEADLINE + 60_000);

        federation.runUntil(DEADLINE + 300);

        assertThat(roundIds.stream().anyMatch(id -> hasRoundEvent(id, RoundEvent::hasGrantsYielded)))
                .isEqualTo(expectsYield);
    }

    /** A round that waits for a paused owner holds most of the resource. No subset of the pledges fills the rest, which is the target. */
    private void openSearchingRound(int index) {
        String resourceId = "east:large" + index;
        putResources(10 * GRANTED_KW, resourceId);
        federation.openRound(
                "north:rival" + index, createRoundTerms(9 * GRANTED_KW + 1).setDeadlineMillis(DEADLINE - 500));
        openRound("home:a" + index, createRoundTerms(GRANTED_KW));
        putResources(1, "west:factory" + index);
        submitPledge("north:rival" + index, "factory" + index, createFirm("west:factory" + index, 1));
        submitPledge("north:rival" + index, "rival" + index, createShared(resourceId, 9 * GRANTED_KW));
        submitPledge(
                "home:a" + index, "odd" + index, createShared(resourceId, 1).setPricePerMwh(1));
        var random = new SplittableRandom(index);
        for (int number = 0; number < 60; number++) {
            submitPledge(
                    "home:a" + index,
                    "even" + index + "-" + number,
                    createShared(resourceId, 4 * random.nextLong(1, GRANTED_KW / 60)));
        }
    }

    private List<String> openChain(int pledgesPerClaim) {
        List<String> roundIds =
                IntStream.range(0, 7).mapToObj(index -> "home:c" + index).toList();
        IntStream.rangeClosed(0, 7).forEach(index -> putResources(10, "east:r" + index));
        for (int index = 0; index < roundIds.size(); index++) {
            openRound(roundIds.get(index), createRoundTerms(20).setDecideByMillis(DEADLINE + 2_000));
            for (int number = 0; number < 2 * pledgesPerClaim; number++) {
                submitPledge(
                        roundIds.get(index),
                        "p" + index + "-" + number,
                        createShared("east:r" + (index + number % 2), 10 / pledgesPerClaim));
            }
        }
        return roundIds;
    }
}
