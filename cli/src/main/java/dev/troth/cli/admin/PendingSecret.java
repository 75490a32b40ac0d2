package dev.troth.cli.admin;

import com.google.protobuf.ByteString;
import dev.troth.cli.common.FederationOptions;
import dev.troth.cli.common.TimeOptions;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.protocol.TokenSecrets;
import dev.troth.protocol.json.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The secret of a new token, in a private file from before the request until it has been printed. The organization
 * stores only its hash, so a repeated command could not get it otherwise. The file's further lines have the text of
 * {@code --expires} and its resolved time, because a relative expiry must not move in a repeat.
 */
final class PendingSecret {
    private final Path file;
    private final boolean isRepeat;
    private final String secret;
    private final Map<String, String> expiryTimeByText = new TreeMap<>();

    /** Takes the secret of an unfinished command for {@code tokenId}, or generates one. */
    PendingSecret(FederationOptions options, String tokenId) {
        file = options.getStateDirectory()
                .resolve("pending-tokens")
                .resolve(Hashes.toHex(Hashes.sha256(
                        ByteString.copyFromUtf8(options.readFederation().getId() + ":" + tokenId))));
        isRepeat = Files.exists(file);
        List<String> lines = isRepeat ? ConfigFiles.read(file).lines().toList() : List.of();
        secret = lines.isEmpty() ? TokenSecrets.generate() : lines.getFirst();
        for (int index = 2; index < lines.size(); index += 2) {
            expiryTimeByText.put(lines.get(index - 1), lines.get(index));
        }
    }

    /** Returns the time to which an unfinished command has resolved {@code text}, unless that time has passed. */
    long resolveExpiryMillis(String text, TimeOptions times) {
        long expiryMillis = times.resolveMillis("--expires", text);
        String storedTime = expiryTimeByText.get(text);
        if (text.startsWith("+") && storedTime != null) {
            long storedMillis = Times.parseTime(file.toString(), storedTime);
            expiryMillis = times.isPast(storedMillis) ? expiryMillis : storedMillis;
        }
        expiryTimeByText.put(text, Times.formatTime(expiryMillis));
        return expiryMillis;
    }

    String getSecret() {
        return secret;
    }

    /** Returns whether an earlier command may have registered the secret. */
    boolean isRepeat() {
        return isRepeat;
    }

    void writeFile() {
        var content = new StringBuilder(secret + "\n");
        expiryTimeByText.forEach((text, time) -> content.append(text + "\n" + time + "\n"));
        ConfigFiles.writePrivate(file, content.toString());
    }

    void deleteFile() throws IOException {
        if (Files.exists(file)) {
            Files.deleteIfExists(file);
        }
    }
}
