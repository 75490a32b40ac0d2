package dev.troth.testkit.simulation;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.MemoryStateStore;
import dev.troth.core.store.StateSnapshot;
import dev.troth.core.store.StateStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A process's view of the machine's list of written batches. */
final class SimulatedStateStore implements StateStore, StateSnapshot {
    private final MemoryStateStore rows;
    private final Consumer<List<EncodedRow>> batchWriter;

    private final Runnable batchEraser;
    private final Runnable batchSyncer;

    SimulatedStateStore(
            List<List<EncodedRow>> storedBatches,
            Consumer<List<EncodedRow>> batchWriter,
            Runnable batchEraser,
            Runnable batchSyncer) {
        this(new MemoryStateStore(), batchWriter, batchEraser, batchSyncer);
        storedBatches.forEach(rows::write);
    }

    private SimulatedStateStore(
            MemoryStateStore rows, Consumer<List<EncodedRow>> batchWriter, Runnable batchEraser, Runnable batchSyncer) {
        this.rows = rows;
        this.batchWriter = batchWriter;
        this.batchEraser = batchEraser;
        this.batchSyncer = batchSyncer;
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
    public long getPackCount() {
        return rows.getPackCount();
    }

    @Override
    public byte[] readPack(long packNumber) {
        return rows.readPack(packNumber);
    }

    @Override
    public StateSnapshot openSnapshot(long packCount) {
        return new SimulatedStateStore(rows.openSnapshot(packCount), _ -> {}, () -> {}, () -> {});
    }

    @Override
    public void clear() {
        batchEraser.run();
        rows.clear();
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
    public void sync() {
        batchSyncer.run();
    }

    @Override
    public void close() {}
}
