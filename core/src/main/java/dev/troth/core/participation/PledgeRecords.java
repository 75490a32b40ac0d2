package dev.troth.core.participation;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.Escrow.ESCROW_SHARED;
import static dev.troth.proto.LockState.LOCK_STATE_LOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_RECALLED;
import static dev.troth.proto.LockState.LOCK_STATE_TAKEN;
import static dev.troth.proto.LockState.LOCK_STATE_UNLOCKED;
import static dev.troth.proto.LockState.LOCK_STATE_UNSPECIFIED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_ACCEPTED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_PENDING;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_REFUSED;
import static dev.troth.proto.PledgeStatus.PLEDGE_STATUS_WITHDRAWN;

import dev.troth.proto.PledgeRecord;
import dev.troth.proto.PledgeStatus;
import dev.troth.protocol.Identifiers;

/** Facts that derive from the fields of a {@link PledgeRecord}. */
public final class PledgeRecords {
    private PledgeRecords() {}

    public static boolean isPending(PledgeRecord pledge) {
        return pledge.getNumber() == 0 && !pledge.hasRefusal();
    }

    public static PledgeStatus getStatus(PledgeRecord pledge) {
        if (pledge.getNumber() == 0) {
            return pledge.hasRefusal() ? PLEDGE_STATUS_REFUSED : PLEDGE_STATUS_PENDING;
        }
        return pledge.getWithdrawn() ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED;
    }

    public static boolean isChangePending(PledgeRecord pledge) {
        return pledge.getWithdrawalPending() || pledge.getReplacementPending();
    }

    public static boolean isShared(PledgeRecord pledge) {
        return pledge.getTerms().getEscrow() == ESCROW_SHARED;
    }

    /** Returns whether the pledge can still be committed. */
    public static boolean isLive(PledgeRecord pledge) {
        return (pledge.getHeldKw() > 0 || isPending(pledge)) && pledge.getLockState() != LOCK_STATE_TAKEN;
    }

    /** Returns whether the pledge has no lock, no request for one, and is not TAKEN. A firm pledge is always idle. */
    public static boolean isIdle(PledgeRecord pledge) {
        return pledge.getLockState() == LOCK_STATE_UNSPECIFIED || pledge.getLockState() == LOCK_STATE_UNLOCKED;
    }

    public static boolean isLocked(PledgeRecord pledge) {
        return pledge.getLockState() == LOCK_STATE_LOCKED || pledge.getLockState() == LOCK_STATE_RECALLED;
    }

    /** Returns whether the pledge is committed and its effect waits for Activate. */
    public static boolean isDeferred(PledgeRecord pledge) {
        return pledge.getResolution().getDisposition() == DISPOSITION_COMMITTED && !pledge.getEffectIssued();
    }

    public static String getId(PledgeRecord pledge) {
        return Identifiers.join(Identifiers.getOrganizationId(pledge.getTerms().getResource()), pledge.getName());
    }
}
