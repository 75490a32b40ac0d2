package dev.troth.openadr;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import dev.troth.client.TrothClient;
import dev.troth.ledger.key.TlsKeys;
import dev.troth.openadr.dispatch.VenSession;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.TrustOptions;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509KeyManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the OpenADR 2.0b HTTP pull transport over mutual TLS. */
public final class VtnServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(VtnServer.class);
    private static final String SERVICE_PATH_PATTERN =
            "/OpenADR2/Simple/2\\.0b/(?:EiRegisterParty|EiEvent|EiOpt|EiReport|OadrPoll)";
    private static final int IDLE_TIMEOUT_SECONDS = 120;

    /** A VEN may connect anew for each poll, and the handshake is most of its cost. */
    private static final int EVENT_LOOP_COUNT = Runtime.getRuntime().availableProcessors();

    /** OpenADR 2.0b requires the ECDSA suite with CBC. Its other suite lacks forward secrecy, and the JDK disables it. */
    private static final List<String> CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA256");

    private final Vertx vertx;
    private final VenCertificates certificates;
    private final Map<String, VenQueue> queuesByVenId = new HashMap<>();

    private VtnServer(VtnSettings settings, TrothClient client, Duration timeout) {
        certificates = new VenCertificates(settings.vens());
        for (VenProfile ven : settings.vens()) {
            var session = new VenSession(client, ven.resourceId(), ven.getSignalFormat(), settings.stateDirectory());
            queuesByVenId.put(
                    ven.venId(), new VenQueue(ven.venId(), new VenEndpoint(settings, ven, session), session, timeout));
        }
        vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(EVENT_LOOP_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    }

    /**
     * Returns once the port is bound. Throws {@link ApiException} if the configuration is invalid.
     *
     * @param timeout the time from the arrival of a request until it gets HTTP 503
     */
    public static VtnServer start(Path configFile, TrothClient client, Duration timeout) {
        // BoringSSL lacks the suite that OpenADR requires, so the JDK's TLS runs on this provider's faster elliptic
        // curves.
        AmazonCorrettoCryptoProvider.install();
        VtnSettings settings = VtnSettings.load(configFile, client);
        VtnServer server = new VtnServer(settings, client, timeout);
        try {
            server.listen(settings);
        } catch (CompletionException e) {
            server.close();
            throw InputErrors.create(configFile + ": cannot serve listen_address with tls_certificate_file and"
                    + " tls_key_file: " + requireNonNullElse(e.getCause(), e).getMessage());
        }
        server.queuesByVenId.values().forEach(VenQueue::start);
        LOGGER.info(
                "Started: port={} ven_count={}",
                settings.listenAddress().port(),
                settings.vens().size());
        return server;
    }

    @Override
    public void close() {
        vertx.close().await();
        queuesByVenId.values().forEach(VenQueue::close);
    }

    private PemKeyCertOptions readKeyPair(VtnSettings settings) {
        PemKeyCertOptions pair = new PemKeyCertOptions()
                .setCertPath(settings.tlsCertificateFile().toString())
                .setKeyPath(settings.tlsKeyFile().toString());
        try {
            var keys = (X509KeyManager) pair.getKeyManagerFactory(vertx).getKeyManagers()[0];
            String alias = pair.loadKeyStore(vertx).aliases().nextElement();
            if (!TlsKeys.isKeyOf(keys.getCertificateChain(alias)[0], keys.getPrivateKey(alias))) {
                throw new IllegalArgumentException(
                        settings.tlsKeyFile() + " is not the key of " + settings.tlsCertificateFile());
            }
        } catch (Exception e) {
            throw new CompletionException(e);
        }
        return pair;
    }

    private void listen(VtnSettings settings) {
        HttpServerOptions options = new HttpServerOptions()
                .setSsl(true)
                .setKeyCertOptions(readKeyPair(settings))
                .setClientAuth(ClientAuth.REQUIRED)
                .setTrustOptions(TrustOptions.wrap(certificates))
                .setHandle100ContinueAutomatically(true)
                .setIdleTimeout(IDLE_TIMEOUT_SECONDS);
        CIPHER_SUITES.forEach(options::addEnabledCipherSuite);
        Router router = Router.router(vertx);
        router.postWithRegex(SERVICE_PATH_PATTERN)
                .handler(this::identifyVen)
                .handler(this::readBody)
                .handler(this::acceptRequest);
        router.errorHandler(413, context -> {
            String message = "the body exceeds " + getQueue(context).getMaxBodyBytes() + " bytes";
            LOGGER.warn("Refused a payload: ven_id={} {}", getQueue(context).getVenId(), message);
            sendResult(context, HttpResult.createError(413, message));
        });
        Supplier<Deployable> listener = () -> _ -> vertx.createHttpServer(options)
                .requestHandler(router)
                .listen(
                        settings.listenAddress().port(),
                        settings.listenAddress().host());
        vertx.deployVerticle(listener, new DeploymentOptions().setInstances(EVENT_LOOP_COUNT))
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private void identifyVen(RoutingContext context) {
        VenProfile ven;
        try {
            // A connection or a resumed session can outlast its certificate, so each request checks it again.
            ven = certificates.identifyVen((X509Certificate)
                    context.request().connection().peerCertificates().getFirst());
        } catch (CertificateException | SSLPeerUnverifiedException e) {
            sendResult(context, HttpResult.createError(403, e.toString()));
            return;
        }
        context.put(VenQueue.class.getName(), queuesByVenId.get(ven.venId())).next();
    }

    private void readBody(RoutingContext context) {
        BodyHandler.create(false)
                .setBodyLimit(getQueue(context).getMaxBodyBytes())
                .handle(context);
    }

    private void acceptRequest(RoutingContext context) {
        byte[] body =
                context.body().isEmpty() ? new byte[0] : context.body().buffer().getBytes();
        boolean isPoll = context.normalizedPath().endsWith("/OadrPoll");
        var _ = getQueue(context).submitRequest(body, isPoll).thenAccept(result -> sendResult(context, result));
    }

    private static VenQueue getQueue(RoutingContext context) {
        return requireNonNull(context.get(VenQueue.class.getName()));
    }

    private static void sendResult(RoutingContext context, HttpResult result) {
        context.response()
                .setStatusCode(result.status())
                .putHeader(HttpHeaders.CONTENT_TYPE, result.contentType())
                .end(result.body());
    }
}
