package dev.troth.audit.crosslog;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import java.util.function.LongFunction;

/** One organization's facts, with the state at the end of its archive. */
record AuditedLog(OrganizationLog log, ChainState end, LongFunction<ArchivedBlock> readBlock) {
    /** Returns the height up to which this organization has received the blocks of {@code senderId}. */
    long getReceivedHeight(String senderId) {
        if (senderId.equals(log.organizationId)) {
            return end.getHeight();
        }
        Certificate certificate = end.getInboxState().getLastCertificate(senderId);
        return certificate == null
                ? 0
                : Certificates.getTrustedHeader(certificate).getHeight();
    }

    /** Returns whether this organization has received a block that the archive of {@code sender} lacks. */
    boolean isAheadOf(AuditedLog sender) {
        return getReceivedHeight(sender.log.organizationId) > sender.end.getHeight();
    }
}
