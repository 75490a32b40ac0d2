package dev.troth.ledger.stream;

import dev.troth.ledger.PackedBytes;
import dev.troth.ledger.VerificationException;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.key.KeySets;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.Certificate;
import dev.troth.proto.ConflictEvidence;
import dev.troth.proto.Federation;
import dev.troth.proto.InboundStream;
import dev.troth.proto.KeySet;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.Organization;
import dev.troth.proto.Slice;
import dev.troth.proto.StreamHead;
import dev.troth.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns slices into verified messages, each exactly once and in order. A verdict depends only on the state and the
 * slice, so all replicas agree on it. Not thread-safe.
 */
public final class Inbox {
    private final String organizationId;
    private final SortedMap<String, InboundStream> streams;
    private Federation federation;

    /** Null after a change, until {@link #getState} is called. */
    private @Nullable InboxState snapshot;

    public Inbox(InboxState state) {
        organizationId = state.getOrganizationId();
        streams = new TreeMap<>(state.streams);
        federation = state.getFederation();
        snapshot = state;
    }

    public InboxState getState() {
        if (snapshot == null) {
            snapshot = new InboxState(organizationId, federation, new TreeMap<>(streams));
        }
        return snapshot;
    }

    /** Returns the cursor and the keys of {@code peerId}, without the copy that {@link #getState} makes. */
    public InboundStream getStream(String peerId) {
        return streams.getOrDefault(peerId, InboundStream.getDefaultInstance());
    }

    /** Adds a peer, unless an organization has its id already. */
    public void addOrganization(Organization organization) {
        if (KeySets.findInitialKeySet(federation, organization.getId()) == null) {
            federation = federation.toBuilder().addOrganizations(organization).build();
            streams.put(organization.getId(), InboxState.createStream(organization));
            snapshot = null;
        }
    }

    /** A slice that overlaps the cursor is verified whole, and delivered from the cursor on. */
    public SliceVerdict accept(Slice slice) {
        InboundStream stream = streams.get(slice.getSender());
        if (stream == null) {
            return new SliceVerdict.Invalid("sender is not a peer of " + organizationId);
        }
        if (!slice.getReceiver().equals(organizationId)) {
            return new SliceVerdict.Invalid("receiver is not " + organizationId);
        }
        if (Long.compareUnsigned(slice.getFirstSequence(), stream.getReceivedCount()) > 0) {
            return new SliceVerdict.Gap();
        }
        if (Slices.getEndSequence(slice) <= stream.getReceivedCount()) {
            if (!Mutation.SKIPPED_DUPLICATE_CHECK.isActive()) {
                return new SliceVerdict.Stale();
            }
            stream = stream.toBuilder()
                    .setReceivedCount(slice.getFirstSequence())
                    .setChainHash(slice.getPreviousHash())
                    .setLastHeight(0)
                    .build();
        }
        try {
            return verifyAndAdvance(stream, slice);
        } catch (VerificationException e) {
            return new SliceVerdict.Invalid(String.valueOf(e.getMessage()));
        }
    }

    /**
     * Returns evidence if the keys of an ended epoch certified messages beyond the cursor in {@code slice}, or null. An
     * epoch's messages all precede its end, so no single log holds both. {@link #accept} finds such a slice invalid.
     */
    public @Nullable ConflictEvidence findEndedEpochConflict(Slice slice) {
        InboundStream stream = getStream(slice.getSender());
        try {
            long epoch = Certificates.parseHeader(slice.getCertificate()).getKeyEpoch();
            if (Long.compareUnsigned(epoch, stream.getKeyHistoryCount()) >= 0
                    || !slice.getReceiver().equals(organizationId)
                    || Long.compareUnsigned(slice.getFirstSequence(), stream.getReceivedCount()) > 0
                    || Slices.getEndSequence(slice) <= stream.getReceivedCount()) {
                return null;
            }
            KeySet keySet = epoch == 0
                    ? Objects.requireNonNull(KeySets.findInitialKeySet(federation, stream.getSender()))
                    : KeySets.getSuccessor(Certificates.parseHeader(stream.getKeyHistory((int) epoch - 1)));
            Certificate certificate = Certificates.copyWithoutLink(slice.getCertificate());
            BlockHeader header = Certificates.verify(federation.getId(), stream.getSender(), keySet, certificate);
            for (MessageBatch batch : slice.getBatchesList()) {
                Batches.validate(batch);
            }
            StreamHashes.verifyHead(
                    new HashedSlice(slice, null).getBatches().getLast().end(), slice.getHeadProof(), header);
            return ConflictEvidence.newBuilder()
                    .setDescription("the block at height " + header.getHeight()
                            + " certifies more messages than the one that ended its key epoch " + epoch)
                    .setFirst(stream.getKeyHistory((int) epoch))
                    .setSecond(certificate)
                    .build();
        } catch (VerificationException exception) {
            return null;
        }
    }

