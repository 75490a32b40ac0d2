package dev.troth.node.deployment;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.troth.audit.export.IndexedHeights;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The heights of each round's blocks in a backup, in RocksDB. A row's key is an index key, a zero byte and a height.
 *
 * <p>It has no write-ahead log, so a reader in another process sees exactly the flushed ranges of blocks. It is derived from
 * the archive, and is rebuilt if it is missing or does not open.
 */
public final class BackupIndex implements AutoCloseable {
    /** The most blocks that one call of {@link #indexNextRange} reads. */
    static final int RANGE_SIZE = 1024;

    private static final String DIRECTORY_NAME = "round-index";
    private static final byte[] HEIGHT_KEY = "/height".getBytes(StandardCharsets.UTF_8);
    private static final int MAX_OPEN_ATTEMPTS = 3;

    private final Path directory;
    private final Options options = createOptions().setCreateIfMissing(true);
    private final RocksDB database;
    private long height;

    BackupIndex(Path backupDirectory) {
        directory = backupDirectory.resolve(DIRECTORY_NAME);
        try {
            database = openOrRecreate();
            height = readHeight(database);
        } catch (RocksDBException e) {
            throw createFailure(directory, e);
        }
    }

    /** Returns {@link IndexedHeights#NONE} if the archive has no index. It is safe beside a running backup. */
    public static IndexedHeights findRound(Path archiveDirectory, String roundId) {
        Path directory = archiveDirectory.resolve("..").resolve(DIRECTORY_NAME);
        for (int attempt = 1; Files.exists(directory); attempt++) {
            try (Options options = createOptions();
                    RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
                return new IndexedHeights(
                        readHeight(database),
                        listHeights(database, roundId),
                        listHeights(database, IndexedHeights.EPOCH_END_KEY));
            } catch (RocksDBException e) {
                // The writer's compaction can delete a file before this reader has opened it.
                if (attempt == MAX_OPEN_ATTEMPTS) {
                    throw createFailure(directory, e);
                }
            }
        }
        return IndexedHeights.NONE;
    }

    long getHeight() {
        return height;
    }

    void indexNextRange(BlockArchive archive) {
        long lastHeight = Math.min(archive.getHeight(), height + RANGE_SIZE);
        try (var batch = new WriteBatch();
                var writeOptions = new WriteOptions().setDisableWAL(true);
                var flushOptions = new FlushOptions()) {
            for (long next = height + 1; next <= lastHeight; next++) {
                for (String key : IndexedHeights.listKeys(archive.read(next))) {
                    batch.put(encodeRowKey(key, next), new byte[0]);
                }
            }
            batch.put(HEIGHT_KEY, Longs.toByteArray(lastHeight));
            database.write(writeOptions, batch);
            database.flush(flushOptions);
            height = lastHeight;
        } catch (CorruptBlockException e) {
            throw new DeploymentException("the backup is damaged, so create a new one: " + e.getMessage());
        } catch (RocksDBException e) {
            throw createFailure(directory, e);
        }
    }

    @Override
    public void close() {
        database.close();
        options.close();
    }

    private RocksDB openOrRecreate() throws RocksDBException {
        try {
            return RocksDB.open(options, directory.toString());
        } catch (RocksDBException _) {
            new LocalDisk(directory).deleteFiles();
            return RocksDB.open(options, directory.toString());
        }
    }

    private static Options createOptions() {
        RocksDB.loadLibrary();
        return new Options()
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2);
    }

    private static long readHeight(RocksDB database) throws RocksDBException {
        byte[] value = database.get(HEIGHT_KEY);
        return value == null ? 0 : Longs.fromByteArray(value);
    }

    private static List<Long> listHeights(RocksDB database, String key) throws RocksDBException {
        List<Long> heights = new ArrayList<>();
        byte[] endKey = encodeRowKey(key, Long.MAX_VALUE);
        try (RocksIterator rows = database.newIterator()) {
            for (rows.seek(encodeRowKey(key, 0));
                    rows.isValid() && Arrays.compareUnsigned(rows.key(), endKey) < 0;
                    rows.next()) {
                heights.add(ByteBuffer.wrap(rows.key()).getLong(endKey.length - Long.BYTES));
            }
            rows.status();
        }
        return heights;
    }

    private static byte[] encodeRowKey(String key, long height) {
        return Bytes.concat((key + '\0').getBytes(StandardCharsets.UTF_8), Longs.toByteArray(height));
    }

    private static DeploymentException createFailure(Path directory, RocksDBException cause) {
        return new DeploymentException(
                "cannot use " + directory.normalize()
                        + "; if it is damaged, delete it, and `troth backup create` rebuilds it",
                cause);
    }
}
