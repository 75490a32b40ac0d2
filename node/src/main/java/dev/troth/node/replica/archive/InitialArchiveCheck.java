package dev.troth.node.replica.archive;

import com.google.protobuf.ByteString;
import dev.troth.ledger.InvariantViolation;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ArchivedBlock;
import dev.troth.proto.TransferPurpose;
import dev.troth.proto.TransferResponse;

/**
 * Confirms that the archive with which a replica has started belongs to its group's history. A restored backup can have blocks that a
 * site recovery has abandoned, and their certificates are valid. Executing the group's next block would show that, but a state
 * transfer skips it, and a replica whose archive is ahead of the group needs none to answer. Runs on the publish executor.
 */
public final class InitialArchiveCheck {
    private final ArchivedHistory history;
    private final ReplicatedLog log;
    private final BlockTransferClient transfers;
    private final long initialHeight;

    /** By the hash chain, every earlier block is the group's too. */
    private long confirmedHeight;

    private long requestedHeight;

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
     * another replica, and the caller repeats the call. Throws {@link InvariantViolation} if they are not.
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
        requestedHeight = height;
        transfers.request(TransferPurpose.TRANSFER_PURPOSE_CERTIFY, height, /* maxBlockCount= */ 1);
        return false;
    }

    /** Takes a response with certificates. Throws as {@link #confirmBlocksUpTo} does. */
    public void onResponse(TransferResponse response) {
        long height = response.getRequest().getFirstHeight();
        if (height == requestedHeight && height > confirmedHeight && response.getBlocksCount() > 0) {
            ArchivedBlock local = history.findBlock(height);
            if (local != null) {
                ByteString header = response.getBlocks(0).getCertificate().getHeader();
                confirmBlock(height, header.equals(local.getCertificate().getHeader()), "another replica");
            }
        }
    }

    private void confirmBlock(long height, boolean isEqual, String source) {
        if (!isEqual) {
            throw new InvariantViolation("this replica's archive and " + source + " have different blocks at height="
                    + height + ". A backup from before a site recovery has abandoned blocks, and must not be restored:"
                    + " move this data directory away, and start with an empty one");
        }
        confirmedHeight = height;
    }
}
