package dev.troth.ledger.key;

import com.google.protobuf.ByteString;
import dev.troth.ledger.VerificationException;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.Organization;
import dev.troth.protocol.Identifiers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** The rules for the members of a key epoch. */
public final class KeySets {
    public static final int MIN_MEMBER_COUNT = 3;
    public static final int MAX_MEMBER_COUNT = 5;

    private KeySets() {}

    public static int getQuorum(KeySet keySet) {
        return new Majority(keySet.getMembersCount()).getSize();
    }

    /** Returns the keys of epoch 0, or null if {@code federation} does not list the organization. */
    public static @Nullable KeySet findInitialKeySet(Federation federation, String organizationId) {
        for (Organization organization : federation.getOrganizationsList()) {
            if (organization.getId().equals(organizationId)) {
                return organization.getKeySet();
            }
        }
        return null;
    }

    /** Requires 3 to 5 members with distinct, valid ids and distinct keys in the curve's prime-order subgroup. */
    public static void validate(KeySet keySet) throws VerificationException {
        int memberCount = keySet.getMembersCount();
        if (memberCount < MIN_MEMBER_COUNT || memberCount > MAX_MEMBER_COUNT) {
            throw new VerificationException("members has " + memberCount + " entries, expected " + MIN_MEMBER_COUNT
                    + " to " + MAX_MEMBER_COUNT);
        }
        Set<String> ids = new HashSet<>();
        Set<ByteString> publicKeys = new HashSet<>();
        for (int index = 0; index < memberCount; index++) {
            Member member = keySet.getMembers(index);
            String field = "members[" + index + "]";
            if (!Identifiers.isValidName(member.getId())) {
                throw new VerificationException(field + ".id must match [A-Za-z0-9._-]{1,64}");
            }
            if (!ids.add(member.getId())) {
                throw new VerificationException(field + ".id repeats \"" + member.getId() + "\"");
            }
            // Anyone can forge a signature under a key of small order.
            if (member.getPublicKey().size() != Signatures.PUBLIC_KEY_SIZE
                    || !Ed25519.validatePublicKeyFull(member.getPublicKey().toByteArray(), 0)) {
                throw new VerificationException(field + ".public_key is not a 32-byte Ed25519 key of prime order");
            }
            if (!publicKeys.add(member.getPublicKey())) {
                throw new VerificationException(field + ".public_key repeats the key of another member");
            }
        }
    }

    /** Returns the keys of every epoch from 0, given the already verified certificate that ends each but the last. */
    public static List<KeySet> listEpochs(KeySet initialKeySet, List<Certificate> epochEnds) {
        List<KeySet> keySets = new ArrayList<>(List.of(initialKeySet));
        epochEnds.forEach(
                epochEnd -> keySets.add(Certificates.getTrustedHeader(epochEnd).getNextKeySet()));
        return keySets;
    }

    /** Returns the keys after {@code epochEnds}, which start at epoch 0. It verifies those from the epoch of {@code known} on. */
    public static KeySet followEpochEnds(
            String federationId, String organizationId, KeySet known, List<Certificate> epochEnds)
            throws VerificationException {
        KeySet keySet = known;
        while (keySet.getEpoch() < epochEnds.size()) {
            keySet = getSuccessor(
                    Certificates.verify(federationId, organizationId, keySet, epochEnds.get((int) keySet.getEpoch())));
        }
        return keySet;
    }

    /** Returns the validated keys of the epoch that follows {@code header}, the last header of its epoch. */
    public static KeySet getSuccessor(BlockHeader header) throws VerificationException {
        if (!header.hasNextKeySet() || header.getNextKeySet().getEpoch() != header.getKeyEpoch() + 1) {
            throw new VerificationException("the header at height " + header.getHeight()
                    + " has no next_key_set for epoch " + (header.getKeyEpoch() + 1));
        }
        validate(header.getNextKeySet());
        return header.getNextKeySet();
    }
}
