package dev.troth.node;

import com.google.common.base.Suppliers;
import dev.troth.core.block.ChainState;
import dev.troth.node.api.ClearingMetrics;
import dev.troth.node.api.TrothService;
import dev.troth.node.api.login.SingleSignOn;
import dev.troth.node.api.server.ApiServer;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.ReplicaFiles;
import dev.troth.node.health.LeaderDrain;
import dev.troth.node.objectstore.HistoryStoreMetrics;
import dev.troth.node.objectstore.HistoryStores;
import dev.troth.node.process.DiskMetrics;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.node.replica.HeapRequirement;
import dev.troth.node.replica.Replica;
import dev.troth.node.replica.ReplicaConfig;
import dev.troth.node.runtime.JvmHeap;
import dev.troth.node.runtime.RecoverableCorruptionException;
import dev.troth.node.runtime.Release;
import dev.troth.node.store.RocksStateStore;
import dev.troth.node.tls.CertificateMetrics;
import dev.troth.node.tls.ExpiryClock;
import dev.troth.node.tls.KeyProofs;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.node.warmup.Warmup;
import dev.troth.proto.NodeConfig;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica as a process. SIGTERM only transfers leadership and closes the sockets first: every stop is a crash, from which every start recovers. */
public final class Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

    /** How long a replica whose certificate seems expired waits for its group's time. */
    private static final Duration GROUP_TIME_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final Duration SOCKET_CLOSE_TIMEOUT = Duration.ofSeconds(1);

    private static volatile Runnable drain = () -> {};
    private static volatile Runnable closeApiServer = () -> {};

    private record LoadedReplica(Replica replica, TrothService service) {}

    private Node() {}

    public static void main(String[] arguments) throws InterruptedException {
        try {
            run(Path.of(arguments[0]));
        } catch (RuntimeException exception) {
            LOGGER.error(ProcessEnvironment.LAST_EVENT, "The replica cannot start", exception);
            // Threads that were already started would keep the process alive.
            Runtime.getRuntime().halt(1);
        }
    }

    /** Starts the replica that {@code configFile} describes, and blocks until the process ends. */
    public static void run(Path configFile) throws InterruptedException {
        try {
            runReplica(configFile);
        } catch (RecoverableCorruptionException exception) {
            LOGGER.warn("Starting again: {}", exception.getMessage());
            runReplica(configFile);
        }
    }

    private static void runReplica(Path configFile) throws InterruptedException {
        // Each of the three native libraries takes 0.2 to 0.5 s to load, so they load in parallel.
        CompletableFuture<?> storeLibrary = CompletableFuture.runAsync(Node::initializeStoreClass);
        var files = new ReplicaFiles(configFile);
        CompletableFuture<?> signatureLibrary = CompletableFuture.runAsync(files::requireSigningKey);
        NodeConfig config = files.getConfig();
        var tls = new TlsReloader(files);
        TlsIdentity identity = tls.getIdentity();
        String clientSecret = files.readClientSecret();
        ReplicaConfig replicaConfig = new ReplicaConfig(
                        files.getFederation(),
                        config.getOrganizationId(),
                        config.getReplicaId(),
                        files::readSigningKeys,
                        config.getAdminToken(),
                        Duration.ofMillis(Math.max(0, config.getMinBlockIntervalMillis())))
                .withPledgeMemory(config.getPledgeMemoryGib(), JvmHeap.getEffectiveBytes())
                .withMaxRules(files.getMaxRules())
                .withPeerContacts(config.getPeerContactsList());
        var environment = new ProcessEnvironment(
                files.getDataDirectory(), files.createMembershipDirectory(), identity, config.getPeerListenAddress());
        environment.setCaOverrides(tls.getTrusted());
        var historyStores = new HistoryStores(configFile, config);
        environment.setOffloadSettings(historyStores.openStores(files.getFederation(), environment::waitForCompletion));
        historyStores.startWriters();
        environment.lockMembershipRecord(files.getMembershipLockFile());
        files.claimDataDirectory();
        CompletableFuture.allOf(storeLibrary, signatureLibrary).join();
        LoadedReplica loaded = loadReplica(environment, replicaConfig);
        environment.getExpiryClock().setBlockClock(() -> getBlockTime(loaded.replica()));
        environment.setKeyProofs(new KeyProofs(
                files.getFederation().getId(),
                () -> loaded.replica().getStatus().getKeySet(),
                () -> loaded.replica().getHistory().getKeyHistory(config.getOrganizationId()),
                files::readSigningKeys));
        var clearingMetrics = new ClearingMetrics(
                config.getOrganizationId(), environment::getWallMillis, loaded.service()::isServing);
        loaded.replica().addListener(clearingMetrics);
        loaded.replica().start();
        loaded.service().getRegistry().getFollower().setListener(tls::offerRegistry);
        tls.start(environment::setCaOverrides, environment::setTlsIdentity);
        addDrainHook(loaded.replica(), environment);
        requireUnexpiredCertificate(environment.getExpiryClock(), identity, config);
        if (Boolean.getBoolean(Cluster.BOOTSTRAP_PROPERTY)) {
            loaded.replica().authorizeFirstStart();
        }
        var warmup = new Warmup(loaded.service()::getFreeHeapBytes, files.getMaxRules());
        loaded.service().setWarmupStatus(warmup::isUnfinished);
        warmup.startWhenServing(loaded.service()::isServing);
        List<MeterBinder> meters = List.of(
                clearingMetrics,
                new CertificateMetrics(tls::getIdentity, tls::getTrusted, config.getOrganizationId()),
                new DiskMetrics(files.getDataDirectory()),
                new HistoryStoreMetrics(environment.getOffloadSettings(), loaded.replica()::getOffloadedSegmentCount));
        var login = new SingleSignOn(config.getSingleSignOn(), clientSecret, loaded.service()::createTokenAs);
        serveApiWhileMember(
                environment,
                loaded,
                config,
                tls,
                current -> ApiServer.start(
                        loaded.service(),
                        login,
                        loaded.replica().getStageTimer(),
                        meters,
                        current,
                        config.getApiListenAddress()));
    }

    /** A client that checks only the CA sends its token to any replica that completes a handshake, so a removed one does not listen. */
    private static void serveApiWhileMember(
            ProcessEnvironment environment,
            LoadedReplica loaded,
            NodeConfig config,
            TlsReloader tls,
            Function<TlsIdentity, ApiServer> serverStarter)
            throws InterruptedException {
        Replica replica = loaded.replica();
        environment.monitorStorage(replica::isAwaitingFirstContact);
        while (true) {
            if (replica.isRevoked()) {
                LOGGER.warn(
                        "replica={} has been removed from its group, and serves no API unless it is added again",
                        config.getReplicaId());
                environment.monitorStorage(replica::isRevoked);
            }
            try (ApiServer server = serverStarter.apply(tls.getIdentity())) {
                tls.setApiListener(server::setIdentity);
                closeApiServer = server::close;
                LOGGER.info(
                        "Started: release={} organization={} replica={} api={}",
                        Release.VERSION,
                        config.getOrganizationId(),
                        config.getReplicaId(),
                        config.getApiListenAddress());
                environment.monitorStorage(() -> !replica.isRevoked());
                tls.setApiListener(_ -> {});
                closeApiServer = () -> {};
            }
        }
    }

    /** For another shutdown hook, since all run concurrently. Returns at once if this process has started no replica. */
    public static void waitForDrain() {
        drain.run();
    }

    private static void addDrainHook(Replica replica, ProcessEnvironment environment) {
        // The timeouts also hold if the replica's threads are stalled.
        Supplier<CompletableFuture<Void>> result = Suppliers.memoize(() -> replica.drain()
                .completeOnTimeout(null, LeaderDrain.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(_ -> closeSockets(environment)));
        drain = () -> result.get().join();
        Runtime.getRuntime().addShutdownHook(new Thread(drain, "drain"));
    }

    /**
     * An exiting JVM stops its Java threads, and then waits 300 ms for those in native code. Clients and peers would wait as
     * long on an open connection, and fail over at once from a closed one.
     */
    private static CompletableFuture<Void> closeSockets(ProcessEnvironment environment) {
        return CompletableFuture.allOf(
                        CompletableFuture.runAsync(environment::closeNetwork, Thread::startVirtualThread),
                        CompletableFuture.runAsync(closeApiServer, Thread::startVirtualThread))
                .completeOnTimeout(null, SOCKET_CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static Instant getBlockTime(Replica replica) {
        ChainState state = replica.getHistory().getChainState();
        return state == null ? Instant.EPOCH : Instant.ofEpochMilli(state.getTimeMillis());
    }

    private static void requireUnexpiredCertificate(ExpiryClock clock, TlsIdentity identity, NodeConfig config)
            throws InterruptedException {
        String description = "tls_certificate_file=" + config.getTlsCertificateFile() + " expired at "
                + identity.parseCertificate().getNotAfter().toInstant() + " (this machine's clock reads "
                + Instant.now() + ")";
        if (clock.isProvisional()) {
            LOGGER.warn("{}; asking the other replicas for the time", description);
        }
        long startNanos = System.nanoTime();
        while (clock.isProvisional() && System.nanoTime() - startNanos < GROUP_TIME_TIMEOUT.toNanos()) {
            Thread.sleep(POLL_INTERVAL);
        }
        if (clock.isOwnCertificateExpired()) {
            throw new DeploymentException(description);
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
    private static LoadedReplica loadReplica(ProcessEnvironment environment, ReplicaConfig config) {
        try {
            var heapRequirement = new HeapRequirement(
                    environment.openDisk(HeapRequirement.DIRECTORY_NAME),
                    environment.createExecutor("heap-record"),
                    environment.getMaxHeapBytes());
            heapRequirement.checkHeap();
            Replica replica = new Replica(environment, config);
            replica.addListener(heapRequirement);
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
