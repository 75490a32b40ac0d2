package dev.troth.core.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded map whose entries never change, stored in a packed table. Memory holds the entries that the store may
 * still lack, in one generation per checkpoint, so capturing and evicting a generation take constant time.
 */
public final class WriteOnceIndex<V, R extends MessageLite> {
    private record Generation(long height, PackedEntries entries) {}

    private final Table table;
    private final Parser<R> parser;
    private final BiConsumer<V, WireWriter> encoder;
    private final WireWriter valueBytes = new WireWriter();
    private final Function<R, V> decoder;
    private final StateReader store;
    private final KeyHasher hasher;
    private final Deque<Generation> captured = new ArrayDeque<>();
    private PackedEntries current = new PackedEntries(0);

    // The last entry that a command found, because it looks its pledge up several times. Another block's prefetched
    // row can omit other fields.
    private Map<String, R> lastPrefetched = Map.of();
    private String lastId = "";
    private @Nullable V lastValue;

    /** @param encoder writes the fields of the row that {@code parser} reads */
    public WriteOnceIndex(
            Table table,
            Parser<R> parser,
            BiConsumer<V, WireWriter> encoder,
            Function<R, V> decoder,
            StateReader store) {
        if (!Packs.isPacked(table.getKey(""))) {
            throw new IllegalArgumentException("table=" + table + " is not packed");
        }
        this.table = table;
        this.parser = parser;
        this.encoder = encoder;
        this.decoder = decoder;
        this.store = store;
        hasher = store.getKeyHasher();
    }

    /** Requires that {@code id} is absent. */
    public void put(String id, V value) {
        byte[] key = table.getKey(id);
        valueBytes.clear();
        encoder.accept(value, valueBytes);
        current.put(key, hasher.hashKey(key), valueBytes.getBuffer(), valueBytes.getSize());
    }

    /** May read the store. */
    public @Nullable V find(String id) {
        R row = findInMemory(id);
        return decodeRow(row != null ? row : table.findRow(store, parser, id));
    }

    /**
     * Never reads the store.
     *
     * @param prefetched the result of a store lookup that included {@code id}, made when the store held at least the
     *     height last passed to {@link #evictStored}
     */
    @SuppressWarnings("ReferenceEquality") // A block has one map.
    public @Nullable V find(String id, Map<String, R> prefetched) {
        if (lastValue == null || prefetched != lastPrefetched || !id.equals(lastId)) {
            R row = findInMemory(id);
            lastValue = decodeRow(row != null ? row : prefetched.get(id));
            lastId = id;
            lastPrefetched = prefetched;
        }
        return lastValue;
    }

    public void prefetch(String id, Prefetcher prefetcher) {
        long hash = hasher.hashKey(table.getKey(id));
        current.prefetch(hash, prefetcher);
        for (Generation generation : captured) {
            generation.entries().prefetch(hash, prefetcher);
        }
    }

    public void captureChanges(long height, List<RowSource> sources) {
        if (current.getEntryCount() == 0) {
            return;
        }
        List<byte[]> packs = current.finishPacks();
        captured.addLast(new Generation(height, current));
        current = new PackedEntries(current.getEntryCount());
        sources.add(output -> {
            for (int packIndex = 0; packIndex < packs.size(); packIndex++) {
                output.accept(new EncodedRow(table.getKey("", packIndex), packs.get(packIndex)));
            }
        });
    }

    public void evictStored(long storedHeight) {
        while (!captured.isEmpty() && captured.getFirst().height() <= storedHeight) {
            captured.removeFirst();
        }
    }

    private @Nullable V decodeRow(@Nullable R row) {
        return row == null ? null : decoder.apply(row);
    }

    private @Nullable R findInMemory(String id) {
        byte[] key = table.getKey(id);
        long hash = hasher.hashKey(key);
        for (Generation generation : captured) {
            byte[] value = generation.entries().find(key, hash);
            if (value != null) {
                return table.parseValue(parser, value);
            }
        }
        byte[] value = current.find(key, hash);
        return value == null ? null : table.parseValue(parser, value);
    }
}
