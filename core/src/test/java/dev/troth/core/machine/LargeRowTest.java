package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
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

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.BlockOutput;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.RoundView;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.DeclineCause;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.Federation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Small commands and reads that name stored rows with large conditions. */
class LargeRowTest extends Scenario {
    private static final String ROUND = "home:peak";
    private static final String PLANT = "home:" + "r".repeat(64);
    /** One full page, three full chunks, and a partial one of each. Their conditions have 1 MB in each table. */
    private static final int PLEDGE_COUNT = 110;

    private static final int NODE_COUNT = 128;
    private static final long MAX_RETAINED_BYTES = 64 << 10;

    private final TestOrganization home = federation.getOrganization("home");
    private int readKeyCount;
    private int prefetchedKeyCount;

    @Test
    void acknowledgesTheEffectsOfAStoredRoundWithoutRetainingItsConditions() {
        settleRound(PLEDGE_COUNT, NODE_COUNT);
        federation.storeCheckpoints();
        assertThat(home.isInMemory(ROUND)).isFalse();
        long initialBytes = measureBytes(home.getQueries());

        BlockOutput output = acknowledgeInCheckpoint(0, 40, 80, 109);

        assertThat(measureBytes(home.getQueries()) - initialBytes).isLessThan(MAX_RETAINED_BYTES);
        List<EncodedRow> rows = new ArrayList<>();
        output.changedState().forEach(source -> source.encodeRows(rows::add));
        assertThat(measureBytes(rows.stream().map(EncodedRow::value).toList())).isGreaterThan(2_000_000);
        assertThat(measureBytes(List.of(output, rows))).isLessThan(MAX_RETAINED_BYTES);
        federation.storeCheckpoints();
        assertThat(getRound(ROUND).getPledgesList())
                .hasSize(PLEDGE_COUNT)
                .allMatch(pledge -> pledge.getTerms()
                        .getCondition()
                        .equals(createTerms(NODE_COUNT).getCondition()))
                .filteredOn(pledge -> pledge.getEffectResponse() == EFFECT_RESPONSE_ACKNOWLEDGED)
                .extracting(Pledge::getId)
                .containsExactly("home:p0", "home:p40", "home:p80", "home:p109");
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

    private void storeRefusedPledge() {
        settleRound(1, NODE_COUNT);
        submitPledge(ROUND, "late", createTerms(NODE_COUNT));
        federation.storeCheckpoints();
    }

    private void decideLargeRounds(long acknowledgeWithinMillis) {
        putResources(10_000, PLANT);
        for (int round = 0; round < 10; round++) {
            String roundId = "home:r" + round;
            openRound(
                    roundId,
                    createRoundTerms(1).addAudience("home").setAcknowledgeWithinMillis(acknowledgeWithinMillis));
            federation.executeCommands(
                    "home",
                    AGENT,
                    IntStream.range(64 * round, 64 * round + 64)
                            .mapToObj(index -> createSubmit(roundId, "p" + index, createTerms(1_024)))
                            .toList());
        }
        federation.runUntil(DEADLINE);
        federation.storeCheckpoints();
    }

    private void settleRound(int pledgeCount, int nodeCount) {
        putResources(10_000, PLANT);
        openRound(ROUND, createRoundTerms(1));
        federation.executeCommands(
                "home",
                AGENT,
                IntStream.range(0, pledgeCount)
                        .mapToObj(index -> createSubmit(ROUND, "p" + index, createTerms(nodeCount)))
                        .toList());
        federation.runUntil(DEADLINE);
        assertThat(home.getQueries().getRoundSummary(ROUND).toProto().getSettled())
                .isTrue();
    }

    private BlockOutput acknowledgeInCheckpoint(int... pledgeIndexes) {
        return executeCheckpoint(createBatch(AGENT, createAcknowledgements(pledgeIndexes)));
    }

    private BlockOutput executeCheckpoint(CommandBatch... batches) {
        return home.executeBlock(federation.getTimeMillis(), List.of(), List.of(batches), /* checkpoint= */ true);
    }

    private static List<Command> createAcknowledgements(int... pledgeIndexes) {
        return IntStream.of(pledgeIndexes)
                .mapToObj(index -> createResponse("home:p" + index, EFFECT_RESPONSE_ACKNOWLEDGED))
                .toList();
    }

    private static CommandBatch createBatch(Caller caller, List<Command> commands) {
        return CommandBatch.newBuilder()
                .setCaller(caller)
                .addAllCommands(commands)
                .build();
    }

    private StateReader createCountingStore() {
        return (StateReader) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {StateReader.class}, (_, method, arguments) -> {
                    int keyCount = arguments != null && arguments[0] instanceof List<?> keys ? keys.size() : 1;
                    if (method.getName().equals("prefetchRows")) {
                        prefetchedKeyCount += keyCount;
                    } else {
                        readKeyCount += keyCount;
                    }
                    return method.invoke(home.store, arguments);
                });
    }

    private PreparedInput prepareCommands(List<Command> commands) {
        Block block = Block.newBuilder()
                .setRulesVersion(initialRules.getVersion())
                .addCommandBatches(CommandBatch.newBuilder().setCaller(OPERATOR).addAllCommands(commands))
                .build();
        return InputPreparer.prepare(
                "home",
                createCountingStore(),
                1_000,
                block,
                List.of(),
                InboxState.create(Federation.getDefaultInstance(), "home"),
                0);
    }

    private static PledgeTerms.Builder createTerms(int nodeCount) {
        return createFirm(PLANT, 1)
                .setCondition(repeatLeaf(
                        Condition.newBuilder().setRequiresResource(PLANT).build(), nodeCount - 1));
    }

    private static Condition repeatLeaf(Condition leaf, int count) {
        return Condition.newBuilder()
                .setAnyOf(ConditionList.newBuilder().addAllConditions(Collections.nCopies(count, leaf)))
                .build();
    }
}
