package dev.troth.cli.relay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.ToIntFunction;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLContext;

/** An HTTPS endpoint on loopback that records every request. */
public final class RecordingEndpoint implements AutoCloseable {
    /** As a status, it closes the connection without an answer. */
    static final int NO_ANSWER = 0;

    public record Request(Headers headers, String body, JsonNode json) {
        /** Computes the signature without the library that the relay uses. */
        public boolean isSignedWith(String secret) throws Exception {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret.strip().substring(6)), "HmacSHA256"));
            String content = headers.getFirst("webhook-id") + "." + headers.getFirst("webhook-timestamp") + "." + body;
            return List.of(headers.getFirst("webhook-signature").split(" "))
                    .contains("v1,"
                            + Base64.getEncoder()
                                    .encodeToString(mac.doFinal(content.getBytes(StandardCharsets.UTF_8))));
        }
    }

    public final List<Request> requests = new CopyOnWriteArrayList<>();
    final List<Request> acceptedRequests = new CopyOnWriteArrayList<>();
    volatile ToIntFunction<Request> statusSelector = _ -> 204;

    private final X509Bundle identity;
    private final HttpsServer server;

    public RecordingEndpoint() throws Exception {
        identity = new CertificateBuilder()
                .subject("CN=endpoint")
                .addSanIpAddress("127.0.0.1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(identity.toKeyManagerFactory().getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.createContext("/", this::handleRequest);
        server.start();
    }

    public URI getUrl() {
        return URI.create("https://127.0.0.1:" + server.getAddress().getPort() + "/troth");
    }

    public String getCertificatePem() {
        return identity.getCertificatePEM();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            var request = new Request(exchange.getRequestHeaders(), body, new ObjectMapper().readTree(body));
            requests.add(request);
            int status = statusSelector.applyAsInt(request);
            if (status / 100 == 2) {
                acceptedRequests.add(request);
            }
            if (status != NO_ANSWER) {
                exchange.getResponseHeaders().add("location", getUrl() + "/redirected");
                exchange.sendResponseHeaders(status, -1);
            }
        }
    }
}
