package dev.troth.core.organization;

import com.google.protobuf.ByteString;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.TokenRow;
import dev.troth.proto.TokenSecretRow;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every token that an organization has registered. Memory holds the rows that the store lacks and a bounded cache, so it
 * does not grow as tokens are rotated. Callers cannot observe which rows are in memory.
 */
final class TokenRows {
    private static final int MAX_CACHED_COUNT = 16_384;

    private final StateReader store;
    /** By name, in the order of their last change, which is the order in which the store receives them. */
    private final SequencedMap<String, TokenRow> unstoredRows = new LinkedHashMap<>();

    private final Set<ByteString> unstoredHashes = new HashSet<>();
    /** By name, the least recently used first. */
    private final SequencedMap<String, TokenRow> cachedRows = new LinkedHashMap<>();
    /** Of the tokens that were registered before rules version 5, and so have no {@link TokenSecretRow}. */
    private final HashPrefixSet unindexedHashes = new HashPrefixSet();

    /** Saves a read for each further command of a batch whose caller has no row. */
    private @Nullable String lastAbsentName;

    /** {@code visitor} gets each stored row. */
    TokenRows(StateReader store, Consumer<TokenRow> visitor) {
        this.store = store;
        Table.TOKEN.scanRows(store, TokenRow.parser(), row -> {
            addIfUnindexed(row);
            visitor.accept(row);
        });
    }

    @Nullable
    TokenRow findRow(String name) {
        TokenRow row = unstoredRows.get(name);
        if (row != null) {
            return row;
        }
        row = cachedRows.get(name);
        if (row == null && !name.equals(lastAbsentName)) {
            row = Table.TOKEN.findRow(store, TokenRow.parser(), name);
        }
        if (row == null) {
            lastAbsentName = name;
            return null;
        }
        cachedRows.putLast(name, row);
        if (cachedRows.size() > MAX_CACHED_COUNT) {
            cachedRows.pollFirstEntry();
        }
        return row;
    }

    /** Scans all tokens if one that has no {@link TokenSecretRow} may have the secret. */
    boolean containsSecret(ByteString secretHash) {
        if (unstoredHashes.contains(secretHash)
                || store.get(Table.TOKEN_SECRET.getKey(Hashes.toHex(secretHash))) != null) {
            return true;
        }
        AtomicBoolean isFound = new AtomicBoolean();
        if (unindexedHashes.mayContain(secretHash)) {
            Table.TOKEN.scanRows(store, TokenRow.parser(), row -> {
                if (row.getRegistration().getSecretHash().equals(secretHash)) {
                    isFound.set(true);
                }
            });
        }
        return isFound.get();
    }

    void putRow(TokenRow row) {
        evictStoredRows();
        String name = row.getRegistration().getHolder().getTokenName();
        cachedRows.remove(name);
        lastAbsentName = null;
        unstoredRows.putLast(name, row);
        unstoredHashes.add(row.getRegistration().getSecretHash());
        addIfUnindexed(row);
    }

    int getResidentCount() {
        return unstoredRows.size() + cachedRows.size();
    }

    /** A row never returns to an earlier value, so an equal one in the store is the last change. */
    private void evictStoredRows() {
        for (var eldest = unstoredRows.firstEntry();
                eldest != null
                        && eldest.getValue().equals(Table.TOKEN.findRow(store, TokenRow.parser(), eldest.getKey()));
                eldest = unstoredRows.firstEntry()) {
            unstoredRows.pollFirstEntry();
            unstoredHashes.remove(eldest.getValue().getRegistration().getSecretHash());
        }
    }

    private void addIfUnindexed(TokenRow row) {
        if (!row.getHasSecretRow()) {
            unindexedHashes.addHash(row.getRegistration().getSecretHash());
        }
    }
}
