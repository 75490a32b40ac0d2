package dev.troth.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.troth.ledger.Protobufs;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.ChainVerifier;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.BackupManifest;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.function.LongFunction;

/** Adds verified blocks to an index. An interrupted or failed update leaves a valid, shorter one. */
public final class HistoryIndexer {
    private static final int EVENTS_PER_TRANSACTION = 500_000;

    private HistoryIndexer() {}

    /** Creates the index in {@code file} or extends it, with the blocks up to {@code lastHeight}, which is at least 1. It calls {@code readBlock} from several threads. */
    public static IndexedLog updateIndex(
            Path file, Federation federation, LongFunction<ArchivedBlock> readBlock, long lastHeight)
            throws VerificationException, IOException {
        String organizationId = Protobufs.parse(
                        BlockHeader.parser(),
                        readBlock.apply(lastHeight).getCertificate().getHeader(),
                        "the last header")
                .getOrganizationId();
        if (!Files.exists(file)) {
            // The index holds prices.
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
        try (var database = new Database(file, /* readOnly= */ false)) {
            IndexedLog log;
            do {
                database.executeScript("BEGIN IMMEDIATE");
                log = appendBlocks(
                        database,
                        openLog(database, file, federation, organizationId),
                        federation,
                        readBlock,
                        lastHeight);
                log.write(database);
                database.executeScript("COMMIT");
            } while (log.manifest().getHeight() < lastHeight);
            return log;
        } catch (CorruptBlockException e) {
            throw new VerificationException("cannot index the archive: " + e.getMessage(), e);
        }
    }

    private static IndexedLog openLog(Database database, Path file, Federation federation, String organizationId)
            throws IOException {
        IndexedLog log = IndexedLog.read(database, file);
        if (log == null) {
            try (InputStream schema = requireNonNull(HistoryIndexer.class.getResourceAsStream("schema.sql"))) {
                database.executeScript(new String(schema.readAllBytes(), UTF_8));
            }
            return new IndexedLog(
                    BackupManifest.newBuilder()
                            .setFederationId(federation.getId())
                            .setOrganizationId(organizationId)
                            .build(),
                    Hashes.ZERO,
                    0,
                    IndexedLog.FIRST_FORMAT_VERSION);
        }
        BackupManifest manifest = log.manifest();
        if (!manifest.getFederationId().equals(federation.getId())
                || !manifest.getOrganizationId().equals(organizationId)) {
            throw InputErrors.create("%s is an index of %s in federation %s, not of %s in %s"
                    .formatted(
                            file,
                            manifest.getOrganizationId(),
                            manifest.getFederationId(),
                            organizationId,
                            federation.getId()));
        }
        return log;
    }

    /** Indexes the blocks of one transaction. */
    private static IndexedLog appendBlocks(
            Database database,
            IndexedLog log,
            Federation federation,
            LongFunction<ArchivedBlock> readBlock,
            long lastHeight)
            throws VerificationException {
        BackupManifest manifest = log.manifest();
        log.requirePrefixOf(readBlock, lastHeight);
        var chain = new ChainVerifier(
                federation,
                manifest.getOrganizationId(),
                manifest.getKeyHistoryList(),
                manifest.getHeight(),
                log.headerHash());
        var indexer = new EventIndexer(database, new PledgeRows(database), manifest.getOrganizationId());
        long timeMillis = log.timeMillis();
        long formatVersion = log.formatVersion();
        try (var blocks = new VerifiedBlockReader(chain, readBlock, lastHeight)) {
            for (long eventCount = 0; chain.getHeight() < lastHeight && eventCount < EVENTS_PER_TRANSACTION; ) {
                VerifiedBlockReader.VerifiedBlock block = blocks.readNextBlock();
                timeMillis = block.header().getTimeMillis();
                formatVersion = IndexedLog.getFormatVersion(block.header());
                block.contents().events().forEach(indexer::applyEvent);
                for (String key : block.contents().keys()) {
                    database.execute("INSERT INTO block_keys VALUES (?, ?)", key, chain.getHeight());
                }
                eventCount += block.contents().events().size();
            }
        }
        indexer.pledges().flush();
        return new IndexedLog(
                manifest.toBuilder()
                        .clearKeyHistory()
                        .addAllKeyHistory(chain.getEpochEnds())
                        .setHeight(chain.getHeight())
                        .build(),
                chain.getHeaderHash(),
                timeMillis,
                formatVersion);
    }
}
