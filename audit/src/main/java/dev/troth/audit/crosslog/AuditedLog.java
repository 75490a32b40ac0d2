package dev.troth.audit.crosslog;

import dev.troth.core.block.ChainState;
import dev.troth.ledger.key.Certificates;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.Certificate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** One organization's facts, with the state at the end of its archive. */
record AuditedLog(OrganizationLog log, ChainState end, LongFunction<ArchivedBlock> readBlock) {
    /** Returns the height up to which this organization has received the blocks of {@code senderId}. */
    long getReceivedHeight(String senderId) {
        if (senderId.equals(log.organizationId)) {
            return end.getHeight();
        }
        return getLastHeight(end, senderId);
    }

    /** Returns the height up to which this organization has executed every message that the events of {@code sender} imply. */
    long getExecutedHeight(AuditedLog sender) {
        String senderId = sender.log.organizationId;
        long receivedHeight = log.lastExecutedHeights.getOrDefault(senderId, getReceivedHeight(senderId));
        return Math.min(
                receivedHeight, sender.log.retirementHeights.getOrDefault(log.organizationId, Long.MAX_VALUE) - 1);
    }

    /** Returns whether one of two different organizations has retired the other, or has left. */
    boolean isDisconnectedFrom(AuditedLog other) {
        Set<String> ids = new HashSet<>(List.of(log.organizationId, other.log.organizationId));
        return ids.size() == 2
                && ids.stream()
                        .anyMatch(id ->
                                log.retirementHeights.containsKey(id) || other.log.retirementHeights.containsKey(id));
    }

    static long getLastHeight(ChainState state, String senderId) {
        Certificate certificate = state.getInboxState().getLastCertificate(senderId);
        return certificate == null
                ? 0
                : Certificates.getTrustedHeader(certificate).getHeight();
    }

    /** Returns whether this organization has received a block that the archive of {@code sender} lacks. */
    boolean isAheadOf(AuditedLog sender) {
        return getReceivedHeight(sender.log.organizationId) > sender.end.getHeight();
    }
}
