package dev.troth.node.store;

import static dev.troth.node.store.RunFile.EMPTY_SLOT;
import static dev.troth.node.store.RunFile.PAGE_BYTES;
import static dev.troth.node.store.RunFile.SLOTS_PER_PAGE;

import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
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

    /** A page of {@code run} is missing or failed its checksum. */
    static final class CorruptPageException extends IOException {
        private static final long serialVersionUID = 1L;

        final transient IndexRun run;

        CorruptPageException(IndexRun run, long pageIndex) {
            super("page=" + pageIndex + " of " + run.file.getPath() + " is corrupt");
            this.run = run;
        }
    }

    private static final ValueLayout.OfLong SLOT = ValueLayout.JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final RunFile file;
    private final long seed;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment pages;

    /** A lookup verifies a page on first use, so opening takes constant time. A race only verifies a page twice. */
    private final boolean[] verifiedPages;

    private IndexRun(RunFile file, long seed) throws IOException {
        this.file = file;
        this.seed = seed;
        try (FileChannel channel = FileChannel.open(file.getPath())) {
            pages = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        verifiedPages = new boolean[Math.toIntExact(pages.byteSize() / PAGE_BYTES)];
    }

    /** Returns null if the file is truncated or belongs to another store. */
    static @Nullable IndexRun openIfValid(RunFile file, long seed) throws IOException {
        IndexRun run = new IndexRun(file, seed);
        if (run.isPageValid(file.getHomeSlotCount() / SLOTS_PER_PAGE)) {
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

    void findCandidates(long[] hashes, List<Candidate> output) throws IOException {
        long packMask = file.getPackMask();
        // A batch serves a block, whose result a majority must confirm. A single key may be a query, which nothing
        // checks.
        boolean reverify = hashes.length == 1;
        // No branch in this loop depends on a loaded slot, so the processor overlaps the cache misses.
        long[] homeEntries = new long[hashes.length];
        for (int index = 0; index < hashes.length; index++) {
            homeEntries[index] = readSlot(file.getHomeSlot(hashes[index] & ~packMask), reverify);
        }
        for (int index = 0; index < hashes.length; index++) {
            long fingerprint = hashes[index] & ~packMask;
            long slot = file.getHomeSlot(fingerprint);
            for (long entry = homeEntries[index];
                    entry != EMPTY_SLOT && (entry & ~packMask) <= fingerprint;
                    entry = readSlot(++slot, reverify)) {
                if ((entry & ~packMask) == fingerprint) {
                    output.add(new Candidate(index, file.firstPack() + (entry & packMask) - 1));
                }
            }
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private long readSlot(long slot, boolean reverify) throws IOException {
        long pageIndex = slot / SLOTS_PER_PAGE;
        if (reverify || pageIndex >= verifiedPages.length || !verifiedPages[(int) pageIndex]) {
            verifyPage(pageIndex);
        }
        return pages.getAtIndex(SLOT, slot + pageIndex);
    }

    private void verifyPage(long pageIndex) throws IOException {
        if (!isPageValid(pageIndex)) {
            throw new CorruptPageException(this, pageIndex);
        }
        verifiedPages[(int) pageIndex] = true;
    }

    private boolean isPageValid(long pageIndex) {
        if (pageIndex >= verifiedPages.length) {
            return false;
        }
        MemorySegment page = pages.asSlice(pageIndex * PAGE_BYTES, PAGE_BYTES);
        ByteBuffer pageBytes = page.asByteBuffer();
        return page.getAtIndex(SLOT, SLOTS_PER_PAGE) == RunFile.computeChecksum(pageBytes, seed, pageIndex);
    }

    /** Yields this run's entries in ascending order of fingerprints, re-encoded for a larger run. */
    private final class MergeCursor {
        /** Greater than every entry, as an unsigned number. */
        private static final long END = -1;

        private final long targetPackMask;
        private final long packOffset;
        private final long[] pageEntries = new long[SLOTS_PER_PAGE];
        private int pageEntryCount;
        private int nextIndex;
        private long nextPageIndex;
        private long unreadCount = file.entryCount();
        private long entry;

        MergeCursor(RunFile target) throws IOException {
            targetPackMask = target.getPackMask();
            packOffset = file.firstPack() - target.firstPack();
            advance();
        }

        void advance() throws IOException {
            while (nextIndex == pageEntryCount && unreadCount > 0) {
                readPage();
            }
            entry = nextIndex < pageEntryCount ? pageEntries[nextIndex++] : END;
        }

        private void readPage() throws IOException {
            // The page may have been evicted since a lookup verified it, and the merge gives it a new checksum.
            verifyPage(nextPageIndex);
            MemorySegment.copy(pages, SLOT, nextPageIndex++ * PAGE_BYTES, pageEntries, 0, SLOTS_PER_PAGE);
            long packMask = file.getPackMask();
            int count = 0;
            for (long slot : pageEntries) {
                pageEntries[count] = (slot & ~targetPackMask) + (slot & packMask) + packOffset;
                // Adds 1 for an entry and 0 for an empty slot, without an unpredictable branch.
                count += Long.signum(slot);
            }
            pageEntryCount = count;
            nextIndex = 0;
            unreadCount -= count;
        }
    }
}
