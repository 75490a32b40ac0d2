package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.OPERATOR;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.createSubmit;
import static dev.troth.core.machine.RetainedBytes.measureBytes;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.rules.Rules;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.core.view.BlockOutput;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.Block;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.ConditionList;
import dev.troth.proto.Federation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeTerms;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Stored rounds with large conditions. */
abstract class LargeRowScenario extends Scenario {
    static final String ROUND = "home:peak";
    static final String PLANT = "home:" + "r".repeat(64);
    /** One full page, three full chunks, and a partial one of each. Their conditions have 1 MB in each table. */
    static final int PLEDGE_COUNT = 110;

    static final int NODE_COUNT = 128;
    static final long MAX_RETAINED_BYTES = 64 << 10;

    final TestOrganization home = federation.getOrganization("home");
    int readKeyCount;
    int prefetchedKeyCount;

    LargeRowScenario(Rules rules) {
        super(rules);
    }

    /** The checkpoint of the acknowledgements must rewrite the conditions of {@code tableCount} tables. */
    void checkAcknowledgementsRetainNoConditions(int tableCount) {
        settleRound(PLEDGE_COUNT, NODE_COUNT);
        federation.storeCheckpoints();
        assertThat(home.isInMemory(ROUND)).isFalse();
        long initialBytes = measureBytes(home.getQueries());

        BlockOutput output = acknowledgeInCheckpoint(0, 40, 80, 109);

        assertThat(measureBytes(home.getQueries()) - initialBytes).isLessThan(MAX_RETAINED_BYTES);
        List<EncodedRow> rows = new ArrayList<>();
        output.changedState().forEach(source -> source.encodeRows(rows::add));
        assertThat(measureBytes(rows.stream().map(EncodedRow::value).toList()))
                .isBetween(tableCount * 1_000_000L, (tableCount + 1) * 1_000_000L);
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

    void storeRefusedPledge() {
        settleRound(1, NODE_COUNT);
        submitPledge(ROUND, "late", createTerms(NODE_COUNT));
        federation.storeCheckpoints();
    }

    void decideLargeRounds(long acknowledgeWithinMillis) {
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

    void settleRound(int pledgeCount, int nodeCount) {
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

    BlockOutput acknowledgeInCheckpoint(int... pledgeIndexes) {
        return executeCheckpoint(createBatch(AGENT, createAcknowledgements(pledgeIndexes)));
    }

    BlockOutput executeCheckpoint(CommandBatch... batches) {
        return home.executeBlock(federation.getTimeMillis(), List.of(), List.of(batches), /* checkpoint= */ true);
    }

    static List<Command> createAcknowledgements(int... pledgeIndexes) {
        return IntStream.of(pledgeIndexes)
                .mapToObj(index -> createResponse("home:p" + index, EFFECT_RESPONSE_ACKNOWLEDGED))
                .toList();
    }

    static CommandBatch createBatch(Caller caller, List<Command> commands) {
        return CommandBatch.newBuilder()
                .setCaller(caller)
                .addAllCommands(commands)
                .build();
    }

    StateReader createCountingStore() {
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

    PreparedInput prepareCommands(List<Command> commands) {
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

    static PledgeTerms.Builder createTerms(int nodeCount) {
        return createFirm(PLANT, 1)
                .setCondition(repeatLeaf(
                        Condition.newBuilder().setRequiresResource(PLANT).build(), nodeCount - 1));
    }

    static Condition repeatLeaf(Condition leaf, int count) {
        return Condition.newBuilder()
                .setAnyOf(ConditionList.newBuilder().addAllConditions(Collections.nCopies(count, leaf)))
                .build();
    }
}
