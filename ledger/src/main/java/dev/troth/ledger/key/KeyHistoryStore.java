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
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The ends of one organization's key epochs that the clients on this host have verified, so that no later process accepts an
 * earlier epoch. Each has its own file, so concurrent processes need no lock. The Python client uses the same files.
 */
public final class KeyHistoryStore {
    private static final System.Logger LOGGER = System.getLogger(KeyHistoryStore.class.getName());

    private final Path parentDirectory;
    private final Path directory;

    // Guarded by this.
    private final NavigableMap<Long, Certificate> unwrittenEpochEnds = new TreeMap<>();
    private boolean wasWritable;

    /** {@code federation} must list {@code organizationId}. */
    public KeyHistoryStore(Path stateDirectory, Federation federation, String organizationId) {
        // The keys separate federations that have the same id.
        ByteString identity = ByteString.copyFromUtf8(federation.getId() + "\0" + organizationId + "\0");
        for (Member member : Objects.requireNonNull(KeySets.findInitialKeySet(federation, organizationId))
                .getMembersList()) {
            identity = identity.concat(member.getPublicKey());
        }
        parentDirectory = stateDirectory.resolve("key-history");
        directory = parentDirectory.resolve(Hashes.toHex(Hashes.sha256(identity)));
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

    /** After a failure, {@link #retryWrites} repeats it. */
    synchronized void writeEpochEnd(long epoch, Certificate epochEnd) {
        unwrittenEpochEnds.put(epoch, epochEnd);
        String failure = retryWrites();
        if (!failure.isEmpty()) {
            LOGGER.log(System.Logger.Level.WARNING, failure);
        }
    }

    /** Returns why a verified epoch end is still not stored, or an empty string. */
    public synchronized String retryWrites() {
        try {
            while (!unwrittenEpochEnds.isEmpty()) {
                long epoch = unwrittenEpochEnds.firstKey();
                writeFile(getFile(epoch), unwrittenEpochEnds.firstEntry().getValue());
                unwrittenEpochEnds.remove(epoch);
            }
            return "";
        } catch (IOException e) {
            return describeFailure(e);
        }
    }

    /** As {@link #retryWrites}, and it also reports a directory that could not take the next epoch end. */
    public synchronized String checkWritable() {
        if (!wasWritable) {
            try {
                Path existing = Files.exists(directory) ? directory : Files.createDirectories(parentDirectory);
                existing.getFileSystem().provider().checkAccess(existing, AccessMode.WRITE);
                wasWritable = true;
            } catch (IOException e) {
                return describeFailure(e);
            }
        }
        return retryWrites();
    }

    private String describeFailure(IOException cause) {
        return "cannot store the key history in " + directory
                + ", so a later process could send its token to a removed replica (" + cause + ")";
    }

    private void writeFile(Path file, Certificate epochEnd) throws IOException {
        Path temporaryFile = directory.resolve(UUID.randomUUID() + ".tmp");
        Files.createDirectories(directory);
        try {
            Files.write(
                    temporaryFile, Json.printUtf8(epochEnd), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private Path getFile(long epoch) {
        return directory.resolve(epoch + ".json");
    }
}
