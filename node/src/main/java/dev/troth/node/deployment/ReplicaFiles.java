package dev.troth.node.deployment;

import com.google.common.base.Suppliers;
import dev.troth.core.rules.Rules;
import dev.troth.core.validation.Validation;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.archive.CorruptBlockException;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.key.ReplicaName;
import dev.troth.ledger.key.SigningKey;
import dev.troth.ledger.key.TlsKeys;
import dev.troth.node.group.MemberAddresses;
import dev.troth.node.tls.FederationTrustManager;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.ApiError;
import dev.troth.proto.Block;
import dev.troth.proto.Command;
import dev.troth.proto.Federation;
import dev.troth.proto.Genesis;
import dev.troth.proto.KeySet;
import dev.troth.proto.MemberRecord;
import dev.troth.proto.NodeConfig;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerContact;
import dev.troth.proto.Registry;
import dev.troth.proto.Role;
import dev.troth.protocol.ApiException;
import dev.troth.protocol.json.InputErrors;
import dev.troth.protocol.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the files that a {@code node.json} names, and refuses those that do not belong together. */
public final class ReplicaFiles {
    /** In the data directory: the federation's id, and the organization with its initial keys. */
    private static final String OWNER_FILE = "owner.json";

    private static final String RECORDS_FILE = "certified-cas.json";
    private static final String DEFAULT_MEMBERSHIP_DIRECTORY = "membership";

    private final Path configFile;
    private final NodeConfig config;
    private final Supplier<SigningKeyDirectory> signingKeys = Suppliers.memoize(this::openSigningKeyDirectory);
    private final Path federationFile;
    private final Federation federation;
    private final KeySet initialKeySet;

    public ReplicaFiles(Path configFile) {
        this.configFile = configFile;
        this.config = Json.readFile(configFile, NodeConfig.newBuilder()).build();
        requireField("replica_id", config.getReplicaId());
        validateAdminToken();
        config.getPeerContactsList().forEach(this::validateContact);
        if (config.hasSingleSignOn()) {
            SingleSignOnSettings.validateConfig(configFile, config.getSingleSignOn());
        }
        this.federationFile = resolvePath("federation_file", config.getFederationFile());
        this.federation = Json.readFile(federationFile, Federation.newBuilder()).build();
        Rules.decode(federation.getRulesVersion(), federationFile.toString());
        KeySet keySet = KeySets.findInitialKeySet(federation, config.getOrganizationId());
        if (keySet == null) {
            throw new DeploymentException(
                    federationFile + " does not list organization_id=" + config.getOrganizationId());
        }
        this.initialKeySet = keySet;
    }

    private void validateContact(PeerContact contact) {
        requireField("peer_contacts.organization_id", contact.getOrganizationId());
        requireField("peer_contacts.replica_id", contact.getReplicaId());
        if (!MemberAddresses.isValidPeerAddress(contact.getPeerAddress())) {
            throw new DeploymentException(configFile + ": peer_contacts.peer_address must be host:port, but is "
                    + InputErrors.quote(contact.getPeerAddress()));
        }
    }

    public NodeConfig getConfig() {
        return config;
    }

    public Federation getFederation() {
        return federation;
    }

    /** A limit above this release's newest version limits nothing. */
    public Rules getMaxRules() {
        return Rules.NEWEST.limitTo(
                config.getMaxRulesVersion() == 0
                        ? Math.max(Rules.DEFAULT.getVersion(), federation.getRulesVersion())
                        : config.getMaxRulesVersion());
    }

    public Path getDataDirectory() {
        return resolvePath("data_directory", config.getDataDirectory());
    }

    /**
     * Returns the directory for the copy of the membership record that outlives the data directory. Its name is a hash of
     * the data's owner, so that a record of another federation is never read.
     */
    public Path createMembershipDirectory() {
        boolean configured = !config.getMembershipDirectory().isEmpty();
        Path directory = getMembershipDirectory(createOwner());
        try {
            var _ = new LocalDisk(directory);
            directory.getFileSystem().provider().checkAccess(directory, AccessMode.WRITE);
            return directory;
        } catch (IOException | UncheckedIOException e) {
            throw new DeploymentException(
                    "cannot write to membership_directory=" + directory.getParent()
                            + (configured
                                    ? ""
                                    : " (install the current troth.service, or set the field in " + configFile + ")"),
                    e);
        }
    }

    /** The file is beside the record's directory, and its name omits the addresses, because correcting one moves that directory. */
    public Path getMembershipLockFile() {
        Path directory = getMembershipDirectory(clearAddresses(createOwner()));
        return directory.resolveSibling(directory.getFileName() + ".lock");
    }

    /**
     * Returns the certificate and the key only if they are a pair that the federation accepts for this replica. The caller
     * checks the expiry, which needs the group's time.
     */
    public TlsIdentity readTlsIdentity() {
        return readTlsIdentity(federation);
    }

