package dev.troth.checker;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps an iterator's elements in parallel, in order, and a bounded number of bytes ahead of its consumer. A parallel
 * stream over an iterator would buffer without a limit.
 */
final class ParallelMapper<T, R> extends AbstractIterator<R> {
    private static final int CHUNK_BYTES = 64 * 1024;
    private static final int MAX_PENDING_CHUNK_COUNT =
            Math.min(16, 2 * Runtime.getRuntime().availableProcessors());

    private final Iterator<T> source;
    private final ToIntFunction<T> sizeBytes;
    private final Function<T, R> mapper;
    private final Deque<ForkJoinTask<List<R>>> pendingChunks = new ArrayDeque<>();
    private Iterator<R> results = Collections.emptyIterator();

    ParallelMapper(Iterator<T> source, ToIntFunction<T> sizeBytes, Function<T, R> mapper) {
        this.source = source;
        this.sizeBytes = sizeBytes;
        this.mapper = mapper;
    }

    /** A parallel stream would put several elements in one task, and organizations differ too much in size for that. */
    static <T> void forEachInOwnTask(Collection<T> elements, Consumer<T> action) {
        ForkJoinTask.invokeAll(elements.stream()
                .map(element -> ForkJoinTask.adapt(() -> action.accept(element)))
                .toList());
    }

    @Override
    protected @Nullable R computeNext() {
        if (!results.hasNext()) {
            while (pendingChunks.size() < MAX_PENDING_CHUNK_COUNT && source.hasNext()) {
                List<T> chunk = readChunk();
                pendingChunks.add(
                        ForkJoinTask.adapt(() -> chunk.stream().map(mapper).toList())
                                .fork());
            }
            if (pendingChunks.isEmpty()) {
                return endOfData();
            }
            results = pendingChunks.remove().join().iterator();
        }
        return results.next();
    }

    private List<T> readChunk() {
        List<T> chunk = new ArrayList<>();
        for (long bytes = 0; bytes < CHUNK_BYTES && source.hasNext(); ) {
            chunk.add(source.next());
            bytes += sizeBytes.applyAsInt(chunk.getLast());
        }
        return chunk;
    }
}
