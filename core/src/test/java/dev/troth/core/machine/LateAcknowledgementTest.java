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
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Command;
import dev.troth.proto.Event;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each round commits east's {@link #EFFECT_COUNT} pledges of 10 kW, and retains one of west as standby. */
class LateAcknowledgementTest extends Scenario {
    private static final int EFFECT_COUNT = 10;
    private static final long TARGET_KW = 10 * EFFECT_COUNT;
    private static final long WARNED_MILLIS = DEADLINE + 17_000;
    private static final long STEP_MILLIS = 200;

    private List<String> roundNames = List.of();

    LateAcknowledgementTest() {
        super(Rules.NEWEST, EscrowLimits.DEFAULT, "home", "east", "west");
    }

    @AfterEach
    void checkHistory() {
        federation.runFor(10_000);
        assertThat(Promises.checkHistory(federation, UnaryOperator.identity()).violations())
                .isEmpty();
    }

    @Test
    void limitsTheUpdatesOfManyRoundsToAFixedRate() {
        int roundCount = 150;
        decideRounds(roundCount, name -> createStandby(name, 50, 0, ""));
        federation.runUntil(WARNED_MILLIS);
        assertThat(listEvents(RoundEvent::hasWarningSent)).hasSize(roundCount);

        for (int index = 0; index < EFFECT_COUNT - 1; index++) {
            acknowledgeInEachRound(index);
            federation.runFor(STEP_MILLIS);
        }
        // One update for each acknowledgement would be 1,350.
        assertThat(listEvents(RoundEvent::hasWarningSent).size() - roundCount)
                .isBetween(roundCount, roundCount + 2 * 250);

        acknowledgeInEachRound(EFFECT_COUNT - 1);
        federation.runFor(STEP_MILLIS + REPLY_MILLIS);
        assertThat(roundNames)
                .allSatisfy(name -> assertThat(getRound("east", "home:" + name).getAssuredKw())
                        .isEqualTo(TARGET_KW));
    }

    @Test
    void aDeclineDoesNotWaitBehindReassessments() {
        decideRounds(150, name -> createStandby(name, 50, 0, ""));
        federation.runUntil(WARNED_MILLIS);
        acknowledgeInEachRound(0);
        federation.runFor(REPLY_MILLIS);

        federation.execute("east", AGENT, createResponse("east:r149-1", EFFECT_RESPONSE_DECLINED));
        federation.runFor(STEP_MILLIS + REPLY_MILLIS);

        assertThat(federation.getOrganization("home").listRoundEvents("home:r149"))
                .map(Event::getRound)
                .anyMatch(RoundEvent::hasNoticeSent)
                .anyMatch(event -> event.getWarningSent().getCancelledNumbersCount() == 1);
    }

    @Test
    void callsStandbyThatRestsOnALateAcknowledgementWhileOthersAreOutstanding() {
        decideRounds(1, name -> createStandby(name, 50, 5, "east:" + name + "-0"));
        federation.runUntil(WARNED_MILLIS);
        assertThat(listEvents(RoundEvent::hasStandbyCalled)).isEmpty();

        acknowledgeInEachRound(0);
        federation.runFor(STEP_MILLIS + 2 * REPLY_MILLIS);

        assertThat(listEffects("west"))
                .singleElement()
                .satisfies(effect -> assertThat(effect.getKw()).isEqualTo(5));
    }

    @Test
    void reportsABlocksAcknowledgementsOfARoundInOneMessage() {
        decideRounds(2, name -> createStandby(name, 50, 0, ""));

        federation.executeCommands(
                "east",
                AGENT,
                List.of(
                        createAcknowledgement("r0", 2),
                        createAcknowledgement("r1", 0),
                        createAcknowledgement("r0", 1),
                        createAcknowledgement("r0", 2),
                        createResponse("east:r1-0", EFFECT_RESPONSE_DECLINED)));
        federation.runFor(REPLY_MILLIS);

        assertThat(listEvents(event -> event.hasEffectsAcknowledged() || event.hasEffectReported()))
                .map(event -> event.hasEffectReported()
                        ? List.of(-event.getEffectReported().getNumber())
                        : event.getEffectsAcknowledged().getNumbersList())
                .containsExactly(List.of(1), List.of(-1), List.of(3, 2));
        assertThat(getRound("home:r0").getAssuredKw()).isEqualTo(20);
    }

    private void decideRounds(int roundCount, Function<String, Command> createStandby) {
        federation.disableCheckpointsUntil(WARNED_MILLIS);
        roundNames =
                IntStream.range(0, roundCount).mapToObj(index -> "r" + index).toList();
        putResources(TARGET_KW * roundCount, "east:plant", "west:plant");
        RoundTerms.Builder terms = createRoundTerms(TARGET_KW)
                .setCapKw(TARGET_KW)
                .setMaxKw(TARGET_KW + 5)
                .setStandbyKw(20);
        federation.executeCommands(
                "home",
                OPERATOR,
                roundNames.stream()
                        .map(name -> createOpen("home:" + name, terms))
                        .toList());
        federation.runFor(REPLY_MILLIS);
        for (int index = 0; index < EFFECT_COUNT; index++) {
            String suffix = "-" + index;
            federation.executeCommands(
                    "east",
                    AGENT,
                    roundNames.stream()
                            .map(name -> createSubmit("home:" + name, name + suffix, createFirm("east:plant", 10)))
                            .toList());
        }
        federation.runFor(REPLY_MILLIS);
        federation.executeCommands(
                "west", AGENT, roundNames.stream().map(createStandby).toList());
        federation.runUntil(DEADLINE + 1_500);
        assertThat(listEffects("east")).hasSize(EFFECT_COUNT * roundCount);
    }

    private static Command createStandby(String roundName, long kw, long minKw, String requiredId) {
        var terms =
                createFirm("west:plant", kw).setMinKw(minKw).setPricePerMwh(100).setStandby(true);
        return createSubmit(
                "home:" + roundName,
                roundName,
                requiredId.isEmpty() ? terms : terms.setCondition(requirePledge(requiredId)));
    }

    private void acknowledgeInEachRound(int index) {
        federation.executeCommands(
                "east",
                AGENT,
                roundNames.stream()
                        .map(name -> createAcknowledgement(name, index))
                        .toList());
    }

    private static Command createAcknowledgement(String roundName, int index) {
        return createResponse("east:" + roundName + "-" + index, EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    private List<RoundEvent> listEvents(Predicate<RoundEvent> filter) {
        return federation.getOrganization("home").events.stream()
                .map(Event::getRound)
                .filter(filter)
                .toList();
    }
}
