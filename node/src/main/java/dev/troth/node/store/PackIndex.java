package dev.troth.node.store;

import dev.troth.core.store.KeyHasher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Maps the hash of a packed key to the packs that may hold it. Each write adds an {@link IndexRun}, and a background
 * thread merges adjacent runs, so their number is logarithmic in the number of keys. The runs are memory-mapped files of
 * 10 bytes a key, which the operating system may evict. Thread-safe, except that additions must be serial.
 */
final class PackIndex implements AutoCloseable {
    /** A run is merged into its predecessor unless that is larger by more than this factor. */
    private static final int SIZE_RATIO = 3;

    private final Path directory;
    private final long seed;
    private final ExecutorService mergeExecutor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("troth-index-merge").daemon().factory());

    /** Guards {@link #runs}. A lookup holds the read lock, so no run is unmapped under it. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    /** In ascending order, without a gap, from pack 0. */
    private final List<IndexRun> runs = new ArrayList<>();

    private volatile @Nullable Exception mergeFailure;
    private long packCount;

    /** Opens the runs that cover the longest prefix of the stored packs, and deletes all other index files. */
    PackIndex(Path directory, long seed, long storedPackCount) throws IOException {
        this.directory = directory;
        this.seed = seed;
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

    long getPackCount() {
        return packCount;
    }

    /** Indexes the packs whose numbers start at {@link #getPackCount}. */
    void addPacks(List<byte[]> packs, KeyHasher hasher) throws IOException {
        Exception failure = mergeFailure;
        if (failure != null) {
            throw new IOException("cannot merge index files: " + failure.getMessage(), failure);
        }
        replaceRuns(List.of(), IndexRun.indexPacks(directory, seed, packCount, packs, hasher));
        packCount += packs.size();
        mergeExecutor.execute(this::mergeRuns);
    }

    List<IndexRun.Candidate> findCandidates(long[] hashes) throws IOException {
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
                replaceRuns(pair, IndexRun.mergeRuns(pair.getFirst(), pair.getLast()));
                for (IndexRun run : pair) {
                    run.close();
                    Files.deleteIfExists(run.getFile().getPath());
                }
            }
        } catch (IOException | RuntimeException e) {
            mergeFailure = e;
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
    private void replaceRuns(List<IndexRun> replaced, IndexRun replacement) {
        lock.writeLock().lock();
        try {
            runs.add(replaced.isEmpty() ? runs.size() : runs.indexOf(replaced.getFirst()), replacement);
            runs.removeAll(replaced);
        } finally {
            lock.writeLock().unlock();
        }
    }
}
