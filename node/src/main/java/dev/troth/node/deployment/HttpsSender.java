package dev.troth.node.deployment;

import dev.troth.ledger.key.ReplicaName;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Sends an idempotent request to every address of its host, of which {@link HttpClient} alone would try only the first. */
final class HttpsSender implements AutoCloseable {
    interface Resolver {
        InetAddress[] resolveHost(String host) throws IOException;
    }

    private final Resolver resolver;
    private final SSLContext sslContext;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<List<SNIServerName>, HttpClient> clientsByServerNames = new ConcurrentHashMap<>();

    HttpsSender(String caCertificatesPem, Set<String> formerMemberIds, Resolver resolver) {
        this.resolver = resolver;
        try {
            var trust = new MemberTrustManager(TrustManagers.createTrustManager(caCertificatesPem), formerMemberIds);
            sslContext = SSLContext.getInstance("TLS");
            sslContext.init(null, new TrustManager[] {trust}, null);
        } catch (IOException | GeneralSecurityException e) {
            throw new DeploymentException("cannot load the CA certificates", e);
        }
    }

    /**
     * Completes with the first response, or with one address's failure if all fail. {@code request} must have a timeout.
     * It also covers the response's body, whereas {@link HttpClient} applies it only to the headers.
     */
    CompletableFuture<HttpResponse<byte[]>> sendRequest(HttpRequest request) {
        long timeoutNanos = request.timeout().orElseThrow().toNanos();
        Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return executor.invokeAny(
                                createAttempts(request, failures), timeoutNanos, TimeUnit.NANOSECONDS);
                    } catch (ExecutionException e) {
                        throw selectFailure(failures, e.getCause());
                    } catch (TimeoutException e) {
                        throw selectFailure(failures, new HttpTimeoutException("request timed out"));
                    } catch (IOException | URISyntaxException | InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                executor);
    }

    /** A refused connection fails first, and would hide another address's certificate error. */
    private static CompletionException selectFailure(Queue<Throwable> failures, @Nullable Throwable fallback) {
        return new CompletionException(failures.stream()
                .filter(failure -> !(failure instanceof ConnectException))
                .findFirst()
                .orElse(fallback));
    }

    private List<Callable<HttpResponse<byte[]>>> createAttempts(HttpRequest request, Queue<Throwable> failures)
            throws IOException, URISyntaxException {
        URI uri = request.uri();
        InetAddress[] addresses = resolver.resolveHost(uri.getHost());
        if (addresses.length == 1) {
            return List.of(createAttempt(request, List.of(), failures));
        }
        List<Callable<HttpResponse<byte[]>>> attempts = new ArrayList<>();
        for (InetAddress address : addresses) {
            var direct = new URI(
                    uri.getScheme(),
                    null,
                    address.getHostAddress(),
                    uri.getPort(),
                    uri.getPath(),
                    uri.getQuery(),
                    null);
            // JSSE compares the certificate with the server name, where there is one.
            attempts.add(createAttempt(
                    HttpRequest.newBuilder(request, (_, _) -> true).uri(direct).build(),
                    List.of(new SNIHostName(uri.getHost())),
                    failures));
        }
        return attempts;
    }

    private Callable<HttpResponse<byte[]>> createAttempt(
            HttpRequest request, List<SNIServerName> serverNames, Queue<Throwable> failures) {
        HttpClient client = clientsByServerNames.computeIfAbsent(serverNames, this::createClient);
        return () -> {
            try {
                return client.send(request, HttpResponse.BodyHandlers.ofByteArray());
            } catch (IOException e) {
                failures.add(e);
                throw e;
            }
        };
    }

    private HttpClient createClient(List<SNIServerName> serverNames) {
        SSLParameters parameters = sslContext.getDefaultSSLParameters();
        if (!serverNames.isEmpty()) {
            parameters.setServerNames(serverNames);
        }
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(sslContext)
                .sslParameters(parameters)
                .build();
    }

    @Override
    public void close() {
        executor.shutdownNow();
        clientsByServerNames.values().forEach(HttpClient::shutdownNow);
    }

    /** JSSE adds the check of the host name to a trust manager of this type. */
    private record MemberTrustManager(X509TrustManager delegate, Set<String> formerMemberIds)
            implements X509TrustManager {
        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            delegate.checkServerTrusted(chain, authType);
            ReplicaName name = ReplicaName.findInCertificate(chain[0]);
            if (name != null && formerMemberIds.contains(name.replicaId())) {
                throw new CertificateException(
                        "the token was not sent, because " + name.replicaId() + " has been removed");
            }
        }

        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            delegate.checkClientTrusted(chain, authType);
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return delegate.getAcceptedIssuers();
        }
    }
}
