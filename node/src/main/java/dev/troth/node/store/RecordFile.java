package dev.troth.node.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A file with a CRC-32C and one message, which is replaced atomically. Not thread-safe. */
public final class RecordFile<T extends Message> {
    private static final String TEMPORARY_SUFFIX = ".partial";

    private final Disk disk;
    private final String name;
    private @Nullable T stored;
    private boolean exists;

    public RecordFile(Disk disk, String name, Parser<T> parser) {
        this.disk = disk;
        this.name = name;
        exists = disk.listFiles().contains(name);
        if (exists) {
            try (DiskFile file = disk.open(name)) {
                ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
                file.read(0, bytes);
                stored = decodeRecord(bytes.flip(), parser);
            }
        }
    }

    /** Returns null if the file is missing or corrupt. */
    public @Nullable T getRecord() {
        return stored;
    }

    public boolean exists() {
        return exists;
    }

    public boolean isCorrupt() {
        return exists && stored == null;
    }

    /** The record is durable when this returns. */
    public void write(T record) {
        if (!record.equals(stored)) {
            replaceFile(record);
        }
        // Also for an unchanged record: a process that crashed may have renamed the file without this sync.
        disk.syncDirectory();
        stored = record;
        exists = true;
    }

    public void delete() {
        disk.delete(name);
        disk.syncDirectory();
        stored = null;
        exists = false;
    }

    /** The truncation drops the pages of a failed sync, and only a synced file is renamed. */
    private void replaceFile(T record) {
        ByteBuffer payload = ByteBuffer.wrap(record.toByteArray());
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                .putInt(computeChecksum(payload))
                .put(payload);
        try (DiskFile file = disk.open(name + TEMPORARY_SUFFIX)) {
            file.truncate(0);
            file.write(0, bytes.flip());
            file.sync();
        }
        disk.rename(name + TEMPORARY_SUFFIX, name);
    }

    private static <T> @Nullable T decodeRecord(ByteBuffer bytes, Parser<T> parser) {
        try {
            return bytes.remaining() >= Integer.BYTES && bytes.getInt() == computeChecksum(bytes)
                    ? parser.parseFrom(bytes)
                    : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static int computeChecksum(ByteBuffer payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload.duplicate());
        return (int) checksum.getValue();
    }
}
