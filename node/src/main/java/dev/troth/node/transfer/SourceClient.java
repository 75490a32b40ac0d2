package dev.troth.node.transfer;

import com.google.protobuf.ByteString;
import dev.troth.node.group.GroupChannel;
import dev.troth.node.group.GroupLinks;
import dev.troth.node.group.GroupMessages;
import dev.troth.node.replica.archive.TransferRoute;
import dev.troth.node.runtime.Environment;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateRequest;
import dev.troth.proto.StateResponse;
import dev.troth.proto.StateResult;
import dev.troth.proto.StateTraffic;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends queries to other replicas. It repeats lost requests, and joins chunks whose size follows the link's speed. Thread-safe. */
final class SourceClient {
    /** Raft's messages and the lookups wait behind a response. */
    static final int MAX_RESPONSE_BYTES = 1 << 20;

    private static final class Call {
        final long id;
        final String sourceId;
        final StateQuery query;
        final TransferRoute route;
        final CompletableFuture<StateResult> result = new CompletableFuture<>();
        ByteString receivedBytes = ByteString.EMPTY;
        int resultChecksum;
        long sentNanos;

        /** Whether the source has answered a later request. Until then the response may only be queued on a narrow link. */
        boolean isOvertaken;

        Call(long id, String sourceId, StateQuery query, TransferRoute route) {
            this.id = id;
            this.sourceId = sourceId;
            this.query = query;
            this.route = route;
        }
    }

    private record RouteKey(String sourceId, StateQuery.KindCase kind) {}

    private final Environment environment;
    private final GroupLinks links;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Map<RouteKey, TransferRoute> routes = new HashMap<>();

    private long scannedBytes;

    SourceClient(Environment environment, GroupLinks links) {
        this.environment = environment;
        this.links = links;
    }

    /** The call lasts until it is answered, on an I/O thread, or cancelled. A query without {@code max_bytes} fills about one response. */
    synchronized CompletableFuture<StateResult> sendQuery(String sourceId, StateQuery query) {
        TransferRoute route =
                routes.computeIfAbsent(new RouteKey(sourceId, query.getKindCase()), _ -> new TransferRoute());
        StateQuery sized = query.getMaxBytes() > 0
                ? query
                : query.toBuilder().setMaxBytes(getMaxBytes(route) / 8 * 7).build();
        var call = new Call(environment.getRandom().nextLong(), sourceId, sized, route);
        calls.put(call.id, call);
        sendRequest(call);
        return call.result;
    }

    /** Call it periodically. */
    synchronized void repeatOverdueRequests() {
        calls.values().removeIf(call -> call.result.isDone());
        for (Call call : calls.values()) {
            boolean hasSmallResult =
                    call.query.hasOffers() || call.query.getKindCase() == StateQuery.KindCase.KIND_NOT_SET;
            if ((hasSmallResult || call.isOvertaken)
                    && environment.getMonotonicNanos() - call.sentNanos >= call.route.getTimeoutNanos()) {
                call.route.onTimeout();
                sendRequest(call);
            }
        }
    }

    /** Returns the bytes of all scans' results that have arrived so far. */
    synchronized long getScannedBytes() {
        return scannedBytes;
    }

    synchronized void dropCalls() {
        calls.clear();
    }

    void receiveResponse(String senderId, StateResponse response) {
        Call completed = addChunk(senderId, response);
        if (completed != null) {
            StateResult result = GroupMessages.parse(StateResult.parser(), senderId, completed.receivedBytes);
            completed.result.complete(
                    result != null
                            ? result
                            : StateResult.newBuilder().setUnavailable(true).build());
        }
    }

    /** Returns the call if {@code response} completes its result. */
    private synchronized @Nullable Call addChunk(String senderId, StateResponse response) {
        for (Call other : calls.values()) {
            other.isOvertaken |= other.sourceId.equals(senderId) && response.getSentNanos() - other.sentNanos > 0;
        }
        Call call = calls.get(response.getCallId());
        if (call == null || !call.sourceId.equals(senderId)) {
            return null;
        }
        // Another result can end before the requested offset, so its response can have any offset.
        boolean isSameResult = call.receivedBytes.isEmpty() || call.resultChecksum == response.getResultChecksum();
        if (isSameResult && response.getOffset() != call.receivedBytes.size()) {
            return null;
        }
        call.route.onResponse(
                response.getData().size(), Math.max(0, environment.getMonotonicNanos() - response.getSentNanos()));
        call.receivedBytes = isSameResult ? call.receivedBytes.concat(response.getData()) : ByteString.EMPTY;
        call.resultChecksum = response.getResultChecksum();
        if (call.query.hasScan()) {
            scannedBytes += response.getData().size();
        }
        if (isSameResult && call.receivedBytes.size() >= response.getResultSize()) {
            return calls.remove(call.id);
        }
        sendRequest(call);
        return null;
    }

    private void sendRequest(Call call) {
        call.sentNanos = environment.getMonotonicNanos();
        call.isOvertaken = false;
        StateRequest.Builder request = StateRequest.newBuilder()
                .setCallId(call.id)
                .setQuery(call.query)
                .setOffset(call.receivedBytes.size())
                .setMaxBytes(getMaxBytes(call.route))
                .setSentNanos(call.sentNanos);
        links.send(
                call.sourceId,
                GroupChannel.STATE_TRANSFER,
                StateTraffic.newBuilder().setRequest(request).build().toByteString());
    }

    private static int getMaxBytes(TransferRoute route) {
        return Math.min(route.getMaxBytes(), MAX_RESPONSE_BYTES);
    }
}
