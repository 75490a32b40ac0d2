package dev.troth.node.api;

import com.google.common.primitives.Longs;
import dev.troth.core.actor.Refusals;
import dev.troth.core.view.ResourceView;
import dev.troth.ledger.event.BlockEvents;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.EffectHistoryEntry;
import dev.troth.proto.EscrowEvent;
import dev.troth.proto.Event;
import dev.troth.proto.Resource;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Reads a resource's effects and their responses from the block archive. The state keeps neither order nor reason. */
final class EffectHistoryReader {
    // A page ends with the block that reaches either limit.
    private static final int MAX_BLOCK_COUNT = 32;
    private static final int MAX_ENTRY_COUNT = 500;

    private final ReplicaService replica;
    private final Executor executor;

    EffectHistoryReader(ReplicaService replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    /** The cursor {@code after} is empty, or the height of the next block to read. */
    CompletableFuture<Resource> readPage(String resourceId, ResourceView resource, String after) {
        if (after.isEmpty() && resource.hasDeferredHolds()) {
            // The feed may already have effects that the resource's log lacks.
            throw new ApiException(Refusals.createDeferredHoldsError(resourceId));
        }
        long lastEventHeight = resource.getLastEventHeight();
        Long height = after.isEmpty() ? Long.valueOf(lastEventHeight) : Longs.tryParse(after);
        if (height == null || height < 1 || height > lastEventHeight) {
            throw createCursorException(after);
        }
        return readBlocks(Resource.newBuilder().setId(resourceId), height, MAX_BLOCK_COUNT);
    }

    /** Each block is a task of its own. */
    private CompletableFuture<Resource> readBlocks(Resource.Builder page, long height, int blockCount) {
        if (height == 0 || blockCount == 0 || page.getHistoryCount() >= MAX_ENTRY_COUNT) {
            return CompletableFuture.completedFuture(
                    page.setNextCursor(height == 0 ? "" : Long.toString(height)).build());
        }
        return CompletableFuture.supplyAsync(
                        () -> addEntries(page, height), replica.getHistory().selectExecutor(height, executor))
                .thenCompose(previousHeight -> readBlocks(page, previousHeight, blockCount - 1));
    }

    /** Returns the height of the resource's previous block, or 0. */
    private long addEntries(Resource.Builder page, long height) {
        List<Event> events =
                BlockEvents.fromArchive(replica.getHistory().readBlock(height)).listResourceEvents(page.getId());
        if (events.isEmpty()) {
            throw createCursorException(Long.toString(height));
        }
        for (Event event : events.reversed()) {
            EscrowEvent escrow = event.getEscrow();
            if (escrow.hasEffectIssued() || escrow.hasEffectResponded()) {
                page.addHistory(EffectHistoryEntry.newBuilder()
                        .setEffectId(Identifiers.join(replica.getOrganizationId(), escrow.getPledgeName()))
                        .setResponse(escrow.getEffectResponded().getResponse())
                        .setReason(escrow.getEffectResponded().getReason())
                        .setSequence(event.getSequence()));
            }
        }
        return events.getFirst().getPreviousHeight();
    }

    private static ApiException createCursorException(String after) {
        return InputErrors.createMismatch("after", "the next_cursor of an earlier page of this listing", after);
    }
}
