package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundEvent;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The home has more due timers than a block may fire, and one small round has a later deadline. */
@ParameterizedClass
@EnumSource(value = Rules.class, from = "VERSION_3")
class TimerBacklogTest extends Scenario {
    private static final String ROUND = "home:small";
    private static final long BLOCK_MILLIS = 100;

    TimerBacklogTest(Rules rules) {
        super(rules);
    }

    @BeforeEach
    void openSmallRound() {
        putResources(100, "east:plant");
        federation.openRound(ROUND, createRoundTerms(10).setDeadlineMillis(DEADLINE + BLOCK_MILLIS));
        federation.runFor(REPLY_MILLIS);
        submitAccepted(ROUND, "p", createFirm("east:plant", 10));
    }

    @Test
    void decidesARoundBehindManyRoundsWithOneDeadline() {
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, 12_000)
                        .mapToObj(index ->
                                createOpen("home:r" + index, createRoundTerms(1).addAudience("home")))
                        .toList());

        assertSmallRoundPassesTheBacklog();
    }

    /** The offers of each round count as more than one block's timer work. */
    @Test
    void decidesARoundBehindTheNoticesOfRoundsWithLargeConditions() {
        putResources(1_000, "home:plant");
        PledgeTerms.Builder terms = createFirm("home:plant", 1);
        terms.getConditionBuilder().getAnyOfBuilder().addConditionsBuilder().setTotalAtLeastKw(1);
        terms.getConditionBuilder()
                .getAnyOfBuilder()
                .addAllConditions(Collections.nCopies(1_000, requirePledge("west:" + "n".repeat(60))));
        List<String> names =
                IntStream.range(0, 16).mapToObj(index -> "large" + index).toList();
        for (String name : names) {
            federation.openRound("home:" + name, createRoundTerms(1).setDeadlineMillis(DEADLINE - 2_000));
            federation.executeCommands(
                    "home",
                    AGENT,
                    IntStream.range(0, 20)
                            .mapToObj(index -> createSubmit("home:" + name, name + "-" + index, terms))
                            .toList());
        }
        federation.runUntil(DEADLINE);
        federation.executeCommands(
                "home",
                AGENT,
                names.stream()
                        .map(name -> createResponse("home:" + name + "-0", EFFECT_RESPONSE_DECLINED))
                        .toList());

        assertSmallRoundPassesTheBacklog();
    }

    /** Gives the home one block for each {@link #BLOCK_MILLIS}, and one for each delivery. */
    private void assertSmallRoundPassesTheBacklog() {
        federation.runUntil(DEADLINE - 1);
        federation.delayTimers("home", Long.MAX_VALUE);
        for (int index = 0; index < 3; index++) {
            federation.runUntil(DEADLINE + index * BLOCK_MILLIS);
            federation.executeCommands("home", OPERATOR, List.of());
        }

        assertThat(federation.getOrganization("home").getNextTimerMillis())
                .as("the backlog's due time")
                .isEqualTo(DEADLINE);
        assertThat(getRound(ROUND).getCommittedKw()).isEqualTo(10);
        assertThat(hasRoundEvent(ROUND, RoundEvent::hasConfirmationRequested)).isFalse();
    }
}
