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
            startThread(Preloader::initializeCurve);
        }
    }

    /** Call it before the command runs: two threads that initialize one library's classes can deadlock. */
    void awaitCompletion() {
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    private void startThread(Runnable task) {
        threads.add(Thread.ofPlatform().name("troth-preload").daemon().start(task));
    }

    private static void initializeJson() {
        Json.parse("{\"organizations\": [{\"id\": \"\"}]}".getBytes(UTF_8), Federation.newBuilder());
    }

    private static void initializeTls() {
        var _ = GrpcSslContexts.forClient();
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
