package dev.troth.core.escrow;

import static dev.troth.proto.Escrow.ESCROW_FIRM;
import static dev.troth.proto.Escrow.ESCROW_SHARED;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.troth.core.actor.FastPathPledgeMessage;
import dev.troth.core.codec.PledgeTermsCodec;
import dev.troth.core.escrow.page.PledgeField;
import dev.troth.core.escrow.page.PledgePage;
import dev.troth.ledger.Protobufs;
import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.Escrow;
import dev.troth.proto.LockState;
import dev.troth.proto.PledgeDetails;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.protocol.Identifiers;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Reads one pledge of a page, and the facts that derive from its fields. */
abstract sealed class PledgeState permits OwnPledge, PledgeSnapshot {
    final PledgePage page;
    final int slot;

    PledgeState(PledgePage page, int slot) {
        this.page = page;
        this.slot = slot;
    }

    abstract String getResourceId();

    public final String getName() {
        return page.getName(slot);
    }

    final ByteString getNameBytes() {
        return page.getNameBytes(slot);
    }

    final String getId() {
        return Identifiers.join(Identifiers.getOrganizationId(getResourceId()), getName());
    }

    /** Parses the options, so it is not for frequent paths. */
    final PledgeTerms getTerms() {
        return Protobufs.parseTrusted(PledgeTerms.parser(), page.getOptions(slot), "pledge options").toBuilder()
                .setResource(getResourceId())
                .setKw(getKw())
                .setEscrow(getEscrow())
                .build();
    }

    // The next three skip the condition, which getTerms would parse for each pledge of an outcome.

    final long readPricePerMwh() {
        return CodedInputStream.decodeZigZag64(page.readOption(slot, PledgeTerms.PRICE_PER_MWH_FIELD_NUMBER));
    }

    final long readMinKw() {
        return page.readOption(slot, PledgeTerms.MIN_KW_FIELD_NUMBER);
    }

    final boolean readStandby() {
        return page.readOption(slot, PledgeTerms.STANDBY_FIELD_NUMBER) != 0;
    }

    final boolean hasCondition() {
        return readOption(PledgeTerms.CONDITION_FIELD_NUMBER, _ -> true) != null;
    }

