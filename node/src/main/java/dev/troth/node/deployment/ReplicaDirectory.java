package dev.troth.node.deployment;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.SigningKey;
import dev.troth.node.tls.TlsIdentity;
import dev.troth.proto.KeyBackupContent;
import dev.troth.proto.Member;
import dev.troth.proto.NodeConfig;
import dev.troth.protocol.json.Json;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;

/** Everything that one replica's host needs, apart from the federation file. It holds no other replica's secret. */
public record ReplicaDirectory(Path path) {
    static final String CONFIG_FILE = "node.json";
    private static final String MEMBER_FILE = "member.json";
    private static final int KEY_NAME_BYTES = 8;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** {@code config} supplies the ids, the admin token's hash, the federation file and the data directory. */
    static ReplicaDirectory create(Path path, NodeConfig config, ReplicaAddress address, TlsIdentity identity) {
        ConfigFiles.createEmptyDirectory(path);
        var directory = new ReplicaDirectory(path);
        NodeConfig complete = setKeyPaths(config)
                .setApiListenAddress(address.getApiListenAddress())
                .setPeerListenAddress(address.getPeerListenAddress())
                .build();
        directory.writeTlsIdentity(complete, identity);
        ConfigFiles.writePublic(
                directory.getMemberFile(),
                Member.newBuilder()
                        .setId(complete.getReplicaId())
                        .setPublicKey(directory.addSigningKey(complete).getPublicKey())
                        .setPeerAddress(address.getPeerAddress())
                        .setUrl(address.getUrl()));
        ConfigFiles.writePublic(directory.getConfigFile(), complete);
        return directory;
    }

    /** Creates the directory of a replica that is installed again. It has no data and no membership record. */
    public static ReplicaDirectory restore(Path path, KeyBackupContent content) {
        ConfigFiles.createEmptyDirectory(path);
        var directory = new ReplicaDirectory(path);
        NodeConfig config = setKeyPaths(content.getConfig()).build();
        directory.writeTlsIdentity(config, new TlsIdentity(content.getTlsCertificate(), content.getTlsKey()));
        content.getSigningKeysList().forEach(pem -> directory.writeSigningKey(config, SigningKey.fromPem(pem)));
        ConfigFiles.writePublic(directory.getMemberFile(), content.getMember());
        ConfigFiles.writePublic(directory.getConfigFile(), config);
        return directory;
    }

    private static NodeConfig.Builder setKeyPaths(NodeConfig config) {
        return config.toBuilder()
                .setSigningKeyDirectory("signing-keys")
                .setTlsCertificateFile("tls.pem")
                .setTlsKeyFile("tls-key.pem");
    }

    /** Returns what {@link #restore} needs. Throws if a signing key cannot be read, because it may be the current one. */
    public KeyBackupContent readKeyBackupContent() {
        NodeConfig config = readConfig();
        return KeyBackupContent.newBuilder()
                .setConfig(config)
                .setMember(readMember())
                .setTlsCertificate(ConfigFiles.read(path.resolve(config.getTlsCertificateFile())))
                .setTlsKey(ConfigFiles.read(path.resolve(config.getTlsKeyFile())))
                .addAllSigningKeys(new SigningKeyDirectory(getSigningKeyPath())
                        .requireAllKeys().stream().map(SigningKey::toPem).toList())
                .build();
    }

    public Path getConfigFile() {
        return path.resolve(CONFIG_FILE);
    }

    /** Returns the public file that describes this replica as it was created. */
    public Path getMemberFile() {
        return path.resolve(MEMBER_FILE);
    }

    public NodeConfig readConfig() {
        return Json.readFile(getConfigFile(), NodeConfig.newBuilder()).build();
    }

    public Member readMember() {
        return Json.readFile(getMemberFile(), Member.newBuilder()).build();
    }

    public Path getDataDirectory() {
        return path.resolve(readConfig().getDataDirectory()).normalize();
    }

    public ReplicaAddress getAddress() {
        return ReplicaAddress.parse(URI.create(readMember().getUrl()).getAuthority());
    }

    /** Returns one of the replica's signing keys. */
    public SigningKey readSigningKey() {
        return new SigningKeyDirectory(getSigningKeyPath()).requireKey();
    }

    /** Throws if this directory has private keys, and none is that of member.json. A copy for the admin may have none. */
    public void requireMemberKey() {
        List<ByteString> keys = listPublicKeys();
        if (!keys.isEmpty() && !keys.contains(readMember().getPublicKey())) {
            throw new DeploymentException(
                    "the public_key in " + getMemberFile() + " is not that of a key in " + getSigningKeyPath()
                            + ", so this replica could not sign; create a new one with `troth replica create`");
        }
    }

    /** Returns whether member.json names {@code publicKey}, or this directory has its private key. */
    public boolean hasKey(ByteString publicKey) {
        return readMember().getPublicKey().equals(publicKey) || listPublicKeys().contains(publicKey);
    }

    private List<ByteString> listPublicKeys() {
        return Files.isReadable(getSigningKeyPath())
                ? new SigningKeyDirectory(getSigningKeyPath())
                        .readKeys().stream().map(SigningKey::getPublicKey).toList()
                : List.of();
    }

    /** Records the key with which this replica joins if it is ever added again. */
    public void writeMemberKey(ByteString publicKey) {
        ConfigFiles.writePublic(getMemberFile(), readMember().toBuilder().setPublicKey(publicKey));
    }

    private Path getSigningKeyPath() {
        return path.resolve(readConfig().getSigningKeyDirectory());
    }

    /** Stores a new signing key beside the existing ones. The replica uses it once a key set names it. */
    public SigningKey addSigningKey() {
        return addSigningKey(readConfig());
    }

    X509Certificate readTlsCertificate() {
        return new TlsIdentity(ConfigFiles.read(path.resolve(readConfig().getTlsCertificateFile())), "")
                .parseCertificate();
    }

    void writeTlsIdentity(NodeConfig config, TlsIdentity identity) {
        ConfigFiles.writePublic(path.resolve(config.getTlsCertificateFile()), identity.certificatePem());
        ConfigFiles.writePrivate(path.resolve(config.getTlsKeyFile()), identity.privateKeyPem());
    }

    private SigningKey addSigningKey(NodeConfig config) {
        return writeSigningKey(config, SigningKey.generate(RANDOM));
    }

    private SigningKey writeSigningKey(NodeConfig config, SigningKey key) {
        String name = HexFormat.of().formatHex(key.getPublicKey().toByteArray(), 0, KEY_NAME_BYTES);
        new SigningKeyDirectory(path.resolve(config.getSigningKeyDirectory())).writeKey(name, key);
        return key;
    }
}
