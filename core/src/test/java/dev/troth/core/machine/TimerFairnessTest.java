package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.proto.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerFairnessTest extends Scenario {
    TimerFairnessTest() {
        super(Rules.VERSION_2);
    }

    @Test
    void decidesARoundBetweenTwoBacklogsInTheFirstBlock() {
        openRounds("before", 1_500, DEADLINE);
        openRounds("between", 1, DEADLINE + 5);
        openRounds("after", 1_500, DEADLINE + 10);

        BlockOutput output =
                federation.getOrganization("home").executeBlock(DEADLINE + 10, List.of(), List.of(), false);

        // The limit is 10,000 plus 2,000 behind the backlog, and an empty round costs 10.
        assertThat(output.events().list())
                .filteredOn(event -> event.getRound().hasDecided())
                .extracting(Event::getActorId)
                .hasSize(1_200)
                .contains("home:between0");
    }

    @Test
    void closesMoreThanTenThousandRoundsAtALimitedRate() {
        openRounds("mass", 10_100, DEADLINE);
        TestOrganization home = federation.getOrganization("home");
        home.executeBlock(DEADLINE - 2, List.of(), List.of(), false);

        assertThat(home.executeBlock(DEADLINE, List.of(), List.of(), false)
                        .events()
                        .list())
                .filteredOn(event -> event.getRound().hasDecided())
                .hasSize(30);
    }

    private void openRounds(String prefix, int roundCount, long deadlineMillis) {
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, roundCount)
                        .mapToObj(index -> createOpen(
                                "home:" + prefix + index,
                                createRoundTerms(1)
                                        .setDeadlineMillis(deadlineMillis)
                                        .addAudience("home")))
                        .toList());
    }
}
