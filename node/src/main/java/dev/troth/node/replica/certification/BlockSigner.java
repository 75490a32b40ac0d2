package dev.troth.node.replica.certification;

import com.google.protobuf.ByteString;
import dev.troth.core.block.SealedBlock;
import dev.troth.ledger.key.SigningKey;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.ReplicaSignature;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Signs headers with whichever of this replica's keys the block's key epoch names. Thread-safe. */
public final class BlockSigner {
    private final String replicaId;
    private final Supplier<List<SigningKey>> keyLoader;
    private volatile List<SigningKey> keys;

    public BlockSigner(String replicaId, Supplier<List<SigningKey>> keyLoader) {
        this.replicaId = replicaId;
        this.keyLoader = keyLoader;
        this.keys = keyLoader.get();
    }

    /** Returns null if this replica is not a member in the block's epoch, or does not have that epoch's private key. */
    @Nullable
    ReplicaSignature sign(SealedBlock block) {
        return signHeader(block.getSigningKeySet(), block.getHeaderBytes());
    }

    public @Nullable ReplicaSignature signHeader(KeySet keySet, ByteString headerBytes) {
        return signAsMember(keySet, key -> key.signHeader(headerBytes));
    }

    /** Applies {@code operation} to this replica's key in {@code keySet}. Returns null if it has none. */
    public @Nullable ReplicaSignature signAsMember(KeySet keySet, Function<SigningKey, ByteString> operation) {
        List<Member> members = keySet.getMembersList();
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).getId().equals(replicaId)) {
                SigningKey key = findKey(members.get(index).getPublicKey());
                return key == null
                        ? null
                        : ReplicaSignature.newBuilder()
                                .setMemberIndex(index)
                                .setSignature(operation.apply(key))
                                .build();
            }
        }
        return null;
    }

    /** Returns whether {@code members} lists this replica with a key that it has. */
    public boolean canSign(List<Member> members) {
        return members.stream()
                .anyMatch(member -> member.getId().equals(replicaId) && findKey(member.getPublicKey()) != null);
    }

    private @Nullable SigningKey findKey(ByteString publicKey) {
        SigningKey key = findLoadedKey(publicKey);
        if (key != null) {
            return key;
        }
        keys = keyLoader.get();
        return findLoadedKey(publicKey);
    }

    private @Nullable SigningKey findLoadedKey(ByteString publicKey) {
        for (SigningKey key : keys) {
            if (key.getPublicKey().equals(publicKey)) {
                return key;
            }
        }
        return null;
    }
}
