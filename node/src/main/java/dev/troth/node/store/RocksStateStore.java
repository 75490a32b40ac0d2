package dev.troth.node.store;

import com.google.common.io.MoreFiles;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateSnapshot;
import dev.troth.core.store.StateStore;
import dev.troth.node.runtime.RecoverableCorruptionException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The state store in RocksDB, tuned for one large sorted batch per checkpoint. {@link PackStore} keeps the packed
 * keys. Memtables and the cache are allocated as they fill, so an idle store is small. A write is durable when it
 * returns. Errors are thrown as {@link UncheckedIOException}, or as {@link RecoverableCorruptionException} if opening
 * the store again will empty it.
 */
public final class RocksStateStore implements StateStore {
    private static final long MEMTABLE_BYTES = 32 << 20;
    private static final long CACHE_BYTES = 128 << 20;
    /** Nothing bounds the lazy rows of a write, so beyond this size they are not collected in memory. */
    private static final long MAX_BATCHED_LAZY_BYTES = 64 << 20;

    private static final double BLOOM_BITS_PER_KEY = 12;

    /** Failed writes, locks, permissions and resource limits, which a rebuild would not end. RocksDB has no status codes for them. */
    private static final Pattern EXTERNAL_CAUSE = Pattern.compile(
            "(?i)sync|append|\\block\\b|permission denied|not permitted|read-only|too many open files|quota|allocate memory");

    static {
        loadNativeLibrary();
    }

    private final Path directory;
    private final Cache cache = new LRUCache(CACHE_BYTES, 2);
    private final Filter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final Options options = createOptions(cache, filter);
    private final ReadOptions latestOptions = new ReadOptions();
    private final WriteOptions writeOptions = new WriteOptions().setSync(true);
    /** Keeps its buffer between writes, because growing a new one faults in every page, twice. */
    private final WriteBatch batch = new WriteBatch();

    // Replaced under the write lock.
    private RocksDB database;
    private BatchCounter batchCounter;
    private volatile PackStore packs;

    /** Operations hold the read lock, because a native call on a closed database crashes the JVM. */
    private final ReadWriteLock lifecycleLock = new ReentrantReadWriteLock();

    private volatile @Nullable RuntimeException corruption;

    public RocksStateStore(Path directory) {
        this.directory = directory;
        openDatabase();
    }

