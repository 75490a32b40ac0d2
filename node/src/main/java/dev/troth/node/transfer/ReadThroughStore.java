package dev.troth.node.transfer;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import dev.troth.core.store.StateSnapshot;
import dev.troth.core.store.StateStore;
import dev.troth.protocol.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's store. After an installation of live state, and until its copy of the history is verified, it reads each
 * deferred row that no later checkpoint has written from a {@link RemoteSnapshot}. Such a read blocks, and never
 * returns a row of the unverified copy. Thread-safe.
 */
final class ReadThroughStore implements StateStore {
    /** Exists from the first write of an installation until the history is verified. */
    private static final byte[] INCOMPLETE_KEY = {TransferRanges.FIRST_LOCAL_PREFIX};

    /** Precedes the key of a deferred row that a checkpoint has written or deleted since the installation. */
    private static final byte OVERWRITTEN_PREFIX = TransferRanges.FIRST_LOCAL_PREFIX + 1;

    /** Precedes the key of a copied pack until the copy is verified, because a stored pack cannot be deleted. */
    private static final byte[] STAGED_PACK_PREFIX = {TransferRanges.FIRST_LOCAL_PREFIX, 2};

    private static final byte[] STAGED_PACK_END = {TransferRanges.FIRST_LOCAL_PREFIX, 3};

    private static final byte[] NO_BYTES = {};
    private static final int MAX_DELETION_COUNT = 16_384;
    private static final int MAX_MOVED_PACK_COUNT = 1_024;
    private static final int MAX_FETCHED_BYTES_PER_WRITE = 1 << 20;

    private final StateStore local;
    private volatile @Nullable RemoteSnapshot remote;

    /** Whether a read stores the remote rows that it finds. */
    private volatile boolean storesReads;

    /** Empties {@code local} if an earlier process left it incomplete. */
    ReadThroughStore(StateStore local) {
        this.local = local;
        if (local.get(INCOMPLETE_KEY) != null) {
            local.clear();
        }
    }

    boolean isComplete() {
        return remote == null;
    }

    /** Replaces the contents with {@code rows}. No other read or write may be running. */
    synchronized void installRows(List<EncodedRow> rows, RemoteSnapshot snapshot) {
        local.clear();
        remote = snapshot;
        List<EncodedRow> batch = new ArrayList<>(rows);
        batch.add(new EncodedRow(INCOMPLETE_KEY, NO_BYTES));
        local.write(batch);
    }

    /** Stores deferred rows and packs of the installed checkpoint. */
    synchronized void writeCopies(List<EncodedRow> rows) {
        local.write(rows.stream()
                .filter(row -> isRemote(row.key()))
                .map(row -> Packs.isPacked(row.key()) ? new EncodedRow(getStagedKey(row.key()), row.value()) : row)
                .toList());
    }

    /** Stores those of the deferred rows of {@code keys} that exist, so that no later read of them blocks. */
    void fetchRows(List<byte[]> keys) {
        RemoteSnapshot snapshot = remote;
        if (snapshot == null) {
            return;
        }
        Map<ByteString, ByteString> values = new LinkedHashMap<>();
        var byteCount = new AtomicLong();
        snapshot.readValues(selectRemoteKeys(keys), (key, value) -> {
            values.put(key, value);
            if (byteCount.addAndGet(value.size()) >= MAX_FETCHED_BYTES_PER_WRITE) {
                storeRemoteValues(List.copyOf(values.keySet()), values);
                values.clear();
                byteCount.set(0);
            }
        });
        storeRemoteValues(List.copyOf(values.keySet()), values);
    }

    boolean hasCopiedPack(byte[] key) {
        return local.get(getStagedKey(key)) != null;
    }

    /** Deletes what {@link #writeCopies} has stored. */
    void discardCopies() {
        deleteRows(STAGED_PACK_PREFIX, STAGED_PACK_END, local::write);
        TransferRanges.DEFERRED.forEach(range -> deleteRows(range.getStart(), range.getEnd(), this::writeCopies));
    }

    /** Requires that the copy is verified. Markers that a crash leaves have no effect. */
    void completeCopy() {
        storeStagedPacks();
        markComplete();
        deleteRows(new byte[] {OVERWRITTEN_PREFIX}, new byte[] {(byte) (OVERWRITTEN_PREFIX + 1)}, local::write);
    }

    private void storeStagedPacks() {
        for (byte[] start = STAGED_PACK_PREFIX; ; ) {
            List<EncodedRow> staged = local.scan(start, STAGED_PACK_END, MAX_MOVED_PACK_COUNT);
            if (staged.isEmpty()) {
                return;
            }
            List<EncodedRow> batch = new ArrayList<>();
            for (EncodedRow row : staged) {
                batch.add(Packs.toRow(Objects.requireNonNull(row.value())));
                batch.add(new EncodedRow(row.key(), null));
            }
            local.write(batch);
            start = staged.getLast().key();
        }
    }

    private synchronized void markComplete() {
        local.write(List.of(new EncodedRow(INCOMPLETE_KEY, null)));
        remote = null;
    }

