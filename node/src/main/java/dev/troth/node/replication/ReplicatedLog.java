package dev.troth.node.replication;

import com.google.protobuf.ByteString;
import dev.troth.proto.BlockHeader;
import dev.troth.proto.KeySet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** An organization's agreed sequence of opaque blocks, numbered by height from 1. Any thread may call these methods. */
public interface ReplicatedLog {
    /** Exceeds the elections that a lost majority can have held unseen, so none of its entries outranks or matches a new one. */
    int SITE_RECOVERY_TERM_GAP = 1 << 20;

    /** The leader never has more blocks than this proposed and not yet certified, apart from those behind a stall. */
    int MAX_UNCERTIFIED_BLOCKS = 16;

    /**
     * Restores the log from disk and starts the recovery handshake. Call it before the replica accepts connections.
     *
     * @param certifiedHeight the highest certified block that the replica's disk holds, or 0
     */
    void start(Listener listener, long certifiedHeight);

    /**
     * Appends {@code block} if this replica still leads in {@code term}. The blocks proposed in one term get
     * consecutive heights; if one of them is lost, so are all later ones, and the listener learns of a leader change.
     */
    void propose(long term, ByteString block);

    /**
     * Returns the committed block at {@code height}, which is durable on this replica's disk, or null if the log no
     * longer holds it. In that case some replica has reported it through {@link #setArchivedHeight}.
     */
    @Nullable
    ByteString readBlock(long height);

    /**
     * Returns a height that is not below any height committed before this call. Works on any replica. The future always
     * completes: it fails with an {@code UNAVAILABLE} {@code ApiException} if no leader confirms a height in time.
     */
    CompletableFuture<Long> getReadHeight();

    /** Reports that this replica's archive durably holds every block up to {@code height}. */
    default void setArchivedHeight(long height) {
        setArchivedHeight(height, height);
    }

    /**
     * As {@link #setArchivedHeight(long)}, for an archive that continues after a gap until {@code lastHeight}. The log may
     * discard those blocks too once a majority has archived them, in which this replica does not count.
     */
    void setArchivedHeight(long height, long lastHeight);

    /** Keeps up to 64 MiB of archived blocks from {@code firstHeight} on, as their second local copy. Initially none are kept. */
    void setRetainedHeight(long firstHeight);

    /** Returns the height up to which the log no longer holds the blocks. */
    long getDiscardedHeight();

    /** Reports the latest certified key set. The leader changes the group's members to match it. */
    void setKeySet(KeySet keySet);

    /**
     * Ends a recovery wait on an operator's word that this replica's disk has lost nothing. The future fails with an
     * {@code INVALID_STATE} {@code ApiException} if the replica knows better; otherwise {@code beforeEffect} runs first.
     */
    CompletableFuture<Void> declareDiskIntact(boolean acceptsDataLoss, Runnable beforeEffect);

    /** Like {@link #declareDiskIntact}, and also covers each other running replica that has kept its disk. */
    CompletableFuture<Void> declareGroupIntact(boolean acceptsDataLoss, Runnable beforeEffect);

    /** Fails as {@link #recoverSite} would for any peers, and changes nothing. */
    CompletableFuture<Void> checkSiteRecovery();

    /** Fails as {@link #declareDiskIntact} would, and changes nothing. The result is empty unless this replica is recovering. */
    CompletableFuture<Optional<RemainingHistory>> checkDiskDeclaration(boolean acceptsDataLoss);

    /** Returns whether this process's recovery has relied on an operator's declaration, at this replica or another. */
    CompletableFuture<Boolean> followsDeclaration();

    /** Returns the member with the most recent log, if that has another block at the height of {@code header}. It takes up to 2 s. */
    CompletableFuture<Optional<String>> findConflictingReplica(BlockHeader header);

    /**
     * Makes all members continue from this replica's history, unless its log lacks a block of {@code unarchivedHeaders}: each peer's
     * last header that the archive lacks. Fails, or runs {@code beforeEffect}, as {@link #declareDiskIntact} does.
     */
    CompletableFuture<Void> recoverSite(Map<String, BlockHeader> unarchivedHeaders, Runnable beforeEffect);

    /**
     * Lets the running processes of this group begin a history on empty disks, on an operator's word that it has never had one. Fails, or
     * runs {@code beforeEffect}, as {@link #declareDiskIntact} does.
     */
    CompletableFuture<Void> authorizeFirstStart(Runnable beforeEffect);

    /** Authorizes this process alone, unless a history is known. A history begins only if a majority of the group is authorized. */
    void authorizeOwnFirstStart();

    /** Initially the replica is {@code ELIGIBLE}. */
    void setEligibility(Eligibility eligibility);

    /** Returns whether a majority finds this replica much slower than itself, or has stopped answering it. */
    boolean isSuspected();

    /** Returns the log's executor, so that another thread can observe whether it is stalled. */
    Executor getExecutor();

    /** Starts a pass over the stored records. Returns null while the start is still reading them. */
    @Nullable
    LogVerifier createVerifier();

    /** Replaces the stored records, after a {@link LogVerifier} has found damage. Halts the replica if a block has no other local copy. */
    void rewriteLog(Runnable onRewritten);

    /** Hands leadership to another member, if this replica leads and a fit one responds. */
    void transferLeadership();

    /** Changes permanently to the disk layout that takes one sync for a commit. Release 0.3.0 cannot read it. Call it after {@link #start}. */
    void enableMirroring();

    LogStatus getStatus();

    /**
     * Returns the Raft term that the disk had at the start. Returns 0 if it had none, if it has not been read yet, or if that term
     * or a member's shows a site recovery after the disk's last block.
     */
    long getInitialTerm();

    /** Returns the term in the last answer of {@code memberId} to the recovery handshake, or {@code Long.MAX_VALUE} without one. */
    long getHandshakeTerm(String memberId);

    /** Unless noted, called serially on the log's own executor, which the listener must not block. */
    interface Listener {
        /** A leader has sent {@code block}, which is not yet durable here and may never be committed. */
        default void onReceived(ByteString block) {}

        /** Returns the archived block at {@code height} as it was proposed, or null if it is missing or unreadable. */
        default @Nullable ByteString readArchivedBlock(long height) {
            return null;
        }

        /** Returns the Raft term in which the archived block at {@code height} was proposed, or 0 if it is unreadable. */
        default long readLeaderTerm(long height) {
            return 0;
        }

        /** Returns the time of the archived block at {@code height}, or 0 if it is unreadable. */
        default long readTimeMillis(long height) {
            return 0;
        }

        /** Returns whether {@code keySet} lists this replica with a key that it has. */
        default boolean hasSigningKey(KeySet keySet) {
            return true;
        }

        /** Called on the failure detector's thread. */
        default long getExecutedHeight() {
            return Long.MAX_VALUE;
        }

        /** The members that a majority suspects have changed. Called on the failure detector's thread. */
        default void onMembersFailed(List<String> failedIds) {}

        /** Every block up to {@code height} is committed. Heights ascend, and may skip. */
        void onCommitted(long height);

        /** The leader is {@code leaderId}, or unknown if it is null. This ends any earlier {@link #onLeading}. */
        void onLeaderChanged(long term, @Nullable String leaderId);

        /** This replica may now propose in {@code term}, and its first block will have {@code committedHeight + 1}. */
        void onLeading(long term, long committedHeight);
    }
}
