package dev.troth.cli.registry;

import static dev.troth.client.TrothClient.await;

import dev.troth.client.TrothClient;
import dev.troth.core.rules.Feature;
import dev.troth.core.rules.Rules;
import dev.troth.ledger.key.CertifiedCas;
import dev.troth.ledger.key.KeySets;
import dev.troth.node.deployment.Cluster;
import dev.troth.node.deployment.ClusterReplica;
import dev.troth.node.deployment.ClusterSpec;
import dev.troth.node.deployment.ConfigFiles;
import dev.troth.node.deployment.DeploymentException;
import dev.troth.node.deployment.Federations;
import dev.troth.proto.Federation;
import dev.troth.proto.Governance;
import dev.troth.proto.Organization;
import dev.troth.proto.Registrar;
import dev.troth.protocol.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The registrar of a cluster directory, whose governance keys all lie in that directory. */
public record PracticeRegistrar(Cluster cluster) {
    private static final String FILE_NAME = "registrar.json";
    private static final List<String> KEY_NAMES = List.of("governor-1", "governor-2", "governor-3");
    private static final int THRESHOLD = 2;

    public static void requireSupported(ClusterSpec spec, String registrarId) {
        if (!spec.rules().has(Feature.REGISTRY)) {
            throw new DeploymentException("--registrar needs --rules-version=6");
        }
        if (IntStream.range(0, spec.organizationCount())
                .mapToObj(ClusterSpec::formatOrganizationId)
                .noneMatch(registrarId::equals)) {
            throw new DeploymentException("--registrar=" + registrarId + " must be from org-01 to "
                    + ClusterSpec.formatOrganizationId(spec.organizationCount() - 1));
        }
    }

    public void createIfAbsent(String registrarId) {
        Registrar existing = findRegistrar();
        if (existing != null && !existing.getOrganizationId().equals(registrarId)) {
            throw new DeploymentException(
                    "--registrar=" + registrarId + ", but the existing cluster has " + existing.getOrganizationId());
        }
        if (existing == null) {
            String id = cluster.getOrganization(registrarId).id();
            if (!Rules.decode(cluster.getFederation().getRulesVersion()).has(Feature.REGISTRY)) {
                throw new DeploymentException(
                        "--registrar needs a cluster that began with rules version 6; upgrade this"
                                + " one, and use `troth registry init` and `troth registry adopt`");
            }
            List<Path> publicFiles = KEY_NAMES.stream()
                    .map(name -> GovernanceFiles.generateKey(getKeyDirectory().resolve(name)))
                    .toList();
            ConfigFiles.writePublic(
                    cluster.getDirectory().resolve(FILE_NAME),
                    Registrar.newBuilder()
                            .setOrganizationId(id)
                            .setGovernance(GovernanceFiles.readGovernance(THRESHOLD, publicFiles)));
        }
    }

    /** Lets the ready organizations of {@code replicas} adopt the registrar. A copy of its file records each adoption. */
    public void adoptAt(List<ClusterReplica> replicas) {
        Registrar registrar = findRegistrar();
        if (registrar == null || !Files.isDirectory(getKeyDirectory())) {
            return;
        }
        for (String id : replicas.stream()
                .map(ClusterReplica::getOrganizationId)
                .distinct()
                .toList()) {
            Path copy = cluster.getDirectory().resolve(id).resolve(FILE_NAME);
            if (!Files.exists(copy)) {
                try (TrothClient client = TrothClient.newBuilder()
                        .setFederation(cluster.getFederation())
                        .setOrganization(id)
                        .setUrls(cluster.getOrganization(id).getUrls())
                        .setToken(cluster.getOrganization(id).adminToken())
                        .setStateDirectory(cluster.getDirectory())
                        .build()) {
                    await(client.getRegistryClient().adoptRegistrar(registrar));
                }
                ConfigFiles.writePublic(copy, registrar);
            }
        }
    }

    @Nullable
    Registrar findRegistrar() {
        Path file = cluster.getDirectory().resolve(FILE_NAME);
        return Files.exists(file) ? Json.readFile(file, Registrar.newBuilder()).build() : null;
    }

    /** Returns the directory's private keys that {@code governance} names. */
    List<Path> listPrivateKeys(Governance governance) {
        return governance.getKeysList().stream()
                .map(key -> getKeyDirectory().resolve(key.getName() + ".pem"))
                .filter(Files::exists)
                .toList();
    }

    /** Lists {@code organization} in the federation file, or replaces its CAs there, for later commands and new replicas. */
    void updateFederationFile(Organization organization) {
        Federation federation = cluster.getFederation();
        List<Organization> organizations = new ArrayList<>(CertifiedCas.replaceCas(
                        federation,
                        Federation.newBuilder().addOrganizations(organization).build())
                .getOrganizationsList());
        if (KeySets.findInitialKeySet(federation, organization.getId()) == null) {
            organizations.add(organization);
        }
        ConfigFiles.writePublic(
                cluster.getFederationFile(),
                Federations.assemble(federation.getId(), Rules.decode(federation.getRulesVersion()), organizations));
        cluster.writeCaFile();
    }

    private Path getKeyDirectory() {
        return cluster.getDirectory().resolve("governance");
    }
}