    private void deleteRows(byte[] start, byte[] end, Consumer<List<EncodedRow>> writer) {
        List<EncodedRow> deletions = new ArrayList<>();
        local.visitRows(start, end, row -> {
            deletions.add(new EncodedRow(row.key(), null));
            if (deletions.size() == MAX_DELETION_COUNT) {
                writer.accept(List.copyOf(deletions));
                deletions.clear();
            }
        });
        if (!deletions.isEmpty()) {
            writer.accept(deletions);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return isComplete() ? local.get(key) : getAll(List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) {
        RemoteSnapshot snapshot = remote;
        List<ByteString> remoteKeys = snapshot == null ? List.of() : selectRemoteKeys(keys);
        // The markers are deleted once the store is complete, so the selection is valid only before that.
        if (snapshot == null || isComplete()) {
            return local.getAll(keys);
        }
        Map<ByteString, ByteString> remoteValues = new HashMap<>();
        snapshot.readValues(
                remoteKeys, Mutation.HISTORY_NOT_READ.isActive() ? remoteValues::remove : remoteValues::put);
        if (isComplete()) {
            return local.getAll(keys);
        }
        if (storesReads) {
            storeRemoteValues(remoteKeys, remoteValues);
        }
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        Set<ByteString> remoteKeySet = new HashSet<>(remoteKeys);
        for (byte[] key : keys) {
            ByteString value = remoteValues.get(ByteString.copyFrom(key));
            // A later checkpoint's packs have no markers.
            boolean mayBeLocal = Packs.isPacked(key) || !remoteKeySet.contains(ByteString.copyFrom(key));
            values.add(value != null ? value.toByteArray() : mayBeLocal ? local.get(key) : null);
        }
        return values;
    }

    @Override
    public void prefetchRows(List<byte[]> keys) {
        RemoteSnapshot snapshot = remote;
        if (snapshot != null) {
            snapshot.readValues(selectRemoteKeys(keys), (_, _) -> {});
        }
    }

    /** No deferred row that is scanned may have been deleted. */
    @Override
    public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
        RemoteSnapshot snapshot = remote;
        if (snapshot == null || !TransferRanges.isDeferred(start)) {
            return local.scan(start, end, limit);
        }
        Set<EncodedRow> rows = new TreeSet<>(EncodedRow.KEY_ORDER);
        for (EncodedRow marker : local.scan(getMarkerKey(start), getMarkerKey(end), limit)) {
            byte[] key = Arrays.copyOfRange(marker.key(), 1, marker.key().length);
            rows.add(new EncodedRow(key, local.get(key)));
        }
        rows.addAll(snapshot.scanRows(start, end, limit));
        return isComplete()
                ? local.scan(start, end, limit)
                : rows.stream().limit(limit).toList();
    }

    @Override
    public void write(List<EncodedRow> rows) {
        if (!isComplete()) {
            // A lazy row reads this store. That read can wait for the copy, which needs the monitor, so its inputs
            // become local first.
            storesReads = true;
            for (EncodedRow row : rows) {
                var _ = row.value();
            }
            storesReads = false;
        }
        writeWithMarkers(rows);
    }

    private synchronized void storeRemoteValues(List<ByteString> keys, Map<ByteString, ByteString> values) {
        List<EncodedRow> rows = new ArrayList<>();
        for (ByteString key : keys) {
            ByteString value = values.get(key);
            if (!Packs.isPacked(key.toByteArray()) && isRemote(key.toByteArray())) {
                rows.add(new EncodedRow(key.toByteArray(), value == null ? null : value.toByteArray()));
            }
        }
        if (!rows.isEmpty() && !isComplete()) {
            writeWithMarkers(rows);
        }
    }

    private synchronized void writeWithMarkers(List<EncodedRow> rows) {
        if (isComplete()) {
            local.write(rows);
            return;
        }
        List<EncodedRow> batch = new ArrayList<>(rows);
        rows.stream()
                .filter(row -> TransferRanges.isDeferred(row.key()))
                .forEach(row -> batch.add(new EncodedRow(getMarkerKey(row.key()), NO_BYTES)));
        local.write(batch);
    }

    @Override
    public long getPackCount() {
        return local.getPackCount();
    }

    @Override
    public byte[] readPack(long packNumber) {
        return local.readPack(packNumber);
    }

    @Override
    public KeyHasher getKeyHasher() {
        return local.getKeyHasher();
    }

    /** Requires {@link #isComplete}. */
    @Override
    public StateSnapshot openSnapshot(long packCount) {
        return local.openSnapshot(packCount);
    }

    @Override
    public synchronized void clear() {
        local.clear();
        remote = null;
    }

    @Override
    public void sync() {
        local.sync();
    }

    @Override
    public void close() {
        local.close();
    }

    private List<ByteString> selectRemoteKeys(List<byte[]> keys) {
        return keys.stream().filter(this::isRemote).map(ByteString::copyFrom).toList();
    }

    private boolean isRemote(byte[] key) {
        return Packs.isPacked(key) || (TransferRanges.isDeferred(key) && local.get(getMarkerKey(key)) == null);
    }

    private static byte[] getStagedKey(byte[] key) {
        return Bytes.concat(STAGED_PACK_PREFIX, key);
    }

    private static byte[] getMarkerKey(byte[] key) {
        return ByteBuffer.allocate(1 + key.length)
                .put(OVERWRITTEN_PREFIX)
                .put(key)
                .array();
    }
}
