package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.ledger.key.Majority;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Confirms that the archive with which a replica has started belongs to its group's history. A restored backup can have blocks that a
 * site recovery has abandoned, and their certificates are valid. Executing the group's next block would show that, but a state
 * transfer skips it, and a replica whose archive is ahead of the group needs none to answer. Runs on the publish executor.
 */
public final class InitialArchiveCheck {
    /** The log reports no voters before it has recovered. */
    private static final int MIN_GROUP_SIZE = 3;

    private final ArchivedHistory history;
    private final ReplicatedLog log;
    private final BlockTransferClient transfers;
    private final long initialHeight;

    /** The highest block that each quorum has confirmed. By the hash chain, it has confirmed every earlier block too. */
    private final Map<Quorum, Long> confirmedHeights = new EnumMap<>(Quorum.class);

    /** For each requested height, whether the header of each replica that has answered equals the local one. */
    private final Map<Long, Map<String, Boolean>> comparisons = new HashMap<>();

    /** The replicas that must have the local header. Any of them can have abandoned blocks too. */
    private enum Quorum {
        /** A majority of the voters, this replica included, so that a group of 3 serves beside a dead member. */
        SERVING,
        /** A majority of the other voters. Without it the replica executes the blocks, and the hash chain decides. */
        SKIPPING;

        int getRequiredAnswerCount(int voterCount) {
            return this == SERVING ? new Majority(voterCount).getSize() - 1 : new Majority(voterCount - 1).getSize();
        }
    }

    public InitialArchiveCheck(ArchivedHistory history, ReplicatedLog log, BlockTransferClient transfers) {
        this.history = history;
        this.log = log;
        this.transfers = transfers;
        this.initialHeight = history.getArchiveHeight();
    }

    /** Returns whether the replica may answer once it has certified {@code readHeight}, which the leader has confirmed since the start. */
    public boolean allowsServingFrom(long readHeight) {
        // Every block of the archive was committed before the start, so the group's height is not below it.
        return readHeight > initialHeight || (isConfirmed(readHeight, Quorum.SERVING) && readHeight == initialHeight);
    }

    /**
     * Returns whether the archived blocks up to the committed {@code maxHeight} are known to be the group's. Otherwise it asks
     * the other replicas, and the caller repeats the call. Throws {@link InvariantViolation} if they are not.
     */
    public boolean confirmBlocksUpTo(long maxHeight) {
        // A block that this process has fetched and executed can be an abandoned one of another replica.
        return isConfirmed(Math.min(maxHeight, Math.max(initialHeight, history.getCertifiedHeight())), Quorum.SKIPPING);
    }

    private boolean isConfirmed(long height, Quorum quorum) {
        if (height <= confirmedHeights.getOrDefault(quorum, 0L)
                || (quorum == Quorum.SERVING && history.getCertifiedHeight() > initialHeight)) {
            return true;
        }
        ArchivedBlock local = history.findBlock(height);
        if (local == null) {
            // Its repair verifies the link to the block before it.
            return true;
        }
        // The inputs have the leader's term, so equal ones at one height imply equal earlier blocks.
        ByteString loggedInputs = log.readBlock(height);
        if (loggedInputs != null) {
            if (!loggedInputs.equals(local.getBlock())) {
                throw createMismatch(height, "the Raft log");
            }
            confirmedHeights.merge(quorum, height, Math::max);
            return true;
        }
        comparisons.putIfAbsent(height, new HashMap<>());
        requestCertificate(height);
        return false;
    }

    /** Takes a response with certificates. Throws as {@link #confirmBlocksUpTo} does if a majority has another header. */
    public void onResponse(String senderId, TransferResponse response) {
        long height = response.getRequest().getFirstHeight();
        Map<String, Boolean> results = comparisons.get(height);
        if (results == null || response.getBlocksCount() == 0) {
            return;
        }
        ArchivedBlock local = history.findBlock(height);
        if (local == null) {
            return;
        }
        ByteString header = response.getBlocks(0).getCertificate().getHeader();
        boolean isNewSender =
                results.put(senderId, header.equals(local.getCertificate().getHeader())) == null;
        int equalCount = Collections.frequency(results.values(), true);
        int voterCount = Math.max(MIN_GROUP_SIZE, log.getStatus().voterIds().size());
        if (new Majority(voterCount).isReachedBy(results.size() - equalCount)) {
            throw createMismatch(height, "a majority of the replicas");
        }
        for (Quorum quorum : Quorum.values()) {
            if (equalCount >= quorum.getRequiredAnswerCount(voterCount)) {
                confirmedHeights.merge(quorum, height, Math::max);
            }
        }
        if (height <= confirmedHeights.getOrDefault(Quorum.SKIPPING, 0L)) {
            comparisons.keySet().removeIf(requestedHeight -> requestedHeight <= height);
            return;
        }
        transfers.rejectResponse(TransferPurpose.TRANSFER_PURPOSE_CERTIFY);
        if (isNewSender) {
            requestCertificate(height);
        }
    }

    private void requestCertificate(long height) {
        transfers.request(TransferPurpose.TRANSFER_PURPOSE_CERTIFY, height, /* maxBlockCount= */ 1);
    }

    private static InvariantViolation createMismatch(long height, String source) {
        return new InvariantViolation("this replica's archive and " + source + " have different blocks at height="
                + height + ". A backup from before a site recovery has abandoned blocks, and must not be restored:"
                + " move this data directory away, and start with an empty one");
    }
}
