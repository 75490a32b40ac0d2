package dev.troth.audit.history;

import com.google.protobuf.ByteString;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Times;
import java.nio.file.Path;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How far an index reaches: the last block that it has, and what is needed to verify the next one.
 *
 * @param formatVersion from rules version 5, that of the last block, so that a release that lacks it refuses the index
 */
public record IndexedLog(BackupManifest manifest, ByteString headerHash, long timeMillis, long formatVersion) {
    static final int FIRST_FORMAT_VERSION = 1;

    /** Throws if this release lacks the rules of {@code header}. */
    static int getFormatVersion(BlockHeader header) {
        Rules rules = Rules.decode(header.getRulesVersion(), "the block at height=" + header.getHeight());
        return rules.includes(Rules.VERSION_5) ? rules.getVersion() : FIRST_FORMAT_VERSION;
    }

    /** Returns null if the database is empty. */
    static @Nullable IndexedLog read(Database database, Path file) {
        if (database.queryLong("SELECT count(*) FROM sqlite_schema") == 0) {
            return null;
        }
        long formatVersion = database.queryLong("PRAGMA user_version");
        if (formatVersion < FIRST_FORMAT_VERSION || formatVersion > Rules.NEWEST.getVersion()) {
            throw InputErrors.create("%s is not a history index of a format from %d to %d"
                    .formatted(file, FIRST_FORMAT_VERSION, Rules.NEWEST.getVersion()));
        }
        return database.query("SELECT manifest, header_hash, time_millis FROM log", rows -> {
            rows.next();
            return new IndexedLog(
                    BackupManifest.parseFrom(rows.getBytes(1)),
                    ByteString.copyFrom(rows.getBytes(2)),
                    rows.getLong(3),
                    formatVersion);
        });
    }

    void write(Database database) {
        database.execute(
                "REPLACE INTO log (rowid, manifest, header_hash, time_millis) VALUES (1, ?, ?, ?)",
                manifest.toByteArray(),
                headerHash.toByteArray(),
                timeMillis);
        database.executeScript("PRAGMA user_version = " + formatVersion);
    }

    /** Throws unless the archive has the index's last block, and so all of its blocks, and the writer knew that block's rules. */
    public void requirePrefixOf(LongFunction<ArchivedBlock> readBlock, long lastHeight) throws VerificationException {
        long height = manifest.getHeight();
        if (height > lastHeight) {
            // The index keeps only its last header, so a shorter archive cannot be compared with it.
            throw new IllegalArgumentException("the index is ahead of the archive, which ends at height=" + lastHeight
                    + ": " + describe() + "; nothing has changed, use an archive that reaches that height");
        }
        if (height == 0) {
            return;
        }
        Certificate certificate = readBlock.apply(height).getCertificate();
        if (!headerHash.equals(Hashes.hashHeader(certificate.getHeader()))) {
            throw new VerificationException("the archive has another block at height=" + height + " than the index of "
                    + manifest.getOrganizationId());
        }
        int requiredVersion = getFormatVersion(Certificates.getTrustedHeader(certificate));
        if (formatVersion < requiredVersion) {
            throw new IllegalArgumentException("the index is incomplete, because an earlier release has added blocks of"
                    + " rules version " + requiredVersion + "; delete it, and run `troth history update` again");
        }
    }

    public String describe() {
        return "the index has the log of %s up to height %s, at %s"
                .formatted(manifest.getOrganizationId(), manifest.getHeight(), Times.formatTime(timeMillis));
    }
}
