package dev.troth.node.store;

import dev.troth.core.store.KeyHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the hash of a packed key to the packs that may hold it. Each write adds an {@link IndexRun}, and a background
 * thread merges adjacent runs, so their number is logarithmic in the number of keys. The runs are memory-mapped files of
 * 11.4 bytes a key, which the operating system may evict. A missing or corrupt run is rebuilt from its packs.
 * Thread-safe, except that additions must be serial.
 */
final class PackIndex implements AutoCloseable {
    /** A run is merged into its predecessor unless that is larger by more than this factor. */
    private static final int SIZE_RATIO = 3;

    /** More rebuilds than this in one process indicate a disk that corrupts what is written to it. */
    private static final int MAX_REBUILD_COUNT = 64;

    private static final int REINDEX_BATCH_SIZE = 4_096;
    private static final Logger LOGGER = LoggerFactory.getLogger(PackIndex.class);

    /** Reads a stored pack. Any thread may call it. */
    interface PackReader {
        byte[] readPack(long packNumber) throws IOException;
    }

    private final Path directory;
    private final long seed;
    private final KeyHasher hasher;
    private final PackReader reader;
    private final ExecutorService mergeExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("troth-index-merge").daemon().factory());

    /** Guards {@link #runs}. A lookup holds the read lock, so no run is unmapped under it. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** In ascending order, without a gap, from pack 0. */
    private final List<IndexRun> runs = new ArrayList<>();

    private volatile @Nullable Exception mergeFailure;
    private long packCount;
    private int rebuildCount;

    /** Opens the runs that cover the longest prefix of the stored packs, and deletes all other index files. */
    PackIndex(Path directory, long seed, KeyHasher hasher, PackReader reader, long storedPackCount) throws IOException {
        this.directory = directory;
        this.seed = seed;
        this.hasher = hasher;
        this.reader = reader;
        List<RunFile> files = RunFile.listFiles(directory);
        // A crash can leave a merged run beside its inputs. The merged one comes first.
        files.sort(Comparator.comparingLong(RunFile::firstPack).thenComparingLong(file -> -file.endPack()));
        for (RunFile file : files) {
            boolean isNext = file.isDurable() && file.firstPack() == packCount && file.endPack() <= storedPackCount;
            IndexRun run = isNext ? IndexRun.openIfValid(file, seed) : null;
            if (run == null) {
                Files.deleteIfExists(file.getPath());
            } else {
                runs.add(run);
                packCount = file.endPack();
            }
        }
    }

    /** Indexes the stored packs that no run covers yet. */
    void indexMissingPacks(long storedPackCount) throws IOException {
        appendRuns(indexStoredPacks(packCount, storedPackCount), storedPackCount);
    }

    /** Indexes the packs whose numbers follow the last indexed one. */
    void addPacks(List<byte[]> packs) throws IOException {
        throwIfMergeFailed();
        appendRuns(List.of(IndexRun.indexPacks(directory, seed, packCount, packs, hasher)), packCount + packs.size());
    }

    /** Blocks while a corrupt run is rebuilt. */
    List<IndexRun.Candidate> findCandidates(long[] hashes) throws IOException {
        while (true) {
            try {
                return searchRuns(hashes);
            } catch (IndexRun.CorruptLineException corruption) {
                // Only the merge thread removes runs. The lookup does not wait for the merges that follow.
                CompletableFuture.runAsync(() -> rebuildRun(corruption), mergeExecutor)
                        .join();
                throwIfMergeFailed();
            }
        }
    }

    private List<IndexRun.Candidate> searchRuns(long[] hashes) throws IOException {
        List<IndexRun.Candidate> candidates = new ArrayList<>();
        lock.readLock().lock();
        try {
            for (IndexRun run : runs) {
                run.findCandidates(hashes, candidates);
            }
        } finally {
            lock.readLock().unlock();
        }
        return candidates;
    }

    /** Interrupts a running merge. No other call may be running. */
    @Override
    public void close() {
        mergeExecutor.shutdownNow();
        mergeExecutor.close();
        runs.forEach(IndexRun::close);
        runs.clear();
    }

    private void mergeRuns() {
        try {
            for (List<IndexRun> pair = selectPair(); !pair.isEmpty(); pair = selectPair()) {
                replaceRuns(pair, List.of(IndexRun.mergeRuns(pair.getFirst(), pair.getLast())));
                for (IndexRun run : pair) {
                    run.close();
                    Files.deleteIfExists(run.getFile().getPath());
                }
            }
        } catch (IndexRun.CorruptLineException corruption) {
            rebuildRun(corruption);
        } catch (IOException | RuntimeException e) {
            mergeFailure = e;
        }
    }

    private void rebuildRun(IndexRun.CorruptLineException corruption) {
        IndexRun run = corruption.run;
        if (!run.isOpen()) {
            return;
        }
        if (++rebuildCount > MAX_REBUILD_COUNT) {
            mergeFailure = corruption;
            return;
        }
        LOGGER.warn("Rebuilding an index file: {}", corruption.getMessage());
        RunFile file = run.getFile();
        try {
            // The replacement can have the same name. The old mapping stays valid until it is closed.
            Files.deleteIfExists(file.getPath());
            replaceRuns(List.of(run), indexStoredPacks(file.firstPack(), file.endPack()));
            run.close();
            mergeExecutor.execute(this::mergeRuns);
        } catch (IOException | RuntimeException e) {
            mergeFailure = e;
        }
    }

    private List<IndexRun> indexStoredPacks(long firstPack, long endPack) throws IOException {
        List<IndexRun> indexed = new ArrayList<>();
        for (long start = firstPack; start < endPack; start += REINDEX_BATCH_SIZE) {
            List<byte[]> packs = new ArrayList<>();
            for (long number = start; number < Math.min(endPack, start + REINDEX_BATCH_SIZE); number++) {
                packs.add(reader.readPack(number));
            }
            indexed.add(IndexRun.indexPacks(directory, seed, start, packs, hasher));
        }
        return indexed;
    }

    private void appendRuns(List<IndexRun> added, long endPack) {
        replaceRuns(List.of(), added);
        packCount = endPack;
        mergeExecutor.execute(this::mergeRuns);
    }

    private void throwIfMergeFailed() throws IOException {
        Exception failure = mergeFailure;
        if (failure != null) {
            throw new IOException("cannot merge or rebuild index files: " + failure.getMessage(), failure);
        }
    }

    /** Returns the smallest two adjacent runs that are due to be merged, or an empty list. */
    private List<IndexRun> selectPair() {
        List<IndexRun> selected = List.of();
        long selectedCount = Long.MAX_VALUE;
        lock.readLock().lock();
        try {
            for (int index = 1; index < runs.size(); index++) {
                long olderCount = runs.get(index - 1).getFile().entryCount();
                long newerCount = runs.get(index).getFile().entryCount();
                if (olderCount <= SIZE_RATIO * newerCount && olderCount + newerCount < selectedCount) {
                    selected = List.of(runs.get(index - 1), runs.get(index));
                    selectedCount = olderCount + newerCount;
                }
            }
        } finally {
            lock.readLock().unlock();
        }
        return selected;
    }

    /** Appends {@code replacement} if {@code replaced} is empty. */
    private void replaceRuns(List<IndexRun> replaced, List<IndexRun> replacement) {
        lock.writeLock().lock();
        try {
            runs.addAll(replaced.isEmpty() ? runs.size() : runs.indexOf(replaced.getFirst()), replacement);
            runs.removeAll(replaced);
        } finally {
            lock.writeLock().unlock();
        }
    }
}
