package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRetire;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_ABORTED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_FINALIZED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Event;
import dev.troth.proto.MessageLocation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A burst of 40 summaries, in which west has a pledge only in the round {@code home:west}. */
class PostponedSummaryTest extends Scenario {
    private final TestOrganization west = federation.getOrganization("west");

    PostponedSummaryTest() {
        super(Rules.VERSION_6);
    }

    @BeforeEach
    void closeRounds() {
        federation.disableJitter();
        federation.disableCheckpointsUntil(DEADLINE + 60_000);
        putResources(100, "east:plant", "west:plant");
        federation.executeCommands(
                "home",
                OPERATOR,
                IntStream.range(0, 38)
                        .mapToObj(index -> createOpen("home:other-" + index, createRoundTerms(1)))
                        .toList());
        openRound("home:east", createRoundTerms(10));
        openRound("home:west", createRoundTerms(10));
        federation.executeCommands(
                "east",
                AGENT,
                IntStream.range(0, 38)
                        .mapToObj(
                                index -> createSubmit("home:other-" + index, "p" + index, createFirm("east:plant", 1)))
                        .toList());
        submitAccepted("home:east", "a", createFirm("east:plant", 10));
        submitAccepted("home:west", "b", createFirm("west:plant", 10));
        federation.runUntil(DEADLINE + 200);
    }

    @Test
    void issuesTheEffectFirstAndCitesTheBlockThatDeliveredEachSummary() throws VerificationException {
        assertThat(listEffects("west")).hasSize(1);
        assertThat(getRound("west", "home:east").getStatus()).isEqualTo(ROUND_STATUS_OPEN);

        federation.runFor(1_000);

        assertThat(getRound("west", "home:east").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
        Event applied = west.events.stream()
                .filter(event -> event.getActorId().equals("home:east"))
                .toList()
                .getLast();
        assertThat(getLocation("home:east").getHeight())
                .isEqualTo(getLocation("home:west").getHeight())
                .isLessThan(applied.getHeight());
        federation.runFor(5_000);
        Promises.checkAll(federation);
    }

    @Test
    void appliesALaterSummaryOfTheHomeWithTheBurst() {
        openRound("home:later", createRoundTerms(1).setDeadlineMillis(DEADLINE + 600));
        federation.runUntil(DEADLINE + 900);
        assertThat(getRound("west", "home:later").getStatus()).isEqualTo(ROUND_STATUS_OPEN);

        federation.runUntil(DEADLINE + 1_200);

        assertThat(getRound("west", "home:later").getStatus()).isEqualTo(ROUND_STATUS_ABORTED);
    }

    @Test
    void appliesTheSummaryBeforeTheRoundsNotice() {
        federation.execute("east", AGENT, createResponse("east:a", EFFECT_RESPONSE_DECLINED));
        federation.runFor(300);

        assertThat(west.listInvalidMessageReasons()).isEmpty();
        assertThat(getRound("west", "home:east").hasRemainingKw()).isTrue();
    }

    @Test
    void appliesEverySummaryAtACheckpoint() {
        west.executeBlock(federation.getTimeMillis(), List.of(), List.of(), /* checkpoint= */ true);

        assertThat(getRound("west", "home:other-37").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    @Test
    void abandonsNoRoundWhoseSummaryHasArrived() {
        federation.execute("west", ADMIN, createRetire("home"));

        assertThat(getRound("west", "home:east").getStatus()).isEqualTo(ROUND_STATUS_FINALIZED);
    }

    private MessageLocation getLocation(String roundId) {
        return west.query(queries -> queries.getRoundSummary(roundId).getOutcomeLocation());
    }
}
