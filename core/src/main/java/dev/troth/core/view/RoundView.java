package dev.troth.core.view;

import dev.troth.proto.MessageLocation;
import dev.troth.proto.Round;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of a round. Any thread may use it. */
public interface RoundView {
    /**
     * Returns every field except the receipt, and only the pledges whose resource id passes {@code resourceFilter}. The
     * page ends early once their terms have {@code maxTermsBytes}. This decodes the pledges and may run the solver, so call it off the fold thread.
     */
    Round toProto(Predicate<String> resourceFilter, long maxTermsBytes);

    default Round toProto() {
        return toProto(_ -> true, Long.MAX_VALUE);
    }

    /** Returns how many pledges {@link #toProto} decodes or solves, to which its time is proportional. */
    int getVisitedPledgeCount();

    /** Returns the location of the home's {@code Outcome}, if this organization has applied it. */
    @Nullable
    MessageLocation getOutcomeLocation();

    /** Returns whether {@link #getOutcomeLocation} is that of a {@code ForwardedOutcome}, which contains the home's receipt. */
    default boolean isOutcomeForwarded() {
        return false;
    }

    /** Returns the audience of an open round at its home, and otherwise an empty list. */
    default List<String> listOpenAudience() {
        return List.of();
    }

    /** Returns the height of the round actor's last event, or 0 at an organization other than the home. */
    long getLastEventHeight();
}
