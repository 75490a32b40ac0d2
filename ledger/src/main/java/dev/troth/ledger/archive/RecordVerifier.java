package dev.troth.ledger.archive;

import dev.troth.ledger.disk.DiskFile;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Verifies the records of one file, and reads an intact record that consecutive blocks share only once. */
final class RecordVerifier {
    private final DiskFile file;
    private @Nullable RecordHeader lastHeader;
    private long readBytes;

    RecordVerifier(DiskFile file) {
        this.file = file;
    }

    /** A damaged record counts as one page. */
    long getReadBytes() {
        return readBytes;
    }

    /** Returns null unless an intact, readable record for {@code height} starts at {@code position}. */
    @Nullable
    RecordHeader verifyRecord(long position, long height) {
        if (lastHeader == null || lastHeader.position() != position || !lastHeader.containsHeight(height)) {
            try {
                lastHeader = Records.verify(file, position, height);
            } catch (UncheckedIOException ignored) {
                lastHeader = null;
            }
            readBytes += lastHeader == null ? Records.PAGE_SIZE : RecordHeader.SIZE + lastHeader.compressedSize();
        }
        return lastHeader;
    }
}
