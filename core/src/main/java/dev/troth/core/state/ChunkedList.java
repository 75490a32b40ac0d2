package dev.troth.core.state;

import dev.troth.core.store.RowSource;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A list that is stored in fixed-size chunks. A checkpoint writes only the changed chunks, and a stored chunk is read on
 * first use, so neither costs time proportional to the size of the list.
 */
public final class ChunkedList<T> {
    private static final int CHUNK_SIZE = 256;
    private static final int INITIAL_CHUNK_CAPACITY = 8;
    private static final int NO_CHUNK = -1;

    /** Converts between chunks and their rows. */
    public interface Format<T> {
        /** Returns the elements of a stored chunk, the first of which is at {@code firstIndex} in the list. */
        List<T> readChunk(int chunkIndex, int firstIndex);

        /** Returns a capture that later changes to {@code elements}, which is a copy of the chunk, do not affect. */
        RowSource captureChunk(int chunkIndex, List<T> elements);
    }

    private final Format<T> format;
    private final BitSet changedChunks = new BitSet(0);

    /** A chunk that was not read yet is null. Plain arrays keep an element two loads away. */
    private Object[] @Nullable [] chunks;

    /** A member of {@link #changedChunks}. Most lists have one chunk, and this spares them the access to the set. */
    private int lastChangedChunk = NO_CHUNK;

    private int size;

    public ChunkedList(Format<T> format, int storedSize) {
        this.format = format;
        size = storedSize;
        chunks = new Object[Math.ceilDiv(storedSize, CHUNK_SIZE)][];
    }

    public int size() {
        return size;
    }

    @SuppressWarnings("unchecked") // Only elements of type T are stored.
    public T get(int index) {
        return (T) getChunk(Objects.checkIndex(index, size) / CHUNK_SIZE)[index % CHUNK_SIZE];
    }

    public void set(int index, T element) {
        getChunk(Objects.checkIndex(index, size) / CHUNK_SIZE)[index % CHUNK_SIZE] = element;
        markChanged(index);
    }

    public void add(T element) {
        int chunkIndex = size / CHUNK_SIZE;
        int offset = size % CHUNK_SIZE;
        if (offset == 0) {
            chunks = Arrays.copyOf(chunks, chunkIndex + 1);
            chunks[chunkIndex] = new Object[INITIAL_CHUNK_CAPACITY];
        } else if (offset == getChunk(chunkIndex).length) {
            chunks[chunkIndex] = Arrays.copyOf(getChunk(chunkIndex), Math.min(2 * offset, CHUNK_SIZE));
        }
        set(size++, element);
    }

    /** Prefetches what {@link #add} writes. */
    public void prefetchEnd(Prefetcher prefetcher) {
        Object[] chunk = size == 0 ? null : chunks[(size - 1) / CHUNK_SIZE];
        if (chunk != null) {
            prefetcher.touchReference(chunk[(size - 1) % CHUNK_SIZE]);
        }
    }

    /** Call it after changing a mutable element. */
    public void markChanged(int index) {
        if (lastChangedChunk != index / CHUNK_SIZE) {
            lastChangedChunk = index / CHUNK_SIZE;
            changedChunks.set(lastChangedChunk);
        }
    }

    /** Returns a shallow copy. */
    public List<T> toList() {
        return copyRange(0, size);
    }

    public void captureChanges(List<RowSource> sources) {
        for (int chunkIndex = changedChunks.nextSetBit(0);
                chunkIndex >= 0;
                chunkIndex = changedChunks.nextSetBit(chunkIndex + 1)) {
            int firstIndex = chunkIndex * CHUNK_SIZE;
            sources.add(
                    format.captureChunk(chunkIndex, copyRange(firstIndex, Math.min(size, firstIndex + CHUNK_SIZE))));
        }
        changedChunks.clear();
        lastChangedChunk = NO_CHUNK;
    }

    /** Requires that {@code fromIndex} starts a chunk. */
    @SuppressWarnings("unchecked") // Only elements of type T are stored.
    private List<T> copyRange(int fromIndex, int toIndex) {
        Object[] elements = new Object[toIndex - fromIndex];
        for (int index = fromIndex; index < toIndex; index += CHUNK_SIZE) {
            System.arraycopy(
                    getChunk(index / CHUNK_SIZE),
                    0,
                    elements,
                    index - fromIndex,
                    Math.min(CHUNK_SIZE, toIndex - index));
        }
        return (List<T>) Arrays.asList(elements);
    }

    private Object[] getChunk(int chunkIndex) {
        Object[] chunk = chunks[chunkIndex];
        if (chunk == null) {
            chunk = format.readChunk(chunkIndex, chunkIndex * CHUNK_SIZE).toArray(Object[]::new);
            chunks[chunkIndex] = chunk;
        }
        return chunk;
    }
}
