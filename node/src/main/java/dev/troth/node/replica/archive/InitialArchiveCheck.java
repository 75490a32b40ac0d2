package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;
import java.util.Collections;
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

    /** By the hash chain, every earlier block is the group's too. */
    private long confirmedHeight;

    /** For each requested height, whether the header of each replica that has answered equals the local one. */
    private final Map<Long, Map<String, Boolean>> comparisons = new HashMap<>();

    public InitialArchiveCheck(ArchivedHistory history, ReplicatedLog log, BlockTransferClient transfers) {
        this.history = history;
        this.log = log;
        this.transfers = transfers;
        this.initialHeight = history.getArchiveHeight();
    }

    /** Returns whether the replica may answer once it has certified {@code readHeight}, which the leader has confirmed since the start. */
    public boolean allowsServingFrom(long readHeight) {
        // Every block of the archive was committed before the start, so the group's height is not below it.
        return readHeight > initialHeight || (confirmBlocksUpTo(readHeight) && readHeight == initialHeight);
    }

    /**
     * Returns whether the archived blocks up to the committed {@code maxHeight} are known to be the group's. Otherwise it asks
     * the other replicas, and the caller repeats the call. Throws {@link InvariantViolation} if they are not.
     */
    public boolean confirmBlocksUpTo(long maxHeight) {
        long height = Math.min(maxHeight, initialHeight);
        if (height <= confirmedHeight || history.getCertifiedHeight() > initialHeight) {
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
            confirmBlock(height, loggedInputs.equals(local.getBlock()), "the Raft log");
            return true;
        }
        comparisons.putIfAbsent(height, new HashMap<>());
        requestCertificate(height);
        return false;
    }

    /**
     * Takes a response with certificates. Throws as {@link #confirmBlocksUpTo} does. The sender can have abandoned blocks too, so only
     * a majority of the group decides, in which this replica counts for its own block.
     */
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
        int majoritySize = Math.max(MIN_GROUP_SIZE, log.getStatus().voterIds().size()) / 2 + 1;
        boolean isConfirmed = equalCount + 1 >= majoritySize;
        if (isConfirmed || results.size() - equalCount >= majoritySize) {
            confirmBlock(height, isConfirmed, "a majority of the replicas");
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

    private void confirmBlock(long height, boolean isEqual, String source) {
        if (!isEqual) {
            throw new InvariantViolation("this replica's archive and " + source + " have different blocks at height="
                    + height + ". A backup from before a site recovery has abandoned blocks, and must not be restored:"
                    + " move this data directory away, and start with an empty one");
        }
        confirmedHeight = height;
        comparisons.keySet().removeIf(requestedHeight -> requestedHeight <= height);
    }
}
