package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.MultisetHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The sum of a state's logical entries. Not thread-safe. */
public final class StateSum {
    private static final int BATCH_SIZE = 16_384;

    private final MultisetHash hash;
    private final StateEntries entries = new StateEntries();
    private final EntryHashes rowHashes = new EntryHashes(0);

    /** Creates the sum of the empty state. */
    public StateSum() {
        this(new MultisetHash());
    }

    private StateSum(MultisetHash hash) {
        this.hash = hash;
    }

    static StateSum fromBytes(ByteBuffer bytes) {
        return new StateSum(MultisetHash.fromBytes(bytes));
    }

    /** Reads all of {@code store}, which must not change meanwhile, and uses every core. It trusts no stored digest. */
    public static StateSum computeSum(StateReader store) {
        var sum = new StateSum();
        List<EncodedRow> batch = new ArrayList<>();
        Consumer<EncodedRow> visitor = row -> {
            batch.add(row);
            if (batch.size() == BATCH_SIZE) {
                sum.addRows(batch.parallelStream());
                batch.clear();
            }
        };
        // The state machine's rows and packs, and then the chain state and the federation.
        store.visitRows(new byte[] {0x01}, new byte[] {0x30}, visitor);
        store.visitPackedEntries(visitor);
        store.visitRows(new byte[] {0x40}, new byte[] {0x42}, visitor);
        sum.addRows(batch.stream());
        return sum;
    }

    /** Returns the {@code state_digest} of a header. */
    public ByteString getDigest() {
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
        rowHashes.clear();
        entries.hashEntries(row.key(), Objects.requireNonNull(row.value()), rowHashes);
        for (int index = 0; index < rowHashes.size(); index++) {
            hash.add(rowHashes.getArray(), EntryHashes.getOffset(index));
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

    private void addRows(Stream<EncodedRow> rows) {
        StateSum added = rows.collect(StateSum::new, StateSum::addRow, (left, right) -> left.hash.addAll(right.hash));
        hash.addAll(added.hash);
    }
}
