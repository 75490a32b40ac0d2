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

    private static final int PAGES_PER_WRITE = 32;

    /** Incremental writeback keeps a large merge from delaying the Raft log's fsync on the same device. */
    private static final int PAGES_PER_SYNC = 64 * PAGES_PER_WRITE;

    private final RunFile file;
    private final long seed;
    private final long packMask;
    private final FileChannel channel;
    private final ByteBuffer buffer =
            ByteBuffer.allocate(PAGES_PER_WRITE * RunFile.PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final long[] page = new long[RunFile.SLOTS_PER_PAGE];
    private long pageIndex;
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
        finishPagesBefore(slot);
        page[(int) (slot - pageIndex * RunFile.SLOTS_PER_PAGE)] = entry;
        nextSlot = slot + 1;
    }

    /** Returns the complete file, which may have been renamed. */
    RunFile finishFile() throws IOException {
        finishPagesBefore(Math.max(nextSlot, file.getHomeSlotCount()));
        finishPage();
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

    private void finishPagesBefore(long slot) throws IOException {
        while (slot >= (pageIndex + 1) * RunFile.SLOTS_PER_PAGE) {
            finishPage();
        }
    }

    private void finishPage() throws IOException {
        ByteBuffer pageBytes = buffer.slice();
        buffer.asLongBuffer().put(page);
        buffer.position(buffer.position() + page.length * Long.BYTES);
        buffer.putLong(RunFile.computeChecksum(pageBytes, seed, pageIndex++));
        Arrays.fill(page, RunFile.EMPTY_SLOT);
        if (!buffer.hasRemaining()) {
            writeBuffer();
        }
        if (pageIndex % PAGES_PER_SYNC == 0) {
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
