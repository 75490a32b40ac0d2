package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createShared;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.RoundStatus.ROUND_STATUS_CLOSING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.round.RoundReplay;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.StreamMessage;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One home closes 40 rounds at one deadline. A one-way trip takes 25 to 35 ms. */
class CommonDeadlineTest extends Scenario {
    private static final List<String> ROUNDS =
            IntStream.range(10, 50).mapToObj(number -> "home:r" + number).toList();
    private static final long HEAL = DEADLINE + 60_000;

    CommonDeadlineTest() {
        super(Rules.VERSION_2);
    }

    @BeforeEach
    void openRounds() {
        putResources(100, "home:plant", "east:plant", "west:plant");
        ROUNDS.forEach(round -> openRound(round, createRoundTerms(3)));
        for (String round : ROUNDS) {
            String name = round.substring("home:".length());
            submitPledge(round, name, createShared("home:plant", 1));
            submitPledge(round, name, createFirm("east:plant", 1).setCondition(requirePledge("west:" + name)));
            submitPledge(round, name, createShared("west:plant", 1));
        }
    }

    @AfterEach
    void checkPromisesAfterHealing() throws VerificationException {
        federation.runUntil(HEAL + 600_000);
        assertThat(ROUNDS)
                .allMatch(
                        round -> getRound(round).getSettled() && getRound(round).getCommittedKw() >= 3);
        Promises.checkAll(federation);
    }

    @Test
    void decidesAllRoundsAtTheDeadlineWithOneConfirmForEachParticipant() {
        federation.runUntil(DEADLINE);

        assertThat(ROUNDS).allMatch(round -> hasRoundEvent(round, RoundEvent::hasDecided));
        assertThat(listSent("home", "east"))
                .filteredOn(StreamMessage::hasConfirm)
                .hasSize(1);
        assertThat(listSent("home", "west"))
                .filteredOn(StreamMessage::hasConfirm)
                .hasSize(1);
    }

    @Test
    void countsAPledgeThatFollowsTheCompilationOfTheConditions() {
        federation.runUntil(DEADLINE - 50);
        submitPledge("home:r10", "last", createFirm("east:plant", 5).setCondition(requirePledge("west:r10")));
        federation.runUntil(DEADLINE + 100);

        assertThat(getRound("home:r10").getCommittedKw()).isEqualTo(8);
    }

    @Test
    void waitsForAnOrganizationThatStopsBetweenItsVotesAndTheConfirm() {
        while (listSent("west", "home").stream().noneMatch(StreamMessage::hasVotes)) {
            federation.runFor(1);
        }
        federation.pause("west", HEAL);
        federation.runUntil(HEAL - 1);

        assertThat(ROUNDS).allMatch(round -> getRound(round).getStatus() == ROUND_STATUS_CLOSING);
    }

    @Test
    void countsNoAnswerThatWaitedForAPausedHome() {
        federation.runUntil(DEADLINE - 30);
        federation.pause("home", DEADLINE + 2_000);
        federation.runUntil(DEADLINE + 100);
        federation.pause("east", HEAL);
        federation.runUntil(HEAL - 1);

        assertThat(listSent("east", "home")).anyMatch(StreamMessage::hasConfirmed);
        assertThat(ROUNDS).allMatch(round -> getRound(round).getStatus() == ROUND_STATUS_CLOSING);
    }

    @Test
    void postponesMostAppliedMessagesButNoEffect() {
        federation.runUntil(DEADLINE + 100);
        assertThat(listEffects("east")).hasSize(40);
        assertThat(listSent("east", "home"))
                .filteredOn(StreamMessage::hasApplied)
                .hasSize(16);

        federation.runUntil(DEADLINE + 1_000);
        assertThat(ROUNDS).allMatch(round -> getRound(round).getSettled());
    }

    @Test
    void sendsADeclineAtOnceAndEveryReportAfterItsApplied() {
        federation.runUntil(DEADLINE + 100);
        federation.execute("east", AGENT, createResponse("east:r48", EFFECT_RESPONSE_ACKNOWLEDGED));
        assertThat(listSent("east", "home")).noneMatch(StreamMessage::hasEffectReport);

        federation.execute("east", AGENT, createResponse("east:r49", EFFECT_RESPONSE_DECLINED));
        assertThat(listSent("east", "home"))
                .filteredOn(StreamMessage::hasApplied)
                .hasSize(40);
        assertThat(listSent("east", "home").reversed().subList(0, 2)).allMatch(StreamMessage::hasEffectReport);
    }

    @Test
    void closesAnOwnRoundInTheBlockThatAppliesManyOutcomes() {
        openRound("east:own", createRoundTerms(1).setDeadlineMillis(DEADLINE + 100));
        submitPledge("east:own", "own", createShared("east:plant", 1));
        ROUNDS.forEach(round -> submitPledge(round, "second" + ROUNDS.indexOf(round), createFirm("east:plant", 1)));
        federation.runUntil(DEADLINE);
        federation.pause("east", DEADLINE + 200);
        federation.runUntil(DEADLINE + 200);

        assertThat(federation.getOrganization("east").events.stream()
                        .filter(event -> event.getEscrow().hasEffectIssued())
                        .collect(Collectors.groupingBy(Event::getHeight, Collectors.counting()))
                        .values())
                .containsExactly(81L);
    }

    @Test
    void replaysNoAnswerThatIsLoggedAsYoungerThanItsMessage() {
        federation.runUntil(DEADLINE);
        List<Event> events = federation.getOrganization("home").listRoundEvents("home:r10").stream()
                .map(event -> {
                    Event.Builder altered = event.toBuilder();
                    if (event.getRound().hasConfirmed()) {
                        altered.getRoundBuilder()
                                .getConfirmedBuilder()
                                .setAgeMillis(0, event.getRound().getConfirmed().getAgeMillis(0) - 1);
                    }
                    return altered.build();
                })
                .toList();

        assertThatThrownBy(() -> RoundReplay.replay(
                        "home:r10",
                        events,
                        location -> listSent(location.getSender(), "home").get((int) location.getSequence())))
                .hasMessageContaining("is not a Confirmed with request_time_millis");
    }

    private List<StreamMessage> listSent(String sender, String receiver) {
        return federation.getOrganization(sender).sent.getOrDefault(receiver, List.of());
    }
}
