package dev.troth.node.store;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Stores {@link Packs} in RocksDB under consecutive numbers, and finds their entries through a {@link PackIndex}. RocksDB
 * is the only record: whatever the index lacks after a crash is indexed again when the store opens.
 */
final class PackStore implements AutoCloseable {
    /** No owner of rows uses this first byte. */
    static final byte KEY_PREFIX = 0;

    /** The key of the hash seed and the number of packs. */
    private static final byte[] METADATA_KEY = {KEY_PREFIX};

    private final RocksDB database;

    private final long seed;
    private final KeyHasher hasher;
    private final PackIndex index;
    private long packCount;

    PackStore(RocksDB database, Path directory) throws RocksDBException, IOException {
        this.database = database;

        byte[] metadata = database.get(METADATA_KEY);
        seed = metadata == null
                ? new SecureRandom().nextLong()
                : ByteBuffer.wrap(metadata).getLong(0);
        packCount = metadata == null ? 0 : ByteBuffer.wrap(metadata).getLong(Long.BYTES);
        hasher = new KeyHasher(seed);
        index = new PackIndex(directory, seed, hasher, this::readPack, packCount);
        try {
            index.indexMissingPacks(packCount);
        } catch (IOException e) {
            index.close();
            throw e;
        }
    }

    KeyHasher getKeyHasher() {
        return hasher;
    }

    /** Writes {@code batch} and {@code packs} atomically. Calls must be serial. */
    void writeBatch(AtomicWrite batch, List<byte[]> packs) throws RocksDBException, IOException {
        long nextPackCount = packCount;
        for (byte[] pack : packs) {
            batch.addRow(new EncodedRow(getPackKey(nextPackCount++), pack));
        }
        batch.addRow(new EncodedRow(
                METADATA_KEY,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(seed)
                        .putLong(nextPackCount)
                        .array()));
        batch.commit();
        packCount = nextPackCount;
        if (!packs.isEmpty()) {
            index.addPacks(packs);
        }
    }

    /** Searches the packs below the number {@code endPack}. */
    List<byte @Nullable []> findValues(List<byte[]> keys, long endPack) throws RocksDBException, IOException {
        long[] hashes = new long[keys.size()];
        Arrays.setAll(hashes, keyIndex -> hasher.hashKey(keys.get(keyIndex)));
        List<IndexRun.Candidate> candidates = new ArrayList<>(index.findCandidates(hashes));
        // A batch's pledges were mostly named together, and reading a pack costs many times searching it.
        candidates.sort(Comparator.comparingLong(IndexRun.Candidate::packNumber));
        long packNumber = -1;
        byte[] pack = {};
        byte[] @Nullable [] values = new byte[keys.size()][];
        for (IndexRun.Candidate candidate : candidates) {
            int keyIndex = candidate.hashIndex();
            if (values[keyIndex] == null && candidate.packNumber() < endPack) {
                if (candidate.packNumber() != packNumber) {
                    packNumber = candidate.packNumber();
                    pack = readPack(packNumber);
                }
                values[keyIndex] = Packs.findValue(pack, keys.get(keyIndex));
            }
        }
        return Arrays.asList(values);
    }

    /** Must not run during {@link #writeBatch}. */
    long getPackCount() {
        return packCount;
    }

    @Override
    public void close() {
        index.close();
    }

    byte[] readPack(long packNumber) throws IOException {
        try {
            byte[] pack = database.get(getPackKey(packNumber));
            if (pack == null) {
                throw new IOException("the pack with number=" + packNumber + " is missing");
            }
            return pack;
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    private static byte[] getPackKey(long packNumber) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(KEY_PREFIX)
                .putLong(packNumber)
                .array();
    }
}