    /** Returns the value of one field of the terms, or null if it is absent. */
    final <T> @Nullable T readOption(int fieldNumber, OptionReader<T> reader) {
        if (!hasOptions()) {
            return null;
        }
        CodedInputStream input = page.getOptions(slot).newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == fieldNumber) {
                    return reader.readValue(input);
                }
                input.skipField(tag);
            }
            return null;
        } catch (IOException e) {
            throw new UncheckedIOException("the options of pledge " + getId() + " are corrupt", e);
        }
    }

    @FunctionalInterface
    interface OptionReader<T> {
        T readValue(CodedInputStream input) throws IOException;
    }

    /** Returns whether the terms have more than a resource, an amount and an escrow class. */
    final boolean hasOptions() {
        return get(PledgeField.OPTIONS_LENGTH) > 0;
    }

    final boolean hasTerms(PledgeTerms terms) {
        return terms.getKw() == getKw()
                && terms.getEscrow() == getEscrow()
                && terms.getResource().equals(getResourceId())
                && PledgeTermsCodec.encodeOptions(terms).equals(page.getOptions(slot));
    }

    /** Requires a pledge of a round that has not retired. */
    final boolean hasNameAndTerms(FastPathPledgeMessage message) {
        return message.kw() == getKw()
                && message.isShared() == isShared()
                && message.hasResource(getResourceId())
                && page.hasName(slot, message.bytes(), message.getNameStart(), message.getNameLength())
                && page.hasOptions(
                        slot, message.bytes(), message.optionsStart(), message.termsEnd() - message.optionsStart());
    }

    final int getResourceNumber() {
        return (int) get(PledgeField.RESOURCE_NUMBER);
    }

    final long getKw() {
        return get(PledgeField.KW);
    }

    final long getHeldKw() {
        return get(PledgeField.HELD_KW);
    }

    final boolean isStandby() {
        return get(PledgeField.DISPOSITION) == Disposition.DISPOSITION_STANDBY_VALUE;
    }

    /** Returns whether the pledge is committed, and is neither declined nor expired. */
    final boolean isDeclinable() {
        return isCommitted() && !isDeclined() && !isExpired();
    }

    /** Returns whether other rounds can claim the same capacity. That ends when the pledge is retained as standby. */
    final boolean isShared() {
        return isSet(PledgeField.SHARED) && !isSet(PledgeField.RETAINED);
    }

    public final Escrow getEscrow() {
        return isSet(PledgeField.SHARED) ? ESCROW_SHARED : ESCROW_FIRM;
    }

    public final PledgeStatus getStatus() {
        return PledgeStatus.forNumber((int) get(PledgeField.STATUS));
    }

    /** Requires {@link #wasAccepted}. */
    final int getNumber() {
        return (int) get(PledgeField.NUMBER);
    }

    final LockState getLockState() {
        return LockState.forNumber((int) get(PledgeField.LOCK_STATE));
    }

    final long getQueuedUntilMillis() {
        return get(PledgeField.QUEUED_UNTIL_MILLIS);
    }

    final Disposition getDisposition() {
        return Disposition.forNumber((int) get(PledgeField.DISPOSITION));
    }

    final EffectResponse getEffectResponse() {
        return EffectResponse.forNumber((int) get(PledgeField.EFFECT_RESPONSE));
    }

    final PledgeDetails getDetails() {
        return page.getDetails(slot);
    }

    final long getCommittedKw() {
        if (!isCommitted()) {
            return 0;
        }
        long calledKw = getDetails().getDispositionDetail().getCommittedKw();
        return calledKw == 0 ? getKw() : calledKw;
    }

    /** Returns what the pledge adds to this organization's total in the round. */
    final long getCountedKw() {
        return hasStatus(PledgeStatus.PLEDGE_STATUS_ACCEPTED_VALUE) && !isSet(PledgeField.OTHER_PRODUCT) ? getKw() : 0;
    }

    final boolean isPending() {
        return hasStatus(PledgeStatus.PLEDGE_STATUS_PENDING_VALUE);
    }

    /** Returns whether the home accepted the pledge, which may have been withdrawn since. */
    final boolean wasAccepted() {
        return hasStatus(PledgeStatus.PLEDGE_STATUS_ACCEPTED_VALUE) || isWithdrawn();
    }

    final boolean isWithdrawn() {
        return hasStatus(PledgeStatus.PLEDGE_STATUS_WITHDRAWN_VALUE);
    }

    final boolean isWithdrawalPending() {
        return isSet(PledgeField.WITHDRAWAL_PENDING);
    }

    /** Returns whether the round was abandoned while a withdrawal was pending, which the home may have applied. */
    final boolean hasAbandonedWithdrawal() {
        return wasAccepted()
                && getDisposition() == Disposition.DISPOSITION_ABANDONED
                && getDetails().getRefusal().equals(Abandonment.REFUSAL);
    }

    public final boolean isChangePending() {
        return isWithdrawalPending() || isSet(PledgeField.REPLACEMENT_PENDING);
    }

    /** Returns whether the pledge has its disposition, but its resource still counts it as undecided. */
    final boolean isHoldDeferred() {
        return isSet(PledgeField.HOLD_DEFERRED);
    }

    final boolean isEffectIssued() {
        return isSet(PledgeField.EFFECT_ISSUED);
    }

    /** Returns whether the pledge can still be committed, as far as its resource knows. */
    final boolean isLive() {
        return (getHeldKw() > 0 || isPending()) && !hasLockState(LockState.LOCK_STATE_TAKEN_VALUE);
    }

    /** Returns whether the pledge has no lock, no request for one, and is not TAKEN. A firm pledge is always idle. */
    final boolean isIdle() {
        return hasLockState(LockState.LOCK_STATE_UNSPECIFIED_VALUE)
                || hasLockState(LockState.LOCK_STATE_UNLOCKED_VALUE);
    }

    final boolean isRequestingLock() {
        return hasLockState(LockState.LOCK_STATE_QUEUED_VALUE) || hasLockState(LockState.LOCK_STATE_SUBSCRIBED_VALUE);
    }

    final boolean isLocked() {
        return hasLockState(LockState.LOCK_STATE_LOCKED_VALUE)
                || hasLockState(LockState.LOCK_STATE_RECALLED_VALUE)
                || isPrecommitted();
    }

    final boolean isPrecommitted() {
        return hasLockState(LockState.LOCK_STATE_PRECOMMITTED_VALUE);
    }

    final boolean isLate() {
        return isSet(PledgeField.LATE);
    }

    final boolean isDeclined() {
        return get(PledgeField.EFFECT_RESPONSE) == EffectResponse.EFFECT_RESPONSE_DECLINED_VALUE;
    }

    final boolean isExpired() {
        return get(PledgeField.EFFECT_RESPONSE) == EffectResponse.EFFECT_RESPONSE_EXPIRED_VALUE;
    }

    final boolean hasLostCondition() {
        return isSet(PledgeField.CONDITION_LOST);
    }

    /** Returns whether the pledge was firm or locked when it was declined or abandoned, which was before the outcome. */
    final boolean isConsumedByDecline() {
        return isSet(PledgeField.CONSUMED_BY_DECLINE);
    }

    /** Returns whether an Activate may name the pledge. It may have crossed a decline. */
    final boolean isActivatable() {
        return isCommitted()
                && !isEffectIssued()
                && !isExpired()
                && !hasLostCondition()
                && getDetails().getDispositionDetail().getDeferred();
    }

    /** Returns whether the pledge is committed and its effect waits for Activate. */
    final boolean isDeferred() {
        return isActivatable() && !isDeclined();
    }

    /** Returns whether the pledge awaits no further message from the home. */
    final boolean isFinished() {
        return hasStatus(PledgeStatus.PLEDGE_STATUS_REFUSED_VALUE)
                || (isSet(PledgeField.DISPOSITION)
                        && !isDeferred()
                        && !(isStandby() && !isDeclined())
                        && !isWithdrawalPending());
    }

    final long get(PledgeField field) {
        return page.get(slot, field);
    }

    final boolean isSet(PledgeField field) {
        return get(field) != 0;
    }

    final boolean isCommitted() {
        return get(PledgeField.DISPOSITION) == Disposition.DISPOSITION_COMMITTED_VALUE;
    }

    private boolean hasStatus(int statusNumber) {
        return get(PledgeField.STATUS) == statusNumber;
    }

    private boolean hasLockState(int stateNumber) {
        return get(PledgeField.LOCK_STATE) == stateNumber;
    }
}
