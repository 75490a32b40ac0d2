package dev.troth.node.replica.request;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.core.view.CommandResult;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.OperatorAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CommandRouterTest {
    private static final int LARGE_COMMAND_BYTES = 300_000;

    private final List<Runnable> timers = new ArrayList<>();
    private final List<List<Long>> forwardedNumbers = new ArrayList<>();
    private long nowNanos;
    private final CommandRouter router = new CommandRouter(
            () -> nowNanos,
            /* origin= */ 7,
            new SerialExecutor() {
                @Override
                public void execute(Runnable task) {
                    task.run();
                }

                @Override
                public ScheduledTask schedule(Duration delay, Runnable task) {
                    timers.add(task);
                    return () -> timers.remove(task);
                }
            },
            "own",
            (_, batches) -> forwardedNumbers.add(batches.getRequestNumbersList()));

    @Test
    void forwardsAtOnceAtALowRate() {
        router.onLeaderChanged(1, "other");

        submitCommands(3, 100);

        assertThat(forwardedNumbers).containsExactly(List.of(0L), List.of(1L), List.of(2L));
    }

    @Test
    void commandsShareAMessageUnderLoad() {
        router.onLeaderChanged(1, "other");

        submitCommands(4, LARGE_COMMAND_BYTES);
        assertThat(timers).hasSize(1);
        timers.getFirst().run();

        assertThat(forwardedNumbers).containsExactly(List.of(0L), List.of(1L, 2L, 3L));
    }

    @Test
    void theLeadersOwnCommandsNeverWait() {
        router.onLeaderChanged(1, "own");

        submitCommands(3, LARGE_COMMAND_BYTES);

        assertThat(forwardedNumbers).containsExactly(List.of(0L), List.of(1L), List.of(2L));
    }

    @Test
    void aCommandThatExpiredWithoutALeaderIsNeverForwarded() {
        CompletableFuture<?> expired = submitCommands(1, 100).getFirst();
        nowNanos += Duration.ofSeconds(3).toNanos();
        submitCommands(1, 100);

        router.expireRequests(Duration.ZERO);
        router.onLeaderChanged(1, "other");

        assertThat(expired.exceptionNow()).hasMessageContaining("knows of no leader");
        assertThat(forwardedNumbers).containsExactly(List.of(1L));
    }

    @Test
    void aCommandsTimeoutGrowsWithTheRoundTrip() {
        CompletableFuture<?> result = submitCommands(1, 100).getFirst();

        nowNanos += Duration.ofSeconds(4).toNanos();
        router.expireRequests(Duration.ofSeconds(1));
        assertThat(result).isNotDone();

        nowNanos += Duration.ofSeconds(4).toNanos();
        router.expireRequests(Duration.ofSeconds(1));
        assertThat(result.exceptionNow()).hasMessageContaining("within 8 s");
    }

    /** Submits the commands 0.1 ms apart. */
    private List<CompletableFuture<?>> submitCommands(int commandCount, int commandBytes) {
        Command command = Command.newBuilder()
                .setRecordOperatorAction(OperatorAction.newBuilder().setReason("x".repeat(commandBytes)))
                .build();
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (int index = 0; index < commandCount; index++) {
            nowNanos += 100_000;
            CompletableFuture<List<CommandResult>> result = new CompletableFuture<>();
            router.submit(Caller.getDefaultInstance(), List.of(command), result);
            results.add(result);
        }
        return results;
    }
}
