package dev.troth.node.deployment;

import dev.troth.proto.ApiError;
import dev.troth.proto.ReplicaStatus;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads the status of individual replicas over HTTPS. */
final class StatusClient implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final int HTTP_OK = 200;

    private final HttpClient client;

    StatusClient(Path caFile) {
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(createSslContext(caFile))
                .build();
    }

    /** Never fails: a replica that gives no status is reported as not ready, with the cause as its wait reason. */
    CompletableFuture<ReplicaStatus> fetchStatus(ClusterReplica replica, String token) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(replica.getUrl() + "/v1/status"))
                .header("Authorization", "Bearer " + token)
                .timeout(REQUEST_TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .thenApply(response -> response.statusCode() == HTTP_OK
                        ? Json.parse(response.body(), ReplicaStatus.newBuilder())
                                .build()
                        : createDownStatus(
                                replica,
                                Json.parse(response.body(), ApiError.newBuilder())
                                        .getMessage()))
                .exceptionally(error -> createDownStatus(
                        replica, "no answer: " + (error instanceof CompletionException ? error.getCause() : error)));
    }

    private static ReplicaStatus createDownStatus(ClusterReplica replica, String reason) {
        return ClusterMonitor.createDownStatus(replica.getOrganizationId(), replica.getId(), reason);
    }

    private static SSLContext createSslContext(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
            }
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new DeploymentException("cannot load the CA certificates in " + caFile, e);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
