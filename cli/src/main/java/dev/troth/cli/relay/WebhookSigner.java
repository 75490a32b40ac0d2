package dev.troth.cli.relay;

import com.google.common.base.CharMatcher;
import com.standardwebhooks.Webhook;
import com.standardwebhooks.exceptions.EmptyWebhookSecretException;
import com.standardwebhooks.exceptions.WebhookSigningException;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.protocol.json.InputErrors;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;

/** Signs a request by the Standard Webhooks specification, once with each secret. */
final class WebhookSigner {
    private static final String SECRET_PREFIX = "whsec_";
    private static final int MIN_SECRET_BYTES = 24;
    private static final int MAX_SECRET_BYTES = 64;

    /** Editors on Windows begin a file with a byte order mark. */
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

    private final List<Webhook> keys = new ArrayList<>();

    /** {@code secretFile} has one secret a line. No error quotes a secret. */
    WebhookSigner(Path secretFile) {
        int lineNumber = 0;
        for (String line : ConfigFiles.read(secretFile).lines().toList()) {
            lineNumber++;
            String secret = PADDING.trimFrom(line);
            if (!secret.isEmpty()) {
                keys.add(parseSecret(secret, secretFile + ":" + lineNumber));
            }
        }
        if (keys.isEmpty()) {
            throw InputErrors.create("--secret-file " + secretFile + " has no secret");
        }
    }

    /** Returns the value of the header {@code webhook-signature}. */
    String signRequest(String messageId, long epochSeconds, String body) {
        StringJoiner signatures = new StringJoiner(" ");
        try {
            for (Webhook key : keys) {
                signatures.add(key.sign(messageId, epochSeconds, body));
            }
        } catch (WebhookSigningException exception) {
            throw new IllegalStateException("HMAC-SHA256 is unavailable", exception);
        }
        return signatures.toString();
    }

    private static Webhook parseSecret(String secret, String location) {
        String expected = location + ": expected " + SECRET_PREFIX + " and the base64 of " + MIN_SECRET_BYTES + " to "
                + MAX_SECRET_BYTES + " random bytes";
        if (!secret.startsWith(SECRET_PREFIX)) {
            throw InputErrors.create(expected + ", but the prefix is missing");
        }
        try {
            byte[] key = Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length()));
            if (key.length < MIN_SECRET_BYTES || key.length > MAX_SECRET_BYTES) {
                throw InputErrors.create(expected + ", but it has " + key.length);
            }
            return new Webhook(key);
        } catch (IllegalArgumentException | EmptyWebhookSecretException _) {
            throw InputErrors.create(expected + ", but the rest is not base64");
        }
    }
}
