package dev.troth.ledger.archive;

import com.google.common.base.Suppliers;
import dev.troth.ledger.disk.DiskFile;
import dev.troth.proto.ArchivedBlock;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Verifies the records of one file, and reads an intact record that consecutive blocks share only once. */
final class RecordVerifier {
    private final DiskFile file;
    private @Nullable RecordHeader lastHeader;
    private byte @Nullable [] lastPayload;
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
                RecordHeader header = Records.findHeader(file, position, height);
                lastPayload = header == null ? null : Records.readPayload(file, header);
                lastHeader = lastPayload == null ? null : header;
            } catch (UncheckedIOException ignored) {
                lastHeader = null;
            }
            readBytes += lastHeader == null ? Records.PAGE_SIZE : RecordHeader.SIZE + lastHeader.compressedSize();
        }
        return lastHeader;
    }

    /** Returns a decoder of the block at {@code height}, for which the last {@link #verifyRecord} has succeeded. It performs no I/O. */
    Supplier<@Nullable ArchivedBlock> createDecoder(long height) {
        RecordHeader header = Objects.requireNonNull(lastHeader);
        byte[] payload = Objects.requireNonNull(lastPayload);
        return Suppliers.memoize(() -> Records.decodeBlock(header, payload, height));
    }
}
