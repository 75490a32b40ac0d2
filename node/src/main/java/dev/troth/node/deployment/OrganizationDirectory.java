package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.node.tls.CertificateAuthority;
import dev.troth.node.tls.FederationTrustManager;
import dev.troth.proto.Caller;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Role;
import dev.troth.protocol.Identifiers;
import dev.troth.protocol.TokenSecrets;
import dev.troth.protocol.json.Json;
import io.netty.util.NetUtil;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * An organization's CA, its first admin token and a directory for each replica. Only {@link #getPublicFile} is shared
 * with other organizations.
 */
public record OrganizationDirectory(Path path) {
    static final String PUBLIC_FILE = "organization.json";
    private static final int MIN_REPLICA_COUNT = 3;
    private static final int MAX_REPLICA_COUNT = 5;
    private static final String CA_FILE = "ca.pem";
    private static final String CA_KEY_FILE = "ca-key.pem";
    private static final String ADMIN_TOKEN_FILE = "admin.token";
    private static final String TEMPLATE_FILE = "node-template.json";
    private static final String TLS_HOSTS_FILE = "tls-hosts.txt";
    private static final String ADMIN_NAME = "admin";

    /** The paths that each replica's configuration names. A relative one starts at the replica's directory. */
    public record ReplicaPaths(String federationFile, String dataDirectory) {}

    public static OrganizationDirectory create(
            Path path, String organizationId, List<ReplicaAddress> addresses, ReplicaPaths paths) {
        requireValidName("organization id", organizationId);
        requireValidReplicaCount(addresses.size());
        requireDistinctPorts(addresses);
        ConfigFiles.createEmptyDirectory(path);
        var directory = new OrganizationDirectory(path);
        CertificateAuthority authority = CertificateAuthority.create(organizationId);
        ConfigFiles.writePrivate(path.resolve(CA_KEY_FILE), authority.getPrivateKeyPem());
        ConfigFiles.writePublic(path.resolve(CA_FILE), authority.getCertificatePem());
        String adminToken = TokenSecrets.generate();
        ConfigFiles.writePrivate(path.resolve(ADMIN_TOKEN_FILE), adminToken + "\n");
        ConfigFiles.writePublic(path.resolve(TEMPLATE_FILE), createTemplate(organizationId, adminToken, paths));

        var keySet = KeySet.newBuilder();
        for (ReplicaAddress address : addresses) {
            String replicaId = "replica-" + (keySet.getMembersCount() + 1);
            keySet.addMembers(
                    directory.createReplica(authority, replicaId, address).readMember());
        }
        ConfigFiles.writePublic(
                directory.getPublicFile(),
                Organization.newBuilder()
                        .setId(organizationId)
                        .setCaCertificate(authority.getCertificatePem())
                        .setKeySet(keySet));
        return directory;
    }

    /** Creates the directory of a replica that is not yet in the key set. */
    public ReplicaDirectory createReplica(String replicaId, ReplicaAddress address) {
        requireValidName("replica id", replicaId);
        return createReplica(readAuthority(), replicaId, address);
    }

    /** Generates a CA, which issues all later certificates, and lists it before the current one. */
    public void addAuthority() {
        Organization organization = readOrganization();
        if (listCaCertificates().size() > 1) {
            throw new DeploymentException(getPublicFile() + " already lists two CAs; finish that rotation first");
        }
        requireSingleLinks();
        CertificateAuthority authority = CertificateAuthority.create(organization.getId());
        // The key comes first, so that the command can be repeated after a crash.
        ConfigFiles.writePrivate(path.resolve(CA_KEY_FILE), authority.getPrivateKeyPem());
        writeCaCertificates(authority.getCertificatePem() + organization.getCaCertificate());
    }

    /** Drops the CA that {@link #addAuthority} replaced, and with it every certificate that it issued. */
    public void removeFormerAuthority() {
        requireSingleLinks();
        writeCaCertificates(listCaCertificates().getFirst());
    }

    /** Gives {@code replica} a new TLS key, and a certificate from the latest CA. */
    public void renewTlsIdentity(ReplicaDirectory replica) {
        NodeConfig config = replica.readConfig();
        replica.writeTlsIdentity(
                config, readAuthority().issue(config.getReplicaId(), listTlsHosts(replica.getAddress())));
    }

    /** Returns whether the latest CA has issued the certificate of {@code replica}. */
    public boolean hasLatestTlsIdentity(ReplicaDirectory replica) {
        Organization latest = readOrganization().toBuilder()
                .setCaCertificate(listCaCertificates().getFirst())
                .build();
        return FederationTrustManager.hasIssuer(
                Federation.newBuilder().addOrganizations(latest).build(), replica.readTlsCertificate());
    }

