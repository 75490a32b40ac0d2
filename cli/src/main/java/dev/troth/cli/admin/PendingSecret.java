package dev.troth.cli.admin;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.FederationOptions;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.protocol.TokenSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The secret of a new token, in a private file from before the request until it has been printed. The organization
 * stores only its hash, so a repeated command could not get it otherwise.
 */
final class PendingSecret {
    private final Path file;
    private final boolean isRepeat;
    private final String secret;

    /** Takes the secret of an unfinished command for {@code tokenId}, or generates one. */
    PendingSecret(FederationOptions options, String tokenId) {
        file = getStateDirectory(options)
                .resolve("pending-tokens")
                .resolve(Hashes.toHex(Hashes.sha256(
                        ByteString.copyFromUtf8(options.readFederation().getId() + ":" + tokenId))));
        isRepeat = Files.exists(file);
        secret = isRepeat ? ConfigFiles.read(file).strip() : TokenSecrets.generate();
    }

    String getSecret() {
        return secret;
    }

    /** Returns whether an earlier command may have registered the secret. */
    boolean isRepeat() {
        return isRepeat;
    }

    void writeFile() {
        ConfigFiles.writePrivate(file, secret + "\n");
    }

    void deleteFile() throws IOException {
        if (Files.exists(file)) {
            Files.deleteIfExists(file);
        }
    }

    private static Path getStateDirectory(FederationOptions options) {
        Cluster cluster = options.openCluster();
        if (cluster != null) {
            return cluster.getDirectory();
        }
        return resolveUserStateDirectory(System.getenv());
    }

    /** The JVM's {@code user.home} comes from the passwd entry, which for a service account may name no directory. */
    static Path resolveUserStateDirectory(Map<String, String> environment) {
        String stateHome = environment.getOrDefault("XDG_STATE_HOME", "");
        String home = environment.getOrDefault("HOME", "");
        return stateHome.isEmpty()
                ? Path.of(home.isEmpty() ? System.getProperty("user.home") : home, ".local", "state", "troth")
                : Path.of(stateHome, "troth");
    }
}
