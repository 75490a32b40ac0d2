package dev.troth.checker;

import dev.troth.proto.Disposition;
import dev.troth.proto.EffectResponse;
import dev.troth.proto.ErrorCode;
import dev.troth.proto.PledgeStatus;
import dev.troth.proto.PledgeTerms;
import dev.troth.proto.Window;
import org.jspecify.annotations.Nullable;

/** A pledge as the log of its resource's organization shows it. */
final class LocalPledge {
    final String roundId;
    final ResourceModel resource;
    final Window window;
    final long kw;
    final boolean shared;
    final long fingerprint;
    final long recordedAtMillis;

    PledgeStatus status = PledgeStatus.PLEDGE_STATUS_PENDING;
    ErrorCode refusalCode = ErrorCode.ERROR_CODE_UNSPECIFIED;
    /** The home's number, or 0 unless the home accepted the pledge. */
    int number;

    @Nullable
    LocalPledge predecessor;
    /** The pledge's current share of its resource's claims. */
    long claimedKw;

    boolean locked;
    boolean precommitted;
    boolean votedTaken;
    Disposition disposition = Disposition.DISPOSITION_UNSPECIFIED;
    long committedKw;
    boolean deferred;
    boolean effectIssued;
    boolean effectLate;
    EffectResponse effectResponse = EffectResponse.EFFECT_RESPONSE_UNSPECIFIED;

    LocalPledge(String roundId, ResourceModel resource, Window window, PledgeTerms terms, long recordedAtMillis) {
        this.roundId = roundId;
        this.resource = resource;
        this.window = window;
        this.kw = terms.getKw();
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
