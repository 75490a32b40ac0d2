package dev.troth.core.store;

import dev.troth.ledger.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for tests and the simulation. */
public final class MemoryStateStore implements StateStore, StateSnapshot {
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    private final List<byte[]> packs = new ArrayList<>();

    @Override
    public synchronized byte @Nullable [] get(byte[] key) {
        return values.get(key);
    }

    @Override
    public synchronized List<byte @Nullable []> getAll(List<byte[]> keys) {
        List<byte @Nullable []> result = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            result.add(values.get(key));
        }
        return result;
    }

    @Override
    public synchronized List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
        return values.subMap(start, end).entrySet().stream()
                .limit(limit)
                .map(entry -> new EncodedRow(entry.getKey(), entry.getValue()))
                .toList();
    }

    @Override
    public synchronized long getPackCount() {
        return packs.size();
    }

    @Override
    public synchronized byte[] readPack(long packNumber) {
        return packs.get(Math.toIntExact(packNumber));
    }

    @Override
    public synchronized MemoryStateStore openSnapshot(long packCount) {
        var copy = new MemoryStateStore();
        copy.values.putAll(values);
        copy.packs.addAll(packs.subList(0, Math.toIntExact(packCount)));
        packs.stream()
                .skip(packCount)
                .forEach(pack -> Packs.visitEntries(pack, entry -> copy.values.remove(entry.key())));
        return copy;
    }

    @Override
    public synchronized void clear() {
        values.clear();
        packs.clear();
    }

    @Override
    public KeyHasher getKeyHasher() {
        return new KeyHasher(0);
    }

    @Override
    public synchronized void write(List<EncodedRow> rows) {
        // A lazy row reads this store, and must not see a part of the write.
        for (EncodedRow row : rows.stream().map(EncodedRow::toEager).toList()) {
            byte[] value = row.value();
            if (row.isNewKey() && values.containsKey(row.key())) {
                throw new InvariantViolation(
                        "the store has key=" + HexFormat.of().formatHex(row.key()) + ", which is marked as new");
            }
            if (value == null) {
                values.remove(row.key());
            } else if (Packs.isPacked(row.key())) {
                packs.add(value);
                Packs.visitEntries(value, entry -> values.put(entry.key(), Objects.requireNonNull(entry.value())));
            } else {
                values.put(row.key(), value);
            }
        }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
}
