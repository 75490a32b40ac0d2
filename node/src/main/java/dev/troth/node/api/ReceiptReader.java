package dev.troth.node.api;

import dev.troth.core.view.PledgeView;
import dev.troth.core.view.RoundView;
import dev.troth.ledger.stream.BlockProofs;
import dev.troth.ledger.stream.Receipts;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.replica.ReplicaService;
import dev.troth.node.runtime.SerialExecutor;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.Receipt;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rebuilds receipts from the block archive, on an executor that may block on the disk. */
final class ReceiptReader {
    /** The retries after a failover, and the reads after a common deadline, all ask for the same few blocks. */
    private static final int CACHED_BLOCK_COUNT = 8;

    private final ReplicaService replica;
    private final SerialExecutor executor;
    /** From the least to the most recently used. Guarded by itself, since offloaded blocks are read on another executor. */
    private final LinkedHashMap<Long, BlockProofs> proofsByHeight = new LinkedHashMap<>();

    ReceiptReader(ReplicaService replica, SerialExecutor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    /** Returns the receipts in the order of {@code locations}, and reads each block once. */
    CompletableFuture<List<Receipt>> readAll(List<MessageLocation> locations) {
        Executor selected = locations.stream()
                .filter(this::isOffloaded)
                .findAny()
                .map(location -> replica.getHistory().selectExecutor(location.getHeight(), executor))
                .orElse(executor);
        return CompletableFuture.supplyAsync(
                () -> {
                    Receipt[] receipts = new Receipt[locations.size()];
                    IntStream.range(0, locations.size())
                            .boxed()
                            .sorted(Comparator.comparingLong(
                                    index -> locations.get(index).getHeight()))
                            .forEach(index -> receipts[index] = readReceipt(locations.get(index)));
                    return List.of(receipts);
                },
                selected);
    }

    /** Such a receipt can be slow or unavailable, and so is every other one in its {@link #readAll}. */
    boolean isOffloaded(MessageLocation location) {
        return replica.getHistory().isOffloaded(location.getHeight());
    }

    /** The result is empty if {@code location} is null. */
    CompletableFuture<Optional<Receipt>> read(@Nullable MessageLocation location) {
        return location == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : readAll(List.of(location)).thenApply(receipts -> Optional.of(receipts.getFirst()));
    }

    /** Returns the home's receipt of the outcome, or that of an abandonment. The result is empty before either. */
    CompletableFuture<Optional<Receipt>> readOutcome(RoundView view) {
        CompletableFuture<Optional<Receipt>> receipt = read(view.getOutcomeLocation());
        return view.isOutcomeForwarded() ? receipt.thenApply(found -> found.map(Receipts::unwrapForwarded)) : receipt;
    }

    CompletableFuture<Pledge> addReceipt(Pledge pledge, PledgeView view) {
        return read(view.getAnswerLocation())
                .thenApply(receipt -> receipt.map(
                                found -> pledge.toBuilder().setReceipt(found).build())
                        .orElse(pledge));
    }

    private Receipt readReceipt(MessageLocation location) {
        BlockProofs proofs;
        synchronized (proofsByHeight) {
            proofs = proofsByHeight.get(location.getHeight());
        }
        if (proofs == null) {
            BlockHistory history = replica.getHistory();
            proofs = BlockProofs.fromArchive(history.readBlock(location.getHeight()), history::getKeyHistory);
        }
        synchronized (proofsByHeight) {
            proofsByHeight.putLast(location.getHeight(), proofs);
            if (proofsByHeight.size() > CACHED_BLOCK_COUNT) {
                proofsByHeight.pollFirstEntry();
            }
            return proofs.getReceipt(location);
        }
    }
}
