package dev.troth.ledger.stream;

import dev.troth.ledger.hash.Hashes;
import dev.troth.proto.Certificate;
import dev.troth.proto.Federation;
import dev.troth.proto.InboundStream;
import dev.troth.proto.KeySet;
import dev.troth.proto.Organization;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An organization's cursors and its peers' keys. Immutable. */
public final class InboxState {
    private final String organizationId;
    private final Federation federation;

    /** Has an entry for every organization of the federation except this one. */
    final SortedMap<String, InboundStream> streams;

    InboxState(String organizationId, Federation federation, SortedMap<String, InboundStream> streams) {
        this.organizationId = organizationId;
        this.federation = federation;
        this.streams = streams;
    }

    /** Returns the state at genesis. */
    public static InboxState create(Federation federation, String organizationId) {
        return restore(
                federation,
                organizationId,
                federation.getOrganizationsList().stream()
                        .filter(organization -> !organization.getId().equals(organizationId))
                        .map(InboxState::createStream)
                        .toList());
    }

    /** Takes the result of {@link #getStreams}. */
    public static InboxState restore(Federation federation, String organizationId, List<InboundStream> streams) {
        SortedMap<String, InboundStream> streamsBySender = new TreeMap<>();
        streams.forEach(stream -> streamsBySender.putIfAbsent(stream.getSender(), stream));
        return new InboxState(organizationId, federation, streamsBySender);
    }

    static InboundStream createStream(Organization sender) {
        return InboundStream.newBuilder()
                .setSender(sender.getId())
                .setChainHash(Hashes.ZERO)
                .setKeySet(sender.getKeySet())
                .build();
    }

    public String getOrganizationId() {
        return organizationId;
    }

    /** Returns the organizations known now, each with its keys of epoch 0. */
    public Federation getFederation() {
        return federation;
    }

    /** Returns one stream per peer, ascending by sender. */
    public List<InboundStream> getStreams() {
        return List.copyOf(streams.values());
    }

    public boolean hasPeer(String peerId) {
        return streams.containsKey(peerId);
    }

    /** Returns the keys of the peer's latest known epoch. The set has no members unless {@link #hasPeer}. */
    public KeySet getKeySet(String peerId) {
        return getStream(peerId).getKeySet();
    }

    public long getReceivedCount(String peerId) {
        return getStream(peerId).getReceivedCount();
    }

    /** Returns how many of this organization's messages the peer has certified as received. A peer can overstate it. */
    public long getAcknowledgedCount(String peerId) {
        return getStream(peerId).getAcknowledgedCount();
    }

    /** Returns the certificate that ends each earlier key epoch of the peer, from epoch 0. */
    public List<Certificate> getKeyHistory(String peerId) {
        return getStream(peerId).getKeyHistoryList();
    }

    /** Returns the certificate of the last slice accepted from the peer, or null. */
    public @Nullable Certificate getLastCertificate(String peerId) {
        InboundStream stream = getStream(peerId);
        return stream.hasLastCertificate() ? stream.getLastCertificate() : null;
    }

    private InboundStream getStream(String peerId) {
        return streams.getOrDefault(peerId, InboundStream.getDefaultInstance());
    }
}
