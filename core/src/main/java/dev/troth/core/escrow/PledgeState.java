package dev.troth.core.escrow;

import static dev.troth.proto.Disposition.DISPOSITION_COMMITTED;
import static dev.troth.proto.EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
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

import dev.troth.proto.ApiError;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeRecord;
import dev.troth.proto.PledgeResolved;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link PledgeRecord}, which documents them, and the facts that derive from them. Only {@link
 * OwnPledge} changes them, so an instance of this class itself is an immutable snapshot that any thread may read.
 */
sealed class PledgeState permits OwnPledge {
    private final String name;
    private final PledgeTerms terms;
    private final String subject;
    private final long recordedSequence;
    private final int replacedIndex;
    private final boolean otherProduct;

    // Copies of two fields of the terms, which are rarely in the processor's cache.
    private final long kw;
    private final boolean shared;

    long heldKw;
    int number;

    @Nullable
    ApiError refusal;

    long answerSequence;
    long answerHeight;
    LockState lockState = LOCK_STATE_UNSPECIFIED;
    long queuedUntilMillis;

    @Nullable
    PledgeResolved resolution;

    boolean effectIssued;
    EffectResponse effectResponse = EFFECT_RESPONSE_UNSPECIFIED;
    boolean withdrawn;
    boolean withdrawalPending;
    boolean replacementPending;
    String replacedBy = "";

    PledgeState(
            String name,
            PledgeTerms terms,
            String subject,
            long recordedSequence,
            int replacedIndex,
            boolean otherProduct) {
        this.name = name;
        this.terms = terms;
        this.subject = subject;
        this.recordedSequence = recordedSequence;
        this.replacedIndex = replacedIndex;
        this.otherProduct = otherProduct;
        kw = terms.getKw();
        shared = terms.getEscrow() == ESCROW_SHARED;
    }

    PledgeState(PledgeRecord row) {
        this(
                row.getName(),
                row.getTerms(),
                row.getSubject(),
                row.getRecordedSequence(),
                row.getReplacedIndex(),
                row.getOtherProduct());
        heldKw = row.getHeldKw();
        number = row.getNumber();
        refusal = row.hasRefusal() ? row.getRefusal() : null;
        answerSequence = row.getAnswerSequence();
        answerHeight = row.getAnswerHeight();
        lockState = row.getLockState();
        queuedUntilMillis = row.getQueuedUntilMillis();
        resolution = row.hasResolution() ? row.getResolution() : null;
        effectIssued = row.getEffectIssued();
        effectResponse = row.getEffectResponse();
        withdrawn = row.getWithdrawn();
        withdrawalPending = row.getWithdrawalPending();
        replacementPending = row.getReplacementPending();
        replacedBy = row.getReplacedBy();
    }

    PledgeState(PledgeState other) {
        name = other.name;
        terms = other.terms;
        subject = other.subject;
        recordedSequence = other.recordedSequence;
        replacedIndex = other.replacedIndex;
        otherProduct = other.otherProduct;
        kw = other.kw;
        shared = other.shared;
        heldKw = other.heldKw;
        number = other.number;
        refusal = other.refusal;
        answerSequence = other.answerSequence;
        answerHeight = other.answerHeight;
        lockState = other.lockState;
        queuedUntilMillis = other.queuedUntilMillis;
        resolution = other.resolution;
        effectIssued = other.effectIssued;
        effectResponse = other.effectResponse;
        withdrawn = other.withdrawn;
        withdrawalPending = other.withdrawalPending;
        replacementPending = other.replacementPending;
        replacedBy = other.replacedBy;
    }

    PledgeRecord toRow() {
        PledgeRecord.Builder row = PledgeRecord.newBuilder()
                .setName(name)
                .setTerms(terms)
                .setSubject(subject)
                .setRecordedSequence(recordedSequence)
                .setReplacedIndex(replacedIndex)
                .setOtherProduct(otherProduct)
                .setHeldKw(heldKw)
                .setNumber(number)
                .setAnswerSequence(answerSequence)
                .setAnswerHeight(answerHeight)
                .setLockState(lockState)
                .setQueuedUntilMillis(queuedUntilMillis)
                .setEffectIssued(effectIssued)
                .setEffectResponse(effectResponse)
                .setWithdrawn(withdrawn)
                .setWithdrawalPending(withdrawalPending)
                .setReplacementPending(replacementPending)
                .setReplacedBy(replacedBy);
        if (refusal != null) {
            row.setRefusal(refusal);
        }
        if (resolution != null) {
            row.setResolution(resolution);
        }
        return row.build();
    }

    String getId() {
        return Identifiers.join(Identifiers.getOrganizationId(terms.getResource()), name);
    }

    String getName() {
        return name;
    }

    PledgeTerms getTerms() {
        return terms;
    }

    String getSubject() {
        return subject;
    }

    long getRecordedSequence() {
        return recordedSequence;
    }

    int getReplacedIndex() {
        return replacedIndex;
    }

    long getKw() {
        return kw;
    }

    boolean isShared() {
        return shared;
    }

    long getHeldKw() {
        return heldKw;
    }

    int getNumber() {
        return number;
    }

    LockState getLockState() {
        return lockState;
    }

    long getQueuedUntilMillis() {
        return queuedUntilMillis;
    }

    boolean isEffectIssued() {
        return effectIssued;
    }

    EffectResponse getEffectResponse() {
        return effectResponse;
    }

    boolean isWithdrawn() {
        return withdrawn;
    }

    boolean isWithdrawalPending() {
        return withdrawalPending;
    }

    PledgeResolved getResolution() {
        return resolution != null ? resolution : PledgeResolved.getDefaultInstance();
    }

    PledgeStatus getStatus() {
        if (number == 0) {
            return refusal != null ? PLEDGE_STATUS_REFUSED : PLEDGE_STATUS_PENDING;
        }
        return withdrawn ? PLEDGE_STATUS_WITHDRAWN : PLEDGE_STATUS_ACCEPTED;
    }

    /** Returns what the pledge adds to this organization's total in the round. */
    long getCountedKw() {
        return number != 0 && !withdrawn && !otherProduct ? kw : 0;
    }

    boolean isPending() {
        return number == 0 && refusal == null;
    }

    boolean isChangePending() {
        return withdrawalPending || replacementPending;
    }

    /** Returns whether the pledge can still be committed. */
    boolean isLive() {
        return (heldKw > 0 || isPending()) && lockState != LOCK_STATE_TAKEN;
    }

    /** Returns whether the pledge has no lock, no request for one, and is not TAKEN. A firm pledge is always idle. */
    boolean isIdle() {
        return lockState == LOCK_STATE_UNSPECIFIED || lockState == LOCK_STATE_UNLOCKED;
    }

    boolean isLocked() {
        return lockState == LOCK_STATE_LOCKED || lockState == LOCK_STATE_RECALLED;
    }

    /** Returns whether the pledge is committed and its effect waits for Activate. */
    boolean isDeferred() {
        return resolution != null && !effectIssued && resolution.getDisposition() == DISPOSITION_COMMITTED;
    }

    /** Returns whether the pledge expects no further message from the home. */
    boolean isFinished() {
        return !isPending() && !withdrawalPending && (number == 0 || (resolution != null && !isDeferred()));
    }
}
