package dev.troth.core.digest;

import com.google.protobuf.ByteString;
import dev.troth.core.actor.WireReader;
import dev.troth.core.state.Table;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.wire.WireWriter;
import dev.troth.ledger.hash.HashDomain;
import dev.troth.ledger.hash.Hasher;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.PledgeNameRow;
import java.nio.ByteBuffer;

/**
 * Compares the index of offered pledges' names with the pledges, which determine it. The digest covers only the pledges.
 * Each side is a sum of hashes under a secret of the checking replica, so nobody can search for two sets with one sum.
 * Not thread-safe.
 */
final class NameIndexCheck {
    private final long secret;
    private final Hasher hasher = new Hasher();
    private final byte[] hash = new byte[Hashes.SIZE];
    private final WireWriter row = new WireWriter();

    /** The sum over the index, less the sum over the pledges. */
    private long difference;

    NameIndexCheck(KeyHasher secretSource) {
        secret = secretSource.hashKey(new byte[0]);
    }

    /** Returns whether the {@link PledgeNameRow} in a range of {@code bytes} is that of an offered pledge. */
    static boolean isOffered(byte[] bytes, int offset, int length) {
        for (var reader = new WireReader(bytes, offset, length); reader.readField(); ) {
            if (reader.getFieldNumber() == PledgeNameRow.INDEX_FIELD_NUMBER) {
                return true;
            }
        }
        return false;
    }

    /** Takes an entry of {@link Table#PLEDGE_NAME}. */
    void addEntry(byte[] key, byte[] value) {
        difference += hashName(ByteString.copyFrom(key, 1, key.length - 1), value, value.length);
    }

    void addPledge(ByteString name, String roundId, long index) {
        row.clear();
        row.writeString(PledgeNameRow.ROUND_ID_FIELD_NUMBER, roundId);
        row.writePresentLong(PledgeNameRow.INDEX_FIELD_NUMBER, index);
        difference -= hashName(name, row.getBuffer(), row.getSize());
    }

    /** Requires that {@code other} has the same secret. */
    void addAll(NameIndexCheck other) {
        difference += other.difference;
    }

    boolean isConsistent() {
        return difference == 0;
    }

    private long hashName(ByteString name, byte[] value, int valueLength) {
        hasher.begin(HashDomain.STATE_ENTRY)
                .putLong(secret)
                .putWithLength(name)
                .put(value, 0, valueLength)
                .finish(hash, 0);
        return ByteBuffer.wrap(hash).getLong();
    }
}
