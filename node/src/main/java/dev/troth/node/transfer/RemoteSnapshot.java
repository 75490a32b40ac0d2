package dev.troth.node.transfer;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.node.runtime.Environment;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.proto.StateQuery;
import dev.troth.proto.StateResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking reads of a checkpoint that other replicas retain. A read needs equal answers from two sources: otherwise one
 * replica's wrong row would get this replica's signature too, and so a majority. Without them it waits until the local copy
 * is verified. Thread-safe.
 */
final class RemoteSnapshot {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemoteSnapshot.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int POLLS_BEFORE_WARNING = 20;
    private static final int POLLS_PER_WARNING = 600;
    private static final long MAX_CACHED_BYTES = 16 << 20;
    private static final int CACHE_ENTRY_OVERHEAD_BYTES = 128;
    private static final int MAX_KEYS_PER_QUERY = 4_096;

    private final Environment environment;
    private final SourceSet sources;
    private final BooleanSupplier isCopyVerified;
    private final Cache<ByteString, StateResult.Row> cachedRows = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_BYTES)
            .<ByteString, StateResult.Row>weigher((key, row) ->
                    CACHE_ENTRY_OVERHEAD_BYTES + key.size() + row.getValue().size())
            .build();

    RemoteSnapshot(Environment environment, SourceSet sources, BooleanSupplier isCopyVerified) {
        this.environment = environment;
        this.sources = sources;
        this.isCopyVerified = isCopyVerified;
    }

    /** Passes each of {@code keys} that exists to {@code output}, with its value. It stops once the local copy is verified. */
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
            StateResult result = querySources(query);
            if (result == null) {
                return;
            }
            for (StateResult.Row row : result.getRowsList()) {
                ByteString key = missingKeys.get(next++);
                cachedRows.put(key, row);
                if (row.hasValue()) {
                    output.accept(key, row.getValue());
                }
            }
        }
    }

    /** It stops once the local copy is verified. */
    List<EncodedRow> scanRows(byte[] start, byte[] end, int limit) {
        List<EncodedRow> rows = new ArrayList<>();
        while (rows.size() < limit) {
            byte[] next = rows.isEmpty()
                    ? start
                    : KeyRange.getSuccessor(rows.getLast().key());
            StateResult page = querySources(
                    RowDownload.createScan(List.of(RowDownload.createRange(next, end)), limit - rows.size()));

            if (page == null) {
                break;
            }
            rows.addAll(RowDownload.decodeRows(page));
            if (!page.getTruncated()) {
                break;
            }
        }
        return rows;
    }

    /** Halts the replica if no source is left. Its next start discards the incomplete store. */
    void requireSource() {
        if (sources.isExhausted()) {
            var failure = new RecoverableCorruptionException(
                    "cannot copy the history of the checkpoint at height=" + sources.getHeight() + ": "
                            + sources.describeExhaustion() + "; the next start begins the state transfer again",
                    null);
            environment.halt(failure);
            throw failure;
        }
    }

    /** Returns null if the local copy is verified before two sources agree. */
    private @Nullable StateResult querySources(StateQuery.Builder query) {
        List<CompletableFuture<StateResult>> calls = new ArrayList<>();
        Multiset<StateResult> answers = ConcurrentHashMultiset.create();
        var agreed = new CompletableFuture<StateResult>();
        for (String sourceId : sources.listIds()) {
            calls.add(sources.sendQuery(sourceId, query.setMaxBytes(SourceClient.MAX_RESPONSE_BYTES)));
            var _ = calls.getLast().thenAccept(result -> {
                if (!result.getUnavailable() && answers.add(result, 1) + 1 >= SourceSet.MIN_AGREEING_COUNT) {
                    agreed.complete(result);
                }
            });
        }
        for (int pollCount = 1;
                !environment.waitForCompletion(agreed, POLL_INTERVAL) && !isCopyVerified.getAsBoolean();
                pollCount++) {
            if (pollCount % POLLS_PER_WARNING == POLLS_BEFORE_WARNING) {
                LOGGER.warn(
                        "A read waits for two equal answers, or for the end of the history's copy: height={} replicas={}"
                                + " answers={} different_answers={}",
                        sources.getHeight(),
                        sources.listIds(),
                        answers.size(),
                        answers.elementSet().size());
            }
            requireSource();
            sources.repeatRequests();
        }
        calls.forEach(call -> call.cancel(false));
        return agreed.isDone() ? agreed.join() : null;
    }
}
