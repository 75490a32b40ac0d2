package dev.troth.cli.cluster;

import dev.troth.cli.common.RulesOption;
import dev.troth.cli.registry.PracticeRegistrar;
import dev.troth.core.rules.Rules;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterOrganization;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.DeploymentException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that shape a new cluster. For an existing cluster, those given must describe it. */
final class ShapeOptions {
    private static final int DEFAULT_ORGANIZATION_COUNT = 3;

    @Mixin
    SizeOptions size = new SizeOptions();

    @Mixin
    RulesOption rulesOption = new RulesOption();

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Each replica uses two consecutive ports from here on. Default: 7400.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "Spread the replicas over these hosts. Default: 127.0.0.1.")
    @Nullable
    List<String> hosts;

    @Option(
            names = "--registrar",
            paramLabel = "ORGANIZATION",
            description =
                    "Generate 3 governance keys, of which 2 sign a change, and let every member adopt this registrar. It needs rules version 6, and selects that for a new cluster.")
    @Nullable
    String registrarId;

    /** Creates a new cluster's directory. */
    Cluster createCluster(Path directory) {
        ClusterSpec spec = toSpec();
        if (registrarId != null) {
            PracticeRegistrar.requireSupported(spec, registrarId);
        }
        Cluster cluster = Cluster.create(directory, spec);
        createRegistrar(cluster);
        return cluster;
    }

    void createRegistrar(Cluster cluster) {
        if (registrarId != null) {
            new PracticeRegistrar(cluster).createIfAbsent(registrarId);
        }
    }

    ClusterSpec toSpec() {
        return new ClusterSpec(
                size.getOrganizationCount(DEFAULT_ORGANIZATION_COUNT),
                size.getReplicaCounts(),
                Objects.requireNonNullElse(basePort, ClusterSpec.DEFAULT_BASE_PORT),
                Objects.requireNonNullElse(hosts, List.of(ClusterSpec.LOOPBACK_HOST)),
                registrarId != null && rulesOption.findRules() == null ? Rules.VERSION_6 : rulesOption.getRules());
    }

    void requireMatch(Cluster cluster) {
        List<ClusterOrganization> organizations = cluster.getOrganizations();
        requireEqual("--organizations", size.organizationCount, organizations.size());
        requireEqual(
                "--base-port",
                basePort,
                cluster.getReplicas().getFirst().getAddress().apiPort());
        Rules requestedRules = rulesOption.findRules();
        if (requestedRules != null) {
            requireEqual(
                    "--rules-version",
                    requestedRules.getVersion(),
                    Rules.decode(cluster.getFederation().getRulesVersion(), "federation.json")
                            .getVersion());
        }
        if (hosts != null) {
            requireEqual(
                    "--hosts",
                    hosts.stream().limit(cluster.getReplicas().size()).toList(),
                    cluster.getHosts());
        }
        for (int index = 0; size.replicaCounts != null && index < organizations.size(); index++) {
            requireEqual(
                    "--replicas",
                    toSpec().getReplicaCount(index),
                    organizations.get(index).replicas().size());
        }
    }

    private static void requireEqual(String option, @Nullable Object requested, Object actual) {
        if (requested != null && !requested.equals(actual)) {
            throw new DeploymentException("%s=%s, but the existing cluster has %s; omit the option or use a new --dir"
                    .formatted(option, requested, actual));
        }
    }
}
