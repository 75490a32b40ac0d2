package dev.troth.node.api.feed;

import dev.troth.core.block.ChainState;
import dev.troth.core.state.Table;
import dev.troth.core.store.StateReader;
import dev.troth.node.history.BlockListener;
import dev.troth.node.history.CertifiedBlock;
import dev.troth.node.replication.ReplicatedLog;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.MachineRow;
import dev.troth.protocol.ApiErrors;
import dev.troth.protocol.RecoveryCursor;
import dev.troth.protocol.json.InputErrors;
import java.util.Set;

/**
 * Refuses a feed cursor from before a site recovery, whose position may lie in a lost block and would then skip new entries.
 * Register it before the feeds. Thread-safe.
 */
public final class RecoveryFence implements BlockListener {
    /** These name no position, so they are valid in every history. */
    private static final Set<String> START_CURSORS = Set.of("", "0", "now");

    /** One request's cursor. */
    public final class Read {
        private final String after;
        private final String feedCursor;
        private final long cursorRecoveryCount;
        private final boolean stale;

        private Read(String after, boolean stale) {
            RecoveryCursor cursor = RecoveryCursor.parse(after);
            this.after = after;
            this.stale = stale;
            feedCursor = cursor.feedCursor();
            cursorRecoveryCount = cursor.recoveryCount();
        }

        /** Returns the cursor without its prefix. */
        public String getFeedCursor() {
            return feedCursor;
        }

        /** Call it after reading the page, which may have waited for the first block after a recovery. */
        public String formatNextCursor(String nextFeedCursor) {
            long count = recoveryCount;
            if (stale && cursorRecoveryCount > count) {
                throw ApiErrors.createException(
                        ErrorCode.ERROR_CODE_UNAVAILABLE,
                        "this replica has not reached the site recovery that precedes after="
                                + InputErrors.quote(after));
            }
            if (isOlderThan(count) || cursorRecoveryCount > count) {
                throw createError();
            }
            return new RecoveryCursor(count, nextFeedCursor).format();
        }

        private boolean isOlderThan(long count) {
            return cursorRecoveryCount < count && !START_CURSORS.contains(after);
        }

        private RuntimeException createError() {
            return createCursorError("after", after);
        }
    }

    private final StateReader store;
    private volatile long recoveryCount;

    public RecoveryFence(StateReader store) {
        this.store = store;
        loadRecoveryCount();
    }

    /** Throws an {@code ApiException} if {@code after} is from before a recovery. */
    public Read beginRead(String after, boolean stale) {
        var read = new Read(after, stale);
        if (read.isOlderThan(recoveryCount)) {
            throw read.createError();
        }
        return read;
    }

    /**
     * Throws an {@code ApiException} unless {@code ifCursor} is a cursor of this organization's effect feed, in its current
     * history. Call it in a linearizable read.
     */
    public void requireCurrentCursor(String organizationId, String ifCursor) {
        RecoveryCursor cursor = RecoveryCursor.parse(ifCursor);
        if (FeedCursor.parse(organizationId, cursor.feedCursor()) == null) {
            throw InputErrors.createMismatch(
                    "if_cursor", "empty, or a next_cursor of the effect feed of " + organizationId, ifCursor);
        }
        if (cursor.recoveryCount() != recoveryCount) {
            throw createCursorError("if_cursor", ifCursor);
        }
    }

    private static RuntimeException createCursorError(String fieldName, String cursor) {
        return InputErrors.createMismatch(
                fieldName, "empty, or a next_cursor from after the organization's last site recovery", cursor);
    }

    @Override
    public void onCertified(CertifiedBlock block) {
        setLeaderTerm(block.sealed().getBlock().getLeaderTerm());
    }

    @Override
    public void onStateInstalled(ChainState state) {
        loadRecoveryCount();
    }

    private void loadRecoveryCount() {
        MachineRow row = Table.MACHINE.findRow(store, MachineRow.parser(), "");
        setLeaderTerm(row == null ? 0 : row.getLeaderTerm());
    }

    private void setLeaderTerm(long term) {
        recoveryCount = term / ReplicatedLog.SITE_RECOVERY_TERM_GAP;
    }
}
