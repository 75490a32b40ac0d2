package dev.troth.core.machine;

import static dev.troth.core.machine.Requests.ADMIN;
import static dev.troth.core.machine.Requests.AGENT;
import static dev.troth.core.machine.Requests.DEADLINE;
import static dev.troth.core.machine.Requests.HOUR;
import static dev.troth.core.machine.Requests.START;
import static dev.troth.core.machine.Requests.createFirm;
import static dev.troth.core.machine.Requests.createResponse;
import static dev.troth.core.machine.Requests.createRoundTerms;
import static dev.troth.core.machine.Requests.getRefusal;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_ACKNOWLEDGED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_DECLINED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_OVERLOADED;
import static dev.troth.proto.ErrorCode.ERROR_CODE_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.rules.Rules;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.CommandBatch;
import dev.troth.proto.Condition;
import dev.troth.proto.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The effect on other commands of those that the budget for retired rows never refuses. */
class RetiredRowBudgetTest {
    private static final String PLANT = "home:" + "r".repeat(64);

    /** Each has one pledge of about 70 kB, so together they exceed {@code maxRetiredRowBytes} of {@link #LIMITS}. */
    private static final int LARGE_ROUND_COUNT = 5;

    private static final EscrowLimits LIMITS =
            new EscrowLimits(1 << 20, 64 << 20, 64 << 20, 100, 100, 100, 20_000, 256, 32, 256 << 10);

    private static final class Workload extends Scenario {
        Workload(Rules rules) {
            super(rules, LIMITS, "home");
            putResources(100, PLANT);
            Condition.Builder condition = Condition.newBuilder();
            condition
                    .getAnyOfBuilder()
                    .addAllConditions(Collections.nCopies(
                            1_023,
                            Condition.newBuilder().setRequiresResource(PLANT).build()));
            for (int index = 0; index < LARGE_ROUND_COUNT; index++) {
                openRound("home:r" + index, createRoundTerms(1));
                submitAccepted(
                        "home:r" + index, "p" + index, createFirm(PLANT, 1).setCondition(condition));
            }
            openRound("home:small", createRoundTerms(1));
            submitAccepted("home:small", "small", createFirm(PLANT, 1));
            federation.runUntil(DEADLINE);
            federation.storeCheckpoints();
            federation.runUntil(START + HOUR);
        }

        /** Executes a command for each large round, and returns the result of another token's first acknowledgement. */
        ErrorCode acknowledgeAfterLargeCommands(IntFunction<Command> commandFactory) {
            List<List<ErrorCode>> codes = executeCheckpoint(
                    createBatch(
                            AGENT,
                            IntStream.range(0, LARGE_ROUND_COUNT)
                                    .mapToObj(commandFactory)
                                    .toList()),
                    createBatch(ADMIN, List.of(createResponse("home:small", EFFECT_RESPONSE_ACKNOWLEDGED))));
            assertThat(codes.getFirst()).containsOnly(ERROR_CODE_UNSPECIFIED);
            return codes.getLast().getFirst();
        }

        List<List<ErrorCode>> executeCheckpoint(CommandBatch... batches) {
            return federation
                    .getOrganization("home")
                    .executeBlock(federation.getTimeMillis(), List.of(), List.of(batches), /* checkpoint= */ true)
                    .results()
                    .stream()
                    .map(results -> results.stream()
                            .map(result -> getRefusal(result).getCode())
                            .toList())
                    .toList();
        }
    }

    @Test
    void throttlesNoOtherTokenAfterRenewalsThatExceedTheBudget() {
        var workload = new Workload(Rules.NEWEST);
        for (int index = 0; index < LARGE_ROUND_COUNT; index++) {
            workload.executeCheckpoint(createBatch(AGENT, List.of(createRenewal(index))));
        }

        assertThat(workload.acknowledgeAfterLargeCommands(RetiredRowBudgetTest::createRenewal))
                .isEqualTo(ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void throttlesOtherTokensAfterDeclinesThatExceedTheBudgetOnlyBeforeVersion5() {
        IntFunction<Command> declineFactory = index -> createResponse("home:p" + index, EFFECT_RESPONSE_DECLINED);

        assertThat(new Workload(Rules.VERSION_4).acknowledgeAfterLargeCommands(declineFactory))
                .isEqualTo(ERROR_CODE_OVERLOADED);
        assertThat(new Workload(Rules.VERSION_5).acknowledgeAfterLargeCommands(declineFactory))
                .isEqualTo(ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void throttlesASmallRoundAfterSeveralTokensUseTheirSharesOnlyBeforeVersion5() {
        assertThat(acknowledgeAfterBudgetIsUsed(new Workload(Rules.VERSION_4), "small"))
                .containsExactly(ERROR_CODE_OVERLOADED);
        assertThat(acknowledgeAfterBudgetIsUsed(new Workload(Rules.VERSION_5), "small"))
                .containsExactly(ERROR_CODE_UNSPECIFIED);
    }

    @Test
    void throttlesATokenUntilTheNextCheckpointOnceItNamesALargeRowBeyondTheBudget() {
        var workload = new Workload(Rules.NEWEST);

        assertThat(acknowledgeAfterBudgetIsUsed(workload, "small", "p" + (LARGE_ROUND_COUNT - 1), "small"))
                .containsExactly(ERROR_CODE_UNSPECIFIED, ERROR_CODE_OVERLOADED, ERROR_CODE_OVERLOADED);
        assertThat(acknowledgeAfterBudgetIsUsed(workload, "small")).containsExactly(ERROR_CODE_UNSPECIFIED);
    }

    /** Other tokens first name all large rounds but the last, which uses the whole budget. */
    private static List<ErrorCode> acknowledgeAfterBudgetIsUsed(Workload workload, String... pledgeNames) {
        CommandBatch[] batches = new CommandBatch[LARGE_ROUND_COUNT];
        for (int index = 0; index < LARGE_ROUND_COUNT - 1; index++) {
            batches[index] = createBatch(
                    ADMIN.toBuilder().setTokenName("token" + index).build(),
                    List.of(createResponse("home:p" + index, EFFECT_RESPONSE_DECLINED)));
        }
        batches[LARGE_ROUND_COUNT - 1] = createBatch(
                ADMIN,
                Stream.of(pledgeNames)
                        .map(name -> createResponse("home:" + name, EFFECT_RESPONSE_ACKNOWLEDGED))
                        .toList());
        return workload.executeCheckpoint(batches).getLast();
    }

    private static Command createRenewal(int index) {
        Command.Builder command = createResponse("home:p" + index, EFFECT_RESPONSE_ACKNOWLEDGED).toBuilder();
        command.getRespondToEffectBuilder().setValidForMillis(15_000);
        return command.build();
    }

    private static CommandBatch createBatch(Caller caller, List<Command> commands) {
        return CommandBatch.newBuilder()
                .setCaller(caller)
                .addAllCommands(commands)
                .build();
    }
}
