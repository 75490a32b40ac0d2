package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Records where the synced records of a {@link WriteAheadLog} end. The log alone cannot tell damage to its last records from a torn
 * write. The file is overwritten in place, so that a write takes one sync.
 */
final class SyncedEndFile {
    static final String FILE_NAME = "synced-end";
    private static final int PAYLOAD_BYTES = 2 * Long.BYTES;
    private static final int FILE_BYTES = PAYLOAD_BYTES + Integer.BYTES;

    private final DiskFile file;

    /** Creates the file if it does not exist. The caller syncs the directory. */
    SyncedEndFile(Disk disk) {
        file = disk.open(FILE_NAME);
    }

    /** Returns whether a record after the valid ones of {@code segment} was synced. An empty or invalid file proves nothing. */
    boolean isAfter(Segment segment) {
        ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
        if (file.read(0, bytes) < FILE_BYTES || bytes.getInt(PAYLOAD_BYTES) != computeChecksum(bytes)) {
            return false;
        }
        long segmentNumber = bytes.getLong(0);
        return segmentNumber > segment.getNumber()
                || (segmentNumber == segment.getNumber() && bytes.getLong(Long.BYTES) > segment.getLength());
    }

    /** Durably records the synced length of {@code segment}. */
    void recordEnd(Segment segment) {
        ByteBuffer bytes =
                ByteBuffer.allocate(FILE_BYTES).putLong(segment.getNumber()).putLong(segment.getSyncedLength());
        file.write(0, bytes.putInt(computeChecksum(bytes)).flip());
        file.sync();
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(0, PAYLOAD_BYTES));
        return (int) checksum.getValue();
    }
}
