package dev.troth.core.registry;

import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyRange;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.proto.Meter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table of {@link Meter} rows. Memory holds only those that the store may lack, so it does not grow with the meters. */
final class MeterRows {
    private record Generation(long height, NavigableMap<String, Meter> rows) {}

    private final Table table;
    private final StateReader store;
    /** The oldest first. */
    private final Deque<Generation> captured = new ArrayDeque<>();

    private NavigableMap<String, Meter> changed = new TreeMap<>();

    MeterRows(Table table, StateReader store) {
        this.table = table;
        this.store = store;
    }

    /** Returns the rows in the order of {@code ids}, with an empty one for an unknown id. */
    List<Meter> getRows(List<String> ids) {
        Meter[] rows = new Meter[ids.size()];
        List<Integer> storedIndexes = new ArrayList<>();
        for (int index = 0; index < rows.length; index++) {
            Meter row = findInMemory(ids.get(index));
            rows[index] = row != null ? row : Meter.getDefaultInstance();
            if (row == null) {
                storedIndexes.add(index);
            }
        }
        List<byte @Nullable []> values = storedIndexes.isEmpty()
                ? List.of()
                : store.getAll(storedIndexes.stream()
                        .map(index -> table.getKey(ids.get(index)))
                        .toList());
        // Equal rows, which are the rule in an aggregate, are parsed once.
        Map<ByteBuffer, Meter> rowsByValue = new HashMap<>();
        for (int position = 0; position < values.size(); position++) {
            byte[] value = values.get(position);
            if (value != null) {
                rows[storedIndexes.get(position)] = rowsByValue.computeIfAbsent(
                        ByteBuffer.wrap(value), _ -> table.parseValue(Meter.parser(), value));
            }
        }
        return Arrays.asList(rows);
    }

    /** Returns the first {@code limit} rows with an id between {@code afterId} and {@code endId}. Some may be empty. */
    NavigableMap<String, Meter> scanRows(String afterId, String endId, int limit) {
        NavigableMap<String, Meter> rows = new TreeMap<>();
        for (EncodedRow row : store.scan(KeyRange.getSuccessor(table.getKey(afterId)), table.getKey(endId), limit)) {
            rows.put(Table.getId(row.key()), table.parseValue(Meter.parser(), Objects.requireNonNull(row.value())));
        }
        Stream.concat(captured.stream().map(Generation::rows), Stream.of(changed))
                .flatMap(generation -> generation.subMap(afterId, false, endId, false).entrySet().stream()
                        .limit(limit))
                .forEach(entry -> rows.put(entry.getKey(), entry.getValue()));
        while (rows.size() > limit) {
            rows.pollLastEntry();
        }
        return rows;
    }

    /** An empty row is deleted. */
    void putRow(String id, Meter row) {
        changed.put(id, row);
    }

    void captureChanges(long height, List<RowSource> sources) {
        if (changed.isEmpty()) {
            return;
        }
        NavigableMap<String, Meter> rows = changed;
        changed = new TreeMap<>();
        captured.addLast(new Generation(height, rows));
        sources.add(output -> rows.forEach((id, row) -> output.accept(
                row.equals(Meter.getDefaultInstance()) ? table.encodeDeletion(id) : table.encodeRow(row, id))));
    }

    void evictStored(long storedHeight) {
        while (!captured.isEmpty() && captured.getFirst().height() <= storedHeight) {
            captured.removeFirst();
        }
    }

    private @Nullable Meter findInMemory(String id) {
        Meter row = changed.get(id);
        for (Iterator<Generation> older = captured.descendingIterator(); row == null && older.hasNext(); ) {
            row = older.next().rows().get(id);
        }
        return row;
    }
}
