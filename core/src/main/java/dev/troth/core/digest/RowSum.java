package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.Packs;
import dev.troth.ledger.hash.MultisetHash;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sum of the entries in a set of rows and packs. Not thread-safe. */
public final class RowSum {
    private final MultisetHash hash = new MultisetHash();
    private final boolean hasWholeRows;
    private final StateEntries entries = new StateEntries();
    private final EntryHashes rowHashes = new EntryHashes(0);

    /** @param hasWholeRows whether a row is one entry, or is divided by {@link StateEntries} */
    private RowSum(boolean hasWholeRows) {
        this.hasWholeRows = hasWholeRows;
    }

    /** Creates an empty sum for the live state of rules version 4. */
    public static RowSum createLiveSum() {
        return new RowSum(/* hasWholeRows= */ true);
    }

    /** Creates an empty sum for the history, or for any rows of an earlier version. */
    public static RowSum createHistorySum() {
        return new RowSum(/* hasWholeRows= */ false);
    }

    /** Adds a row that did not exist. As in a write, a row with a packed key is a pack. */
    public void addRow(EncodedRow row) {
        byte[] value = Objects.requireNonNull(row.value());
        rowHashes.clear();
        if (!Packs.isPacked(row.key())) {
            hashRow(row.key(), value, rowHashes);
        } else if (Table.findByKey(Packs.copyKey(value, 0)) == Table.PACK_HEADER) {
            entries.hashWholeRow(Table.PACK_HEADER.getKey(""), value, rowHashes);
        } else {
            Packs.visitEntries(
                    value,
                    entry -> entries.hashWholeRow(entry.key(), Objects.requireNonNull(entry.value()), rowHashes));
        }
        for (int index = 0; index < rowHashes.size(); index++) {
            hash.add(rowHashes.getArray(), EntryHashes.getOffset(index));
        }
    }

    public ByteString toBytes() {
        return ByteString.copyFrom(hash.toBytes());
    }

    MultisetHash getHash() {
        return hash;
    }

    /** Sets {@code hashes} to the entries of a row. A null value means that the row does not exist. */
    void hashRow(byte[] key, byte @Nullable [] value, EntryHashes hashes) {
        hashes.clear();
        if (value == null) {
            return;
        }
        if (hasWholeRows) {
            entries.hashWholeRow(key, value, hashes);
        } else {
            entries.hashEntries(key, value, hashes);
        }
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