    private void openDatabase() {
        try {
            Files.createDirectories(directory);
            new CorruptionMarker(directory).deleteStoreIfRequested();
            this.database = RocksDB.open(options, directory.toString());
        } catch (RocksDBException | IOException e) {
            closeNativeObjects();
            throw createFailure("open", e);
        }
        try {
            TableFileWrite.deleteFile(directory);
            this.batchCounter = new BatchCounter(database);
            this.packs = new PackStore(database, directory);
        } catch (RocksDBException | IOException e) {
            database.close();
            closeNativeObjects();
            throw createFailure("open", e);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return getAll(List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) {
        return keys.isEmpty() ? List.of() : runOperation("read", () -> readValues(keys, latestOptions, Long.MAX_VALUE));
    }

    @Override
    public KeyHasher getKeyHasher() {
        return packs.getKeyHasher();
    }

    @Override
    public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
        return scanRows(start, end, limit, latestOptions);
    }

    private List<EncodedRow> scanRows(byte[] start, byte[] end, int limit, ReadOptions version) {
        return runOperation("scan", () -> {
            try (var upperBound = new Slice(end);
                    var readOptions = new ReadOptions(version).setIterateUpperBound(upperBound);
                    var iterator = database.newIterator(readOptions)) {
                List<EncodedRow> rows = new ArrayList<>();
                for (iterator.seek(start); rows.size() < limit && iterator.isValid(); iterator.next()) {
                    rows.add(new EncodedRow(iterator.key(), iterator.value()));
                }
                iterator.status();
                return rows;
            }
        });
    }

    @Override
    public synchronized long getPackCount() {
        return packs.getPackCount();
    }

    @Override
    public byte[] readPack(long packNumber) {
        return runOperation("read", () -> packs.readPack(packNumber));
    }

    @Override
    public synchronized StateSnapshot openSnapshot(long packCount) {
        return runOperation("read", () -> new RocksSnapshot(database.getSnapshot(), packCount));
    }

    @Override
    public synchronized void clear() {
        lifecycleLock.writeLock().lock();
        try {
            new CorruptionMarker(directory).requestDeletion();
            packs.close();
            database.close();
            openDatabase();
        } catch (IOException e) {
            throw createFailure("clear", e);
        } finally {
            lifecycleLock.writeLock().unlock();
        }
    }

    @Override
    public synchronized void write(List<EncodedRow> rows) {
        runOperation("write", () -> {
            List<byte[]> newPacks = new ArrayList<>();
            List<EncodedRow> plainRows = new ArrayList<>(rows.size());
            for (EncodedRow row : rows) {
                byte[] pack = Packs.isPacked(row.key()) ? row.value() : null;
                if (pack == null) {
                    plainRows.add(row);
                } else {
                    newPacks.add(pack);
                }
            }
            AtomicWrite write = prepareWrite(plainRows);
            batchCounter.countBatch(write);
            packs.writeBatch(write, newPacks);
            return true;
        });
    }

    private AtomicWrite prepareWrite(List<EncodedRow> rows) throws RocksDBException {
        batch.clear();
        var batchWrite = new BatchWrite(database, writeOptions, batch);
        long lazyBytes = 0;
        for (EncodedRow row : rows) {
            EncodedRow encoded = row.toEager();
            lazyBytes += row.isLazy() ? Objects.requireNonNull(encoded.value()).length : 0;
            if (lazyBytes > MAX_BATCHED_LAZY_BYTES) {
                var fileWrite = new TableFileWrite(database, options, directory);
                rows.forEach(fileWrite::addRow);
                return fileWrite;
            }
            batchWrite.addRow(encoded);
        }
        return batchWrite;
    }

    /** Omits the files that a flush or a compaction is still writing. */
    List<String> listTableFileNames() {
        return runOperation(
                "read",
                () -> database.getLiveFilesMetaData().stream()
                        .map(file -> new File(file.fileName()).getName())
                        .toList());
    }

    Path getDirectory() {
        return directory;
    }

    /** Returns the failure of an operation that found the database corrupt, or null. A query's failure halts nothing. */
    public @Nullable RuntimeException getCorruption() {
        return corruption;
    }

    /** Each write is synced before it returns. */
    @Override
    public void sync() {}

    @Override
    public void close() {
        lifecycleLock.writeLock().lock();
        try {
            packs.close();
            database.close();
            closeNativeObjects();
        } finally {
            lifecycleLock.writeLock().unlock();
        }
    }

    private List<byte @Nullable []> readValues(List<byte[]> keys, ReadOptions version, long endPack)
            throws RocksDBException, IOException {
        boolean arePacked = Packs.isPacked(keys.getFirst());
        for (byte[] key : keys) {
            if (Packs.isPacked(key) != arePacked) {
                throw new IllegalArgumentException("keys has both packed and other keys");
            }
        }
        if (arePacked) {
            return packs.findValues(keys, endPack);
        }
        // multiGetAsList returns null for a key whose read failed, so a corrupt row would look absent.
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            values.add(database.get(version, key));
        }
        return values;
    }

