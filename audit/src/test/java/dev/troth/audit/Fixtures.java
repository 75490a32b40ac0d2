package dev.troth.audit;

import dev.troth.audit.history.HistoryIndexer;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that a release wrote and that every later one must verify and replay. */
public final class Fixtures {
    public static final Path DIRECTORY = Path.of("src/test/fixtures/rules-1");
    public static final Path FEDERATION_FILE = DIRECTORY.resolve("federation.json");
    public static final Path BUNDLE_FILE = DIRECTORY.resolve("evening-peak.bundle");
    public static final Path PLEDGE_FILE = DIRECTORY.resolve("pledge.json");
    static final Path CLOSING_DIRECTORY = DIRECTORY.resolveSibling("rules-1-closing");
    public static final Path CONTINGENCY_DIRECTORY = DIRECTORY.resolveSibling("rules-4-contingency");
    static final Path PARTICIPANT_BUNDLE_FILE = CONTINGENCY_DIRECTORY.resolve("covered.participant");
    public static final Path HISTORY_INDEX_FILE = CONTINGENCY_DIRECTORY.resolve("c.index");
    static final Path FORWARDING_DIRECTORY = DIRECTORY.resolveSibling("rules-5-forwarding");
    public static final Path VERSION_5_INDEX_FILE = DIRECTORY.resolveSibling("rules-5-contingency/c.index");

    private Fixtures() {}

    public static Federation readFederation() {
        return readFederation(DIRECTORY);
    }

    public static Path getArchiveDirectory(String organizationId) {
        return getArchiveDirectory(DIRECTORY, organizationId);
    }

    static Federation readFederation(Path directory) {
        return Json.readFile(directory.resolve(FEDERATION_FILE.getFileName()), Federation.newBuilder())
                .build();
    }

    static Path getArchiveDirectory(Path directory, String organizationId) {
        return directory.resolve("archives").resolve(organizationId);
    }

    static Path getBundleFile(Path directory, String roundId) {
        return directory.resolve(Identifiers.getName(roundId) + ".bundle");
    }

    /** Skips a directory that exists, because released fixtures never change. */
    static void writeMissingFixtures() throws IOException, VerificationException {
        if (Files.notExists(DIRECTORY)) {
            ScriptedFederation history = ScriptedFederation.run();
            writeHistory(DIRECTORY, history, ScriptedFederation.FINALIZED_ROUND);
            Files.writeString(
                    PLEDGE_FILE, Json.printPretty(ScriptedFederation.getPledgeResponse(history.b, "second")) + "\n");
        }
        if (Files.notExists(CLOSING_DIRECTORY)) {
            writeHistory(
                    CLOSING_DIRECTORY,
                    ClosingHistory.run(Rules.VERSION_1),
                    ClosingHistory.CAPPED_ROUND,
                    ClosingHistory.PARKED_ROUND);
        }
        writeMissingFixtures(Rules.VERSION_1, Rules.VERSION_2);
        writeMissingFixtures(Rules.VERSION_2, Rules.VERSION_3);
        writeMissingFixtures(Rules.VERSION_3, Rules.VERSION_4);
        writeMissingFixtures(Rules.VERSION_4, Rules.VERSION_5);
        writeMissingContingencies(Rules.VERSION_4);
        writeMissingContingencies(Rules.VERSION_5);
        if (Files.notExists(FORWARDING_DIRECTORY)) {
            ForwardingHistory history = ForwardingHistory.run();
            writeHistory(FORWARDING_DIRECTORY, history, ForwardingHistory.EXPIRING_ROUND);
            Files.write(
                    FORWARDING_DIRECTORY.resolve("forwarded.participant"),
                    history.b
                            .exportAsParticipant(ForwardingHistory.FORWARDED_ROUND)
                            .toByteArray());
        }
    }

    private static void writeMissingContingencies(Rules rules) throws IOException, VerificationException {
        Path directory = DIRECTORY.resolveSibling("rules-" + rules.getVersion() + "-contingency");
        if (Files.notExists(directory)) {
            ContingencyHistory history = ContingencyHistory.run(rules);
            writeHistory(directory, history, ContingencyHistory.COVERED_ROUND, ContingencyHistory.SILENT_ROUND);
            Files.write(
                    directory.resolve(PARTICIPANT_BUNDLE_FILE.getFileName()),
                    history.c
                            .exportAsParticipant(ContingencyHistory.COVERED_ROUND)
                            .toByteArray());
            HistoryIndexer.updateIndex(
                    directory.resolve(HISTORY_INDEX_FILE.getFileName()),
                    history.getFederation(),
                    history.c::readBlock,
                    history.c.getBlocks().size());
        }
    }

    private static void writeMissingFixtures(Rules previousRules, Rules rules) throws IOException {
        Path deliveryDirectory = DIRECTORY.resolveSibling("rules-" + rules.getVersion());
        Path closingDirectory = DIRECTORY.resolveSibling("rules-" + rules.getVersion() + "-closing");
        Path upgradeDirectory =
                DIRECTORY.resolveSibling("rules-" + previousRules.getVersion() + "-to-" + rules.getVersion());
        if (Files.notExists(deliveryDirectory)) {
            writeHistory(
                    deliveryDirectory,
                    DeliveryHistory.run(rules, _ -> {}),
                    DeliveryHistory.DECLINED_ROUND,
                    DeliveryHistory.STALE_ROUND,
                    "a:deferred",
                    "a:too-late",
                    "c:early");
        }
        if (Files.notExists(closingDirectory)) {
            writeHistory(
                    closingDirectory,
                    ClosingHistory.run(rules),
                    ClosingHistory.CAPPED_ROUND,
                    ClosingHistory.PARKED_ROUND);
        }
        if (Files.notExists(upgradeDirectory)) {
            writeHistory(
                    upgradeDirectory,
                    DeliveryHistory.runWithUpgrades(previousRules),
                    "a:deferred",
                    "a:expired",
                    "a:too-late",
                    "c:early");
        }
    }

    private static void writeHistory(Path directory, ScriptedHistory history, String... exportedRoundIds)
            throws IOException {
        for (ScriptedOrganization organization : history.getOrganizations()) {
            Path archiveDirectory = getArchiveDirectory(directory, organization.getId());
            try (BlockArchive archive = BlockArchive.open(new LocalDisk(archiveDirectory))) {
                for (ArchivedBlock block : organization.getBlocks()) {
                    archive.append(block);
                    archive.sync();
                }
            }
        }
        Files.writeString(
                directory.resolve(FEDERATION_FILE.getFileName()), Json.printPretty(history.getFederation()) + "\n");
        for (String roundId : exportedRoundIds) {
            Files.write(
                    getBundleFile(directory, roundId),
                    history.exportRound(roundId).toByteArray());
        }
    }
}
