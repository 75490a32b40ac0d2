package dev.troth.core.closing;

import dev.troth.core.rules.Rules;
import dev.troth.proto.RoundEvent;
import dev.troth.proto.RoundTerms;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What closing reads of a round at its home. */
public interface ClosingRound {
    String getId();

    RoundTerms getTerms();

    Rules getRules();

    long getDeadlineMillis();

    long getTargetKw();

    /** Returns at least the kW of the active pledges. */
    long getPledgedKw();

    ClosingPledges getPledges();

    /** Returns the audience indexes of the organizations that the round probes before its deadline. */
    BitSet findEarlyProbeReceivers(ToIntFunction<String> leads);

    String getOrganizationId(int audienceIndex);

    int getAudienceSize();

    int getHomeIndex();

    /** Returns whether the round has asked the owner for its votes before the deadline. */
    boolean wasAskedEarly(int ownerIndex);

    /** Returns whether the round has started no attempt and is undecided. */
    boolean isOpen();

    /** Requires an undecided round of rules version 4. */
    ClosingState getClosingState();

    /** Runs {@code evaluation} while {@code state} replaces the round's own. */
    @Nullable
    RoundEvent evaluateWith(ClosingState state, Supplier<@Nullable RoundEvent> evaluation);

    /** Starts an event that states the chain hash of the events before it, if the round's rules have one. */
    RoundEvent.Builder newLinkedEvent();

    /** Returns the earliest time of any request. */
    long getPlanningMillis();

    /** Returns when to ask the organization before the deadline, or {@link Long#MAX_VALUE}. */
    long getEarlyRequestMillis(int audienceIndex, ToIntFunction<String> leads);

    /** Returns {@link Long#MAX_VALUE} if the terms have no {@code decide_by}. */
    long getDecideByMillis();

    /** Returns from when an outcome could reach a participant after the window. */
    long getDeliveryLimitMillis();
}
