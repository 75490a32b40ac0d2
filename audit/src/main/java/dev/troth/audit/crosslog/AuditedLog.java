package dev.troth.audit.crosslog;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.Certificates;
import dev.troth.ledger.stream.Slices;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import dev.troth.proto.InboundStream;
import dev.troth.proto.Slice;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One organization's facts, with the state at the end of its archive.
 *
 * @param lastCertificates by sender, the certificate of the last slice whose messages the organization executed
 */
record AuditedLog(
        OrganizationLog log,
        ChainState end,
        LongFunction<ArchivedBlock> readBlock,
        Map<String, Certificate> lastCertificates) {
    static AuditedLog create(OrganizationLog log, ChainState end, LongFunction<ArchivedBlock> readBlock) {
        Map<String, Certificate> lastCertificates = new HashMap<>();
        for (InboundStream stream : end.getInboxState().getStreams()) {
            if (stream.hasLastCertificate()) {
                lastCertificates.put(stream.getSender(), stream.getLastCertificate());
            }
        }
        // The inbox also accepts the slices that were in flight at a retirement, whose messages are ignored.
        log.retirementHeights.forEach((senderId, height) -> lastCertificates.computeIfPresent(
                senderId, (_, _) -> findLastCertificate(readBlock, senderId, height)));
        return new AuditedLog(log, end, readBlock, lastCertificates);
    }

    /** Returns the height up to which this organization has received the blocks of {@code senderId}. */
    long getReceivedHeight(String senderId) {
        if (senderId.equals(log.organizationId)) {
            return end.getHeight();
        }
        Certificate certificate = lastCertificates.get(senderId);
        return certificate == null
                ? 0
                : Certificates.getTrustedHeader(certificate).getHeight();
    }

    /** Returns whether this organization has received a block that the archive of {@code sender} lacks. */
    boolean isAheadOf(AuditedLog sender) {
        return getReceivedHeight(sender.log.organizationId) > sender.end.getHeight();
    }

    private static @Nullable Certificate findLastCertificate(
            LongFunction<ArchivedBlock> readBlock, String senderId, long lastHeight) {
        for (long height = lastHeight; height > 0; height--) {
            for (Slice slice : Slices.listAccepted(readBlock.apply(height)).reversed()) {
                if (slice.getSender().equals(senderId)) {
                    return slice.getCertificate();
                }
            }
        }
        return null;
    }
}
