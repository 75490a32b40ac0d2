package dev.troth.testkit.simulation;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.StateStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process's view of the machine's list of written batches. */
final class SimulatedStateStore implements StateStore {
    private final MemoryStateStore rows = new MemoryStateStore();
    private final Consumer<List<EncodedRow>> batchWriter;

    SimulatedStateStore(List<List<EncodedRow>> storedBatches, Consumer<List<EncodedRow>> batchWriter) {
        this.batchWriter = batchWriter;
        storedBatches.forEach(rows::write);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) {
        return rows.getAll(keys);
    }

    @Override
    public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
        return rows.scan(start, end, limit);
    }

    @Override
    public void visitPackedEntries(Consumer<EncodedRow> visitor) {
        rows.visitPackedEntries(visitor);
    }

    @Override
    public KeyHasher getKeyHasher() {
        return rows.getKeyHasher();
    }

    @Override
    public void write(List<EncodedRow> batch) {
        List<EncodedRow> encoded = batch.stream().map(EncodedRow::toEager).toList();
        batchWriter.accept(encoded);
        rows.write(encoded);
    }

    @Override
    public void close() {}
}
