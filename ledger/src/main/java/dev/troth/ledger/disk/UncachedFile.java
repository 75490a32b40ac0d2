package dev.troth.ledger.disk;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Adapts reads at any position to direct I/O, whose positions, sizes and buffers must be aligned. For one thread. */
final class UncachedFile implements DiskFile {
    private static final int READ_AHEAD_SIZE = 128 << 10;

    /**
     * The buffers of closed files, by alignment. Only a garbage collection frees a direct buffer, and a scrub causes too few. There are
     * never more than the most files that were open at once.
     */
    private static final Map<Integer, Queue<ByteBuffer>> IDLE_BUFFERS = new ConcurrentHashMap<>();

    private final DiskFile file;
    private final AlignedReader reader;
    private final int alignment;

    /** Holds the bytes from {@code bufferPosition}, up to its limit. */
    private final ByteBuffer buffer;

    private long bufferPosition;
    private boolean closed;

    /** Makes one read, which is short only at the end of the file. */
    interface AlignedReader {
        void read(long position, ByteBuffer destination);
    }

    UncachedFile(DiskFile file, AlignedReader reader, int alignment) {
        this.file = file;
        this.reader = reader;
        this.alignment = alignment;
        ByteBuffer idleBuffer = getIdleBuffers(alignment).poll();
        this.buffer = (idleBuffer == null ? allocateBuffer(alignment) : idleBuffer).limit(0);
    }

    @Override
    public long getSize() {
        return file.getSize();
    }

    @Override
    public int read(long position, ByteBuffer destination) {
        if (closed) {
            throw new UncheckedIOException(new ClosedChannelException());
        }
        long next = position;
        while (destination.hasRemaining() && (isBuffered(next) || fillBuffer(next))) {
            int offset = (int) (next - bufferPosition);
            int size = Math.min(destination.remaining(), buffer.limit() - offset);
            destination.put(buffer.slice(offset, size));
            next += size;
        }
        return (int) (next - position);
    }

    @Override
    public void write(long position, ByteBuffer source) {
        throw new NonWritableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            getIdleBuffers(alignment).add(buffer);
            file.close();
        }
    }

    private static Queue<ByteBuffer> getIdleBuffers(int alignment) {
        return IDLE_BUFFERS.computeIfAbsent(alignment, ignored -> new ConcurrentLinkedQueue<>());
    }

    private static ByteBuffer allocateBuffer(int alignment) {
        int size = Math.max(READ_AHEAD_SIZE, alignment);
        return ByteBuffer.allocateDirect(size + alignment)
                .alignedSlice(alignment)
                .slice(0, size);
    }

    private boolean isBuffered(long position) {
        return position >= bufferPosition && position - bufferPosition < buffer.limit();
    }

    /** Returns false if {@code position} is at or beyond the end of the file. */
    private boolean fillBuffer(long position) {
        bufferPosition = position - position % alignment;
        try {
            readIntoBuffer(buffer.capacity());
        } catch (UncheckedIOException ignored) {
            // An unreadable sector in the read-ahead range must not fail a read that does not cover it.
            readIntoBuffer(alignment);
        }
        return isBuffered(position);
    }

    private void readIntoBuffer(int size) {
        try {
            reader.read(bufferPosition, buffer.clear().limit(size));
        } finally {
            buffer.flip();
        }
    }
}
