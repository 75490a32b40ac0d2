package dev.troth.node.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.node.tls.CertificateAuthority;
import dev.troth.node.tls.TlsIdentity;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The server listens at 127.0.0.1 only, and its certificate names a.north.test. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpsSenderTest {
    private final CertificateAuthority authority = CertificateAuthority.create("north");
    private final Vertx vertx = Vertx.vertx();
    private int port;

    @BeforeEach
    void startServer() {
        TlsIdentity identity = authority.issue("replica-1", List.of("a.north.test"));
        var keys = new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(identity.certificatePem()))
                .setKeyValue(Buffer.buffer(identity.privateKeyPem()));
        port = vertx.createHttpServer(new HttpServerOptions().setSsl(true).setKeyCertOptions(keys))
                .requestHandler(request -> {
                    if (request.path().equals("/unfinished")) {
                        request.response().setChunked(true).write("{");
                    } else {
                        request.response().end();
                    }
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
    }

    @AfterEach
    void stopServer() {
        vertx.close().await();
    }

    @Test
    void reachesTheLastAddressIfOneRefusesAndOneIsSilent() throws IOException {
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.3"))) {
            assertThat(fetchStatusCode("a.north.test", "127.0.0.2", "127.0.0.3", "127.0.0.1"))
                    .isEqualTo(200);
        }
    }

    @Test
    void checksTheHostNameOfAHostWithOneOrSeveralAddresses() {
        assertThatThrownBy(() -> fetchStatusCode("localhost", "127.0.0.1")).hasMessageContaining("subject alternative");
        assertThatThrownBy(() -> fetchStatusCode("b.north.test", "127.0.0.1", "127.0.0.1"))
                .hasMessageContaining("subject alternative");
    }

    @Test
    void reportsACertificateErrorAlthoughAnotherAddressRefuses() {
        assertThatThrownBy(() -> fetchStatusCode("b.north.test", "127.0.0.2", "127.0.0.1"))
                .hasMessageContaining("subject alternative");
    }

    @Test
    void reportsTheRefusalIfEveryAddressRefuses() {
        assertThatThrownBy(() -> fetchStatusCode("a.north.test", "127.0.0.2", "127.0.0.3"))
                .hasCauseInstanceOf(ConnectException.class);
    }

    @Test
    void timesOutWithinTheBodyOfAResponse() {
        assertThat(fetchStatusCode("a.north.test", "127.0.0.1", "127.0.0.1")).isEqualTo(200);

        assertThatThrownBy(() ->
                        fetchStatusCode("a.north.test", "/unfinished", Duration.ofSeconds(2), "127.0.0.1", "127.0.0.1"))
                .hasCauseInstanceOf(HttpTimeoutException.class);
    }

    private int fetchStatusCode(String host, String... addresses) {
        return fetchStatusCode(host, "/", Duration.ofMinutes(1), addresses);
    }

    private int fetchStatusCode(String host, String path, Duration timeout, String... addresses) {
        try (var sender = new HttpsSender(
                authority.getCertificatePem(),
                Set.of(),
                _ -> Stream.of(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new))) {
            URI url = URI.create("https://" + host + ":" + port + path);
            return sender.sendRequest(
                            HttpRequest.newBuilder(url).timeout(timeout).build())
                    .join()
                    .statusCode();
        }
    }
}
