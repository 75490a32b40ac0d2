package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.Packs;
import dev.troth.core.store.RowSource;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.hash.MultisetHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The sum of a state's logical entries. Not thread-safe. */
public final class StateSum {
    private final MultisetHash hash;
    private final NameIndexCheck names;
    private final StateEntries entries;
    private final EntryHashes rowHashes = new EntryHashes(0);

    /** Creates the sum of the empty state. Whoever supplies the rows must not know the seed of {@code secretSource}. */
    public StateSum(KeyHasher secretSource) {
        this(new MultisetHash(), secretSource);
    }

    private StateSum(MultisetHash hash, KeyHasher secretSource) {
        this.hash = hash;
        names = new NameIndexCheck(secretSource);
        entries = new StateEntries(names);
    }

    static StateSum fromBytes(ByteBuffer bytes, KeyHasher secretSource) {
        return new StateSum(MultisetHash.fromBytes(bytes), secretSource);
    }

    /** Reads all of {@code store}, which must not change meanwhile, and uses every core. It trusts no stored digest. */
    public static StateSum computeSum(StateReader store) {
        return computeSum(store, store.getKeyHasher());
    }

    /** As above, for a store whose own seed another replica knows. */
    public static StateSum computeSum(StateReader store, KeyHasher secretSource) {
        // The state machine's rows and packs, and then the chain state and the federation.
        List<RowSource> partitions = new ArrayList<>(store.partitionRows(new byte[] {0x01}, new byte[] {0x30}));
        partitions.addAll(store.partitionPackedEntries());
        partitions.addAll(store.partitionRows(new byte[] {0x40}, new byte[] {0x42}));
        return partitions.parallelStream()
                .collect(
                        () -> new StateSum(secretSource),
                        (sum, partition) -> partition.encodeRows(sum::addRow),
                        StateSum::addSum);
    }

    /** Returns the {@code state_digest} of a header, or zero if the index of names contradicts the pledges. */
    public ByteString getDigest() {
        if (!names.isConsistent()) {
            return Hashes.ZERO;
        }
        return new Hasher()
                .begin(HashDomain.STATE_SUM)
                .put(hash.toBytes(), 0, MultisetHash.BYTE_COUNT)
                .finish();
    }

    byte[] toBytes() {
        return hash.toBytes();
    }

    /** Adds the entries of a row that did not exist, or one entry of a pack. */
    void addRow(EncodedRow row) {
        byte[] value = Objects.requireNonNull(row.value());
        if (Table.findByKey(row.key()) == Table.PLEDGE_NAME && NameIndexCheck.isOffered(value, 0, value.length)) {
            names.addEntry(row.key(), value);
            return;
        }
        rowHashes.clear();
        entries.hashEntries(row.key(), value, rowHashes);
        for (int index = 0; index < rowHashes.size(); index++) {
            hash.add(rowHashes.getArray(), EntryHashes.getOffset(index));
        }
    }

    /** Adds the entries that the digest covers of a pack that this replica's own fold wrote. */
    void addTrustedPack(EncodedRow row) {
        byte[] pack = Objects.requireNonNull(row.value());
        boolean hasNames = Table.findByKey(row.key()) == Table.PLEDGE_NAME;
        for (int offset = 0; offset < pack.length; offset = Packs.skipEntry(pack, offset)) {
            int valueOffset = Packs.getValueOffset(pack, offset);
            if (!hasNames
                    || !NameIndexCheck.isOffered(pack, valueOffset, Packs.skipEntry(pack, offset) - valueOffset)) {
                addRow(new EncodedRow(Packs.copyKey(pack, offset), Packs.copyValue(pack, offset)));
            }
        }
    }

    /** Requires that {@code other} has the same secret, and none of this sum's rows. */
    void addSum(StateSum other) {
        hash.addAll(other.hash);
        names.addAll(other.names);
    }

    /** Takes the entries of one row before and after a change. */
    void replaceEntries(EntryHashes removed, EntryHashes added) {
        for (int index = 0; index < removed.size(); index++) {
            if (!added.contains(removed, index)) {
                hash.remove(removed.getArray(), EntryHashes.getOffset(index));
            }
        }
        for (int index = 0; index < added.size(); index++) {
            if (!removed.contains(added, index)) {
                hash.add(added.getArray(), EntryHashes.getOffset(index));
            }
        }
    }
}
