package dev.troth.node;

import dev.troth.node.api.TrothService;
import dev.troth.node.api.server.ApiServer;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.Federation;
import dev.troth.proto.NodeConfig;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica as a process. It has no shutdown path: stopping it is a crash, from which every start recovers. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    private Node() {}

    public static void main(String[] arguments) throws InterruptedException {
        try {
            run(Path.of(arguments[0]));
        } catch (IOException | RuntimeException exception) {
            LOGGER.error("The replica cannot start", exception);
            // Threads that were already started would keep the process alive.
            Runtime.getRuntime().halt(1);
        }
    }

    /** Starts the replica that {@code configFile} describes, and blocks until the process ends. */
    public static void run(Path configFile) throws IOException, InterruptedException {
        // Each of the three native libraries takes 0.2 to 0.5 s to load, so they load in parallel.
        CompletableFuture<?> storeLibrary = CompletableFuture.runAsync(Node::initializeStoreClass);
        NodeConfig config = Json.readFile(configFile, NodeConfig.newBuilder()).build();
        TlsIdentity identity = new TlsIdentity(
                Files.readString(configFile.resolveSibling(config.getTlsCertificateFile())),
                Files.readString(configFile.resolveSibling(config.getTlsKeyFile())));
        Path keyDirectory = configFile.resolveSibling(config.getSigningKeyDirectory());
        CompletableFuture<?> signatureLibrary = CompletableFuture.runAsync(() -> SigningKeyFiles.readAll(keyDirectory));
        ReplicaConfig replicaConfig = new ReplicaConfig(
                Json.readFile(configFile.resolveSibling(config.getFederationFile()), Federation.newBuilder())
                        .build(),
                config.getOrganizationId(),
                config.getReplicaId(),
                () -> SigningKeyFiles.readAll(keyDirectory),
                config.getAdminToken(),
                Duration.ofMillis(Math.max(0, config.getMinBlockIntervalMillis())));
        ProcessEnvironment environment = new ProcessEnvironment(
                configFile.resolveSibling(config.getDataDirectory()), identity, config.getPeerListenAddress());
        CompletableFuture.allOf(storeLibrary, signatureLibrary).join();
        Replica replica = loadReplica(environment, replicaConfig);
        TrothService service = new TrothService(environment, replica);
        replica.start();
        try (ApiServer _ = ApiServer.start(service, identity, config.getApiListenAddress())) {
            LOGGER.info(
                    "Started: organization={} replica={} api={}",
                    config.getOrganizationId(),
                    config.getReplicaId(),
                    config.getApiListenAddress());
            new CountDownLatch(1).await();
        }
    }

    private static void initializeStoreClass() {
        try {
            MethodHandles.lookup().ensureInitialized(RocksStateStore.class);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** A disk that is full or failing at start halts the replica, as it does later. */
    private static Replica loadReplica(ProcessEnvironment environment, ReplicaConfig config) {
        try {
            return new Replica(environment, config);
        } catch (UncheckedIOException exception) {
            environment.halt(exception);
            throw exception;
        }
    }
}
