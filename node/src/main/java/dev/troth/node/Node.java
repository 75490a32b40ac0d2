package dev.troth.node;

import dev.troth.node.api.TrothService;
import dev.troth.node.api.server.ApiServer;
import dev.troth.node.deployment.ReplicaFiles;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.node.runtime.Release;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.node.warmup.Warmup;
import dev.troth.proto.NodeConfig;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica as a process. On SIGTERM it hands its work over and then exits as in a crash, from which every start recovers. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);
    private static final long DRAIN_TIMEOUT_SECONDS = 2;

    private record LoadedReplica(Replica replica, TrothService service) {}

    private Node() {}

    public static void main(String[] arguments) throws InterruptedException {
        try {
            run(Path.of(arguments[0]));
        } catch (RuntimeException exception) {
            LOGGER.error("The replica cannot start", exception);
            // Threads that were already started would keep the process alive.
            Runtime.getRuntime().halt(1);
        }
    }

    /** Starts the replica that {@code configFile} describes, and blocks until the process ends. */
    public static void run(Path configFile) throws InterruptedException {
        while (true) {
            try {
                runReplica(configFile);
            } catch (RecoverableCorruptionException exception) {
                LOGGER.warn("Starting again: {}", exception.getMessage());
            }
        }
    }

    /** Returns once the replica has stopped in order to install a copy of another replica's state. */
    private static void runReplica(Path configFile) throws InterruptedException {
        // Each of the three native libraries takes 0.2 to 0.5 s to load, so they load in parallel.
        CompletableFuture<?> storeLibrary = CompletableFuture.runAsync(Node::initializeStoreClass);
        var files = new ReplicaFiles(configFile);
        CompletableFuture<?> signatureLibrary = CompletableFuture.runAsync(files::requireSigningKey);
        NodeConfig config = files.getConfig();
        ReplicaConfig replicaConfig = new ReplicaConfig(
                        files.getFederation(),
                        config.getOrganizationId(),
                        config.getReplicaId(),
                        files::readSigningKeys,
                        config.getAdminToken(),
                        Duration.ofMillis(Math.max(0, config.getMinBlockIntervalMillis())))
                .withMaxRules(files.getMaxRules());
        var environment = new ProcessEnvironment(
                files.getDataDirectory(),
                files.createMembershipDirectory(),
                files::readTlsIdentity,
                config.getPeerListenAddress());
        // If this fails, so does the replica's own call.
        var _ = CompletableFuture.runAsync(environment::getNetwork);
        files.claimDataDirectory();
        CompletableFuture.allOf(storeLibrary, signatureLibrary).join();
        LoadedReplica loaded = loadReplica(environment, replicaConfig);
        loaded.replica().start();
        TlsIdentity identity = files.readTlsIdentity();
        try (ApiServer _ = ApiServer.start(
                loaded.service(),
                loaded.replica().getStageTimer(),
                new HostMetrics(identity, files.getFederation(), config.getOrganizationId(), files.getDataDirectory()),
                identity,
                config.getApiListenAddress())) {
            Warmup.startWhenServing(environment.createExecutor("warmup-start"), loaded.service()::isServing);
            LOGGER.info(
                    "Started: release={} organization={} replica={} api={}",
                    Release.VERSION,
                    config.getOrganizationId(),
                    config.getReplicaId(),
                    config.getApiListenAddress());
            Thread shutdownHook = new Thread(() -> drainReplica(loaded.replica()), "troth-shutdown");
            Runtime.getRuntime().addShutdownHook(shutdownHook);
            environment.monitorStorage();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
        environment.close();
    }

    private static void drainReplica(Replica replica) {
        LOGGER.info("Stopping");
        replica.drain()
                .completeOnTimeout(null, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private static void initializeStoreClass() {
        try {
            MethodHandles.lookup().ensureInitialized(RocksStateStore.class);
        } catch (IllegalAccessException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** A disk that is full or failing at start halts the replica, as it does later. */
    private static LoadedReplica loadReplica(ProcessEnvironment environment, ReplicaConfig config) {
        try {
            Replica replica = new Replica(environment, config);
            return new LoadedReplica(replica, new TrothService(environment, replica));
        } catch (RecoverableCorruptionException exception) {
            environment.close();
            throw exception;
        } catch (UncheckedIOException exception) {
            environment.halt(exception);
            throw exception;
        }
    }
}
