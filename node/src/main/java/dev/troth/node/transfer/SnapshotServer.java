package dev.troth.node.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.Certificate;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateRequest;
import dev.troth.proto.StateResponse;
import dev.troth.proto.StateResult;
import dev.troth.proto.StateTraffic;
import dev.troth.protocol.ApiException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Answers the other replicas' queries of {@link RetainedSnapshots}. */
final class SnapshotServer {
    private static final long MAX_CHUNKED_RESULT_BYTES = 32 << 20;

    private record Call(String replicaId, long callId) {}

    private final GroupLinks links;
    private final RetainedSnapshots snapshots;
    private final Supplier<List<Certificate>> keyHistory;
    private final LongSupplier copiedHeight;

    /** The requester's execution waits for these. */
    private final Executor lookupExecutor;

    private final Executor bulkExecutor;

    /** The results whose last chunk has not been requested yet. */
    private final Cache<Call, ByteString> chunkedResults = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CHUNKED_RESULT_BYTES)
            .<Call, ByteString>weigher((_, result) -> result.size())
            .build();

    SnapshotServer(
            Environment environment,
            GroupLinks links,
            RetainedSnapshots snapshots,
            Supplier<List<Certificate>> keyHistory,
            LongSupplier copiedHeight) {
        this.copiedHeight = copiedHeight;
        this.links = links;
        this.snapshots = snapshots;
        this.keyHistory = keyHistory;
        lookupExecutor = environment.createExecutor("state-lookup");
        bulkExecutor = environment.createExecutor("state-scan");
    }

    /** Any thread may call this. */
    void receiveRequest(String replicaId, StateRequest request) {
        (request.getQuery().hasLookup() ? lookupExecutor : bulkExecutor).execute(() -> sendChunk(replicaId, request));
    }

    private void sendChunk(String replicaId, StateRequest request) {
        var call = new Call(replicaId, request.getCallId());
        ByteString result = chunkedResults.asMap().remove(call);
        if (result == null) {
            StateResult evaluated = evaluateQuery(replicaId, request.getQuery());
            if (evaluated.getPending() && request.getQuery().getKindCase() != StateQuery.KindCase.KIND_NOT_SET) {
                // The requester repeats it after each later answer.
                return;
            }
            result = evaluated.toByteString();
        }
        int start = Math.clamp(request.getOffset(), 0, result.size());
        int end = start
                + Math.min(
                        result.size() - start, Math.clamp(request.getMaxBytes(), 1, SourceClient.MAX_RESPONSE_BYTES));
        if (end < result.size()) {
            chunkedResults.put(call, result);
        }
        CRC32C checksum = new CRC32C();
        checksum.update(result.asReadOnlyByteBuffer());
        StateResponse.Builder response = StateResponse.newBuilder()
                .setCallId(request.getCallId())
                .setOffset(start)
                .setSentNanos(request.getSentNanos())
                .setData(result.substring(start, end))
                .setResultSize(result.size())
                .setResultChecksum((int) checksum.getValue());
        links.send(
                replicaId,
                GroupChannel.STATE_TRANSFER,
                StateTraffic.newBuilder().setResponse(response).build().toByteString());
    }

    private StateResult evaluateQuery(String replicaId, StateQuery query) {
        StateResult result = query.getOffers() ? listOffers() : readSnapshot(replicaId, query);
        return result != null
                ? result
                : StateResult.newBuilder().setUnavailable(true).build();
    }

    private @Nullable StateResult readSnapshot(String replicaId, StateQuery query) {
        if (query.getHeight() > snapshots.getStoredHeight()
                && snapshots.reserveFutureSnapshot(query.getHeight(), replicaId)) {
            return StateResult.newBuilder()
                    .setUnavailable(true)
                    .setPending(true)
                    .build();
        }
        if (!query.hasLookup()) {
            snapshots.makeDurable(query.getHeight(), replicaId);
        }
        return snapshots.readSnapshot(
                query.getHeight(),
                TransferRanges.needsLiveState(query),
                store -> ResultBuilder.evaluateQuery(store, query));
    }

    private @Nullable StateResult listOffers() {
        try {
            return StateResult.newBuilder()
                    .addAllOffers(snapshots.listOffers())
                    .addAllKeyHistory(keyHistory.get())
                    .setCopiedHeight(copiedHeight.getAsLong())
                    .build();
        } catch (ApiException _) {
            // A block that ends a key epoch is damaged here.
            return null;
        }
    }
}
