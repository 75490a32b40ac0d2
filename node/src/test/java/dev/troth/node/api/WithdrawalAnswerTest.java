package dev.troth.node.api;

import static dev.troth.node.api.PledgeDispatcherTest.createStub;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.core.view.PledgeView;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.ApiError;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.Receipt;
import dev.troth.proto.WithdrawPledgeRequest;
import dev.troth.protocol.ApiErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only an answer that executed after a withdrawal's command may finish its call. */
class WithdrawalAnswerTest implements PledgeSink {
    private static final ApiError REFUSAL = ApiErrors.create(ErrorCode.ERROR_CODE_INVALID_STATE, "refused");
    private static final PledgeView ACCEPTED = createPledge(PLEDGE_STATUS_ACCEPTED, false, null);
    private static final PledgeView WITHDRAWAL_REFUSED = createPledge(PLEDGE_STATUS_ACCEPTED, false, REFUSAL);
    private static final PledgeView WITHDRAWN = createPledge(PLEDGE_STATUS_WITHDRAWN, false, null);

    private final List<PledgeStatus> statuses = new ArrayList<>();
    private final Environment environment = createStub(Environment.class, (_, _, _) -> 0L);
    private final SerialExecutor executor = createStub(SerialExecutor.class, (_, _, _) -> null);
    private CompletableFuture<List<CommandResult>> lastResult;

    @SuppressWarnings("unchecked")
    private final ReplicaService replica = createStub(ReplicaService.class, (_, method, arguments) -> {
        if (method.getName().equals("submit")) {
            lastResult = (CompletableFuture<List<CommandResult>>) arguments[2];
        }
        return method.getName().equals("getOrganizationId") ? "north" : null;
    });

    private final PledgeDispatcher dispatcher = new PledgeDispatcher(
            environment,
            executor,
            replica,
            new ReceiptReader(replica, executor),
            new WaitRegistry(environment, executor),
            new HeapBudget(Long.MAX_VALUE));

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void ignoresARemoteAnswerInTheCommandsBlock(boolean refused) {
        var results = executeWithdrawal("south:peak");

        dispatcher.handleAnswers(results, List.of(refused ? WITHDRAWAL_REFUSED : ACCEPTED), null);
        assertThat(statuses).isEmpty();

        dispatcher.handleAnswers(List.of(), List.of(WITHDRAWN), null);
        assertThat(statuses).containsExactly(PLEDGE_STATUS_WITHDRAWN);
    }

    @ParameterizedTest
    @CsvSource({"north:peak, false", "north:peak, true", "south:peak, false", "south:peak, true"})
    void ignoresAnEarlierBlockThatIsHandledAfterTheCommandsResult(String roundId, boolean refused) {
        var results = executeWithdrawal(roundId);

        dispatcher.handleAnswers(List.of(), List.of(refused ? WITHDRAWAL_REFUSED : ACCEPTED), null);
        dispatcher.handleAnswers(results, List.of(), null);
        assertThat(statuses).isEmpty();

        dispatcher.handleAnswers(List.of(), List.of(WITHDRAWN), null);
        assertThat(statuses).containsExactly(PLEDGE_STATUS_WITHDRAWN);
    }

    @Test
    void takesTheLastLocalAnswerInTheCommandsBlock() {
        dispatcher.handleAnswers(
                executeWithdrawal("north:peak"), List.of(ACCEPTED, WITHDRAWAL_REFUSED, WITHDRAWN), null);

        assertThat(statuses).containsExactly(PLEDGE_STATUS_WITHDRAWN);
    }

    @Test
    void givesARefusalOnlyToTheEarlierOfTwoWithdrawals() {
        dispatcher.handleAnswers(executeWithdrawal("south:peak"), List.of(), null);
        dispatcher.handleAnswers(executeWithdrawal("south:peak"), List.of(WITHDRAWAL_REFUSED), null);
        dispatcher.handleAnswers(List.of(), List.of(WITHDRAWN), null);

        assertThat(statuses).containsExactly(PLEDGE_STATUS_ACCEPTED, PLEDGE_STATUS_WITHDRAWN);
    }

    @Override
    public void addResult(PledgeCall call, PledgeView pledge, Receipt receipt) {
        statuses.add(pledge.getStatus());
    }

    @Override
    public void addError(PledgeCall call, ApiError error) {
        throw new AssertionError(error.getMessage());
    }

    /** Returns the results of the block that holds the withdrawal. */
    private List<List<CommandResult>> executeWithdrawal(String roundId) {
        var group = new PledgeCall.Group(Caller.getDefaultInstance(), this);
        Command command = Command.newBuilder()
                .setWithdrawPledge(
                        WithdrawPledgeRequest.newBuilder().setRoundId(roundId).setName("p1"))
                .build();
        dispatcher.dispatch(group, List.of(group.add(command, 0, 0)));
        List<CommandResult> results =
                List.of(new CommandResult.OfPledge(createPledge(PLEDGE_STATUS_ACCEPTED, true, null)));
        lastResult.complete(results);
        return List.of(results);
    }

    private static PledgeView createPledge(PledgeStatus status, boolean changePending, ApiError refusal) {
        return createStub(PledgeView.class, (_, method, _) -> switch (method.getName()) {
            case "getName" -> "p1";
            case "getStatus" -> status;
            case "isChangePending" -> changePending;
            case "getRefusal" -> refusal;
            case "isAbandonedWithoutAnswer" -> false;
            default -> null;
        });
    }
}
