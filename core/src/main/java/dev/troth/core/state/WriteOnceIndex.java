package dev.troth.core.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded map whose entries never change. Memory holds the entries that the store may still lack, in one
 * generation per checkpoint, so capturing and evicting a generation take constant time. Values are immutable, and
 * become rows of type {@code R} off the fold thread.
 */
public final class WriteOnceIndex<V, R extends MessageLite> {
    private record Generation<V>(long height, Map<String, V> entries) {}

    private final Table table;
    private final Parser<R> parser;
    private final Function<V, R> encoder;
    private final Function<R, V> decoder;
    private final StateReader store;
    private final Deque<Generation<V>> captured = new ArrayDeque<>();
    private Map<String, V> current = new LinkedHashMap<>();

    public WriteOnceIndex(
            Table table, Parser<R> parser, Function<V, R> encoder, Function<R, V> decoder, StateReader store) {
        this.table = table;
        this.parser = parser;
        this.encoder = encoder;
        this.decoder = decoder;
        this.store = store;
    }

    /** Requires that {@code key} is absent. */
    public void put(String key, V value) {
        current.put(key, value);
    }

    /** May read the store. */
    public @Nullable V find(String key) {
        V value = findInMemory(key);
        return value != null ? value : decodeRow(table.findRow(store, parser, key));
    }

    /**
     * Never reads the store.
     *
     * @param prefetched the result of a store lookup that included {@code key}, made when the store held at least the
     *     height last passed to {@link #evictStored}
     */
    public @Nullable V find(String key, Map<String, R> prefetched) {
        V value = findInMemory(key);
        return value != null ? value : decodeRow(prefetched.get(key));
    }

    public void prefetch(String key, Prefetcher prefetcher) {
        prefetcher.touchReference(findInMemory(key));
    }

    public void captureChanges(long height, List<RowSource> sources) {
        Map<String, V> entries = current;
        if (entries.isEmpty()) {
            return;
        }
        current = LinkedHashMap.newLinkedHashMap(entries.size());
        captured.addLast(new Generation<>(height, entries));
        sources.add(
                output -> entries.forEach((key, value) -> output.accept(table.encodeRow(encoder.apply(value), key))));
    }

    public void evictStored(long storedHeight) {
        while (!captured.isEmpty() && captured.getFirst().height() <= storedHeight) {
            captured.removeFirst();
        }
    }

    private @Nullable V decodeRow(@Nullable R row) {
        return row == null ? null : decoder.apply(row);
    }

    private @Nullable V findInMemory(String key) {
        for (Generation<V> generation : captured) {
            V value = generation.entries().get(key);
            if (value != null) {
                return value;
            }
        }
        return current.get(key);
    }
}
