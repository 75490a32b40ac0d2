package dev.troth.node.tls;

import com.google.protobuf.ByteString;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaSignature;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The signing keys of replica-1 to replica-3 of the organization "north" in one epoch. */
public final class GroupKeys {
    private static final String FEDERATION_ID = "federation";

    private final Map<String, SigningKey> keysByReplica = new LinkedHashMap<>();
    private final KeySet keySet;

    public GroupKeys(int epoch) {
        var random = new Random(epoch);
        KeySet.Builder builder = KeySet.newBuilder().setEpoch(epoch);
        for (String replicaId : List.of("replica-1", "replica-2", "replica-3")) {
            SigningKey key = SigningKey.generate(random);
            keysByReplica.put(replicaId, key);
            builder.addMembers(Member.newBuilder().setId(replicaId).setPublicKey(key.getPublicKey()));
        }
        keySet = builder.build();
    }

    public KeyProofs createProofs(String replicaId, Certificate... keyHistory) {
        return new KeyProofs(
                FEDERATION_ID, () -> keySet, () -> List.of(keyHistory), () -> List.of(keysByReplica.get(replicaId)));
    }

    Certificate certifySuccessor(GroupKeys next) {
        ByteString header = BlockHeader.newBuilder()
                .setFederationId(FEDERATION_ID)
                .setOrganizationId("north")
                .setKeyEpoch(next.keySet.getEpoch() - 1)
                .setNextKeySet(next.keySet)
                .build()
                .toByteString();
        Certificate.Builder certificate = Certificate.newBuilder().setHeader(header);
        for (SigningKey key : keysByReplica.values()) {
            certificate.addSignatures(ReplicaSignature.newBuilder()
                    .setMemberIndex(certificate.getSignaturesCount())
                    .setSignature(key.signHeader(header)));
        }
        return certificate.build();
    }
}
