package dev.troth.node.api;

import dev.troth.audit.bundle.BundleExporter;
import dev.troth.node.history.BlockHistory;
import dev.troth.node.replica.ReplicaService;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.ExportRoundRequest;
import dev.troth.proto.ListBlocksRequest;
import dev.troth.proto.ListBlocksResponse;
import dev.troth.proto.ReplicaStatus;
import dev.troth.proto.ScrubArchiveRequest;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.InputErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves requests for the block archive, on the executor for bulk reads, so that a long listing delays no receipt. */
final class ArchiveReads {
    private final ReplicaService replica;
    private final Executor executor;

    ArchiveReads(ReplicaService replica, Executor executor) {
        this.replica = replica;
        this.executor = executor;
    }

    CompletableFuture<ListBlocksResponse> listBlocks(ListBlocksRequest request) {
        int limit = Parameters.getLimit(request.getLimit(), ApiLimits.DEFAULT_PAGE_SIZE);
        if (request.getFirstHeight() < 0) {
            throw InputErrors.createMismatch(
                    "first_height", "at most " + Long.MAX_VALUE, Long.toUnsignedString(request.getFirstHeight()));
        }
        long firstHeight = Math.max(1, request.getFirstHeight());
        return replica.read(request.getStale(), _ -> true)
                .thenApplyAsync(
                        _ -> readBlocks(firstHeight, limit),
                        replica.getHistory().selectExecutor(firstHeight, executor));
    }

    CompletableFuture<BundleSource> exportRound(ExportRoundRequest request) {
        String roundId = request.getRoundId();
        Parameters.requireId("round_id", roundId);
        if (!Identifiers.getOrganizationId(roundId).equals(replica.getOrganizationId())) {
            throw InputErrors.createMismatch(
                    "round_id",
                    "a round of " + replica.getOrganizationId() + ", because only the home has a round's log",
                    roundId);
        }
        return replica.read(false, queries -> Optional.ofNullable(queries.getRoundSummary(roundId)))
                .thenApply(round -> {
                    long height = round.orElseThrow(() -> new ApiException(UnknownRounds.createError(replica, roundId)))
                            .getLastEventHeight();
                    BlockHistory history = replica.getHistory();
                    return output -> new BundleExporter(history::readBlock, history::getKeyHistory)
                            .export(roundId, height, output);
                });
    }

    CompletableFuture<ReplicaStatus> scrubArchive(ScrubArchiveRequest request) {
        if (request.getMaxAgeMillis() < 0) {
            throw InputErrors.createMismatch("max_age", "a duration of at least 0", request.getMaxAgeMillis() + "ms");
        }
        return replica.scrubArchive(Duration.ofMillis(request.getMaxAgeMillis()))
                .thenApply(archive ->
                        replica.getStatus().toBuilder().setArchive(archive).build());
    }

    private ListBlocksResponse readBlocks(long firstHeight, int limit) {
        BlockHistory history = replica.getHistory();
        ListBlocksResponse.Builder page =
                ListBlocksResponse.newBuilder().setCertifiedHeight(history.getCertifiedHeight());
        long bytes = 0;
        for (long height = firstHeight;
                height <= page.getCertifiedHeight() && page.getBlocksCount() < limit;
                height++) {
            if (history.isOffloaded(height) && !history.isOffloaded(firstHeight) && height > firstHeight) {
                break;
            }
            ArchivedBlock block = history.readBlock(height);
            bytes += block.getSerializedSize();
            if (bytes > ApiLimits.MAX_PAGE_BYTES && page.getBlocksCount() > 0) {
                break;
            }
            page.addBlocks(block);
        }
        return page.build();
    }
}
