package dev.troth.node.deployment;

import dev.troth.core.rules.Rules;
import dev.troth.proto.ClusterSummary;
import dev.troth.proto.Federation;
import dev.troth.proto.LaunchSettings;
import dev.troth.proto.Organization;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A directory that holds a whole federation, secrets included, for development, tests and benchmarks. Thread-safe.
 *
 * <p>The organization and replica subdirectories are the source of truth, as of {@link #open}. {@code cluster.json}
 * only summarizes them, so the directory can be copied to other hosts or moved while it is stopped.
 */
public final class Cluster {
    private static final OrganizationDirectory.ReplicaPaths REPLICA_PATHS =
            new OrganizationDirectory.ReplicaPaths("../../federation.json", "data");
    public static final Duration DEFAULT_READY_TIMEOUT = Duration.ofMinutes(5);

    /** The system property with which one process may begin a history. No file stores it, so no copy of a directory repeats that. */
    public static final String BOOTSTRAP_PROPERTY = "troth.bootstrap";

    private static final String SUMMARY_FILE = "cluster.json";
    private static final Duration STOP_GRACE_PERIOD = Duration.ofSeconds(10);
    /** A file lock excludes other processes only. */
    private static final Object PROCESS_LOCK = new Object();

    private final Path directory;
    private final List<ClusterOrganization> organizations;

    /** The replicas whose next process gets {@link #BOOTSTRAP_PROPERTY}. */
    private final Set<ClusterReplica> authorizedReplicas = ConcurrentHashMap.newKeySet();

    private Cluster(Path directory) {
        try {
            // Processes are recognized by the path of their configuration, so it needs a single spelling.
            this.directory = directory.toRealPath();
        } catch (IOException e) {
            throw new DeploymentException("cannot open " + directory, e);
        }
        this.organizations = ConfigFiles.listSubdirectories(this.directory, OrganizationDirectory.PUBLIC_FILE).stream()
                .map(OrganizationDirectory::new)
                .map(ClusterOrganization::load)
                .toList();
    }

    /** Generates the keys and configuration in a new or empty directory. It starts nothing, and only the returned instance may begin the histories. */
    public static Cluster create(Path directory, ClusterSpec spec) {
        List<List<ReplicaAddress>> addresses = spec.assignAddresses();
        ConfigFiles.createEmptyDirectory(directory);
        List<Organization> publicParts = new ArrayList<>();
        for (int index = 0; index < addresses.size(); index++) {
            String id = ClusterSpec.formatOrganizationId(index);
            publicParts.add(OrganizationDirectory.create(directory.resolve(id), id, addresses.get(index), REPLICA_PATHS)
                    .readOrganization());
        }
        var cluster = new Cluster(directory);
        ConfigFiles.writePublic(
                cluster.getFederationFile(),
                Federations.assemble("cluster-" + UUID.randomUUID(), spec.rules(), publicParts));
        if (spec.rules() != Rules.DEFAULT) {
            cluster.limitRules(spec.rules());
        }
        cluster.setLaunchSettings(LaunchSettings.getDefaultInstance());
        cluster.writeSummary();
        cluster.authorizedReplicas.addAll(cluster.getReplicas());
        return cluster;
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(SUMMARY_FILE));
    }

    public static Cluster open(Path directory) {
        if (!exists(directory)) {
            throw new DeploymentException(
                    directory + " has no " + SUMMARY_FILE + "; create a cluster there with `troth cluster start`");
        }
        return new Cluster(directory);
    }

    /** Sets {@code max_rules_version} where it is unset. A replica without it activates the default version at its start. */
    public void limitRules(Rules rules) {
        getReplicas().forEach(replica -> replica.limitRulesVersion(rules.getVersion()));
    }

    public Path getDirectory() {
        return directory;
    }

    public Path getCaFile() {
        return directory.resolve("ca.pem");
    }

    public Path getFederationFile() {
        return directory.resolve("federation.json");
    }

    public Federation getFederation() {
        return Json.readFile(getFederationFile(), Federation.newBuilder()).build();
    }

    public List<ClusterOrganization> getOrganizations() {
        return organizations;
    }

    public ClusterOrganization getOrganization(String organizationId) {
        return organizations.stream()
                .filter(organization -> organization.id().equals(organizationId))
                .findFirst()
                .orElseThrow(() ->
                        new DeploymentException("organization=" + organizationId + " is not one of " + organizations));
    }

    public List<ClusterReplica> getReplicas() {
        return organizations.stream()
                .flatMap(organization -> organization.replicas().stream())
                .toList();
    }

    public List<String> getHosts() {
        return getReplicas().stream()
                .map(replica -> replica.getAddress().host())
                .distinct()
                .toList();
    }

    public List<ClusterReplica> getReplicasOnHost(String host) {
        if (!getHosts().contains(host)) {
            throw new DeploymentException("host=" + host + " is not one of " + getHosts());
        }
        return getReplicas().stream()
                .filter(replica -> replica.getAddress().host().equals(host))
                .toList();
    }

    public LaunchSettings getLaunchSettings() {
        return Json.readFile(getLaunchFile(), LaunchSettings.newBuilder()).build();
    }

    /** Stores the settings. They apply to replicas that start from now on. */
    public void setLaunchSettings(LaunchSettings settings) {
        if (!settings.getHeap().matches("|[1-9][0-9]{0,6}[mMgG]")) {
            throw new DeploymentException("heap=" + settings.getHeap() + " must be a size such as 512m or 4g");
        }
        ConfigFiles.writePublic(getLaunchFile(), settings);
    }

    /** Lets the next process of each of {@code replicas} begin a history, and stops those that are waiting for that. */
    public void authorizeFirstStart(List<ClusterReplica> replicas) {
        authorizedReplicas.addAll(replicas);
        try (var monitor = new ClusterMonitor(this)) {
            stop(monitor.listAwaitingBootstrap(
                    replicas.stream().filter(ClusterReplica::isRunning).toList()));
        }
    }

    /** Starts every replica that is down, and returns when all are ready. */
    public void start() {
        start(getReplicas(), DEFAULT_READY_TIMEOUT);
    }

    /** Fails at once if a process that this call started exits. One that was already running may be exiting, and is replaced. */
    public void start(List<ClusterReplica> replicas, Duration timeout) {
        List<ClusterReplica> launched = launch(replicas);
        try (var monitor = new ClusterMonitor(this)) {
            int launchedCount;
            // A replica may have been counted as ready before it was replaced, so the wait is then repeated.
            do {
                launchedCount = launched.size();
                monitor.awaitStarted(replicas, timeout, replica -> {
                    if (launched.contains(replica)) {
                        ClusterMonitor.requireRunning(replica);
                    } else if (!replica.isRunning()) {
                        launched.addAll(launch(List.of(replica)));
                    }
                });
            } while (launched.size() > launchedCount);
        }
    }

    /** Starts one replica if it is down, and does not wait for it to become ready. */
    public void startReplica(String organizationId, String replicaId) {
        launch(List.of(getOrganization(organizationId).getReplica(replicaId)));
    }

    /** Starts those of {@code replicas} that are down and returns them. It does not wait for them to become ready. */
    public List<ClusterReplica> launch(List<ClusterReplica> replicas) {
        List<ClusterReplica> launched = new ArrayList<>();
        LaunchSettings settings = getLaunchSettings();
        changeProcesses(() -> {
            for (ClusterReplica replica : replicas) {
                if (!replica.isRunning()) {
                    replica.launch(
                            authorizedReplicas.remove(replica)
                                    ? settings.toBuilder()
                                            .addJvmOptions("-D" + BOOTSTRAP_PROPERTY + "=true")
                                            .build()
                                    : settings,
                            getReplicasOnHost(replica.getAddress().host()).size());
                    launched.add(replica);
                }
            }
        });
        return launched;
    }

    /** Stops the replicas that run on this host, and returns when they have exited. Their data stays. */
    public void stop() {
        stop(getReplicas());
    }

    public void stop(List<ClusterReplica> replicas) {
        changeProcesses(() -> CompletableFuture.allOf(replicas.stream()
                        .map(replica -> CompletableFuture.runAsync(
                                () -> replica.stop(STOP_GRACE_PERIOD), Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join());
    }

    /**
     * Restarts one replica and waits until it is ready. It first waits until the organization's other replicas are
     * ready, because they must keep a majority.
     */
    public void restart(ClusterReplica replica, Duration timeout) {
        List<ClusterReplica> others = getOrganization(replica.getOrganizationId()).replicas().stream()
                .filter(other -> !other.equals(replica))
                .toList();
        try (var monitor = new ClusterMonitor(this)) {
            monitor.awaitReady(others, timeout);
        }
        stop(List.of(replica));
        start(List.of(replica), timeout);
    }

    /** Kills every replica, including one that another thread is launching now. */
    void destroyProcesses() {
        changeProcesses(() -> getReplicas().forEach(ClusterReplica::kill));
    }

    private void changeProcesses(Runnable change) {
        Path lockFile = directory.resolve("cluster.lock");
        synchronized (PROCESS_LOCK) {
            try (var channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    var _ = channel.lock()) {
                try {
                    change.run();
                } finally {
                    writeSummary();
                }
            } catch (IOException e) {
                throw new DeploymentException("cannot lock " + lockFile, e);
            }
        }
    }

    String readCaCertificates() {
        return getFederation().getOrganizationsList().stream()
                .map(Organization::getCaCertificate)
                .collect(Collectors.joining());
    }

    /** Call it after a change of the federation file. */
    public void writeCaFile() {
        ConfigFiles.writePublic(getCaFile(), readCaCertificates());
    }

    private void writeSummary() {
        writeCaFile();
        var summary = ClusterSummary.newBuilder()
                .setCaFile(getCaFile().toString())
                .setFederationFile(getFederationFile().toString());
        for (ClusterOrganization organization : organizations) {
            var organizationEntry =
                    summary.addOrganizationsBuilder().setId(organization.id()).setAdminToken(organization.adminToken());
            for (ClusterReplica replica : organization.replicas()) {
                var replicaEntry = organizationEntry
                        .addReplicasBuilder()
                        .setId(replica.getId())
                        .setUrl(replica.getUrl())
                        .setDataDirectory(replica.getDataDirectory().toString());
                replica.findProcess().ifPresent(process -> replicaEntry.setPid(process.pid()));
            }
        }
        ConfigFiles.writePrivate(directory.resolve(SUMMARY_FILE), Json.printPretty(summary) + "\n");
    }

    private Path getLaunchFile() {
        return directory.resolve("launch.json");
    }
}
