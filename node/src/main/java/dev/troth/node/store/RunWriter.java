package dev.troth.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.troth.ledger.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/** Writes a {@link RunFile} sequentially. */
final class RunWriter implements AutoCloseable {
    /** A smaller run is not synced, because indexing its packs again after a crash takes only milliseconds. */
    static final int MIN_DURABLE_ENTRY_COUNT = 1 << 16;

    private static final int LINES_PER_WRITE = 2_048;

    /** Incremental writeback keeps a large merge from delaying the Raft log's fsync on the same device. */
    private static final int LINES_PER_SYNC = 64 * LINES_PER_WRITE;

    private final RunFile file;
    private final long seed;
    private final long packMask;
    private final FileChannel channel;
    private final ByteBuffer buffer =
            ByteBuffer.allocate(LINES_PER_WRITE * RunFile.LINE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final long[] line = new long[RunFile.SLOTS_PER_LINE];
    private long lineIndex;
    private long nextSlot;

    RunWriter(RunFile file, long seed) throws IOException {
        this.file = file;
        this.seed = seed;
        packMask = file.getPackMask();
        channel = FileChannel.open(file.getPath(), CREATE, TRUNCATE_EXISTING, WRITE);
    }

    /** Requires ascending order of fingerprints. */
    void appendEntry(long entry) throws IOException {
        long slot = Math.max(nextSlot, file.getHomeSlot(entry & ~packMask));
        finishLinesBefore(slot);
        line[(int) (slot - lineIndex * RunFile.SLOTS_PER_LINE)] = entry;
        nextSlot = slot + 1;
    }

    /** Returns the complete file, which may have been renamed. */
    RunFile finishFile() throws IOException {
        finishLinesBefore(Math.max(nextSlot, file.getHomeSlotCount()));
        finishLine();
        writeBuffer();
        if (file.entryCount() < MIN_DURABLE_ENTRY_COUNT) {
            return file;
        }
        channel.force(false);
        RunFile durableFile = file.toDurable();
        Files.move(file.getPath(), durableFile.getPath(), StandardCopyOption.ATOMIC_MOVE);
        new LocalDisk(file.directory()).syncDirectory();
        return durableFile;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private void finishLinesBefore(long slot) throws IOException {
        while (slot >= (lineIndex + 1) * RunFile.SLOTS_PER_LINE) {
            finishLine();
        }
    }

    private void finishLine() throws IOException {
        for (long slot : line) {
            buffer.putLong(slot);
        }
        buffer.putLong(RunFile.computeChecksum(line, seed, lineIndex++));
        Arrays.fill(line, RunFile.EMPTY_SLOT);
        if (!buffer.hasRemaining()) {
            writeBuffer();
        }
        if (lineIndex % LINES_PER_SYNC == 0) {
            channel.force(false);
        }
    }

    private void writeBuffer() throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
        buffer.clear();
    }
}
