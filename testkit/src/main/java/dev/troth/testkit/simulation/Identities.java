package dev.troth.testkit.simulation;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.Caller;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.proto.RegisterToken;
import dev.troth.proto.Role;

/** The entries of a federation file, and the first administrator, for organizations on a simulated network. */
public final class Identities {
    public static final Caller ADMIN = Caller.newBuilder()
            .setTokenName("admin")
            .setRole(Role.ROLE_ADMIN)
            .setSubject("admin")
            .build();

    private Identities() {}

    public static Member createMember(String organizationId, String replicaId, SigningKey key) {
        String host = replicaId + "." + organizationId + ".invalid";
        return Member.newBuilder()
                .setId(replicaId)
                .setPublicKey(key.getPublicKey())
                .setPeerAddress(host + ":7001")
                .setUrl("https://" + host + ":7000")
                .build();
    }

    /** The simulated network authenticates machines itself, and never parses the CA certificate. */
    public static Organization createDescription(String id, KeySet keySet) {
        return Organization.newBuilder()
                .setId(id)
                .setCaCertificate("-----BEGIN CERTIFICATE-----\n-----END CERTIFICATE-----\n")
                .setKeySet(keySet)
                .build();
    }

    public static RegisterToken createAdminToken(String organizationId) {
        return RegisterToken.newBuilder()
                .setHolder(ADMIN)
                .setSecretHash(Hashes.sha256(ByteString.copyFromUtf8(organizationId)))
                .build();
    }
}
