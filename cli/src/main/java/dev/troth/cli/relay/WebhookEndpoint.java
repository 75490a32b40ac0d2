package dev.troth.cli.relay;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.Longs;
import dev.troth.protocol.json.InputErrors;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Posts one signed message at a time, and repeats it until the endpoint accepts it. It follows no redirect. */
final class WebhookEndpoint {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);

    /** A notice that waits behind a message is urgent, so the delay stays far below the usual ones of webhooks. */
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

    private static final long MAX_RETRY_AFTER_SECONDS = 60;
    private static final int GONE = 410;
    private static final int CONTENT_TOO_LARGE = 413;

    private final HttpClient client;
    private final URI url;
    private final WebhookSigner signer;
    private final Consumer<String> warningListener;

    WebhookEndpoint(HttpClient client, URI url, WebhookSigner signer, Consumer<String> warningListener) {
        requireSecureUrl(url);
        this.client = client;
        this.url = url;
        this.signer = signer;
        this.warningListener = warningListener;
    }

    /** Returns true once the endpoint has accepted {@code body}, or false if it is too large and {@code isDivisible}. */
    boolean postMessage(String body, boolean isDivisible) throws IOException, InterruptedException {
        String messageId = "msg_" + Hashing.sha256().hashString(body, StandardCharsets.UTF_8);
        String lastFailure = "";
        for (Duration backoff = MIN_RETRY_DELAY; ; backoff = getNextBackoff(backoff)) {
            String failure;
            Duration delay = backoff;
            try {
                HttpResponse<Void> response = sendRequest(messageId, body);
                int status = response.statusCode();
                if (status / 100 == 2) {
                    if (!lastFailure.isEmpty()) {
                        warningListener.accept("the endpoint accepts messages again");
                    }
                    return true;
                } else if (status == CONTENT_TOO_LARGE && isDivisible) {
                    return false;
                } else if (status == GONE) {
                    throw new IOException("the endpoint answered 410, so it accepts no more messages");
                }
                failure = "status=" + status + (status / 100 == 3 ? ", a redirect, which is not followed" : "");
                delay = getRetryAfter(response, backoff);
            } catch (ExecutionException exception) {
                failure = Throwables.getRootCause(exception).toString();
            } catch (TimeoutException _) {
                failure = "no answer within " + REQUEST_TIMEOUT.toSeconds() + " s";
            }
            if (!failure.equals(lastFailure)) {
                warningListener.accept("posting to host=" + url.getHost() + " failed, and is repeated: " + failure);
            }
            lastFailure = failure;
            Thread.sleep(delay);
        }
    }

    private HttpResponse<Void> sendRequest(String messageId, String body)
            throws ExecutionException, InterruptedException, TimeoutException {
        long epochSeconds = Instant.now().getEpochSecond();
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("content-type", "application/json")
                .header("webhook-id", messageId)
                .header("webhook-timestamp", Long.toString(epochSeconds))
                .header("webhook-signature", signer.signRequest(messageId, epochSeconds, body))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        CompletableFuture<HttpResponse<Void>> response =
                client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            return response.get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            response.cancel(true);
        }
    }

    private static Duration getNextBackoff(Duration backoff) {
        return Duration.ofMillis(Math.min(2 * backoff.toMillis(), MAX_RETRY_DELAY.toMillis()));
    }

    private static Duration getRetryAfter(HttpResponse<Void> response, Duration backoff) {
        return response.headers()
                .firstValue("retry-after")
                .map(Longs::tryParse)
                .filter(seconds -> seconds > 0)
                .map(seconds -> Duration.ofSeconds(Math.min(seconds, MAX_RETRY_AFTER_SECONDS)))
                .orElse(backoff);
    }

    /** The URL may contain a credential, so no error quotes it. */
    private static void requireSecureUrl(URI url) {
        String host = url.getHost();
        if (host == null) {
            throw InputErrors.create("--endpoint has no host; expected a URL such as https://example.com/troth");
        } else if (url.getUserInfo() != null) {
            throw InputErrors.create(
                    "--endpoint has a user name, which would not be sent; check the signature instead");
        }
        boolean isLoopback = host.equals("localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
        if (!"https".equalsIgnoreCase(url.getScheme()) && !("http".equalsIgnoreCase(url.getScheme()) && isLoopback)) {
            throw InputErrors.create("--endpoint must use https, or http with a loopback address");
        }
    }
}
