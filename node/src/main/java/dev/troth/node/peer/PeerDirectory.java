package dev.troth.node.peer;

import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.ledger.stream.InboxState;
import dev.troth.node.group.MemberAddresses;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.KeySet;
import dev.troth.proto.Member;
import dev.troth.proto.PeerContact;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The key sets that peers have proved ahead of their streams. They only choose the addresses to connect to; slices are
 * verified with the keys that the stream itself delivers. Runs on the sending executor, except for {@link #selectLatest},
 * {@link #getLatestEpoch} and {@link #listTargets}.
 */
final class PeerDirectory {
    /** Far above a certificate of five members. It keeps padded ones out of the group's reports. */
    private static final int MAX_CERTIFICATE_BYTES = 16 << 10;
    /** For each peer. It bounds the memory that a faulty one can take. */
    private static final int MAX_PENDING_EPOCH_COUNT = 256;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerDirectory.class);

    private record EpochEnd(String peerId, long epoch, Certificate certificate) {}

    private final Map<String, KeySet> keySetsByPeer = new ConcurrentHashMap<>();
    private final List<EpochEnd> pendingEpochEnds = new ArrayList<>();

    private final Federation federationFile;
    private volatile List<PeerContact> contacts = List.of();

    PeerDirectory(Federation federationFile) {
        this.federationFile = federationFile;
    }

    /** Returns the later of {@code known}, with corrected addresses, and the key set that {@code peerId} has proved. */
    KeySet selectLatest(String peerId, KeySet known) {
        KeySet proved = keySetsByPeer.get(peerId);
        return proved != null && proved.getEpoch() > known.getEpoch()
                ? proved
                : MemberAddresses.correctAddresses(peerId, known, federationFile);
    }

    /** Returns the epoch of {@link #selectLatest}'s result, without its search of the federation file. */
    long getLatestEpoch(String peerId, KeySet known) {
        return Math.max(
                known.getEpoch(), keySetsByPeer.getOrDefault(peerId, known).getEpoch());
    }

    void setContacts(List<PeerContact> contacts) {
        this.contacts = List.copyOf(contacts);
    }

    /** Returns the members of {@code keySet}, and then the configured contacts of {@code peerId} that it does not list. */
    List<Member> listTargets(String peerId, KeySet keySet) {
        List<Member> targets = new ArrayList<>(keySet.getMembersList());
        for (PeerContact contact : contacts) {
            if (contact.getOrganizationId().equals(peerId)
                    && targets.stream().noneMatch(member -> member.getId().equals(contact.getReplicaId()))) {
                targets.add(Member.newBuilder()
                        .setId(contact.getReplicaId())
                        .setPeerAddress(contact.getPeerAddress())
                        .build());
            }
        }
        return targets;
    }

    /** Skips the certificates that do not end the peer's latest known epoch, and stops at an invalid one. */
    void addEpochEnds(InboxState state, String peerId, List<Certificate> certificates) {
        try {
            for (Certificate certificate : certificates) {
                KeySet logged = state.getKeySet(peerId);
                KeySet keySet = selectLatest(peerId, logged);
                if (certificate.getSerializedSize() <= MAX_CERTIFICATE_BYTES
                        && keySet.getEpoch() - logged.getEpoch() < MAX_PENDING_EPOCH_COUNT
                        && Certificates.parseHeader(certificate).getKeyEpoch() == keySet.getEpoch()) {
                    keySetsByPeer.put(
                            peerId,
                            KeySets.getSuccessor(
                                    Certificates.verify(state.getFederation().getId(), peerId, keySet, certificate)));
                    pendingEpochEnds.add(new EpochEnd(peerId, keySet.getEpoch(), certificate));
                }
            }
        } catch (VerificationException exception) {
            LOGGER.debug("Ignoring the key history of {}: {}", peerId, exception.getMessage());
        }
    }

    /** Drops the certificates that {@code state} has caught up with, and returns the others, each peer's in order. */
    List<Certificate> retainPendingEpochEnds(InboxState state) {
        pendingEpochEnds.removeIf(
                end -> end.epoch() < state.getKeySet(end.peerId()).getEpoch());
        return pendingEpochEnds.stream().map(EpochEnd::certificate).toList();
    }
}
