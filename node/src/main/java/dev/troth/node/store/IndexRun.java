package dev.troth.node.store;

import static dev.troth.node.store.RunFile.EMPTY_SLOT;
import static dev.troth.node.store.RunFile.LINE_BYTES;
import static dev.troth.node.store.RunFile.SLOTS_PER_LINE;

import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable, memory-mapped index of a range of packs. {@link RunFile} describes its layout. Thread-safe. */
final class IndexRun implements AutoCloseable {
    /** A pack that has a key with the same fingerprint as the hash at {@code hashIndex}. */
    record Candidate(int hashIndex, long packNumber) {}

    /** A line of {@code run} is missing or failed its checksum. */
    static final class CorruptLineException extends IOException {
        private static final long serialVersionUID = 1L;

        final transient IndexRun run;

        CorruptLineException(IndexRun run, long lineIndex) {
            super("line=" + lineIndex + " of " + run.file.getPath() + " is corrupt");
            this.run = run;
        }

        CorruptLineException(IndexRun run, InternalError fault) {
            super(run.file.getPath() + " is truncated or unreadable", fault);
            this.run = run;
        }
    }

    private static final ValueLayout.OfLong SLOT = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final RunFile file;
    private final long seed;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment lines;

    private final long lineCount;

    private IndexRun(RunFile file, long seed) throws IOException {
        this.file = file;
        this.seed = seed;
        try (FileChannel channel = FileChannel.open(file.getPath())) {
            lines = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        lineCount = lines.byteSize() / LINE_BYTES;
    }

    /** Returns null if the file is truncated, has another layout or belongs to another store. */
    static @Nullable IndexRun openIfValid(RunFile file, long seed) throws IOException {
        IndexRun run = new IndexRun(file, seed);
        if (run.tryReadLine(file.getHomeSlotCount() / SLOTS_PER_LINE, new long[SLOTS_PER_LINE])) {
            return run;
        }
        run.close();
        return null;
    }

    static IndexRun indexPacks(Path directory, long seed, long firstPack, List<byte[]> packs, KeyHasher hasher)
            throws IOException {
        int entryCount = packs.stream().mapToInt(Packs::countEntries).sum();
        RunFile file = new RunFile(directory, firstPack, firstPack + packs.size(), entryCount, false);
        long[] entries = new long[entryCount];
        int entryIndex = 0;
        for (int packIndex = 0; packIndex < packs.size(); packIndex++) {
            byte[] pack = packs.get(packIndex);
            for (int offset = 0; offset < pack.length; offset = Packs.skipEntry(pack, offset)) {
                entries[entryIndex++] = (Packs.hashKey(pack, offset, hasher) & ~file.getPackMask()) + packIndex + 1;
            }
        }
        Arrays.sort(entries);
        try (var writer = new RunWriter(file, seed)) {
            for (long entry : entries) {
                writer.appendEntry(entry);
            }
            return new IndexRun(writer.finishFile(), seed);
        }
    }

    /** Requires that {@code newer} starts where {@code older} ends. */
    static IndexRun mergeRuns(IndexRun older, IndexRun newer) throws IOException {
        RunFile file = new RunFile(
                older.file.directory(),
                older.file.firstPack(),
                newer.file.endPack(),
                older.file.entryCount() + newer.file.entryCount(),
                false);
        MergeCursor olderCursor = older.new MergeCursor(file);
        MergeCursor newerCursor = newer.new MergeCursor(file);
        try (var writer = new RunWriter(file, older.seed)) {
            for (long index = 0; index < file.entryCount(); index++) {
                MergeCursor next =
                        Long.compareUnsigned(olderCursor.entry, newerCursor.entry) <= 0 ? olderCursor : newerCursor;
                writer.appendEntry(next.entry);
                next.advance();
            }
            return new IndexRun(writer.finishFile(), older.seed);
        }
    }

    RunFile getFile() {
        return file;
    }

    boolean isOpen() {
        return arena.scope().isAlive();
    }

    /** Verifies every line that it reads: the kernel may have evicted the line and read it again since its last use. */
    void findCandidates(long[] hashes, List<Candidate> output) throws IOException {
        try {
            searchLines(hashes, output);
        } catch (InternalError fault) {
            throw new CorruptLineException(this, fault);
        }
    }

    private void searchLines(long[] hashes, List<Candidate> output) throws IOException {
        long packMask = file.getPackMask();
        // No branch in this loop depends on a loaded slot, so the processor overlaps the cache misses.
        long[] homeEntries = new long[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            long slot = file.getHomeSlot(hashes[index] & ~packMask);
            homeEntries[index] = lines.getAtIndex(SLOT, slot + slot / SLOTS_PER_LINE);
        }
        long[] line = new long[SLOTS_PER_LINE];
        for (int index = 0; index < hashes.length; index++) {
            long fingerprint = hashes[index] & ~packMask;
            long homeSlot = file.getHomeSlot(fingerprint);
            long lineIndex = homeSlot / SLOTS_PER_LINE;
            int slotIndex = (int) (homeSlot - lineIndex * SLOTS_PER_LINE);
            readLine(lineIndex, line);
            if (line[slotIndex] != homeEntries[index]) {
                throw new CorruptLineException(this, lineIndex);
            }
            while (line[slotIndex] != EMPTY_SLOT && (line[slotIndex] & ~packMask) <= fingerprint) {
                if ((line[slotIndex] & ~packMask) == fingerprint) {
                    output.add(new Candidate(index, file.firstPack() + (line[slotIndex] & packMask) - 1));
                }
                if (++slotIndex == SLOTS_PER_LINE) {
                    readLine(++lineIndex, line);
                    slotIndex = 0;
                }
            }
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private void readLine(long lineIndex, long[] line) throws IOException {
        if (!tryReadLine(lineIndex, line)) {
            throw new CorruptLineException(this, lineIndex);
        }
    }

    /** Returns false if the line is missing, is unreadable or fails its checksum. */
    @SuppressWarnings("ThreadPriorityCheck") // The yield is there as a native call, not for scheduling.
    private boolean tryReadLine(long lineIndex, long[] line) {
        if (lineIndex >= lineCount) {
            return false;
        }
        long start = lineIndex * (SLOTS_PER_LINE + 1);
        try {
            for (int index = 0; index < SLOTS_PER_LINE; index++) {
                line[index] = lines.getAtIndex(SLOT, start + index);
            }
            if (lines.getAtIndex(SLOT, start + SLOTS_PER_LINE) == RunFile.computeChecksum(line, seed, lineIndex)) {
                return true;
            }
            // A load from a truncated or unreadable page raises SIGBUS. The JVM skips the load, and throws
            // InternalError
            // later, at the latest when a native call returns. This call keeps that inside the try block.
            Thread.yield();
            return false;
        } catch (InternalError _) {
            return false;
        }
    }

    /** Yields this run's entries in ascending order of fingerprints, re-encoded for a larger run. */
    private final class MergeCursor {
        /** Greater than every entry, as an unsigned number. */
        private static final long END = -1;

        private final long targetPackMask;
        private final long packOffset;
        private final long[] lineEntries = new long[SLOTS_PER_LINE];
        private int lineEntryCount;
        private int nextIndex;
        private long nextLineIndex;
        private long unreadCount = file.entryCount();
        private long entry;

        MergeCursor(RunFile target) throws IOException {
            targetPackMask = target.getPackMask();
            packOffset = file.firstPack() - target.firstPack();
            advance();
        }

        void advance() throws IOException {
            while (nextIndex == lineEntryCount && unreadCount > 0) {
                readNextLine();
            }
            entry = nextIndex < lineEntryCount ? lineEntries[nextIndex++] : END;
        }

        private void readNextLine() throws IOException {
            readLine(nextLineIndex++, lineEntries);
            long packMask = file.getPackMask();
            int count = 0;
            for (long slot : lineEntries) {
                lineEntries[count] = (slot & ~targetPackMask) + (slot & packMask) + packOffset;
                // Adds 1 for an entry and 0 for an empty slot, without an unpredictable branch.
                count += Long.signum(slot);
            }
            lineEntryCount = count;
            nextIndex = 0;
            unreadCount -= count;
        }
    }
}