    /** As above, with the CAs of {@code trusted}. */
    public TlsIdentity readTlsIdentity(Federation trusted) {
        Path certificateFile = resolvePath("tls_certificate_file", config.getTlsCertificateFile());
        Path keyFile = resolvePath("tls_key_file", config.getTlsKeyFile());
        var identity = new TlsIdentity(ConfigFiles.read(certificateFile), ConfigFiles.read(keyFile));
        X509Certificate certificate = parseFile(certificateFile, identity::parseCertificate);
        if (!TlsKeys.isKeyOf(certificate, parseFile(keyFile, identity::parsePrivateKey))) {
            throw new DeploymentException(keyFile + " is not the key of " + certificateFile);
        }
        try {
            var expected = new ReplicaName(config.getOrganizationId(), config.getReplicaId());
            ReplicaName actual = ReplicaName.fromCertificate(certificate);
            if (!actual.equals(expected)) {
                throw new DeploymentException(certificateFile + " names " + actual + ", expected " + expected);
            }
            FederationTrustManager.verifyIssuer(
                    trusted, certificate, certificate.getNotBefore().toInstant());
        } catch (CertificateException e) {
            throw new DeploymentException(
                    certificateFile + " does not match " + federationFile + ": " + e.getMessage());
        }
        return identity;
    }

    /** Returns a value that changes whenever the certificate, its key or the federation file does. */
    public String describeTlsFileVersions() {
        return Stream.of(
                        federationFile,
                        resolvePath("tls_certificate_file", config.getTlsCertificateFile()),
                        resolvePath("tls_key_file", config.getTlsKeyFile()))
                .map(ReplicaFiles::describeFileVersion)
                .collect(Collectors.joining(","));
    }

