package dev.troth.node.replica;

import com.google.protobuf.ByteString;
import dev.troth.core.view.CommandResult;
import dev.troth.core.view.UnforwardedOutcome;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Receipts;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.replica.request.CommandRouter;
import dev.troth.proto.Caller;
import dev.troth.proto.Command;
import dev.troth.proto.Receipt;
import dev.troth.proto.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At the leader, reads from the archive the receipts of the outcomes that other members have requested, and submits them.
 * The state lists a request until such a command executes, so a later tick or another leader repeats a failed attempt.
 *
 * <p>Runs on the publish executor.
 */
final class OutcomeForwarder {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeForwarder.class);

    /** No token has an empty name. */
    private static final Caller CALLER =
            Caller.newBuilder().setRole(Role.ROLE_OPERATOR).build();

    /** A batch takes no further receipt once it has this size. */
    private static final int MAX_BATCH_BYTES = 128 << 10;

    /** The ticks that follow a failure without an attempt. */
    private static final int RETRY_TICK_COUNT = 10;

    private final Executor executor;
    private final Executor readExecutor;
    private final BlockHistory history;
    private final CommandRouter router;
    private final BooleanSupplier isLeader;

    private List<UnforwardedOutcome> outcomes = List.of();
    private boolean isSubmitting;
    private int failureCount;
    private int remainingTickCount;

    OutcomeForwarder(
            Executor executor,
            Executor readExecutor,
            BlockHistory history,
            CommandRouter router,
            BooleanSupplier isLeader) {
        this.executor = executor;
        this.readExecutor = readExecutor;
        this.history = history;
        this.router = router;
        this.isLeader = isLeader;
    }

    void onPublished(List<UnforwardedOutcome> unforwarded) {
        outcomes = unforwarded;
    }

    void onTick() {
        if (outcomes.isEmpty() || isSubmitting || !isLeader.getAsBoolean() || --remainingTickCount > 0) {
            return;
        }
        // An unreadable block must not delay the other outcomes, so each failure changes the first one.
        List<UnforwardedOutcome> ordered = new ArrayList<>(outcomes);
        Collections.rotate(ordered, -failureCount);
        long firstHeight = ordered.getFirst().location().getHeight();
        ordered.removeIf(outcome -> outcome.location().getHeight() != firstHeight);
        isSubmitting = true;
        var _ = CompletableFuture.supplyAsync(
                        () -> readCommands(firstHeight, ordered), history.selectExecutor(firstHeight, readExecutor))
                .thenComposeAsync(this::submitCommands, executor)
                .whenCompleteAsync(
                        (results, failure) -> {
                            isSubmitting = false;
                            remainingTickCount = 0;
                            if (failure != null || results.stream().anyMatch(CommandResult.Refused.class::isInstance)) {
                                LOGGER.warn(
                                        "Cannot forward the outcomes of height={}: {}",
                                        firstHeight,
                                        failure != null ? failure.getMessage() : results);
                                failureCount++;
                                remainingTickCount = RETRY_TICK_COUNT;
                            }
                        },
                        executor);
    }

    private CompletableFuture<List<CommandResult>> submitCommands(List<Command> commands) {
        var result = new CompletableFuture<List<CommandResult>>();
        router.submit(CALLER, commands, result);
        return result;
    }

    /** Blocks on the disk. The block at {@code height} delivered each of {@code delivered}. */
    private List<Command> readCommands(long height, List<UnforwardedOutcome> delivered) {
        BlockProofs proofs = BlockProofs.fromArchive(history.readBlock(height), history::getKeyHistory);
        List<Command> commands = new ArrayList<>();
        long byteCount = 0;
        for (UnforwardedOutcome outcome : delivered) {
            Receipt receipt = proofs.getReceipt(outcome.location());
            ByteString bytes = (outcome.isForwarded() ? Receipts.unwrapForwarded(receipt) : receipt).toByteString();
            Command command = outcome.createCommand(bytes);
            if (command.getForwardOutcome().getReceipt().isEmpty()) {
                LOGGER.warn(
                        "The outcome is too large to forward: round_id={} bytes={} max_bytes={}",
                        outcome.roundId(),
                        bytes.size(),
                        UnforwardedOutcome.MAX_RECEIPT_BYTES);
            }
            commands.add(command);
            byteCount += command.getForwardOutcome().getReceipt().size();
            if (byteCount >= MAX_BATCH_BYTES) {
                break;
            }
        }
        return commands;
    }
}
