package dev.troth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troth.proto.Federation;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Configures a {@link TrothClient}. The URLs, a CA certificate and the token are required. */
public final class TrothClientBuilder {
    private List<String> urls = List.of();
    private byte @Nullable [] caCertificate;
    private String token = "";
    private Federation federation = Federation.getDefaultInstance();
    private HomeKeys.Source keySource = HomeKeys.Source.ORGANIZATION;
    private Duration timeout = Duration.ofSeconds(30);
    private Duration failoverTimeout = Duration.ofMillis(480);

    TrothClientBuilder() {}

    /** Sets the {@code https://host:port} URLs of one organization's replicas. The first is used until it fails. */
    public TrothClientBuilder setUrls(List<String> urls) {
        this.urls = List.copyOf(urls);
        return this;
    }

    public TrothClientBuilder setCaFile(Path caFile) {
        try {
            caCertificate = Files.readAllBytes(caFile);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read caFile=" + caFile, e);
        }
        return this;
    }

    public TrothClientBuilder setCaCertificate(String pem) {
        caCertificate = pem.getBytes(UTF_8);
        return this;
    }

    public TrothClientBuilder setToken(String token) {
        this.token = token;
        return this;
    }

    /**
     * Verifies receipts against these keys only, and refuses to send a pledge to a home that they lack. Default: the keys
     * on which two of the client's URLs agree. With one URL, or two of which one is down, they are that replica's.
     */
    public TrothClientBuilder setFederation(Federation federation) {
        this.federation = federation;
        this.keySource = HomeKeys.Source.FILE;
        return this;
    }

    /**
     * Saves the client the signature checks of each certified block and the hashes of each receipt. It is off by default,
     * because the client then reports any acceptance or outcome that a replica or a proxy claims. Use it only where the
     * answers are checked in another way, as in a load generator whose run is compared with the certified logs. See
     * journal/definite-results.md.
     */
    public TrothClientBuilder disableReceiptVerification() {
        this.federation = Federation.getDefaultInstance();
        this.keySource = HomeKeys.Source.NONE;
        return this;
    }

    /** Sets how long a request is retried, in addition to any wait that it asks for. Default: 30 s. */
    public TrothClientBuilder setTimeout(Duration timeout) {
        this.timeout = requirePositive("timeout", timeout);
        return this;
    }

    /**
     * Sets how long a replica may be silent before its calls move to another. Default: 480 ms. The client extends it
     * on a slow link.
     */
    public TrothClientBuilder setFailoverTimeout(Duration failoverTimeout) {
        this.failoverTimeout = requirePositive("failoverTimeout", failoverTimeout);
        return this;
    }

    /** Returns a client that connects on first use. */
    public TrothClient build() {
        if (urls.isEmpty() || caCertificate == null) {
            throw new IllegalStateException("a client needs at least one URL and a CA certificate");
        }
        // Every argument is validated before the pool opens its selector.
        List<URI> parsedUrls = urls.stream().map(ReplicaChannel::parseUrl).toList();
        var trust = OrganizationTrust.resolveTrust(federation, caCertificate, urls);
        SslContext sslContext = createSslContext(trust.authorities());
        var pool = new ReplicaPool(
                parsedUrls,
                (url, eventLoop) -> ReplicaChannel.createConnection(url, sslContext, eventLoop),
                Scheduler.SYSTEM,
                requireValidToken(token),
                failoverTimeout);
        return new TrothClient(
                pool,
                token,
                timeout,
                new HomeKeys(
                        keySource,
                        new ReceiptChecker(federation, trust.organizationId()),
                        createCheckerFactory(caCertificate, urls)));
    }

    private static Function<Federation, ReceiptChecker> createCheckerFactory(byte[] caPem, List<String> urls) {
        return keys -> new ReceiptChecker(
                keys, OrganizationTrust.resolveTrust(keys, caPem, urls).organizationId());
    }

    static String requireValidToken(String token) {
        if (token.isEmpty() || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
            throw new IllegalArgumentException("token must be non-empty printable ASCII without spaces");
        }
        return token;
    }

    private static SslContext createSslContext(List<X509Certificate> authorities) {
        try {
            return GrpcSslContexts.forClient().trustManager(authorities).build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot initialize TLS with the CA certificate", e);
        }
    }

    private static Duration requirePositive(String parameter, Duration value) {
        if (!value.isPositive()) {
            throw new IllegalArgumentException(parameter + "=" + value + " must be positive");
        }
        return value;
    }
}
