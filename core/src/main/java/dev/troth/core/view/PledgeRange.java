package dev.troth.core.view;

import dev.troth.core.state.StoredBytes;
import dev.troth.proto.Pledge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of consecutive pledges of a round, in their stored form. Any thread may use it. */
@FunctionalInterface
public interface PledgeRange {
    /** Bounds the time for which one capture reads large rows on the fold thread. */
    long MAX_LARGE_CHUNK_BYTES = 16 << 20;

    /** Consecutive pledges that share a row, in which they take about {@code byteCount}. */
    record Chunk<C>(Supplier<C> decoder, int byteCount) {}

    /** The next page starts at {@code endIndex}. */
    record Page(List<Pledge> pledges, int endIndex) {}

    /**
     * Decodes the accepted pledges whose resource id passes {@code resourceFilter}, and stops once their terms have
     * {@code maxTermsBytes}.
     */
    Page listPledges(Predicate<String> resourceFilter, long maxTermsBytes);

    /** Captures the chunks of a range in order, and stops once the large ones have {@code maxLargeBytes}. */
    static <C> List<Supplier<C>> captureChunks(
            int chunkCapacity, int firstIndex, int endIndex, long maxLargeBytes, IntFunction<Chunk<C>> capture) {
        List<Supplier<C>> chunks = new ArrayList<>();
        long largeBytes = 0;
        for (int index = firstIndex / chunkCapacity;
                index * chunkCapacity < endIndex && largeBytes < maxLargeBytes;
                index++) {
            Chunk<C> chunk = capture.apply(index);
            chunks.add(chunk.decoder());
            largeBytes += chunk.byteCount() < StoredBytes.MIN_LENGTH ? 0 : chunk.byteCount();
        }
        return chunks;
    }

    /**
     * Lists a range that is stored in chunks, and decodes only the chunks that it reaches.
     *
     * @param chunks from the one that holds {@code firstIndex}; the page ends with the last one at the latest
     * @param decoder takes a chunk and an index in the round, and returns null for a pledge that is left out
     */
    static <C> Page readChunks(
            List<Supplier<C>> chunks,
            int chunkCapacity,
            int firstIndex,
            int endIndex,
            long maxTermsBytes,
            BiFunction<C, Integer, @Nullable Pledge> decoder) {
        return readChunks(chunks, chunkCapacity, firstIndex, endIndex, Integer.MAX_VALUE, maxTermsBytes, decoder);
    }

    /** As the other overload, and it also stops at {@code maxCount} pledges. */
    static <C> Page readChunks(
            List<Supplier<C>> chunks,
            int chunkCapacity,
            int firstIndex,
            int endIndex,
            int maxCount,
            long maxTermsBytes,
            BiFunction<C, Integer, @Nullable Pledge> decoder) {
        List<Pledge> pledges = new ArrayList<>();
        long termsBytes = 0;
        C chunk = null;
        int index = firstIndex;
        int capturedEndIndex = Math.min(endIndex, (firstIndex / chunkCapacity + chunks.size()) * chunkCapacity);
        for (; index < capturedEndIndex && pledges.size() < maxCount && termsBytes < maxTermsBytes; index++) {
            if (chunk == null || index % chunkCapacity == 0) {
                chunk = chunks.get(index / chunkCapacity - firstIndex / chunkCapacity)
                        .get();
            }
            Pledge pledge = decoder.apply(chunk, index);
            if (pledge != null) {
                pledges.add(pledge);
                termsBytes += pledge.getTerms().getSerializedSize();
            }
        }
        return new Page(pledges, index);
    }
}
