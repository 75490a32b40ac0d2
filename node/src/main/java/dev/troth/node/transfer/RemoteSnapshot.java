package dev.troth.node.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Blocking reads of a checkpoint that other replicas retain. A lookup asks every source and compares their answers:
 * otherwise one replica's wrong row would get this replica's signature too, and so a majority. Thread-safe.
 */
final class RemoteSnapshot {
    private static final Duration MIN_COMPARISON_TIMEOUT = Duration.ofMillis(100);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long MAX_CACHED_BYTES = 16 << 20;
    private static final int CACHE_ENTRY_OVERHEAD_BYTES = 128;
    private static final int MAX_KEYS_PER_QUERY = 256;

    private final Environment environment;
    private final SourceSet sources;
    private final Cache<ByteString, StateResult.Row> cachedRows = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<ByteString, StateResult.Row>weigher((key, row) ->
                    CACHE_ENTRY_OVERHEAD_BYTES + key.size() + row.getValue().size())
            .build();

    RemoteSnapshot(Environment environment, SourceSet sources) {
        this.environment = environment;
        this.sources = sources;
    }

    /** Passes each of {@code keys} that exists to {@code output}, with its value. */
    void readValues(List<ByteString> keys, BiConsumer<ByteString, ByteString> output) {
        List<ByteString> missingKeys = new ArrayList<>();
        for (ByteString key : keys) {
            StateResult.Row row = cachedRows.getIfPresent(key);
            if (row == null) {
                missingKeys.add(key);
            } else if (row.hasValue()) {
                output.accept(key, row.getValue());
            }
        }
        for (int next = 0; next < missingKeys.size(); ) {
            StateQuery.Builder query = StateQuery.newBuilder();
            query.getLookupBuilder()
                    .addAllKeys(missingKeys.subList(next, Math.min(missingKeys.size(), next + MAX_KEYS_PER_QUERY)));
            for (StateResult.Row row : querySources(query).getRowsList()) {
                ByteString key = missingKeys.get(next++);
                cachedRows.put(key, row);
                if (row.hasValue()) {
                    output.accept(key, row.getValue());
                }
            }
        }
    }

    List<EncodedRow> scanRows(byte[] start, byte[] end, int limit) {
        List<EncodedRow> rows = new ArrayList<>();
        while (rows.size() < limit) {
            byte[] next = rows.isEmpty()
                    ? start
                    : KeyRange.getSuccessor(rows.getLast().key());
            StateResult page = querySources(
                    RowDownload.createScan(List.of(RowDownload.createRange(next, end)), limit - rows.size()));

            rows.addAll(RowDownload.decodeRows(page));
            if (!page.getTruncated()) {
                break;
            }
        }
        return rows;
    }

    /** Halts the replica, whose next start discards the incomplete store, and returns the cause. */
    RecoverableCorruptionException haltReplica(String reason) {
        var failure = new RecoverableCorruptionException(
                "cannot copy the history of the checkpoint at height=" + sources.getHeight() + ": " + reason
                        + "; the next start begins the state transfer again",
                null);
        environment.halt(failure);
        return failure;
    }

    void requireSource() {
        if (sources.isExhausted()) {
            throw haltReplica("every source has lost that checkpoint, or is silent while another replica is connected");
        }
    }

    private StateResult querySources(StateQuery.Builder query) {
        long startNanos = environment.getMonotonicNanos();
        Map<String, CompletableFuture<StateResult>> calls = new LinkedHashMap<>();
        var first = new CompletableFuture<StateResult>();
        for (String sourceId : sources.listIds()) {
            CompletableFuture<StateResult> call =
                    sources.sendQuery(sourceId, query.setMaxBytes(SourceClient.MAX_RESPONSE_BYTES));
            calls.put(sourceId, call);
            var _ = call.thenAccept(result -> {
                if (!result.getUnavailable()) {
                    first.complete(result);
                }
            });
        }
        while (!environment.waitForCompletion(first, POLL_INTERVAL)) {
            requireSource();
            sources.repeatRequests();
        }
        // Only the feeds are scanned, and their rows can differ between correct replicas.
        if (query.hasLookup()) {
            Duration timeout = MIN_COMPARISON_TIMEOUT.plusNanos(environment.getMonotonicNanos() - startNanos);
            calls.forEach((sourceId, call) -> compareAnswer(sourceId, call, first.join(), timeout));
        }
        calls.values().forEach(call -> call.cancel(false));
        return first.join();
    }

    private void compareAnswer(
            String sourceId, CompletableFuture<StateResult> call, StateResult expected, Duration timeout) {
        if (!environment.waitForCompletion(call, sources.isSlow(sourceId) ? Duration.ZERO : timeout)) {
            sources.markSlow(sourceId);
        } else if (!call.join().getUnavailable() && !call.join().equals(expected)) {
            throw haltReplica("the replicas " + sources.listIds() + " have different values of a row");
        }
    }
}
