package dev.troth.core.store;

import java.util.List;

/** The stored state of one replica. */
public interface StateStore extends StateReader, AutoCloseable {
    /** Writes {@code rows} atomically. After power loss, the store holds some prefix of the completed writes. */
    void write(List<EncodedRow> rows);

    /** Makes the completed writes survive a power loss. */
    void sync();

    /** Returns the current rows, and the first {@code packCount} packs. */
    StateSnapshot openSnapshot(long packCount);

    /** Deletes every row and pack, atomically. No snapshot may be open. */
    void clear();

    @Override
    void close();
}
