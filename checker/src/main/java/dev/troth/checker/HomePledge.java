package dev.troth.checker;

import dev.troth.proto.Disposition;
import dev.troth.proto.Offer;
import dev.troth.proto.Vote;
import dev.troth.protocol.Identifiers;
import org.jspecify.annotations.Nullable;

/** An accepted pledge as the log of its round's home shows it. */
final class HomePledge {
    final String organizationId;
    final String name;
    final int number;
    final long fingerprint;
    final boolean shared;
    final boolean conditional;
    final long kw;

    /** Of a shared pledge in an undecided version 4 round. */
    @Nullable
    HomeClaim claim;
    /** What the pledge adds to the round's total. */
    final long countedKw;

    boolean withdrawn;
    /** Of the pledge that replaced this one, or 0. */
    int successorNumber;
    /** The pledge is {@link #cancelled} through the one that it replaced, and its own report has not arrived. */
    boolean awaitsOwnReport;

    Vote vote = Vote.VOTE_IDLE;

    /** Of the last TAKEN vote; 0 unless only the round's own locks caused it. */
    long attainableKw;

    boolean retried;
    Disposition disposition = Disposition.DISPOSITION_UNSPECIFIED;
    long committedKw;
    boolean deferred;
    boolean activated;
    boolean activationApplied;

    /** From version 4: the owner's last Applied or Activated says that it has not issued the effect. */
    boolean reportedUnissued;

    /** An acknowledgement reached the home before the window's end. */
    boolean acknowledged;
    /** The home of a version 2 round knows that the pledge is declined or has expired. */
    boolean cancelled;
    /** As {@link #cancelled}, in a round of any version. */
    boolean declineReported;

    /** Any report has reached the home, in a round of any version. */
    boolean responded;
    /** The decline came in time to exclude the pledge from the outcome. */
    boolean leftOut;
    /** A notice has named the pledge. */
    boolean lost;

    /** A standby call has displaced the pledge, so the next notice must name it. */
    boolean displaced;

    /** The outcome retained the pledge as standby. */
    boolean retained;

    /** When the home last sent the outcome, the call or the activation that issues the effect. */
    long dispatchMillis;

    /** A report has reached the home. */
    boolean reported;

    /** The owner was not fresh at the decision, or the home has stopped waiting for the acknowledgement. */
    boolean silent;

    /** The home has taken the silence for a decline. */
    boolean timedOut;

    HomePledge(String organizationId, int number, Offer offer, String product) {
        this.organizationId = organizationId;
        this.name = offer.getName();
        this.number = number;
        this.fingerprint = Terms.getFingerprint(offer.getTerms());
        this.shared = Terms.isShared(offer.getTerms());
        this.conditional = offer.getTerms().hasCondition();
        this.kw = offer.getTerms().getKw();
        this.countedKw = Terms.getProduct(offer.getProduct()).equals(Terms.getProduct(product))
                ? offer.getTerms().getKw()
                : 0;
    }

    boolean isCommitted() {
        return disposition == Disposition.DISPOSITION_COMMITTED;
    }

    boolean isLive() {
        return !cancelled && !lost && !displaced;
    }

    boolean isCallable() {
        return disposition == Disposition.DISPOSITION_STANDBY && !cancelled;
    }

    String getId() {
        return Identifiers.join(organizationId, name);
    }
}
