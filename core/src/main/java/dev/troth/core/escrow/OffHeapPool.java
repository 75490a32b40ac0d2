package dev.troth.core.escrow;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Blocks of native memory whose sizes are powers of 2. A freed block is reused, and never returned to the system. */
@SuppressWarnings("restricted")
final class OffHeapPool {
    /** The whole address space, as a constant, so that an access needs no segment object. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int SLAB_BYTES = 32 << 20;
    private static final List<Deque<Long>> FREE_BLOCKS =
            Stream.<Deque<Long>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();

    private static long nextAddress;
    private static long endAddress;

    private OffHeapPool() {}

    static synchronized long allocate(int byteCount) {
        Long address = FREE_BLOCKS.get(Integer.numberOfTrailingZeros(byteCount)).poll();
        if (address != null) {
            return address;
        }
        if (nextAddress + byteCount > endAddress) {
            nextAddress = Arena.global().allocate(SLAB_BYTES, 64).address();
            endAddress = nextAddress + SLAB_BYTES;
        }
        nextAddress += byteCount;
        return nextAddress - byteCount;
    }

    static synchronized void free(long address, int byteCount) {
        FREE_BLOCKS.get(Integer.numberOfTrailingZeros(byteCount)).push(address);
    }
}
