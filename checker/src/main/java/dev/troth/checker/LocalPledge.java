package dev.troth.checker;

import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.NoticeReason;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.WarningReason;
import dev.troth.proto.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A pledge as the log of its resource's organization shows it. */
final class LocalPledge {
    /** The height of a notice that the feed need not hold. */
    static final long OPTIONAL_HEIGHT = Long.MAX_VALUE;

    record WarningChange(FeedWarning warning, long height) {}

    record FeedWarning(WarningReason reason, long standDownAtMillis) {}

    final String name;
    final String roundId;
    final ResourceModel resource;
    final Window window;
    final long kw;
    final boolean shared;
    final long fingerprint;
    final long pricePerMwh;
    final long recordedAtMillis;

    PledgeStatus status = PledgeStatus.PLEDGE_STATUS_PENDING;
    ErrorCode refusalCode = ErrorCode.ERROR_CODE_UNSPECIFIED;
    /** The home's number, or 0 unless the home accepted the pledge. */
    int number;

    @Nullable
    LocalPledge predecessor;
    /** The pledge's current share of its resource's claims. */
    long claimedKw;

    /** A withdrawal or a replacement awaits the home's answer. */
    boolean changePending;

    /** Of a shared pledge in a version 4 round. */
    @Nullable
    LocalClaim claim;

    /** Of a member of a group. */
    LocalGroup.@Nullable Key groupKey;

    boolean declinedBeforeOutcome;

    /** The outcome retained the pledge as standby. */
    boolean retained;

    boolean changeRefused;
    boolean locked;
    boolean precommitted;
    boolean votedTaken;
    Disposition disposition = Disposition.DISPOSITION_UNSPECIFIED;
    long committedKw;
    boolean deferred;
    boolean effectIssued;
    String claimant = "";
    boolean acknowledgementExpired;
    long effectHeight;
    long effectMillis;

    /** The block time of the acknowledgement, or 0. */
    long acknowledgedAtMillis;

    boolean effectLate;
    EffectResponse effectResponse = EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;
    long cancelledAtMillis;

    /** Of the block in which the pledge was declined or expired, or 0. */
    long cancelledHeight;

    /** Of the block that delivered the Notice which named the pledge, or 0. */
    long lostHeight;

    /** Of the block in which the owner logged the loss of the condition, with or without a Notice, or 0. */
    long invalidatedHeight;

    /** When the owner logged that the effect had lost its condition, before its issue or the home's Notice, or 0. */
    long withheldAtMillis;
    /** Of the block in which the owner found that loss for an issued effect, or 0. */
    long ownLossHeight;

    /** Of the block that issued the effect, if that has at least version 3, or 0. */
    long checkedEffectHeight;

    /** The notices that the feed may hold, each with the height from which it must. */
    Map<NoticeReason, Long> notices = Map.of();

    List<WarningChange> warningChanges = List.of();

    LocalPledge(
            String name,
            String roundId,
            ResourceModel resource,
            Window window,
            PledgeTerms terms,
            long recordedAtMillis) {
        this.name = name;
        this.roundId = roundId;
        this.resource = resource;
        this.window = window;
        this.kw = terms.getKw();
        this.pricePerMwh = terms.getPricePerMwh();
        this.shared = Terms.isShared(terms);
        this.fingerprint = Terms.getFingerprint(terms);
        this.recordedAtMillis = recordedAtMillis;
    }

    void setClaimedKw(long newClaimedKw) {
        resource.claim(window, newClaimedKw - claimedKw);
        claimedKw = newClaimedKw;
    }

    void setLocked(boolean newLocked) {
        if (newLocked && !locked) {
            resource.locked.add(this);
        } else if (locked && !newLocked) {
            resource.locked.remove(this);
        }
        locked = newLocked;
    }

    void addNotice(NoticeReason reason, long requiredHeight) {
        notices = new HashMap<>(notices);
        notices.merge(reason, requiredHeight, Math::min);
    }

    void setWarning(FeedWarning warning, long height) {
        if (!warning.equals(
                warningChanges.isEmpty()
                        ? new FeedWarning(WarningReason.WARNING_REASON_CLEARED, 0)
                        : warningChanges.getLast().warning())) {
            warningChanges = Compaction.append(warningChanges, new WarningChange(Compaction.intern(warning), height));
        }
    }

    boolean isCommitted() {
        return disposition == Disposition.DISPOSITION_COMMITTED;
    }

    /** Returns whether an effect or a notice with these fields tells the agent exactly what the pledge committed. */
    boolean isCommittedAs(String statedRoundId, String resourceId, long statedKw, Window statedWindow) {
        return isCommitted()
                && statedKw == committedKw
                && statedRoundId.equals(roundId)
                && resourceId.equals(resource.id)
                && statedWindow.equals(window);
    }

    boolean isCancelled() {
        return Terms.isCancelling(effectResponse);
    }

    boolean isInvalidatedWithoutNotice() {
        return invalidatedHeight != 0 && invalidatedHeight != lostHeight;
    }

    /** Returns whether a decline, an expiry or a Notice had ended the effect at or before {@code height}. */
    boolean hasEndedBy(long height) {
        return (cancelledHeight != 0 && cancelledHeight <= height) || (lostHeight != 0 && lostHeight <= height);
    }

    boolean isResolved() {
        return disposition != Disposition.DISPOSITION_UNSPECIFIED;
    }

    /** A withdrawal is final before the outcome, so it needs no separate resolution. */
    Disposition getFinalDisposition() {
        return status == PledgeStatus.PLEDGE_STATUS_WITHDRAWN && !isResolved()
                ? Disposition.DISPOSITION_WITHDRAWN
                : disposition;
    }
}
