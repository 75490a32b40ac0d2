package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A write that holds one lazy row in memory at a time. It builds a table file, which the database then ingests. */
final class TableFileWrite implements AtomicWrite {
    private static final String FILE_NAME = "checkpoint-table";

    private record Change(EncodedRow row, boolean isMerge) {}

    private final RocksDB database;
    private final Options options;
    private final Path directory;
    private final SortedMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);

    TableFileWrite(RocksDB database, Options options, Path directory) {
        this.database = database;
        this.options = options;
        this.directory = directory;
    }

    /** Deletes the file of an interrupted write. It may be a hard link to a table of the database, so it is never overwritten. */
    static void deleteFile(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(FILE_NAME));
    }

    @Override
    public void addRow(EncodedRow row) {
        changes.put(row.key(), new Change(row, false));
    }

    @Override
    public void addMerge(byte[] key, byte[] operand) {
        changes.put(key, new Change(new EncodedRow(key, operand), true));
    }

    @Override
    public void commit() throws RocksDBException, IOException {
        deleteFile(directory);
        String file = directory.resolve(FILE_NAME).toString();
        try (var environmentOptions = new EnvOptions();
                var writer = new SstFileWriter(environmentOptions, options);
                var ingestOptions = new IngestExternalFileOptions()) {
            writer.open(file);
            for (Change change : changes.values()) {
                byte[] key = change.row().key();
                byte[] value = change.row().value();
                if (value == null) {
                    writer.delete(key);
                } else if (change.isMerge()) {
                    writer.merge(key, value);
                } else {
                    writer.put(key, value);
                }
            }
            writer.finish();
            database.ingestExternalFile(List.of(file), ingestOptions.setMoveFiles(true));
        }
    }
}
