package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createOpen;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.core.machine.Requests.requirePledge;
import static dev.troth.core.machine.RetainedBytes.measureBytes;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_DEADLINE_PASSED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_ID_CONFLICT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.RoundView;
import dev.troth.proto.Command;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small commands and reads that name stored rows with large conditions. */
class LargeRowTest extends LargeRowScenario {
    LargeRowTest() {
        super(Rules.NEWEST);
    }

    @Test
    void acknowledgesTheEffectsOfAStoredRoundWithoutRetainingItsConditions() {
        checkAcknowledgementsRetainNoConditions(1);
    }

    @Test
    void releasesTheConditionsOfASettledRoundThatChangesInEveryCheckpoint() {
        settleRound(PLEDGE_COUNT, NODE_COUNT);
        long initialBytes = measureBytes(home.getQueries());

        IntStream.range(0, 4).forEach(this::acknowledgeInCheckpoint);

        assertThat(home.isInMemory(ROUND)).isTrue();
        assertThat(initialBytes - measureBytes(home.getQueries())).isGreaterThan(2_000_000);
    }

    // Expected failure: an acknowledgement should not need the conditions of its page.
    @Tag("known-issue")
    @Test
    void refusesFurtherLargeRowsUntilTheNextCheckpointButNoDeclineAndNoOtherToken() {
        decideLargeRounds(/* acknowledgeWithinMillis= */ 0);
        // A page has 4.7 MB, so the eighth takes a token above half of the budget.
        List<Command> commands = new ArrayList<>(createAcknowledgements(0, 64, 128, 192, 256, 320, 384, 448, 512, 1));
        commands.add(createResponse("home:p513", EFFECT_RESPONSE_DECLINED));

        BlockOutput output =
                executeCheckpoint(createBatch(AGENT, commands), createBatch(ADMIN, createAcknowledgements(576)));

        List<ErrorCode> expected = new ArrayList<>(Collections.nCopies(12, ErrorCode.ERROR_CODE_UNSPECIFIED));
        expected.set(8, ErrorCode.ERROR_CODE_OVERLOADED);
        assertThat(output.results().stream()
                        .flatMap(List::stream)
                        .map(result -> getRefusal(result).getCode()))
                .isEqualTo(expected);
        acknowledgeInCheckpoint(512);
        assertThat(getPledge("home:p512").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
    }

    @Test
    void throttlesNoAcknowledgementWhoseDeadlineIsRunning() {
        decideLargeRounds(/* acknowledgeWithinMillis= */ 1_000);

        BlockOutput output =
                executeCheckpoint(createBatch(AGENT, createAcknowledgements(0, 64, 128, 192, 256, 320, 384, 448, 512)));
        federation.runFor(1_100);

        assertThat(output.results().getFirst())
                .allMatch(result -> getRefusal(result).getMessage().isEmpty());
        assertThat(getPledge("home:p512").getEffectResponse()).isEqualTo(EFFECT_RESPONSE_ACKNOWLEDGED);
        assertThat(getPledge("home:p513").getDeclineCause()).isEqualTo(DeclineCause.DECLINE_CAUSE_UNACKNOWLEDGED);
    }

    @Test
    void throttlesNoRenewalOfAnAcknowledgementThatCanExpire() {
        decideLargeRounds(/* acknowledgeWithinMillis= */ 0);
        federation.runUntil(Requests.START + Requests.HOUR);
        List<Command> renewals = createAcknowledgements(0, 64, 128, 192, 256, 320, 384, 448, 512).stream()
                .map(command -> command.toBuilder()
                        .setRespondToEffect(
                                command.getRespondToEffect().toBuilder().setValidForMillis(15_000))
                        .build())
                .toList();
        executeCheckpoint(createBatch(AGENT, renewals.subList(0, 5)));
        executeCheckpoint(createBatch(AGENT, renewals.subList(5, 9)));
        federation.runFor(10_000);

        BlockOutput output = executeCheckpoint(createBatch(AGENT, renewals));
        federation.runFor(10_000);

        assertThat(getPledge("home:p512").getAcknowledgementExpired()).isFalse();
        assertThat(output.results().getFirst())
                .allMatch(result -> getRefusal(result).getMessage().isEmpty());
    }

    @Test
    void solvesTheStoredConditionsAfterADecline() {
        settleRound(PLEDGE_COUNT, NODE_COUNT);
        federation.storeCheckpoints();

        federation.execute("home", AGENT, createResponse("home:p109", EFFECT_RESPONSE_DECLINED));
        federation.storeCheckpoints();

        assertThat(getRound(ROUND).getRemainingKw()).isEqualTo(PLEDGE_COUNT - 1);
    }

    @Test
    void capturesABoundedPartOfAStoredRoundWithoutItsConditions() {
        settleRound(260, 1_024);
        // The holds of so many pledges end in a later block.
        federation.runFor(1_000);
        federation.storeCheckpoints();

        RoundView view = home.getQueries().getRound(ROUND, "", 1_000);

        assertThat(measureBytes(List.of(view, home.getQueries().getPledge("p0"))))
                .isLessThan(MAX_RETAINED_BYTES);
        assertThat(view.toProto().getNextCursor()).isEqualTo("256");
        assertThat(view.toProto().getPledgesList()).hasSize(256).allMatch(Pledge::getEffectIssued);
        assertThat(home.getQueries().getRound(ROUND, "256", 1_000).toProto().getPledgesList())
                .hasSize(4)
                .allMatch(Pledge::getEffectIssued);
    }

    @Test
    void readsARetiredRoundOnceForRepeatsOfItsOpenRound() {
        settleRound(1, NODE_COUNT);
        federation.storeCheckpoints();

        PreparedInput input = prepareCommands(Collections.nCopies(5_000, createOpen(ROUND, createRoundTerms(1))));

        assertThat(input.retiredRoundIds).containsExactly(ROUND);
        assertThat(readKeyCount).isEqualTo(1);
        assertThat(prefetchedKeyCount).isEqualTo(1);
    }

    @Test
    void executesRepeatsOfOpenRoundWithOneReadOfEachRow() {
        openRound("home:other", createRoundTerms(1));
        settleRound(1, NODE_COUNT);
        federation.storeCheckpoints();
        PreparedInput input = prepareCommands(IntStream.range(0, 1_000)
                .mapToObj(index -> createOpen(index % 2 == 0 ? ROUND : "home:other", createRoundTerms(1)))
                .toList());
        StateMachine machine = StateMachine.load(createCountingStore());
        readKeyCount = 0;

        assertThat(machine.execute(input).results().getFirst()).hasOnlyElementsOfType(CommandResult.OfRound.class);
        assertThat(readKeyCount)
                .as("two for each round, and the caller's token")
                .isEqualTo(5);
    }

    @Test
    void readsARefusedPledgeOnceForRepeatedReferencesAndDropsItsCondition() {
        storeRefusedPledge();
        PledgeTerms.Builder terms = createFirm(PLANT, 1).setCondition(repeatLeaf(requirePledge("home:late"), 1_023));

        PreparedInput input =
                prepareCommands(List.of(createSubmit(ROUND, "first", terms), createSubmit(ROUND, "second", terms)));

        assertThat(readKeyCount).isEqualTo(3);
        assertThat(measureBytes(input.storedNames)).isLessThan(1_024);
        assertThat(getRefusal(submitPledge(ROUND, "first", terms)).getMessage()).contains("was refused or withdrawn");
    }

    @Test
    void distinguishesARepeatOfAStoredRefusalFromAConflict() {
        storeRefusedPledge();

        BlockOutput output = federation.executeCommands(
                "home",
                AGENT,
                List.of(
                        createSubmit(ROUND, "late", createTerms(NODE_COUNT)),
                        createSubmit(ROUND, "late", createTerms(2))));

        assertThat(output.results().getFirst())
                .extracting(result -> getRefusal(result).getCode())
                .containsExactly(ERROR_CODE_DEADLINE_PASSED, ERROR_CODE_ID_CONFLICT);
        assertThat(getRefusal(submitPledge(ROUND, "late", createFirm(PLANT, 1))).getCode())
                .isEqualTo(ERROR_CODE_ID_CONFLICT);
    }
}
