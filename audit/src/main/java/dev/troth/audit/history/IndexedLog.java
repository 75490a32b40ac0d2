package dev.troth.audit.history;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.nio.file.Path;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** How far an index reaches: the last block that it has, and what is needed to verify the next one. */
public record IndexedLog(BackupManifest manifest, ByteString headerHash, long timeMillis) {
    private static final int FORMAT_VERSION = 1;

    /** Returns null if the database is empty. */
    static @Nullable IndexedLog read(Database database, Path file) {
        if (database.queryLong("SELECT count(*) FROM sqlite_schema") == 0) {
            return null;
        }
        if (database.queryLong("PRAGMA user_version") != FORMAT_VERSION) {
            throw InputErrors.create(file + " is not a history index of format " + FORMAT_VERSION);
        }
        return database.query("SELECT manifest, header_hash, time_millis FROM log", rows -> {
            rows.next();
            return new IndexedLog(
                    BackupManifest.parseFrom(rows.getBytes(1)), ByteString.copyFrom(rows.getBytes(2)), rows.getLong(3));
        });
    }

    void write(Database database) {
        database.execute(
                "REPLACE INTO log (rowid, manifest, header_hash, time_millis) VALUES (1, ?, ?, ?)",
                manifest.toByteArray(),
                headerHash.toByteArray(),
                timeMillis);
    }

    /** Throws unless the archive has the index's last block, and so all of its blocks. */
    public void requirePrefixOf(LongFunction<ArchivedBlock> readBlock, long lastHeight) throws VerificationException {
        long height = manifest.getHeight();
        if (height > lastHeight) {
            // The index keeps only its last header, so a shorter archive cannot be compared with it.
            throw new IllegalArgumentException("the index is ahead of the archive, which ends at height=" + lastHeight
                    + ": " + describe() + "; nothing has changed, use an archive that reaches that height");
        }
        if (height > 0
                && !headerHash.equals(Hashes.hashHeader(
                        readBlock.apply(height).getCertificate().getHeader()))) {
            throw new VerificationException("the archive has another block at height=" + height + " than the index of "
                    + manifest.getOrganizationId());
        }
    }

    public String describe() {
        return "the index has the log of %s up to height %s, at %s"
                .formatted(manifest.getOrganizationId(), manifest.getHeight(), Times.formatTime(timeMillis));
    }
}
