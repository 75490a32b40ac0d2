package dev.troth.node.replication;

import dev.troth.ledger.disk.Disk;
import dev.troth.node.store.RecordFile;
import dev.troth.proto.LogLossRecord;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that a start found the log empty or cut, until the replica has recovered. The next start could not tell: it finds a
 * valid log that merely ends early.
 */
final class LogLoss {
    private final RecordFile<LogLossRecord> file;

    LogLoss(Disk disk) {
        file = new RecordFile<>(disk, "loss", LogLossRecord.parser());
    }

    boolean isRecorded() {
        return file.exists();
    }

    /** Returns whether the log was cut, as opposed to empty. */
    boolean isCorruption() {
        LogLossRecord record = file.getRecord();
        return record == null ? file.exists() : record.getCorrupt();
    }

    /** Returns a position that covers every lost committed entry, or null if no handshake has ended since the loss. */
    @Nullable
    LogPosition findRequiredPosition() {
        LogLossRecord record = file.getRecord();
        return record != null && record.hasRequiredPosition() ? LogPosition.decode(record.getRequiredPosition()) : null;
    }

    void recordLoss(boolean corrupt) {
        file.write(
                LogLossRecord.newBuilder().setCorrupt(corrupt || isCorruption()).build());
    }

    void setRequiredPosition(LogPosition position) {
        if (isRecorded() && !position.equals(findRequiredPosition())) {
            file.write(LogLossRecord.newBuilder()
                    .setCorrupt(isCorruption())
                    .setRequiredPosition(position.encode())
                    .build());
        }
    }

    void clear() {
        file.delete();
    }
}
