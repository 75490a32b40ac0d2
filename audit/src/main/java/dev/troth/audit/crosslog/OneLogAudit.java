package dev.troth.audit.crosslog;

import com.google.protobuf.ByteString;
import dev.troth.ledger.hash.Hashes;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.InboundStream;
import dev.troth.proto.MessageBatch;
import dev.troth.proto.OutgoingBatch;
import dev.troth.proto.Slice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Checks that each archive and the slices that peers accepted from its organization belong to one log. A header covers the
 * hash chain of each stream that its block extends, so the last accepted header within an archive stands for all earlier
 * messages.
 */
final class OneLogAudit {
    private record BlockId(String organizationId, long height) {}

    private record KnownHeader(ByteString hash, String archiveOwnerId) {}

    private final Map<String, AuditedLog> logs;
    private final List<Violation> violations;
    private final Map<BlockId, KnownHeader> headers = new HashMap<>();

    OneLogAudit(Map<String, AuditedLog> logs, List<Violation> violations) {
        this.logs = logs;
        this.violations = violations;
    }

    /** Reads the archive of {@code receiver} backward, until it reaches a slice within each sender's archive. */
    void checkAcceptedSlices(AuditedLog receiver) {
        Set<String> remainingSenderIds = receiver.end().getInboxState().getStreams().stream()
                .filter(InboundStream::hasLastCertificate)
                .map(InboundStream::getSender)
                .filter(logs::containsKey)
                .collect(Collectors.toCollection(TreeSet::new));
        Map<String, Slice> laterSlices = new TreeMap<>();
        for (long height = receiver.end().getHeight(); height > 0 && !remainingSenderIds.isEmpty(); height--) {
            for (Slice slice :
                    Slices.listAccepted(receiver.readBlock().apply(height)).reversed()) {
                AuditedLog sender = logs.get(slice.getSender());
                if (sender == null || !remainingSenderIds.contains(slice.getSender())) {
                    continue;
                }
                BlockHeader header = Certificates.getTrustedHeader(slice.getCertificate());
                checkHeader(
                        sender,
                        header.getHeight(),
                        Hashes.hashHeader(slice.getCertificate().getHeader()),
                        slice.getReceiver());
                if (header.getHeight() <= sender.end().getHeight()) {
                    remainingSenderIds.remove(slice.getSender());
                } else {
                    checkHeader(sender, header.getHeight() - 1, header.getPreviousHash(), slice.getReceiver());
                    laterSlices.put(slice.getSender(), slice);
                }
            }
        }
        logs.forEach((senderId, sender) -> {
            Slice slice = laterSlices.get(senderId);
            if (slice != null && !continuesArchive(slice, sender)) {
                report(senderId + " certified other messages to " + slice.getReceiver()
                        + " than its archive has, from sequence " + slice.getFirstSequence());
            }
        });
    }

    /** Beyond the end of the sender's archive, this compares what different peers accepted. */
    private void checkHeader(AuditedLog sender, long height, ByteString hash, String receiverId) {
        String senderId = sender.log().organizationId;
        KnownHeader known = headers.computeIfAbsent(
                new BlockId(senderId, height),
                _ -> height > sender.end().getHeight()
                        ? new KnownHeader(hash, receiverId)
                        : new KnownHeader(
                                Hashes.hashHeader(sender.readBlock()
                                        .apply(height)
                                        .getCertificate()
                                        .getHeader()),
                                senderId));
        if (!known.hash().equals(hash)) {
            report(senderId + " certified one header at height " + height + " in the archive of "
                    + known.archiveOwnerId() + " and another to " + receiverId);
        }
    }

    /** The first slice beyond an archive must start with the archive's remaining batches, and add at least one. */
    private static boolean continuesArchive(Slice slice, AuditedLog sender) {
        Map<Long, MessageBatch> batchesBySequence = new HashMap<>();
        long endSequence = slice.getFirstSequence();
        for (MessageBatch batch : slice.getBatchesList()) {
            batchesBySequence.put(endSequence, batch);
            endSequence += batch.getMessageSizesCount();
        }
        long sequence = sender.end().getSentCount(slice.getReceiver());
        if (sequence < slice.getFirstSequence() || sequence >= endSequence) {
            return false;
        }
        for (long height = sender.end().getHeight(); sequence > slice.getFirstSequence(); height--) {
            for (OutgoingBatch sent :
                    sender.readBlock().apply(height).getOutgoingList().reversed()) {
                if (sent.getReceiver().equals(slice.getReceiver())) {
                    sequence = sent.getFirstSequence();
                    if (!sent.getBatch().equals(batchesBySequence.get(sequence))) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private void report(String description) {
        violations.add(new Violation(Promise.ONE_LOG, description));
    }
}
