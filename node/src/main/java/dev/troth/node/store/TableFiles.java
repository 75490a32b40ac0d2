package dev.troth.node.store;

import dev.troth.node.runtime.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the checksums of a store's table files beside the open database, so that no cache hides damage and none halts the replica. */
public record TableFiles(RocksStateStore store) implements StateFiles {
    @Override
    public List<String> listFileNames() {
        return store.listTableFileNames();
    }

    @Override
    public long verifyFile(String name) throws IOException {
        Path path = store.getDirectory().resolve(name);
        try {
            verifyChecksums(path, /* isDirect= */ true);
            return Files.size(path);
        } catch (RocksDBException | IOException e) {
            if (listFileNames().contains(name)) {
                throw new IOException(e.getMessage(), e);
            }
            return 0;
        }
    }

    private static void verifyChecksums(Path path, boolean isDirect) throws RocksDBException {
        try (var options = new Options()) {
            options.setUseDirectReads(isDirect).setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
            try (var reader = new SstFileReader(options)) {
                reader.open(path.toString());
                reader.verifyChecksum();
            }
        } catch (RocksDBException e) {
            // A file system without direct I/O refuses it with EINVAL.
            if (!isDirect || !String.valueOf(e.getMessage()).contains("Invalid argument")) {
                throw e;
            }
            verifyChecksums(path, /* isDirect= */ false);
        }
    }
}
