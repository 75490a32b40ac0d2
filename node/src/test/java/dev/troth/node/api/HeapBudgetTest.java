package dev.troth.node.api;

import static dev.troth.node.api.PledgeDispatcherTest.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troth.core.escrow.EscrowLimits;
import dev.troth.core.validation.Limits;
import dev.troth.core.view.StateQueries;
import dev.troth.node.replica.HeapBudget;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.OpenRoundRequest;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.RoundTerms;
import dev.troth.proto.SubmitPledgeRequest;
import dev.troth.proto.Window;
import dev.troth.proto.WithdrawPledgeRequest;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Commands at a replica whose heap has 910 MiB. Its state knows every name that starts with "known". */
class HeapBudgetTest {
    private final HeapBudget heap = new HeapBudget(910L << 20);
    private final List<Object> submitted = new ArrayList<>();
    private final ReplicaService replica = createReplica();

    @Test
    void refusesNewPledgesAndRoundsUntilTheStateShrinks() {
        heap.setChargedBytes(800L << 20);

        assertThat(List.of(dispatchPledge(createSubmit("new")), runCommand(createOpen("new"))))
                .extracting(result -> Futures.toApiError(result.exceptionNow()))
                .allMatch(error -> error.getCode() == ErrorCode.ERROR_CODE_OVERLOADED
                        && error.getRetryable()
                        && error.getMessage().contains("heap of 910 MiB"));
        assertThat(submitted).isEmpty();

        heap.setChargedBytes(100L << 20);
        assertThat(dispatchPledge(createSubmit("new"))).isNotDone();
        assertThat(submitted).containsExactly(createSubmit("new"));
    }

    @Test
    void submitsRepeatsAndWithdrawalsWhileExhausted() {
        heap.setChargedBytes(800L << 20);
        Command withdrawal = Command.newBuilder()
                .setWithdrawPledge(WithdrawPledgeRequest.newBuilder()
                        .setRoundId("north:peak")
                        .setName("first"))
                .build();

        assertThat(List.of(
                        dispatchPledge(createSubmit("known")),
                        runCommand(createOpen("known")),
                        dispatchPledge(withdrawal)))
                .noneMatch(CompletableFuture::isDone);
        assertThat(submitted).containsExactly(createSubmit("known"), createOpen("known"), withdrawal);
    }

    @Test
    void apiPoolsShrinkWithTheFreeHeapButAdmitOneLargestResponse() {
        var memory = new ApiMemory();
        heap.setChargedBytes(700L << 20);
        memory.setMaxTotalBytes(heap.getApiBytes());

        for (int index = 0; index < 1000; index++) {
            String tokenName = "token-" + index;
            var _ = catchThrowable(() -> memory.chargeSmallResponse(tokenName, 1 << 20));
            var _ = catchThrowable(() -> memory.getRequestPool().acquire(tokenName, 1 << 20));
        }

        // These two pools are 40% of the 105 MiB, and each admits one more charge.
        assertThat(memory.getUsedBytes() >> 20).isBetween(42L, 44L);
        var _ = memory.chargeLargeResponse("reader", 100 << 20);
        assertThat(catchThrowable(() -> memory.chargeLargeResponse("other", 1 << 20)))
                .hasMessageContaining("unread responses");
    }

    @Test
    void smallestBodyPoolAdmitsEveryChunkOfTheLargestRequest() {
        var memory = new ApiMemory();
        heap.setChargedBytes(910L << 20);
        memory.setMaxTotalBytes(heap.getApiBytes());
        BodyAccount account = memory.createBodyAccount();

        for (int byteCount = 0; byteCount <= ApiLimits.MAX_REQUEST_BYTES; byteCount += 16 << 10) {
            account.addBytes(16 << 10);
        }

        assertThat(memory.getUsedBytes()).isGreaterThan(ApiLimits.MAX_REQUEST_BYTES);
    }

    @Test
    void holdsAllLimitsOfTheRulesInEightGib() {
        var largeHeap = new HeapBudget(8L << 30);

        // The rounds of eight homes, and this home's once more as round actors.
        largeHeap.setChargedBytes(9 * Limits.MAX_ROUND_BYTES_PER_HOME
                + Limits.MAX_OFFER_BYTES_PER_HOME
                + EscrowLimits.DEFAULT.maxResourceBytes()
                + EscrowLimits.DEFAULT.maxPledgeBytes());

        assertThat(largeHeap.isExhausted()).isFalse();
    }

    private CompletableFuture<?> runCommand(Command command) {
        return new CommandRunner(replica, null, heap).submit(Caller.getDefaultInstance(), command);
    }

    private CompletableFuture<?> dispatchPledge(Command command) {
        Environment environment = createStub(Environment.class, (_, _, _) -> 0L);
        SerialExecutor executor = createStub(SerialExecutor.class, (_, _, arguments) -> {
            if (arguments[0] instanceof Runnable task) {
                task.run();
            }
            return null;
        });
        var sink = new UnaryPledgeSink(new PledgeDecoder(executor));
        var group = new PledgeCall.Group(Caller.getDefaultInstance(), sink);
        new PledgeDispatcher(
                        environment,
                        executor,
                        replica,
                        new ReceiptReader(replica, executor),
                        new WaitRegistry(environment, executor),
                        heap)
                .dispatch(group, List.of(group.add(command, 0, 0)));
        return sink.getResult();
    }

    @SuppressWarnings("unchecked") // ReplicaService.read takes a function of StateQueries.
    private ReplicaService createReplica() {
        StateQueries queries = createStub(
                StateQueries.class,
                (_, _, arguments) -> !arguments[0].toString().contains("known"));
        return createStub(
                ReplicaService.class,
                (proxy, method, arguments) -> method.isDefault()
                        ? InvocationHandler.invokeDefault(proxy, method, arguments)
                        : switch (method.getName()) {
                            case "submit" -> submitted.addAll((List<?>) arguments[1]);
                            case "read" ->
                                CompletableFuture.completedFuture(
                                        ((Function<StateQueries, ?>) arguments[1]).apply(queries));
                            default -> "north";
                        });
    }

    private static Command createSubmit(String name) {
        return Command.newBuilder()
                .setSubmitPledge(SubmitPledgeRequest.newBuilder()
                        .setName(name)
                        .setRoundId("north:peak")
                        .setTerms(PledgeTerms.newBuilder()
                                .setResource("north:plant")
                                .setKw(1)))
                .build();
    }

    private static Command createOpen(String name) {
        RoundTerms.Builder terms = RoundTerms.newBuilder()
                .setTargetKw(1)
                .setDeadlineMillis(1_000)
                .setWindow(Window.newBuilder().setStartMillis(100_000).setEndMillis(200_000));
        return Command.newBuilder()
                .setOpenRound(OpenRoundRequest.newBuilder().setName(name).setTerms(terms))
                .build();
    }
}
