package dev.troth.node.deployment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Federation;
import dev.troth.proto.KeyBackupContent;
import dev.troth.proto.KeySet;
import dev.troth.proto.PeerContact;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyBackupTest {
    private static final String PASSPHRASE = "twenty characters, at least";

    @TempDir
    Path directory;

    private OrganizationDirectory organization;
    private ReplicaDirectory replica;
    private KeyBackup backup;

    @BeforeEach
    void createOrganization() {
        organization = OrganizationDirectory.create(
                directory.resolve("north"),
                "north",
                List.of(
                        new ReplicaAddress("127.0.0.1", 7400),
                        new ReplicaAddress("127.0.0.1", 7402),
                        new ReplicaAddress("127.0.0.1", 7404)),
                new OrganizationDirectory.ReplicaPaths("federation.json", "data"));
        replica = organization.listReplicas().getFirst();
        backup = new KeyBackup(directory.resolve("replica-1.keys"));
    }

    @Test
    void restoresEveryKeyButNeitherDataNorMembership() throws IOException {
        replica.addSigningKey();
        ConfigFiles.writePublic(replica.path().resolve("membership/record"), "old voters");
        ConfigFiles.writePublic(replica.getDataDirectory().resolve("owner.json"), "{}");
        KeyBackupContent content = replica.readKeyBackupContent();
        backup.write(content, PASSPHRASE);

        ReplicaDirectory restored = ReplicaDirectory.restore(directory.resolve("restored"), backup.read(PASSPHRASE));

        assertThat(Files.readString(backup.file(), ISO_8859_1)).doesNotContain("PRIVATE KEY", "north");
        KeyBackupContent actual = restored.readKeyBackupContent();
        assertThat(actual.getSigningKeysList()).hasSize(2).hasSameElementsAs(content.getSigningKeysList());
        assertThat(actual.toBuilder().clearSigningKeys().build())
                .isEqualTo(content.toBuilder().clearSigningKeys().build());
        assertThat(restored.path().toFile().list())
                .containsExactlyInAnyOrder("node.json", "member.json", "tls.pem", "tls-key.pem", "signing-keys");
        assertThat(Files.getPosixFilePermissions(restored.path().resolve("tls-key.pem")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> ReplicaDirectory.restore(replica.path(), content))
                .hasMessageContaining("is not empty");
    }

    /** If this test fails, the change makes released key backups unreadable. The fixture never changes. */
    @Test
    void restoresTheBackupOfRelease040() throws IOException {
        var released = new KeyBackup(Path.of("src/test/fixtures/key-backup-0.4.0.keys"));
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(released.file())) {
            Files.createDirectories(released.file().getParent());
            released.write(replica.readKeyBackupContent(), PASSPHRASE);
        }

        ReplicaDirectory restored = ReplicaDirectory.restore(directory.resolve("restored"), released.read(PASSPHRASE));

        KeyBackupContent content = restored.readKeyBackupContent();
        assertThat(KeyBackup.getOwnerId(content)).isEqualTo("north:replica-1");
        assertThat(content.getConfig().getFederationFile()).isEqualTo("federation.json");
        assertThat(content.getSigningKeysList())
                .map(pem -> SigningKey.fromPem(pem).getPublicKey())
                .containsExactly(content.getMember().getPublicKey());
        assertThat(content.getTlsKey()).contains("PRIVATE KEY");
        assertThat(content.getTlsCertificate()).startsWith("-----BEGIN CERTIFICATE-----");
    }

    /** That release adds {@code peer_contacts}. The fixture never changes. */
    @Test
    void restoresTheBackupOfRelease050() throws IOException {
        PeerContact contact = PeerContact.newBuilder()
                .setOrganizationId("south")
                .setReplicaId("replica-4")
                .setPeerAddress("127.0.0.1:7413")
                .build();
        var released = new KeyBackup(Path.of("src/test/fixtures/key-backup-0.5.0.keys"));
        if (Boolean.getBoolean("troth.fixtures.write") && Files.notExists(released.file())) {
            KeyBackupContent.Builder content = replica.readKeyBackupContent().toBuilder();
            content.getConfigBuilder().addPeerContacts(contact);
            released.write(content.build(), PASSPHRASE);
        }

        ReplicaDirectory restored = ReplicaDirectory.restore(directory.resolve("restored"), released.read(PASSPHRASE));

        assertThat(restored.readConfig().getPeerContactsList()).containsExactly(contact);
    }

    @Test
    void refusesAWrongPassphraseAndADamagedFile() throws IOException {
        backup.write(replica.readKeyBackupContent(), PASSPHRASE);
        assertThatThrownBy(() -> backup.read(PASSPHRASE + "!")).hasMessageContaining("the passphrase is wrong");
        byte[] bytes = Files.readAllBytes(backup.file());
        Files.write(backup.file(), Arrays.copyOf(bytes, 50));
        assertThatThrownBy(() -> backup.read(PASSPHRASE)).hasMessageContaining("is not a key backup");
        bytes[bytes.length / 2] ^= 1;
        Files.write(backup.file(), bytes);
        assertThatThrownBy(() -> backup.read(PASSPHRASE)).hasMessageContaining("the file is damaged");
    }

    @Test
    void replacesOnlyABackupOfTheSameReplica() {
        KeyBackupContent content = replica.readKeyBackupContent();
        assertThatThrownBy(() -> backup.write(content, "short")).hasMessageContaining("at least 20");
        assertThatThrownBy(() -> new KeyBackup(replica.getConfigFile()).write(content, PASSPHRASE))
                .hasMessageContaining("is not a key backup");
        backup.write(content, PASSPHRASE);
        assertThatThrownBy(
                        () -> backup.write(organization.listReplicas().getLast().readKeyBackupContent(), PASSPHRASE))
                .hasMessageContaining("has the keys of north:replica-1");

        replica.addSigningKey();
        backup.write(replica.readKeyBackupContent(), PASSPHRASE);

        assertThat(backup.read(PASSPHRASE).getSigningKeysList()).hasSize(2);
    }

    @Test
    void refusesToOmitAnUnreadableSigningKey() {
        ConfigFiles.writePrivate(replica.path().resolve("signing-keys/damaged.pem"), "no key");

        assertThatThrownBy(replica::readKeyBackupContent).hasMessageContaining("damaged.pem");
    }

    @Test
    void detectsAnOutdatedBackup() {
        KeyBackupContent content = replica.readKeyBackupContent();
        KeySet keySet = organization.readOrganization().getKeySet();
        verifyKeys(content, keySet);

        KeySet.Builder rotated = keySet.toBuilder();
        rotated.getMembersBuilder(0).setPublicKey(replica.addSigningKey().getPublicKey());
        assertThatThrownBy(() -> verifyKeys(content, rotated.build())).hasMessageContaining("lacks the signing key");
        assertThatThrownBy(() ->
                        verifyKeys(content, keySet.toBuilder().removeMembers(0).build()))
                .hasMessageContaining("does not list that replica");
        organization.addAuthority();
        organization.removeFormerAuthority();
        assertThatThrownBy(() -> verifyKeys(content, keySet)).hasMessageContaining("TLS certificate is invalid");
    }

    private void verifyKeys(KeyBackupContent content, KeySet keySet) {
        Federation federation = Federation.newBuilder()
                .addOrganizations(organization.readOrganization())
                .build();
        KeyBackup.requireCurrentKeys(content, keySet, federation, Instant.now());
    }
}
