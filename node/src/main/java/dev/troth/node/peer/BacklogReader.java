package dev.troth.node.peer;

import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.stream.StreamHeads;
import dev.troth.node.history.BlockHistory;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.OutgoingBatch;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds slices from the block archive, on an executor of its own so that a backlog delays no other stream. */
final class BacklogReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(BacklogReader.class);

    private final PeerContext context;
    private final StreamIndex index;
    private final BlockHistory history;
    private final Executor diskExecutor;

    BacklogReader(PeerContext context, StreamIndex index, BlockHistory history, Executor diskExecutor) {
        this.context = context;
        this.index = index;
        this.history = history;
        this.diskExecutor = diskExecutor;
    }

    /**
     * Passes {@code callback}, on any executor, the slice whose first batch contains {@code sequence}. It is empty if
     * the message is acknowledged, or its block is damaged and not yet repaired. A cancelled read ends early, so a peer
     * that keeps replacing its subscription builds no queue of reads.
     */
    void readSlice(
            String receiver,
            long sequence,
            BooleanSupplier isCancelled,
            Consumer<Optional<SliceBuilder.EncodedSlice>> callback) {
        diskExecutor.execute(() -> {
            if (isCancelled.getAsBoolean()) {
                return;
            }
            List<StreamIndex.Entry> entries = index.findEntries(receiver, sequence, SliceBuilder.MAX_BATCH_COUNT);
            // Only a retired receiver has unacknowledged messages in the history stores.
            entries.stream()
                    .map(StreamIndex.Entry::height)
                    .filter(history::isOffloaded)
                    .findAny()
                    .map(height -> history.selectExecutor(height, diskExecutor))
                    .orElse(Runnable::run)
                    .execute(() -> callback.accept(buildSlice(receiver, sequence, entries, isCancelled)));
        });
    }

    private Optional<SliceBuilder.EncodedSlice> buildSlice(
            String receiver, long sequence, List<StreamIndex.Entry> firstEntries, BooleanSupplier isCancelled) {
        List<StreamIndex.Entry> entries = firstEntries;
        // Read after the index, which is updated after the state, so that it knows every epoch that ends in the
        // entries.
        var slice = new SliceBuilder(Objects.requireNonNull(context.getChainState()));
        try {
            for (int position = 0; position < entries.size() && !isCancelled.getAsBoolean(); position++) {
                long height = entries.get(position).height();
                ArchivedBlock block = history.readBlock(height);
                boolean isFull = !slice.add(height, findBatches(block, height, receiver));
                // A slice cannot end with a linked certificate.
                if (block.getCertificate().getLaterHeadersCount() > 0) {
                    if (position == entries.size() - 1) {
                        entries = index.findEntries(receiver, sequence, 2 * entries.size());
                    }
                } else if (isFull || position == entries.size() - 1) {
                    return Optional.of(slice.build(
                            new StreamHeads(block.getOutgoingList()),
                            block.getCertificate(),
                            history.getKeyHistory(context.getOrganizationId())));
                }
            }
        } catch (ApiException exception) {
            LOGGER.warn("Cannot serve {} from sequence {}: {}", receiver, sequence, exception.getMessage());
        }
        return Optional.empty();
    }

    private static List<OutgoingBatch> findBatches(ArchivedBlock block, long height, String receiver) {
        return StreamHeads.groupByReceiver(block.getOutgoingList()).stream()
                .filter(batches -> batches.getFirst().getReceiver().equals(receiver))
                .findFirst()
                .orElseThrow(() -> new InvariantViolation(
                        "the stream index lists height=" + height + ", which has no batch for receiver=" + receiver));
    }
}
