package dev.troth.node.deployment;

import dev.troth.ledger.key.SigningKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's signing keys. A running replica reads them again, so no content of the directory may stop it. */
final class SigningKeyDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SigningKeyDirectory.class);

    private final Path path;
    private List<SigningKey> keys = List.of();
    private List<String> failures = List.of();

    SigningKeyDirectory(Path path) {
        this.path = path;
    }

    /** Skips a file that is not a private key. Returns the previous keys if the directory cannot be listed. */
    synchronized List<SigningKey> readKeys() {
        List<String> newFailures = new ArrayList<>();
        try (Stream<Path> files = Files.list(path)) {
            List<SigningKey> newKeys = new ArrayList<>();
            for (Path file :
                    files.filter(entry -> entry.toString().endsWith(".pem")).toList()) {
                try {
                    newKeys.add(ReplicaFiles.parseFile(file, () -> SigningKey.fromPem(ConfigFiles.read(file))));
                } catch (DeploymentException e) {
                    newFailures.add(String.valueOf(e.getMessage()));
                }
            }
            keys = List.copyOf(newKeys);
        } catch (IOException | UncheckedIOException e) {
            newFailures.add("cannot list signing_key_directory=" + path + ": " + e);
        }
        if (!newFailures.equals(failures)) {
            newFailures.forEach(failure -> LOGGER.warn("Cannot read a signing key: {}", failure));
            failures = newFailures;
        }
        return keys;
    }

    /** The file gets the owner and the mode of an existing key, so that the replica can read it whoever calls this. */
    void writeKey(String name, SigningKey key) {
        Path file = path.resolve(name + ".pem");
        Path template = ConfigFiles.createAndListDirectory(path).stream()
                .filter(existing -> existing.endsWith(".pem"))
                .sorted()
                .map(path::resolve)
                .findFirst()
                .orElse(file);
        ConfigFiles.writePrivateLike(file, key.toPem(), template);
    }

    /** Returns at least one key, or throws if any file is unusable. */
    synchronized List<SigningKey> requireAllKeys() {
        var _ = requireKey();
        if (!failures.isEmpty()) {
            throw new DeploymentException(String.join("; ", failures));
        }
        return keys;
    }

    /** Returns one of the keys, or throws with the reason that each file is unusable. */
    synchronized SigningKey requireKey() {
        return readKeys().stream()
                .findFirst()
                .orElseThrow(() -> new DeploymentException(
                        failures.isEmpty()
                                ? "signing_key_directory=" + path + " has no .pem file"
                                : String.join("; ", failures)));
    }
}
