package dev.troth.audit;

import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.Disk;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Files that this release wrote and that every later one must verify and replay. */
public final class Fixtures {
    public static final Path DIRECTORY = Path.of("src/test/fixtures/rules-1");
    public static final Path FEDERATION_FILE = DIRECTORY.resolve("federation.json");
    public static final Path BUNDLE_FILE = DIRECTORY.resolve("evening-peak.bundle");
    public static final Path PLEDGE_FILE = DIRECTORY.resolve("pledge.json");

    private Fixtures() {}

    public static Federation readFederation() {
        return Json.readFile(FEDERATION_FILE, Federation.newBuilder()).build();
    }

    public static Path getArchiveDirectory(String organizationId) {
        return DIRECTORY.resolve("archives").resolve(organizationId);
    }

    static void regenerate() throws IOException {
        ScriptedFederation history = ScriptedFederation.run();
        for (ScriptedOrganization organization : history.getOrganizations()) {
            Disk disk = new LocalDisk(getArchiveDirectory(organization.getId()));
            disk.listFiles().forEach(disk::delete);
            try (BlockArchive archive = BlockArchive.open(disk)) {
                for (ArchivedBlock block : organization.getBlocks()) {
                    archive.append(block);
                    archive.sync();
                }
            }
        }
        Files.writeString(FEDERATION_FILE, Json.printPretty(history.getFederation()) + "\n");
        Files.writeString(
                PLEDGE_FILE, Json.printPretty(ScriptedFederation.getPledgeResponse(history.b, "second")) + "\n");
        Files.write(
                BUNDLE_FILE,
                history.exportRound(ScriptedFederation.FINALIZED_ROUND).toByteArray());
    }
}
