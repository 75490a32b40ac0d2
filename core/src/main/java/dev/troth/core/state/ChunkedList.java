package dev.troth.core.state;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A list of immutable elements that is stored in fixed-size chunks. A checkpoint writes only the changed chunks, and a
 * stored chunk is read on first use, so neither costs time proportional to the size of the list.
 */
public final class ChunkedList<T> {
    private static final int CHUNK_SIZE = 256;

    /** Converts between a chunk and its row. */
    public record Format<T, C extends MessageLite>(
            Table table, Parser<C> parser, Function<List<T>, C> encoder, Function<C, List<T>> decoder) {
        List<T> readChunk(StateReader store, String ownerId, int chunkIndex) {
            return decoder.apply(table.getRow(store, parser, ownerId, chunkIndex));
        }

        EncodedRow encodeChunk(String ownerId, int chunkIndex, List<T> elements) {
            return table.encodeRow(encoder.apply(elements), ownerId, chunkIndex);
        }
    }

    private final Format<T, ?> format;
    private final StateReader store;
    private final String ownerId;
    private final List<@Nullable List<T>> chunks = new ArrayList<>();
    private final BitSet changedChunks = new BitSet(0);
    private int size;

    public ChunkedList(Format<T, ?> format, StateReader store, String ownerId, int storedSize) {
        this.format = format;
        this.store = store;
        this.ownerId = ownerId;
        this.size = storedSize;
        for (int count = Math.ceilDiv(storedSize, CHUNK_SIZE); count > 0; count--) {
            chunks.add(null);
        }
    }

    public int size() {
        return size;
    }

    public T get(int index) {
        return getChunk(index / CHUNK_SIZE).get(index % CHUNK_SIZE);
    }

    public void set(int index, T element) {
        getChunk(index / CHUNK_SIZE).set(index % CHUNK_SIZE, element);
        changedChunks.set(index / CHUNK_SIZE);
    }

    public void add(T element) {
        if (size % CHUNK_SIZE == 0) {
            chunks.add(new ArrayList<>());
        }
        getChunk(size / CHUNK_SIZE).add(element);
        changedChunks.set(size / CHUNK_SIZE);
        size++;
    }

    /** Returns a copy that later changes do not affect. */
    public List<T> toList() {
        List<T> elements = new ArrayList<>(size);
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            elements.addAll(getChunk(chunkIndex));
        }
        return elements;
    }

    public void captureChanges(List<RowSource> sources) {
        for (int next = changedChunks.nextSetBit(0); next >= 0; next = changedChunks.nextSetBit(next + 1)) {
            int chunkIndex = next;
            List<T> elements = new ArrayList<>(getChunk(chunkIndex));
            sources.add(output -> output.accept(format.encodeChunk(ownerId, chunkIndex, elements)));
        }
        changedChunks.clear();
    }

    private List<T> getChunk(int chunkIndex) {
        List<T> chunk = chunks.get(chunkIndex);
        if (chunk == null) {
            chunk = new ArrayList<>(format.readChunk(store, ownerId, chunkIndex));
            chunks.set(chunkIndex, chunk);
        }
        return chunk;
    }
}
