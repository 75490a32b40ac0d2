package dev.troth.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troth.node.deployment.Cluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Covers the layers below the routes: HTTP versions, undecodable requests and TLS. */
@ExtendWith(SharedCluster.class)
class HttpProtocolTest {
    private final HttpTestClient client;

    HttpProtocolTest(Cluster cluster) throws IOException {
        client = HttpTestClient.connect(cluster, SharedCluster.HOME, 0, HttpClient.Version.HTTP_1_1);
    }

    @Test
    void servesHttp10WithoutAHostHeader() throws IOException {
        assertThat(sendRequest("GET /health/live HTTP/1.0"))
                .startsWith("HTTP/1.0 200 ")
                .endsWith("\r\n\r\nlive\n");
    }

    @Test
    void answersHealthChecksWithTheOptionsMethod() throws IOException {
        assertThat(sendRequest("OPTIONS /health/live HTTP/1.0")).startsWith("HTTP/1.0 200 ");
        // The replica is not ready during an election.
        assertThat(sendRequest("OPTIONS /health/ready HTTP/1.0"))
                .matches("(?s)HTTP/1.0 (200 .*\nready|503 .*\nnot ready)\n");
    }

    @Test
    void refusesToExportABundleOverHttp10() throws IOException {
        String response =
                sendRequest("GET /v1/rounds/org-01:any/bundle HTTP/1.0\r\nAuthorization: Bearer " + client.token());

        assertThat(response).startsWith("HTTP/1.0 400 ").contains("a bundle requires HTTP/1.1 or HTTP/2");
    }

    @Test
    void answersAnUndecodableRequestWithAnApiError() throws IOException {
        assertThat(sendRequest("GET /v1/effects?after=" + "a".repeat(5_000) + " HTTP/1.1"))
                .contains(" 414 ", "\"code\":\"TOO_LARGE\"", "exceeds 4096 bytes", "\"retryable\":false");
        assertThat(sendRequest("GET /v1/status HTTP/1.1\r\nCookie: " + "a".repeat(9_000)))
                .contains(" 431 ", "\"code\":\"TOO_LARGE\"", "exceed 8192 bytes");
        assertThat(sendRequest("GET /v1/status HTTP/1.1\r\nContent-Length: x"))
                .contains(" 400 ", "\"code\":\"INVALID_ARGUMENT\"");
    }

    @Test
    void reportsWhenTheCertificatesExpire() throws IOException {
        client.get("/v1/status").assertOk();
        var response = client.get("/metrics");

        var certificate =
                (X509Certificate) response.raw().sslSession().orElseThrow().getPeerCertificates()[0];
        double expectedSeconds = (double) certificate.getNotAfter().toInstant().getEpochSecond();
        assertThat(response.getText())
                .contains("troth_certificate_expiry_time_seconds{certificate=\"replica\"} " + expectedSeconds + "\n")
                .contains("troth_certificate_expiry_time_seconds{certificate=\"ca\"} ");
    }

    @Test
    void reportsTheSpaceOfTheDataVolume() {
        assertThat(client.get("/metrics").getText())
                .containsPattern("\ntroth_disk_free_bytes [1-9]")
                .containsPattern("\ntroth_disk_size_bytes [1-9]");
    }

    /** Returns all that the server sends before it closes the connection. */
    private String sendRequest(String head) throws IOException {
        URI url = URI.create(client.url());
        try (Socket socket = client.http().sslContext().getSocketFactory().createSocket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(120_000);
            socket.getOutputStream().write((head + "\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