    private static Options createOptions(Cache cache, Filter filter) {
        // Filters and indexes grow with history. They are partitioned and live in the cache, which bounds their memory.
        var table = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(16 << 10)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                // The size of a filter or index partition. journal/state-store.md compares the sizes.
                .setMetadataBlockSize(64 << 10)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        return new Options()
                .setCreateIfMissing(true)
                .setMergeOperatorName(BatchCounter.MERGE_OPERATOR)
                .setTableFormatConfig(table)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setWriteBufferSize(MEMTABLE_BYTES)
                .setMaxWriteBufferNumber(3)
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.02)
                // Most rows are written once and kept for ever, so write amplification matters more than space.
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setLevel0FileNumCompactionTrigger(6)
                .setMaxBackgroundJobs(3)
                .setMaxFileOpeningThreads(2)
                // Incremental writeback keeps a compaction from delaying the Raft log's fsync on the same device.
                .setBytesPerSync(1 << 20)
                .setAllowFAllocate(false)
                .setStatsDumpPeriodSec(0)
                .setMaxLogFileSize(4 << 20)
                .setKeepLogFileNum(3);
    }

    /** RocksDB's own loader deletes its extracted library only at a clean exit, so every crash would leak a copy. */
    private static void loadNativeLibrary() {
        try {
            var libraryDirectory = new File(System.getProperty("java.io.tmpdir"), "troth-rocksdb-" + UUID.randomUUID());
            // A library on java.library.path needs no directory, so a read-only java.io.tmpdir is no error yet.
            boolean hasDirectory = libraryDirectory.mkdir();
            NativeLibraryLoader.getInstance().loadLibrary(libraryDirectory.toString());
            RocksDB.loadLibrary();
            if (hasDirectory) {
                MoreFiles.deleteRecursively(libraryDirectory.toPath());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot extract the RocksDB library into java.io.tmpdir", e);
        }
    }

    private void closeNativeObjects() {
        batch.close();
        writeOptions.close();
        latestOptions.close();
        options.close();
        filter.close();
        cache.close();
    }

    private <T> T runOperation(String verb, Operation<T> operation) {
        lifecycleLock.readLock().lock();
        try {
            if (!database.isOwningHandle()) {
                throw new IllegalStateException("the state store in directory=" + directory + " is closed");
            }
            return operation.run();
        } catch (RocksDBException | IOException e) {
            throw createFailure(verb, e);
        } finally {
            lifecycleLock.readLock().unlock();
        }
    }

    private RuntimeException createFailure(String verb, Exception cause) {
        String message = "cannot " + verb + " the state store in directory=" + directory + ": " + cause.getMessage();
        if (!needsRebuild(cause)) {
            return new UncheckedIOException(message, new IOException(cause));
        }
        RuntimeException failure;
        try {
            new CorruptionMarker(directory).requestRebuild(message);
            failure = new RecoverableCorruptionException(message + "; it will be rebuilt from the archive", cause);
        } catch (IOException e) {
            failure = new UncheckedIOException(message + "; " + e.getMessage(), e);
        }
        corruption = failure;
        return failure;
    }

    /** RocksDB reports a missing or unreadable file as an I/O error, so every failure counts unless its cause is elsewhere. */
    private boolean needsRebuild(@Nullable Throwable failure) {
        if (!(failure instanceof RocksDBException exception)) {
            return failure != null && needsRebuild(failure.getCause());
        }
        Status status = exception.getStatus();
        return status != null
                && (status.getCode() == Status.Code.Corruption
                        || (status.getSubCode() != Status.SubCode.NoSpace
                                && !EXTERNAL_CAUSE
                                        .matcher(String.valueOf(exception.getMessage())
                                                .replace(directory.toString(), ""))
                                        .find()));
    }

    private final class RocksSnapshot implements StateSnapshot {
        private final Snapshot snapshot;
        private final ReadOptions version;
        private final long packCount;

        RocksSnapshot(Snapshot snapshot, long packCount) {
            this.snapshot = snapshot;
            this.version = new ReadOptions().setSnapshot(snapshot);
            this.packCount = packCount;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return getAll(List.of(key)).getFirst();
        }

        @Override
        public List<byte @Nullable []> getAll(List<byte[]> keys) {
            return keys.isEmpty() ? List.of() : runOperation("read", () -> readValues(keys, version, packCount));
        }

        @Override
        public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
            return scanRows(start, end, limit, version);
        }

        @Override
        public long getPackCount() {
            return packCount;
        }

        @Override
        public byte[] readPack(long packNumber) {
            return RocksStateStore.this.readPack(packNumber);
        }

        @Override
        public KeyHasher getKeyHasher() {
            return packs.getKeyHasher();
        }

        @Override
        public void close() {
            runOperation("read", () -> {
                database.releaseSnapshot(snapshot);
                return true;
            });
            version.close();
        }
    }

    private interface Operation<T> {
        T run() throws RocksDBException, IOException;
    }
}