    private SliceVerdict verifyAndAdvance(InboundStream stream, Slice slice) throws VerificationException {
        for (MessageBatch batch : slice.getBatchesList()) {
            Batches.validate(batch);
        }
        InboundStream.Builder next = stream.toBuilder();
        for (int epoch = stream.getKeyHistoryCount(); epoch < slice.getKeyHistoryCount(); epoch++) {
            Certificate epochEnd = Certificates.copyWithoutLink(slice.getKeyHistory(epoch));
            advanceEpoch(next, epochEnd, verifyCertificate(next, epochEnd));
        }
        Certificate certificate = Certificates.copyWithoutLink(slice.getCertificate());
        BlockHeader header = verifyCertificate(next, certificate);
        HashedSlice hashed = new HashedSlice(slice, null);
        StreamHead end = hashed.getBatches().getLast().end();
        StreamHashes.verifyHead(end, slice.getHeadProof(), header);

        List<HashedBatch> newBatches = hashed.getBatches().stream()
                .filter(batch -> batch.end().getMessageCount() > stream.getReceivedCount())
                .toList();
        String contradiction = findContradiction(stream, newBatches.getFirst().start(), header);
        if (contradiction != null) {
            return reportConflict(stream, certificate, contradiction);
        }
        if (header.hasNextKeySet()) {
            advanceEpoch(next, certificate, header);
        }

        List<PackedBytes> messages = new ArrayList<>(newBatches.size());
        long acknowledgedCount = stream.getAcknowledgedCount();
        for (HashedBatch batch : newBatches) {
            messages.add(batch.messages());
            acknowledgedCount = Math.max(acknowledgedCount, batch.batch().getAcknowledgedCount());
        }
        streams.put(
                stream.getSender(),
                next.setReceivedCount(end.getMessageCount())
                        .setChainHash(end.getChainHash())
                        .setAcknowledgedCount(acknowledgedCount)
                        .setLastCertificate(certificate)
                        .setLastHeight(header.getHeight())
                        .build());
        snapshot = null;
        return new SliceVerdict.Accepted(
                new Delivery(
                        stream.getSender(),
                        stream.getReceivedCount(),
                        PackedBytes.concat(messages),
                        acknowledgedCount,
                        header.getRulesVersion()),
                hashed);
    }

    private BlockHeader verifyCertificate(InboundStream.Builder stream, Certificate certificate)
            throws VerificationException {
        return Certificates.verify(federation.getId(), stream.getSender(), stream.getKeySet(), certificate);
    }

    private static void advanceEpoch(InboundStream.Builder stream, Certificate epochEnd, BlockHeader header)
            throws VerificationException {
        stream.setKeySet(KeySets.getSuccessor(header)).addKeyHistory(epochEnd);
    }

    /** Returns why a certified batch that begins at {@code start} cannot continue {@code stream}, or null if it can. */
    private static @Nullable String findContradiction(InboundStream stream, StreamHead start, BlockHeader header) {
        if (start.getMessageCount() != stream.getReceivedCount()
                || !start.getChainHash().equals(stream.getChainHash())) {
            return "the block at height " + header.getHeight() + " certifies another history of the first "
                    + stream.getReceivedCount() + " messages";
        }
        if (header.getHeight() <= stream.getLastHeight()) {
            return "the block at height " + header.getHeight() + " certifies more messages than the one at height "
                    + stream.getLastHeight();
        }
        return null;
    }

    private static SliceVerdict reportConflict(InboundStream stream, Certificate certificate, String description) {
        if (!stream.hasLastCertificate()) {
            return new SliceVerdict.Invalid(description);
        }
        return new SliceVerdict.Conflict(ConflictEvidence.newBuilder()
                .setDescription(description)
                .setFirst(stream.getLastCertificate())
                .setSecond(certificate)
                .build());
    }
}
