package dev.troth.node.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.core.rules.Rules;
import dev.troth.ledger.archive.BlockArchive;
import dev.troth.ledger.disk.LocalDisk;
import dev.troth.node.Node;
import dev.troth.node.process.ProcessEnvironment;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Block;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Genesis;
import dev.troth.proto.Organization;
import dev.troth.proto.PeerContact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaFilesTest {
    @TempDir
    Path directory;

    private Organization north;

    @BeforeEach
    void createFederation() {
        north = createOrganization("north", "north");
        writeFederation("hiraeth", north);
    }

    @Test
    void acceptsItsDataDirectoryAfterAnotherOrganizationJoins() {
        openReplica("north").claimDataDirectory();
        writeFederation("hiraeth", north, createOrganization("south", "south"));

        ReplicaFiles files = openReplica("north");
        files.claimDataDirectory();

        assertThat(files.readTlsIdentity().certificatePem()).isNotEmpty();
        assertThat(files.readSigningKeys()).hasSize(1);
    }

    @Test
    void refusesADataDirectoryOfAnotherFederationOrganizationOrKeySet() {
        openReplica("north").claimDataDirectory();

        writeFederation("Hiraeth", north);
        assertThatThrownBy(openReplica("north")::claimDataDirectory)
                .hasMessageContaining("north of federation hiraeth, not to organization north of federation Hiraeth");

        writeFederation("hiraeth", north, createOrganization("south", "south"));
        assertThatThrownBy(openReplica("south")::claimDataDirectory).hasMessageContaining("not to organization south");

        writeFederation("hiraeth", createOrganization("regenerated", "north"));
        assertThatThrownBy(openReplica("regenerated")::claimDataDirectory)
                .hasMessageContaining("other initial members");
    }

    @Test
    void refusesAFederationFileWithNewerRules() {
        ConfigFiles.writePublic(
                directory.resolve("federation.json"),
                Federations.assemble("hiraeth", Rules.NEWEST, List.of(north)).toBuilder()
                        .setRulesVersion(99));

        assertThatThrownBy(() -> openReplica("north"))
                .hasMessageContaining("federation.json has rules_version=99")
                .hasMessageEndingWith("install a newer release");
    }

    @Test
    void clusterWithOlderRulesKeepsThem() {
        var spec = new ClusterSpec(1, List.of(3)).withRules(Rules.VERSION_1);
        Cluster cluster = Cluster.create(directory.resolve("cluster"), spec);

        assertThat(cluster.getFederation().getRulesVersion())
                .as("absent, as release 0.1.0 requires")
                .isZero();
        assertThat(new ReplicaFiles(cluster.getDirectory().resolve("org-01/replica-3/node.json")).getMaxRules())
                .isEqualTo(Rules.VERSION_1);
    }

    @Test
    void allowsAnUnpinnedVersionOnlyIfTheFederationStartsWithIt() {
        for (Rules rules : Rules.values()) {
            ConfigFiles.writePublic(
                    directory.resolve("federation.json"), Federations.assemble("hiraeth", rules, List.of(north)));

            assertThat(openReplica("north").getMaxRules())
                    .isEqualTo(rules == Rules.VERSION_6 ? Rules.VERSION_6 : Rules.VERSION_5);
        }
    }

    @Test
    void keepsOneMembershipDirectoryForEachFederationBesideTheKeys() {
        Path first = openReplica("north").createMembershipDirectory();
        assertThat(first).isDirectory().hasParentRaw(directory.resolve("north/replica-1/membership"));

        writeFederation("hiraeth", north, createOrganization("south", "south"));
        assertThat(openReplica("north").createMembershipDirectory()).isEqualTo(first);

        writeFederation("other", north);
        assertThat(openReplica("north").createMembershipDirectory()).isNotEqualTo(first);
    }

    @Test
    void keepsItsDataAndMembershipRecordAfterAnAddressIsCorrected() throws IOException {
        createDataDirectory(true);
        Files.writeString(openReplica("north").createMembershipDirectory().resolve("record"), "epoch 7");

        for (String host : List.of("first.example", "second.example")) {
            Organization.Builder corrected = north.toBuilder();
            corrected
                    .getKeySetBuilder()
                    .getMembersBuilder(1)
                    .setUrl("https://" + host + ":7400")
                    .setPeerAddress(host + ":7401");
            writeFederation("hiraeth", corrected.build());
            ReplicaFiles files = openReplica("north");
            Path membershipDirectory = files.createMembershipDirectory();
            files.claimDataDirectory();

            assertThat(membershipDirectory.resolve("record")).hasContent("epoch 7");
        }
    }

    @Test
    void keepsTheMembershipRecordOfCorrectedAddressesBesideOlderData() throws IOException {
        createDataDirectory(true);
        Files.writeString(openReplica("north").createMembershipDirectory().resolve("record"), "epoch 7");
        Organization.Builder corrected = north.toBuilder();
        corrected.getKeySetBuilder().getMembersBuilder(1).setUrl("https://corrected.example:7400");
        writeFederation("hiraeth", corrected.build());
        ReplicaFiles files = openReplica("north");
        Path recordFile = Files.writeString(files.createMembershipDirectory().resolve("record"), "epoch 8");

        files.claimDataDirectory();

        assertThat(recordFile).hasContent("epoch 8");
    }

    @Test
    void deletesTheStateOfAnInterruptedRestore() throws IOException {
        ReplicaFiles files = openReplica("north");
        Path stateDirectory = files.getDataDirectory().resolve("restore-state");
        Files.createDirectories(stateDirectory.resolve("troth-replay1"));

        files.claimDataDirectory();

        assertThat(stateDirectory).doesNotExist();
    }

    @Test
    @Timeout(120)
    void refusesToStartWithTheMembershipDirectoryOfARunningReplica() throws IOException, InterruptedException {
        var files = new ReplicaFiles(configureSharedMembershipDirectory("north/replica-1"));
        Path configFile = configureSharedMembershipDirectory("north/replica-2");
        try (var environment = new ProcessEnvironment(
                files.getDataDirectory(), files.createMembershipDirectory(), files.readTlsIdentity(), "127.0.0.1:0")) {
            environment.lockMembershipRecord(files.getMembershipLockFile());
            Process process = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-cp",
                            System.getProperty("java.class.path"),
                            ReplicaProgram.class.getName(),
                            configFile.toString())
                    .redirectErrorStream(true)
                    .start();
            try {
                assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                        .contains("cannot lock membership_directory=" + directory.resolve("shared")
                                + " (each replica needs its own): another process is using it");
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
        assertThat(configFile.resolveSibling("data/owner.json")).doesNotExist();
    }

    @Test
    void usesOneMembershipLockFileForEachOrganizationRegardlessOfAddresses() {
        Path expected = new ReplicaFiles(configureSharedMembershipDirectory("north/replica-1")).getMembershipLockFile();
        Organization.Builder corrected = north.toBuilder();
        corrected.getKeySetBuilder().getMembersBuilder(1).setUrl("https://corrected.example:7400");
        writeFederation("hiraeth", corrected.build(), createOrganization("south", "south"));

        assertThat(openReplica("north").getMembershipLockFile()).isEqualTo(expected);
        assertThat(new ReplicaFiles(configureSharedMembershipDirectory("south/replica-1")).getMembershipLockFile())
                .isNotEqualTo(expected);
    }

    /** Returns the path of {@code node.json}. Its malformed listen address ends a start that passes the locks. */
    private Path configureSharedMembershipDirectory(String replicaDirectory) {
        Path configFile = directory.resolve(replicaDirectory).resolve("node.json");
        ConfigFiles.writePublic(
                configFile,
                new ReplicaFiles(configFile)
                        .getConfig().toBuilder()
                                .setDataDirectory("data")
                                .setPeerListenAddress("malformed")
                                .setMembershipDirectory(
                                        directory.resolve("shared").toString()));
        return configFile;
    }

    static final class ReplicaProgram {
        static void main(String[] arguments) throws InterruptedException {
            try {
                Node.run(Path.of(arguments[0]));
            } catch (RuntimeException exception) {
                System.out.println(exception.getMessage());
            } finally {
                System.exit(1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'', replica-4, host:7000, organization_id",
        "south, '', host:7000, replica_id",
        "south, replica-4, host, peer_address"
    })
    void refusesAMalformedPeerContact(String organizationId, String replicaId, String address, String field) {
        ConfigFiles.writePublic(
                directory.resolve("north/replica-1/node.json"),
                openReplica("north").getConfig().toBuilder()
                        .addPeerContacts(PeerContact.newBuilder()
                                .setOrganizationId(organizationId)
                                .setReplicaId(replicaId)
                                .setPeerAddress(address)));

        assertThatThrownBy(() -> openReplica("north")).hasMessageContaining("peer_contacts." + field);
    }

    @Test
    void refusesAnUnusableMembershipDirectory() throws IOException {
        Files.createFile(directory.resolve("north/replica-1/membership"));
        ReplicaFiles files = openReplica("north");
        assertThatThrownBy(files::createMembershipDirectory)
                .hasMessageContainingAll("cannot write to membership_directory=", "troth.service");

        ConfigFiles.writePublic(
                directory.resolve("north/replica-1/node.json"),
                files.getConfig().toBuilder().setMembershipDirectory("membership"));

        assertThatThrownBy(openReplica("north")::createMembershipDirectory)
                .hasMessageContaining("cannot write to membership_directory=");
    }

    @ParameterizedTest
    @CsvSource({"'(?s)north.*', ''", "'(?s).+', ''", "hiraeth, hiraetg"})
    void restoresADamagedOwnerFileFromTheFirstBlock(String pattern, String replacement) throws IOException {
        Path ownerFile = createDataDirectory(true);
        String expected = Files.readString(ownerFile);
        Files.writeString(ownerFile, expected.replaceFirst(pattern, replacement));

        writeFederation("another", north);
        assertThatThrownBy(openReplica("north")::claimDataDirectory)
                .hasMessageContaining("belongs to organization north of federation hiraeth");
        writeFederation("hiraeth", north);
        openReplica("north").claimDataDirectory();

        assertThat(ownerFile).hasContent(expected);
    }

    @Test
    void refusesADamagedOwnerFileIfNoBlockNamesTheOwner() throws IOException {
        Files.writeString(createDataDirectory(false), "{");

        assertThatThrownBy(openReplica("north")::claimDataDirectory)
                .hasMessageContainingAll("owner.json is damaged", "delete that file");
    }

    /** Returns the path of {@code owner.json}. */
    private Path createDataDirectory(boolean hasFirstBlock) {
        ReplicaFiles files = openReplica("north");
        files.claimDataDirectory();
        Block block = Block.newBuilder()
                .setGenesis(Genesis.newBuilder()
                        .setFederation(files.getFederation())
                        .setOrganizationId("north"))
                .build();
        try (var archive =
                BlockArchive.open(new LocalDisk(files.getDataDirectory().resolve(BlockArchive.DIRECTORY_NAME)))) {
            if (hasFirstBlock) {
                archive.append(ArchivedBlock.newBuilder()
                        .setBlock(block.toByteString())
                        .setCertificate(Certificate.newBuilder()
                                .setHeader(BlockHeader.newBuilder()
                                        .setHeight(1)
                                        .build()
                                        .toByteString()))
                        .build());
                archive.sync();
            }
        }
        return files.getDataDirectory().resolve("owner.json");
    }

    @Test
    void refusesTheTlsFilesOfAnotherReplica() throws IOException {
        copyFile("north/replica-2/tls-key.pem", "north/replica-1/tls-key.pem");
        assertThatThrownBy(openReplica("north")::readTlsIdentity).hasMessageContaining("is not the key of");

        copyFile("north/replica-2/tls.pem", "north/replica-1/tls.pem");
        assertThatThrownBy(openReplica("north")::readTlsIdentity)
                .hasMessageContaining("names north/replica-2, expected north/replica-1");
    }

    @Test
    void refusesACertificateOfACaThatTheFederationDoesNotList() {
        createOrganization("regenerated", "north");

        assertThatThrownBy(openReplica("regenerated")::readTlsIdentity).hasMessageContaining("organization's CA");
    }

    @Test
    void acceptsTheFormerCaOnlyUntilItsRotationIsFinished() {
        var organization = new OrganizationDirectory(directory.resolve("north"));
        var renewed = new ReplicaDirectory(directory.resolve("north/replica-2"));
        organization.addAuthority();
        organization.renewTlsIdentity(renewed);
        writeFederation("hiraeth", organization.readOrganization());

        assertThat(openReplica("north").readTlsIdentity()).isNotNull();
        assertThat(new ReplicaFiles(renewed.getConfigFile()).readTlsIdentity()).isNotNull();
        assertThatThrownBy(organization::addAuthority).hasMessageContaining("finish that rotation first");

        organization.removeFormerAuthority();
        writeFederation("hiraeth", organization.readOrganization());

        assertThatThrownBy(openReplica("north")::readTlsIdentity).hasMessageContaining("organization's CA");
        assertThat(new ReplicaFiles(renewed.getConfigFile()).readTlsIdentity()).isNotNull();
    }

    @Test
    void addsTheLoadBalancersHostsToARenewedCertificate() throws Exception {
        var organization = new OrganizationDirectory(directory.resolve("north"));
        ReplicaDirectory replica = organization.listReplicas().getFirst();
        Path hostsFile = Files.writeString(directory.resolve("north/tls-hosts.txt"), "troth.north.example\r\n\n");
        organization.renewTlsIdentity(replica);

        assertThat(openReplica("north").readTlsIdentity().parseCertificate().getSubjectAlternativeNames())
                .contains(List.of(2, "troth.north.example"));

        Files.writeString(hostsFile, "troth.north.example:7400");
        assertThatThrownBy(() -> organization.renewTlsIdentity(replica)).hasMessageContaining("without a port");
    }

    @Test
    void refusesAnEmptySigningKeyDirectory() throws IOException {
        Path keyDirectory = directory.resolve("north/replica-1/signing-keys");
        Files.move(keyDirectory, directory.resolve("moved"));
        Files.createDirectory(keyDirectory);

        assertThatThrownBy(openReplica("north")::requireSigningKey).hasMessageContaining("has no .pem file");
    }

    @Test
    void keepsItsSigningKeysBesideAStrayFileAndWithoutTheDirectory() throws IOException {
        Path keyDirectory = directory.resolve("north/replica-1/signing-keys");
        ReplicaFiles files = openReplica("north");
        Files.copy(directory.resolve("north/ca.pem"), keyDirectory.resolve("public.pem"));

        assertThat(files.readSigningKeys()).hasSize(1);
        Files.move(keyDirectory, directory.resolve("moved"));
        assertThat(files.readSigningKeys()).hasSize(1);
    }

    @Test
    void keepsTheTlsIdentityIfTheCaKeyIsAnothers() throws IOException {
        createOrganization("south", "south");
        Files.writeString(
                directory.resolve("north/ca-key.pem"), Files.readString(directory.resolve("south/ca-key.pem")));

        assertThatThrownBy(() -> new OrganizationDirectory(directory.resolve("north"))
                        .renewTlsIdentity(new ReplicaDirectory(directory.resolve("north/replica-1"))))
                .hasMessageContaining("is not the key of");
        assertThat(openReplica("north").readTlsIdentity()).isNotNull();
    }

    @Test
    void refusesTheTemplateAsAConfiguration() {
        assertThatThrownBy(() -> new ReplicaFiles(directory.resolve("north/node-template.json")))
                .hasMessageContaining("has no replica_id");
    }

    @ParameterizedTest
    @CsvSource({"admin, Jane Doe, name must have", "ADMIN, OPERATOR, role must be ADMIN"})
    void refusesAnInvalidAdminToken(String value, String replacement, String expectedCause) throws IOException {
        Path file = directory.resolve("north/replica-1/node.json");
        Files.writeString(file, Files.readString(file).replace('"' + value + '"', '"' + replacement + '"'));

        assertThatThrownBy(() -> openReplica("north")).hasMessageContaining("admin_token: " + expectedCause);
    }

    /** Every replica gets the same data directory. */
    private Organization createOrganization(String directoryName, String id) {
        List<ReplicaAddress> addresses = Stream.of("a", "b", "c")
                .map(host -> new ReplicaAddress(host + "." + id + ".invalid", 7400))
                .toList();
        var paths = new OrganizationDirectory.ReplicaPaths("../../federation.json", "../../data");
        return OrganizationDirectory.create(directory.resolve(directoryName), id, addresses, paths)
                .readOrganization();
    }

    private void writeFederation(String id, Organization... organizations) {
        ConfigFiles.writePublic(
                directory.resolve("federation.json"), Federations.assemble(id, Rules.NEWEST, List.of(organizations)));
    }

    private ReplicaFiles openReplica(String directoryName) {
        return new ReplicaFiles(directory.resolve(directoryName).resolve("replica-1/node.json"));
    }

    private void copyFile(String source, String target) throws IOException {
        Files.copy(directory.resolve(source), directory.resolve(target), REPLACE_EXISTING);
    }
}