    private static String describeFileVersion(Path file) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
        } catch (IOException _) {
            return "";
        }
    }

    /** Returns the federation file as it is now. Throws unless it is of the same federation, and its CAs are well-formed. */
    public Federation rereadFederation() {
        Federation current =
                Json.readFile(federationFile, Federation.newBuilder()).build();
        if (!current.getId().equals(federation.getId())
                || KeySets.findInitialKeySet(current, config.getOrganizationId()) == null) {
            throw new DeploymentException(federationFile + " has another id, or does not list this organization");
        }
        for (Organization organization : current.getOrganizationsList()) {
            String defect = FederationTrustManager.findCaDefect(organization);
            if (defect != null) {
                throw new DeploymentException(federationFile + ": " + defect);
            }
        }
        return current;
    }

    /** Returns the members' records with a CA, which a start needs before it has the log. The log restores a damaged file. */
    public Map<String, MemberRecord> readCertifiedRecords() {
        Map<String, MemberRecord> recordsById = new TreeMap<>();
        try {
            Registry stored = Json.readFile(getDataDirectory().resolve(RECORDS_FILE), Registry.newBuilder())
                    .build();
            if (stored.getFederationId().equals(federation.getId())) {
                stored.getMembersList().forEach(member -> recordsById.put(member.getId(), member.getRecord()));
            }
            return recordsById;
        } catch (ApiException _) {
            return recordsById;
        }
    }

    public void writeCertifiedRecords(Map<String, MemberRecord> recordsById) {
        Registry.Builder stored = Registry.newBuilder().setFederationId(federation.getId());
        recordsById.forEach((id, record) -> stored.addMembersBuilder().setId(id).setRecord(record));
        ConfigFiles.writePublic(getDataDirectory().resolve(RECORDS_FILE), stored);
    }

    /** Returns an empty secret if none is configured. */
    public String readClientSecret() {
        String file = config.getSingleSignOn().getClientSecretFile();
        return file.isEmpty()
                ? ""
                : ConfigFiles.read(configFile.resolveSibling(file)).strip();
    }

    public List<SigningKey> readSigningKeys() {
        return signingKeys.get().readKeys();
    }

    public void requireSigningKey() {
        var _ = signingKeys.get().requireKey();
    }

    private SigningKeyDirectory openSigningKeyDirectory() {
        return new SigningKeyDirectory(resolvePath("signing_key_directory", config.getSigningKeyDirectory()));
    }

    /**
     * Records whose data the directory holds, or refuses another's. A log that continued under another federation id or
     * other initial keys could never be verified again. The first block has a checksum, so it overrules a damaged
     * record. The caller must hold the locks of the directory and of the membership record.
     */
    public void claimDataDirectory() {
        Path ownerFile = getDataDirectory().resolve(OWNER_FILE);
        Federation expected = createOwner();
        Federation recorded = findRecordedOwner(ownerFile);
        if (expected.equals(recorded)) {
            return;
        }
        Federation actual = findArchivedOwner();
        if (actual == null) {
            if (recorded == null
                    && Files.exists(ownerFile)
                    && Files.exists(getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME))) {
                throw new DeploymentException(ownerFile
                        + " is damaged, and the archive has no readable first block; if the directory belongs to "
                        + describeOwner(expected) + ", delete that file");
            }
            actual = Objects.requireNonNullElse(recorded, expected);
        }
        if (!clearAddresses(actual).equals(clearAddresses(expected))) {
            String owner = describeOwner(actual);
            throw new DeploymentException("data_directory=" + getDataDirectory() + " belongs to " + owner
                    + (owner.equals(describeOwner(expected))
                            ? " with other initial members than in " + federationFile
                            : ", not to " + describeOwner(expected))
                    + "; correct the configuration, or use an empty directory");
        }
        moveMembershipDirectory(
                recorded != null && clearAddresses(recorded).equals(clearAddresses(expected)) ? recorded : actual,
                expected);
        ArchiveBackup.deleteRestoreState(getDataDirectory());
        ConfigFiles.writePublic(ownerFile, expected);
    }

    /**
     * The directory's name is a hash that covers the initial addresses, which an operator can correct. A record that
     * {@code owner} already has is kept, because restored data names the addresses of its first block.
     */
    private void moveMembershipDirectory(Federation previousOwner, Federation owner) {
        Path source = getMembershipDirectory(previousOwner);
        Path target = getMembershipDirectory(owner);
        if (!source.equals(target)
                && Files.exists(source)
                && ConfigFiles.createAndListDirectory(target).isEmpty()) {
            var parent = new LocalDisk(ConfigFiles.getParent(source));
            parent.rename(source.getFileName().toString(), target.getFileName().toString());
            parent.syncDirectory();
        }
    }

    private Path getMembershipDirectory(Federation owner) {
        String configured = config.getMembershipDirectory();
        return configFile
                .resolveSibling(configured.isEmpty() ? DEFAULT_MEMBERSHIP_DIRECTORY : configured)
                .resolve(UUID.nameUUIDFromBytes(owner.toByteArray()).toString());
    }

    private static Federation clearAddresses(Federation owner) {
        Federation.Builder cleared = owner.toBuilder();
        for (Organization.Builder organization : cleared.getOrganizationsBuilderList()) {
            organization
                    .getKeySetBuilder()
                    .getMembersBuilderList()
                    .forEach(member -> member.clearUrl().clearPeerAddress());
        }
        return cleared.build();
    }

    /** Returns null if {@code ownerFile} is missing, unreadable or malformed. */
    private static @Nullable Federation findRecordedOwner(Path ownerFile) {
        try {
            return Json.readFile(ownerFile, Federation.newBuilder()).build();
        } catch (ApiException _) {
            return null;
        }
    }

    /** Returns the owner that the first block names, or null if that block is missing or damaged. */
    private @Nullable Federation findArchivedOwner() {
        try (var archive = BlockArchive.openReadOnly(
                LocalDisk.openReadOnly(getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME)))) {
            if (archive.getHeight() == 0) {
                return null;
            }
            Genesis genesis = Block.parseFrom(archive.read(1).getBlock()).getGenesis();
            KeySet keySet = KeySets.findInitialKeySet(genesis.getFederation(), genesis.getOrganizationId());
            return keySet == null
                    ? null
                    : createOwner(genesis.getFederation().getId(), genesis.getOrganizationId(), keySet);
        } catch (IOException | UncheckedIOException | CorruptBlockException _) {
            return null;
        }
    }

    private Federation createOwner() {
        return createOwner(federation.getId(), config.getOrganizationId(), initialKeySet);
    }

    private static Federation createOwner(String federationId, String organizationId, KeySet keySet) {
        return Federation.newBuilder()
                .setId(federationId)
                .addOrganizations(
                        Organization.newBuilder().setId(organizationId).setKeySet(keySet))
                .build();
    }

    /** The first block records the token unchecked. One with an invalid name could never be revoked. */
    private void validateAdminToken() {
        ApiError error = Validation.validateCommand(
                Command.newBuilder().setRegisterToken(config.getAdminToken()).build(), config.getOrganizationId());
        if (error != null) {
            throw new DeploymentException(configFile + ": admin_token: " + error.getMessage());
        }
        if (config.getAdminToken().getHolder().getRole() != Role.ROLE_ADMIN) {
            throw new DeploymentException(configFile + ": admin_token: role must be ADMIN");
        }
    }

    private static String describeOwner(Federation owner) {
        return "organization "
                + owner.getOrganizationsList().stream()
                        .map(Organization::getId)
                        .findFirst()
                        .orElse("") + " of federation "
                + owner.getId();
    }

    static <T> T parseFile(Path file, Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new DeploymentException(file + ": " + e.getMessage());
        }
    }

    private Path resolvePath(String field, String value) {
        return configFile.resolveSibling(requireField(field, value));
    }

    private String requireField(String field, String value) {
        if (value.isEmpty()) {
            throw new DeploymentException(configFile + " has no " + field);
        }
        return value;
    }
}
