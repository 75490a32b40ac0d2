package dev.troth.node;

import dev.troth.ledger.key.SigningKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads a replica's {@code signing_key_directory}. */
public final class SigningKeyFiles {
    private SigningKeyFiles() {}

    public static List<SigningKey> readAll(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            List<SigningKey> keys = new ArrayList<>();
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".pem")).toList()) {
                keys.add(SigningKey.fromPem(Files.readString(file)));
            }
            return keys;
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read signing_key_directory=" + directory, exception);
        }
    }
}
