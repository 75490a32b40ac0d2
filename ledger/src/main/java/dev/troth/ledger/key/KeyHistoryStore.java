package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * The ends of one organization's key epochs that the clients on this host have verified, so that no later process accepts an
 * earlier epoch. Each has its own file, so concurrent processes need no lock. The Python client uses the same files.
 */
public final class KeyHistoryStore {
    private static final System.Logger LOGGER = System.getLogger(KeyHistoryStore.class.getName());

    private final Path directory;

    /** {@code federation} must list {@code organizationId}. */
    public KeyHistoryStore(Path stateDirectory, Federation federation, String organizationId) {
        // The keys separate federations that have the same id.
        ByteString identity = ByteString.copyFromUtf8(federation.getId() + "\0" + organizationId + "\0");
        for (Member member : Objects.requireNonNull(KeySets.findInitialKeySet(federation, organizationId))
                .getMembersList()) {
            identity = identity.concat(member.getPublicKey());
        }
        directory = stateDirectory.resolve("key-history").resolve(Hashes.toHex(Hashes.sha256(identity)));
    }

    /** The JVM's {@code user.home} comes from the passwd entry, which for a service account may name no directory. */
    public static Path resolveUserStateDirectory(Map<String, String> environment) {
        String stateHome = environment.getOrDefault("XDG_STATE_HOME", "");
        String home = environment.getOrDefault("HOME", "");
        return stateHome.isEmpty()
                ? Path.of(home.isEmpty() ? System.getProperty("user.home") : home, ".local", "state", "troth")
                : Path.of(stateHome, "troth");
    }

    Path getDirectory() {
        return directory;
    }

    /** Appends the stored epochs that follow {@code history}, up to the first that is missing or does not verify. */
    KeyHistory extendHistory(KeyHistory history) {
        KeyHistory extended = history;
        while (true) {
            Path file = getFile(extended.getLatestKeySet().getEpoch());
            if (!Files.exists(file)) {
                return extended;
            }
            try {
                extended = extended.append(
                        Json.readFile(file, Certificate.newBuilder()).build());
            } catch (ApiException | VerificationException e) {
                LOGGER.log(System.Logger.Level.WARNING, "Ignoring {0}: {1}", file, e.getMessage());
                return extended;
            }
        }
    }

    /** A failure is only logged, because a client must work on a read-only file system. */
    void writeEpochEnd(long epoch, Certificate epochEnd) {
        Path temporaryFile = directory.resolve(UUID.randomUUID() + ".tmp");
        try {
            Files.createDirectories(directory);
            try {
                Files.write(
                        temporaryFile,
                        Json.printUtf8(epochEnd),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.SYNC);
                Files.move(temporaryFile, getFile(epoch), StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException e) {
            LOGGER.log(
                    System.Logger.Level.WARNING,
                    "Cannot write {0}, so the next process will not know that this key epoch has ended: {1}",
                    getFile(epoch),
                    e.toString());
        }
    }

    private Path getFile(long epoch) {
        return directory.resolve(epoch + ".json");
    }
}
