package dev.troth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.KeyHistory;
import dev.troth.ledger.key.KeyHistoryStore;
import dev.troth.proto.Federation;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configures a {@link TrothClient}. The federation file, the organization and the token are required. */
public final class TrothClientBuilder {
    private List<String> urls = List.of();
    private byte @Nullable [] caCertificate;
    private String token = "";
    private @Nullable Federation federation;
    private @Nullable String organizationId;
    private boolean verifiesReceipts = true;
    private boolean checksMembership = true;
    private boolean requiresWritableState = true;
    private @Nullable Path stateDirectory;
    private Scheduler scheduler = Scheduler.SYSTEM;
    private Duration timeout = Duration.ofSeconds(30);
    private Duration failoverTimeout = LivenessProbe.DEFAULT_FAILOVER_TIMEOUT;

    TrothClientBuilder() {}

    /** Sets the client's own organization. Default: the one that the CA certificate or the URLs identify. */
    public TrothClientBuilder setOrganization(String organizationId) {
        this.organizationId = organizationId;
        return this;
    }

    /**
     * Sets the {@code https://host:port} URLs of the organization's replicas. The first is used until it fails. Default:
     * those of the federation file.
     */
    public TrothClientBuilder setUrls(List<String> urls) {
        if (urls.isEmpty()) {
            throw new IllegalArgumentException("urls must have at least one URL");
        }
        this.urls = List.copyOf(urls);
        return this;
    }

    /** Default: the organization's CAs in the federation file. Other organizations' CAs are ignored. */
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

    /** Sets the only source of keys. A pledge to a home that {@code federation} lacks is not sent. */
    public TrothClientBuilder setFederation(Federation federation) {
        this.federation = federation;
        return this;
    }

    /**
     * Saves the client the signature checks of each certified block and the hashes of each receipt. It is off by default,
     * because the client then reports any acceptance or outcome that a replica or a proxy claims. Use it only where the
     * answers are checked in another way, as in a load generator whose run is compared with the certified logs. See
     * journal/definite-results.md.
     */
    public TrothClientBuilder disableReceiptVerification() {
        this.verifiesReceipts = false;
        return this;
    }

    /**
     * Lets the client reach a replica while no majority confirms the members. It is off by default, because the client then
     * sends its token to a removed replica too. Use it only with the URL of a replica that you know to be a member. See
     * journal/sdk-trust-anchors.md.
     */
    public TrothClientBuilder disableMembershipCheck() {
        this.checksMembership = false;
        return this;
    }

    /**
     * Sets where the client stores its organization's key history, so that it still knows a removed replica after a restart.
     * Default: {@code $XDG_STATE_HOME/troth}, or else {@code ~/.local/state/troth}.
     */
    public TrothClientBuilder setStateDirectory(Path stateDirectory) {
        this.stateDirectory = stateDirectory;
        return this;
    }

    /**
     * Lets the client work where it cannot write its state directory; otherwise each call fails with PERMISSION_DENIED. It is
     * off by default, because the next process may then send its token to a removed replica. Use it only if the organization
     * replaces its CA at each removal. See journal/sdk-trust-anchors.md.
     */
    public TrothClientBuilder allowUnwritableState() {
        this.requiresWritableState = false;
        return this;
    }

    TrothClientBuilder setScheduler(Scheduler scheduler) {
        this.scheduler = scheduler;
        return this;
    }

    /** Sets how long a request is retried, in addition to any wait that it asks for. Default: 30 s. */
    public TrothClientBuilder setTimeout(Duration timeout) {
        this.timeout = requirePositive("timeout", timeout);
        return this;
    }

    /**
     * Sets how long a replica may be silent before its calls move to another. Default: 200 ms. The client probes it
     * after half of that, and extends the timeout on a slow link and in its own first 5 s.
     */
    public TrothClientBuilder setFailoverTimeout(Duration failoverTimeout) {
        this.failoverTimeout = requirePositive("failoverTimeout", failoverTimeout);
        return this;
    }

    /** Returns a client that connects on first use. */
    public TrothClient build() {
        if (federation == null) {
            throw new IllegalStateException(
                    "call setFederation: a client takes its keys from the federation file, and never from a replica");
        }
        var trust = OrganizationTrust.resolveTrust(federation, organizationId, caCertificate, urls);
        Organization own = trust.organization();
        List<URI> parsedUrls = (urls.isEmpty()
                        ? own.getKeySet().getMembersList().stream().map(Member::getUrl)
                        : urls.stream())
                .map(ReplicaChannel::parseUrl)
                .toList();
        requireValidToken(token);
        KeyHistory history = checksMembership ? verifyInitialKeys(federation, own.getId()) : null;
        var store = new KeyHistoryStore(
                stateDirectory != null ? stateDirectory : KeyHistoryStore.resolveUserStateDirectory(System.getenv()),
                federation,
                own.getId());
        var trustManager = new CertifiedCaTrustManager(federation, trust, parsedUrls);
        SslContext sslContext = createSslContext(trustManager);
        // Every argument is validated before the factory opens its selector.
        var factory = new ChannelFactory(
                (url, eventLoop) -> ReplicaChannel.createConnection(url, sslContext, eventLoop), scheduler);
        var guard = history == null
                ? null
                : new MembershipGuard(
                        federation,
                        own.getId(),
                        history,
                        store,
                        requiresWritableState,
                        parsedUrls,
                        factory,
                        timeout,
                        trustManager::applyProof);
        return new TrothClient(
                new ReplicaPool(parsedUrls, factory, guard, token, failoverTimeout),
                token,
                timeout,
                verifiesReceipts ? new ReceiptChecker(federation, own.getId()) : null);
    }

    private static KeyHistory verifyInitialKeys(Federation federation, String organizationId) {
        try {
            return KeyHistory.verify(federation, organizationId, List.of());
        } catch (VerificationException e) {
            throw new IllegalArgumentException("the federation file is invalid: " + e.getMessage(), e);
        }
    }

    static String requireValidToken(String token) {
        if (token.isEmpty() || !token.chars().allMatch(character -> character > ' ' && character <= '~')) {
            throw new IllegalArgumentException("token must be non-empty printable ASCII without spaces");
        }
        return token;
    }

    private static SslContext createSslContext(CertifiedCaTrustManager trustManager) {
        try {
            return GrpcSslContexts.forClient().trustManager(trustManager).build();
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
