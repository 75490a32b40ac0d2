package dev.troth.ledger.disk;

import java.nio.ByteBuffer;

/** A file with positional I/O. Reads may run concurrently with one writer. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /** Fills {@code destination}, stopping early only at the end of the file. Returns the number of bytes read. */
    int read(long position, ByteBuffer destination);

    /** Writes all remaining bytes of {@code source}. Until {@link #sync}, power loss may drop or tear them. */
    void write(long position, ByteBuffer source);

    void truncate(long size);

    void sync();

    @Override
    void close();
}
