package dev.troth.client;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.CertifiedCas;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.ledger.stream.VerifiedBatch;
import dev.troth.ledger.stream.VerifiedMessage;
import dev.troth.proto.Federation;
import dev.troth.proto.MembershipGrpc;
import dev.troth.proto.MembershipProof;
import dev.troth.proto.ProveMembershipRequest;
import dev.troth.proto.Receipt;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts the configured CAs, and follows the changes of them that the organization's signing keys have certified. Each
 * membership proof carries the latest one. A client that has missed a whole rotation asks for it without authenticating
 * the server, which is safe because the request has no token and the answer proves itself. Thread-safe.
 */
final class CertifiedCaTrustManager extends X509ExtendedTrustManager {
    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RESULT_VALIDITY = Duration.ofSeconds(10);

    /** The server's certificate is not trusted, but the client is still asking whether a certified CA has issued it. */
    static final class PendingCaException extends CertificateException {
        private static final long serialVersionUID = 1L;

        PendingCaException(CertificateException cause) {
            super(cause.getMessage(), cause);
        }
    }

    private final Federation federation;
    private final String organizationId;
    private final List<URI> urls;
    /** Those that the federation file does not list, such as a load balancer's. */
    private final List<X509Certificate> fixedAuthorities;

    private volatile X509ExtendedTrustManager delegate;

    // Guarded by this.
    private List<X509Certificate> ownAuthorities;
    private ByteString appliedMessage = ByteString.EMPTY;
    private boolean isFetching;
    private boolean hasFetched;
    private long lastFetchEndNanos;

    CertifiedCaTrustManager(Federation federation, OrganizationTrust trust, List<URI> urls) {
        this.federation = federation;
        this.organizationId = trust.organization().getId();
        this.urls = urls;
        List<X509Certificate> listed = OrganizationTrust.listAuthorities(trust.organization());
        ownAuthorities = trust.authorities().stream().filter(listed::contains).toList();
        fixedAuthorities = trust.authorities().stream()
                .filter(authority -> !listed.contains(authority))
                .toList();
        delegate = createDelegate(trust.authorities());
    }

    /** Ignores a proof whose receipt is absent, invalid or about something else. */
    synchronized void applyProof(MembershipProof proof) {
        Receipt receipt = proof.getCaReceipt();
        if (!proof.hasCaReceipt()
                || ownAuthorities.isEmpty()
                || receipt.getMessage().getMessage().equals(appliedMessage)) {
            return;
        }
        VerifiedMessage verified;
        try {
            verified = VerifiedBatch.verify(federation, receipt.getBatch()).verifyMessage(receipt.getMessage());
        } catch (VerificationException ignored) {
            return;
        }
        List<X509Certificate> certified = OrganizationTrust.parseCertificates(verified.message()
                .getRegistry()
                .getRecord()
                .getCaCertificateBytes()
                .toByteArray());
        if (verified.sender().equals(organizationId) && !certified.isEmpty()) {
            appliedMessage = receipt.getMessage().getMessage();
            ownAuthorities = CertifiedCas.mergeAuthorities(ownAuthorities, certified);
            delegate = createDelegate(Stream.concat(fixedAuthorities.stream(), ownAuthorities.stream())
                    .toList());
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        X509ExtendedTrustManager used = delegate;
        try {
            used.checkServerTrusted(chain, authenticationType, engine);
        } catch (CertificateException exception) {
            // Only a replica of this organization can have a certified CA.
            ReplicaName name = ReplicaName.findInCertificate(chain[0]);
            if (name != null
                    && name.organizationId().equals(organizationId)
                    && (requestFetch() || !used.equals(delegate))) {
                throw new PendingCaException(exception);
            }
            throw exception;
        }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authenticationType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        delegate.checkServerTrusted(chain, authenticationType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, SSLEngine engine)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType, Socket socket)
            throws CertificateException {
        checkClientTrusted(chain, authenticationType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("a client accepts no connection");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }

    /** Returns whether the failed handshake may succeed soon, which it does not if a recent fetch has not helped. */
    private synchronized boolean requestFetch() {
        long idleNanos = hasFetched ? System.nanoTime() - lastFetchEndNanos : Long.MAX_VALUE;
        if (!isFetching && idleNanos >= FETCH_INTERVAL.toNanos()) {
            isFetching = true;
            CompletableFuture<?>[] fetches = urls.stream()
                    .map(url -> CompletableFuture.runAsync(() -> fetchProof(url), Thread::startVirtualThread))
                    .toArray(CompletableFuture<?>[]::new);
            var unused = CompletableFuture.allOf(fetches).whenComplete((result, failure) -> endFetch());
        }
        return idleNanos >= RESULT_VALIDITY.toNanos();
    }

    private synchronized void endFetch() {
        isFetching = false;
        hasFetched = true;
        lastFetchEndNanos = System.nanoTime();
    }

    private void fetchProof(URI url) {
        try {
            ManagedChannel channel = NettyChannelBuilder.forAddress(url.getHost(), url.getPort())
                    .sslContext(GrpcSslContexts.forClient()
                            .trustManager(InsecureTrustManagerFactory.INSTANCE)
                            .build())
                    .build();
            try {
                applyProof(MembershipGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .proveMembership(ProveMembershipRequest.newBuilder()
                                .setNonce("ca")
                                .build()));
            } finally {
                channel.shutdownNow();
            }
        } catch (IOException | StatusRuntimeException ignored) {
            // The call whose handshake failed reports that, and its next attempt asks again.
        }
    }

    private static X509ExtendedTrustManager createDelegate(List<X509Certificate> authorities) {
        try {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (X509Certificate authority : authorities) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot initialize TLS with the CA certificate", e);
        }
    }
}
