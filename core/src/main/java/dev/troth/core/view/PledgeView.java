package dev.troth.core.view;

import dev.troth.proto.ApiError;
import dev.troth.proto.Escrow;
import dev.troth.proto.MessageLocation;
import dev.troth.proto.Pledge;
import dev.troth.proto.PledgeStatus;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of one of this organization's own pledges. Any thread may use it. */
public interface PledgeView {
    String getName();

    PledgeStatus getStatus();

    Escrow getEscrow();

    /** Returns whether a withdrawal or a replacement of this pledge waits for the home's answer. */
    boolean isChangePending();

    /** Returns whether an accepted pledge has replaced this one. */
    boolean isReplaced();

    /** Returns why the pledge is {@code REFUSED}; for an {@code ACCEPTED} one, why its last withdrawal was refused. */
    @Nullable
    ApiError getRefusal();

    /** Returns whether the round's home was retired before it answered the offer or a withdrawal, which it may have applied. */
    default boolean isAbandonedWithoutAnswer() {
        return false;
    }

    /** Returns the location of the home's {@code PledgeAnswer}, if there is one. */
    @Nullable
    MessageLocation getAnswerLocation();

    /** Returns whether {@link #toProto} may read a large row from the store, which takes milliseconds. */
    default boolean hasStoredTerms() {
        return false;
    }

    /** Returns every field except the receipt. */
    Pledge toProto();

    /** Returns whether its effect was issued, and is not declined, lost, or stood down at {@code nowMillis}. */
    default boolean isInForce(long nowMillis) {
        return false;
    }

    /** As {@link #isInForce}, but also if the condition is lost or the effect was withheld. Its capacity is then still in use. */
    default boolean hasCommitment(long nowMillis) {
        return false;
    }

    /** Returns 0 unless its round has a stand-down. */
    default long getStandDownAtMillis() {
        return 0;
    }
}
