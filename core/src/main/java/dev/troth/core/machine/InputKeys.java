package dev.troth.core.machine;

import dev.troth.core.store.EncodedRow;
import dev.troth.core.store.KeyHasher;
import dev.troth.core.store.StateReader;
import dev.troth.ledger.stream.Delivery;
import dev.troth.ledger.stream.InboxState;
import dev.troth.proto.Block;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the keys that the preparation of a block reads, by preparing it with an empty store that records them. */
public final class InputKeys {
    private InputKeys() {}

    public static List<byte[]> listKeys(Block block, List<Delivery> deliveries, InboxState inbox) {
        List<byte[]> keys = new ArrayList<>();
        var _ = InputPreparer.prepare(
                inbox.getOrganizationId(),
                new RecordingReader(keys),
                /* height= */ 0,
                block,
                deliveries,
                inbox,
                /* storedHeight= */ 0);
        return keys;
    }

    private record RecordingReader(List<byte[]> readKeys) implements StateReader {
        @Override
        public byte @Nullable [] get(byte[] key) {
            readKeys.add(key);
            return null;
        }

        @Override
        public List<byte @Nullable []> getAll(List<byte[]> keys) {
            readKeys.addAll(keys);
            return Collections.<byte @Nullable []>nCopies(keys.size(), null);
        }

        @Override
        public List<EncodedRow> scan(byte[] start, byte[] end, int limit) {
            return List.of();
        }

        @Override
        public long getPackCount() {
            return 0;
        }

        @Override
        public byte[] readPack(long packNumber) {
            throw new IndexOutOfBoundsException("an empty store has no pack with packNumber=" + packNumber);
        }

        @Override
        public KeyHasher getKeyHasher() {
            throw new UnsupportedOperationException("the preparation of a block hashes no key");
        }
    }
}