    public Path getPublicFile() {
        return path.resolve(PUBLIC_FILE);
    }

    public Organization readOrganization() {
        return Json.readFile(getPublicFile(), Organization.newBuilder()).build();
    }

    public String readAdminToken() {
        return ConfigFiles.read(path.resolve(ADMIN_TOKEN_FILE)).strip();
    }

    public List<ReplicaDirectory> listReplicas() {
        return ConfigFiles.listSubdirectories(path, ReplicaDirectory.CONFIG_FILE).stream()
                .map(ReplicaDirectory::new)
                .toList();
    }

    private CertificateAuthority readAuthority() {
        return CertificateAuthority.fromPem(
                listCaCertificates().getFirst(), ConfigFiles.read(path.resolve(CA_KEY_FILE)));
    }

    /** Returns them in PEM, the latest first. */
    public List<String> listCaCertificates() {
        return List.of(readOrganization().getCaCertificate().split("(?=-----BEGIN CERTIFICATE-----)"));
    }

    private void requireSingleLinks() {
        List.of(path.resolve(CA_FILE), getPublicFile()).forEach(ConfigFiles::requireSingleLink);
    }

    private void writeCaCertificates(String pem) {
        ConfigFiles.writePublic(path.resolve(CA_FILE), pem);
        ConfigFiles.writePublic(getPublicFile(), readOrganization().toBuilder().setCaCertificate(pem));
    }

    private ReplicaDirectory createReplica(CertificateAuthority authority, String replicaId, ReplicaAddress address) {
        NodeConfig config = Json.readFile(path.resolve(TEMPLATE_FILE), NodeConfig.newBuilder())
                .setReplicaId(replicaId)
                .build();
        return ReplicaDirectory.create(
                path.resolve(replicaId), config, address, authority.issue(replicaId, listTlsHosts(address)));
    }

    /** Returns the replica's host, and those of the optional file that names the load balancers. */
    private List<String> listTlsHosts(ReplicaAddress address) {
        Path file = path.resolve(TLS_HOSTS_FILE);
        List<String> hosts = new ArrayList<>(List.of(address.host()));
        String text = Files.exists(file) ? ConfigFiles.read(file) : "";
        for (String host :
                text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList()) {
            if (!host.matches("[A-Za-z0-9.-]+") && !NetUtil.isValidIpV6Address(host)) {
                throw new DeploymentException(
                        file + " must have one host name or IP address on each line, without a port, but has " + host);
            }
            hosts.add(host);
        }
        return hosts;
    }

    /** Returns the part of the configuration that all of an organization's replicas share. */
    private static NodeConfig createTemplate(String organizationId, String adminToken, ReplicaPaths paths) {
        return NodeConfig.newBuilder()
                .setOrganizationId(organizationId)
                .setFederationFile(paths.federationFile())
                .setDataDirectory(paths.dataDirectory())
                .setAdminToken(RegisterToken.newBuilder()
                        .setHolder(Caller.newBuilder()
                                .setTokenName(ADMIN_NAME)
                                .setSubject(ADMIN_NAME)
                                .setRole(Role.ROLE_ADMIN))
                        .setSecretHash(Hashes.sha256(ByteString.copyFromUtf8(adminToken))))
                .build();
    }

    static void requireValidReplicaCount(int replicaCount) {
        if (replicaCount < MIN_REPLICA_COUNT || replicaCount > MAX_REPLICA_COUNT) {
            throw new DeploymentException("an organization needs %d to %d replicas; got %d"
                    .formatted(MIN_REPLICA_COUNT, MAX_REPLICA_COUNT, replicaCount));
        }
    }

    static void requireValidName(String parameter, String name) {
        // These names become directory names.
        if (!Identifiers.isValidName(name) || name.startsWith(".")) {
            throw new DeploymentException(
                    parameter + "=" + name + " must match [A-Za-z0-9._-]{1,64} and not start with a dot");
        }
    }

    private static void requireDistinctPorts(List<ReplicaAddress> addresses) {
        var endpoints = new HashSet<String>();
        for (ReplicaAddress address : addresses) {
            if (!endpoints.add(address.host() + ":" + address.apiPort()) || !endpoints.add(address.getPeerAddress())) {
                throw new DeploymentException("address=%s:%d overlaps another: a replica uses its port and the next one"
                        .formatted(address.host(), address.apiPort()));
            }
        }
    }
}
