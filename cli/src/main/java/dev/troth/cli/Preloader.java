package dev.troth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.Federation;
import dev.troth.protocol.json.Json;
import io.grpc.netty.GrpcSslContexts;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * Initializes the libraries of an audit command in parallel, while the main thread parses the arguments. Their static
 * initializers take longer than verifying a bundle does. The measurements are in journal/start-up.md.
 */
final class Preloader {
    private final List<Thread> threads = new ArrayList<>();

    Preloader(List<String> arguments) {
        if (arguments.indexOf("audit") != 0) {
            return;
        }
        startThread(Preloader::initializeJson);
        startThread(Certificates::initializeProvider);
        if (arguments.indexOf("export") == 1) {
            startThread(Preloader::initializeTls);
            // These use only the JDK, and nothing needs them before the TLS handshake, so the command does not wait.
            createThread(Preloader::initializeCurve).start();
            createThread(Preloader::initializeTrustAnchors).start();
        }
    }

    /** Call it before the command runs: two threads that initialize one library's classes can deadlock. */
    void awaitCompletion() {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private void startThread(Runnable task) {
        Thread thread = createThread(task);
        threads.add(thread);
        thread.start();
    }

    private static Thread createThread(Runnable task) {
        return Thread.ofPlatform().name("troth-preload").daemon().unstarted(task);
    }

    private static void initializeJson() {
        Json.parse("{\"organizations\": [{\"id\": \"\"}]}".getBytes(UTF_8), Federation.newBuilder());
    }

    private static void initializeTls() {
        var _ = GrpcSslContexts.forClient();
    }

    /** The JDK parses its own CA store to check a host name, although the client trusts none of those CAs. */
    private static void initializeTrustAnchors() {
        try {
            Class.forName("sun.security.util.AnchorCertificates");
        } catch (ClassNotFoundException _) {
            // A JDK without this class has nothing to preload.
        }
    }

    /** The first use of P-256 computes a table, which the TLS handshake would otherwise wait for. */
    private static void initializeCurve() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no curve secp256r1", e);
        }
    }
}
